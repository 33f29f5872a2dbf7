package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() { register(groupOperator, newSlowCommand) }

func newSlowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "slow",
		Short: "Show where one node's slowest recent jobs spent their time",
		Args:  cobra.NoArgs,
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		list, err := cluster.SlowJobs(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, list, func(w io.Writer) {
			for _, job := range list.Jobs {
				fmt.Fprintf(w, "%s  %s's job %s took %.0f ms:", job.Started.Format(time.TimeOnly), job.Analyst, job.ID, 1000*job.Seconds)
				for _, stage := range []string{"queue", "plan", "ledger", "scan", "noise", "rest"} {
					fmt.Fprintf(w, " %s %.0f", stage, 1000*job.Stages[stage])
				}
				fmt.Fprintln(w)
			}
			if len(list.Jobs) == 0 {
				fmt.Fprintln(w, "This node has had no job of late.")
			}
		})
	})
}
