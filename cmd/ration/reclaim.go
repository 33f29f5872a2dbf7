package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func newDatasetReclaim() *cobra.Command {
	var from, to dayFlag
	command := &cobra.Command{
		Use:   "reclaim DATASET --from DATE --to DATE",
		Short: "Give patients back the days from which their rows were removed before any job read them",
		Long: "Under days_per_year, let some days count only against the patients who have rows on them now.\n" +
			"First remove the misdated rows. It works only if nothing was ever charged on these days,\n" +
			"and if the cluster has a vault: see \"ration vault attach --help\".",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().Var(&from, "from", "first day")
	command.Flags().Var(&to, "to", "last day")
	for _, name := range []string{"from", "to"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		days := client.Range{First: from.day, Last: to.day}
		if err := cluster.ReclaimDays(command.Context(), args[0], days); err != nil {
			return err
		}
		return printResult(command, map[string]any{"from": from.day, "to": to.day}, func(w io.Writer) {
			fmt.Fprintf(w, "%s now counts only against the patients who have rows there. Load again any file that lost rows to days_per_year.\n", days)
		})
	})
}
