package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("patient", "Merge the IDs of patients who have two", newPatientMerge())
	})
}

func newPatientMerge() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge DATASET --pairs FILE",
		Short: "Give the rows of some IDs to others, for good",
		Long: "Give all rows of each ID under \"from\" to the ID under \"into\", within the limits on a patient. Later rows follow them.\n" +
			"If either ID is erased, both are. This can't be undone.",
		Example: "  ration patient merge health --pairs merged.csv --dry-run\n  ration patient merge health --pairs merged.csv --erase opted-out.csv",
		Args:    cobra.ExactArgs(1),
	}
	var run erasureRun
	flags := command.Flags()
	flags.StringVar(&run.options.Pairs, "pairs", "", "a CSV or Parquet `file` with the columns from and into")
	flags.StringVar(&run.patients, "erase", "", "a `file` of patients to erase in the same rewrite, as for ration erase")
	flags.StringVar(&run.options.IntoSource, "into-source", "", "`name` of the source whose IDs are under into, or "+load.SharedIDs+", if those differ from the others")
	maxLoss := flags.String("max-loss", "", "raise the `percent` of a year's rows that may be dropped, as for a load")
	run.addFlags(command)
	_ = command.MarkFlagRequired("pairs") // it exists
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		bound, err := parseMaxLoss(*maxLoss)
		if run.options.MaxLossPercent = int(bound); err != nil {
			return err
		}
		return run.erase(command, cluster, args)
	})
}

// printMerges says what a merge did, or would do.
func printMerges(w io.Writer, outcome *client.ErasureOutcome) {
	fmt.Fprintf(w, "Pairs: %d new, and %d that were one patient already.\n", outcome.Merged, outcome.AlreadyMerged)
	if outcome.MergedAndErased > 0 {
		fmt.Fprintf(w, "Erased under every ID, since one of their IDs is erased: %s.\n", counted(int64(outcome.MergedAndErased), "patient"))
	}
	var rows [][]string
	for _, table := range outcome.Rows {
		rows = append(rows, []string{table.Table, fmt.Sprint(table.Moved), fmt.Sprint(table.Dropped)})
	}
	if rows != nil {
		printTable(w, []string{"Table", "Rows moved", "Dropped by the limits"}, rows)
	}
}
