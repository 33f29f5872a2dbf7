package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
)

func init() {
	register(groupAnalyst, func() *cobra.Command {
		command := newJobsList("jobs", "List your jobs, fetch an answer again, or cancel a job")
		command.Aliases = []string{"job"}
		command.AddCommand(newJobsList("list", "List your jobs, newest first"), newJobsGet(), newJobsCancel())
		return command
	})
}

func newJobsList(use, short string) *cobra.Command {
	var before string
	var limit int
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	command.Flags().IntVar(&limit, "limit", 20, "how many jobs to list, up to 1000")
	command.Flags().StringVar(&before, "before", "", "where an earlier listing left off")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		list, err := cluster.Jobs(command.Context(), before, limit)
		if err != nil {
			return err
		}
		return printResult(command, list, func(w io.Writer) { printJobList(w, list) })
	})
}

func printJobList(w io.Writer, list client.JobList) {
	if len(list.Jobs) == 0 {
		fmt.Fprintln(w, cmp.Or(printable(list.Incomplete), "You have no jobs."))
		return
	}
	const sqlWidth = 60
	var rows [][]string
	var waits string
	for _, job := range list.Jobs {
		if job.State == apitypes.Unavailable {
			rows = append(rows, []string{job.ID, "?", string(job.State), "?", "?", "?"})
			waits += fmt.Sprintf("\n%s may have been charged, and cannot be read now: %s\n", job.ID, printable(job.Reason.Message))
			continue
		}
		sql := []rune(strings.Join(strings.Fields(job.SQL), " "))
		if len(sql) > sqlWidth {
			sql = append(sql[:sqlWidth-1], '…')
		}
		rows = append(rows, []string{
			job.ID, job.Submitted.Local().Format(time.DateTime), string(job.State), job.Charged.String(),
			client.Range{First: job.From, Last: job.To}.String(), string(sql),
		})
		if job.State == client.Waiting && job.Reason != nil {
			waits += fmt.Sprintf("\n%s waits: %s\n", job.ID, printable(job.Reason.Message))
		}
	}
	printTable(w, []string{"ID", "SUBMITTED", "STATE", "CHARGED", "DAYS", "QUERY"}, rows)
	fmt.Fprint(w, waits)
	if list.Incomplete != "" {
		fmt.Fprintf(w, "\n%s\n", printable(list.Incomplete))
	}
	if list.Next != "" {
		fmt.Fprintf(w, "\nOlder jobs: ration jobs --before %s\n", list.Next)
	}
}

func newJobsGet() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{Use: "get ID", Short: "Fetch a job's answer again, free", Args: cobra.ExactArgs(1)}
	command.Flags().DurationVar(&wait, "wait", 0, "how long to wait for a job that is still queued, up to 10m")
	addCSVFlag(command)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		job, err := cluster.Job(command.Context(), args[0], wait)
		if err != nil {
			return err
		}
		return printJob(command, cluster, job)
	})
}

func newJobsCancel() *cobra.Command {
	command := &cobra.Command{Use: "cancel ID", Short: "Cancel a waiting job, or print its answer if it is too late", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		job, err := cluster.Cancel(command.Context(), args[0])
		if err != nil {
			return err
		}
		if job.State == client.Answered {
			fmt.Fprintln(command.ErrOrStderr(), "Too late to cancel: the job was answered.")
			return printJob(command, cluster, job)
		}
		return printResult(command, job.Raw, func(w io.Writer) {
			switch {
			case job.State == client.Abandoned:
				fmt.Fprintf(w, "Too late to cancel. %s\n", job.Reason.Message)
			case job.From == nil: // the cluster has no request under the ID
				fmt.Fprintf(w, "You have no job %s, and one that is still on its way under that ID will never run. "+
					"If you meant another, it is not cancelled: find its ID with \"ration jobs\".\n", job.ID)
			default:
				fmt.Fprintf(w, "Job %s is %s. Nothing was charged.\n", job.ID, job.State)
			}
		})
	})
}
