package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("source", "List the senders of a dataset's rows, and say which are expected", newSourceList(), newSourceExpect())
	})
}

func newSourceList() *cobra.Command {
	command := &cobra.Command{Use: "list DATASET", Short: "List the sources, and which of them are late", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		sources, err := cluster.Sources(command.Context(), args[0])
		if err != nil {
			return err
		}
		return printSources(command, sources)
	})
}

func newSourceExpect() *cobra.Command {
	var expected client.ExpectedSources
	var from, to dayFlag
	command := &cobra.Command{
		Use:   "expect DATASET SOURCE...",
		Short: "Say that some sources load every day",
		Long: `Say that some sources load every day, in place of what was expected of them.

The status and an alert then name a source that is late. An answer says if one
of its days lacks a source, provided that one of its days is loaded after this.`,
		Example: "  ration source expect visits north south --from 2026-12-01 --late-after-hours 12",
		Args:    cobra.MinimumNArgs(2),
	}
	flags := command.Flags()
	flags.StringVar(&expected.Table, "table", "", "`name` of the table, if the dataset has several")
	flags.Var(&from, "from", "first day that they are to load (default today)")
	flags.Var(&to, "to", "last day that they are to load (default none)")
	expected.LateAfterHours = flags.Int("late-after-hours", 24, "`hours` after the end of a day by which they are to load it")
	flags.BoolVar(&expected.Never, "never", false, "expect nothing of them, on any day")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		expected.Names = args[1:]
		if flags.Changed("from") {
			expected.From = &from.day
		}
		if flags.Changed("to") {
			expected.To = &to.day
		}
		sources, err := cluster.ExpectSources(command.Context(), args[0], expected)
		if err != nil {
			return err
		}
		return printSources(command, sources)
	})
}

func printSources(command *cobra.Command, sources []client.Source) error {
	return printResult(command, map[string]any{"sources": sources}, func(w io.Writer) {
		var rows [][]string
		for _, source := range sources {
			newest, expected, late := "none", "no", "no"
			if source.Newest != nil {
				newest = source.Newest.String()
			}
			if e := source.Expected; e != nil {
				if expected = fmt.Sprintf("within %d h, from %s", *e.LateAfterHours, e.From); e.To != nil {
					expected += " to " + e.To.String()
				}
			}
			if source.LateDays > 0 {
				late = counted(int64(source.LateDays), "day")
			}
			rows = append(rows, []string{source.Name, source.Table, newest, expected, late})
		}
		printTable(w, []string{"SOURCE", "TABLE", "NEWEST DAY", "EXPECTED", "LATE"}, rows)
	})
}
