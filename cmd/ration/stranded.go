package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() { register(groupSteward, newAbandonCommand) }

func newAbandonCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abandon",
		Short: "Give up the charged jobs whose rows are lost",
		Long: `A job that was charged, and whose rows were lost before its answer was stored, can never be
answered. This ends such jobs as "abandoned". Their IDs stay taken and their spend stays.`,
		Args: cobra.NoArgs,
	}
	dryRun := command.Flags().Bool("dry-run", false, "only list the jobs")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		act, summary := cluster.Abandon, "Jobs abandoned: %d\n"
		if *dryRun {
			act, summary = cluster.Stranded, "Jobs whose rows are lost: %d\n"
		}
		list, err := act(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, list, func(w io.Writer) {
			for _, job := range list.Jobs {
				fmt.Fprintf(w, "%s's job %s on %s, %s to %s\n", job.Analyst, job.ID, job.Dataset, job.From, job.To)
			}
			fmt.Fprintf(w, summary, len(list.Jobs))
		})
	})
}
