package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("source", "List and declare the senders of a dataset's rows, and settle their held loads",
			newSourceList(), newSourceDeclare(), newSourceExpect(), newSourceHeld(), newSourceAccept(), newSourceDismiss())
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

func newSourceDeclare() *cobra.Command {
	var declared client.DeclaredIDs
	command := &cobra.Command{
		Use:   "declare DATASET SOURCE... --ids shared|own",
		Short: "Say whether some sources share their patient IDs with the others",
		Long: `Say whether some sources share their patient IDs with the others.

A dataset's second sender can load only after this. With --ids shared, an ID
means the same person in all such sources. With --ids own, a source numbers its
patients by itself, so its patient 17 is nobody else's. A person who is at two
such sources then counts as two patients, and can lose four times the cap's rho.

A source's IDs can't be changed once it has sent rows.`,
		Example: `  ration source declare visits north south --ids shared
  ration source declare visits clinic --ids own
  ration source declare visits clinic-labs --ids-of clinic`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&declared.IDs, "ids", "", "`shared` or own")
	flags.StringVar(&declared.IDsOf, "ids-of", "", "they use the same IDs as this `source`")
	flags.BoolVar(&declared.Unnamed, "unnamed", false, "the loads that give no --source use the shared IDs too")
	flags.BoolVar(&declared.All, "all", false, "every sender that is not declared otherwise uses the shared IDs, also later ones")
	command.MarkFlagsOneRequired("ids", "ids-of")
	command.MarkFlagsMutuallyExclusive("ids", "ids-of")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		declared.Names = args[1:]
		sources, err := cluster.DeclareIDs(command.Context(), args[0], declared)
		if err != nil {
			return err
		}
		if declared.IDs == "own" {
			if erasure, err := cluster.Erasure(command.Context(), args[0]); err == nil && erasure.Version != 0 {
				fmt.Fprintln(command.ErrOrStderr(), "Earlier lists of patients under other IDs don't apply to these. Give each source's opt-outs with: ration erase --source")
			}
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
			rows = append(rows, []string{source.Name, cmp.Or(source.Table, "none"), describeIDs(source), newest, expected, late})
		}
		printTable(w, []string{"SOURCE", "TABLE", "IDS", "NEWEST DAY", "EXPECTED", "LATE"}, rows)
		for _, source := range sources {
			if source.Held > 0 {
				fmt.Fprintf(w, "Held: %s of %s into %s, whose rows are missing until you settle them. See \"ration source held\".\n", counted(int64(source.Held), "load"), source.Name, source.Table)
			}
		}
	})
}

func describeIDs(source client.Source) string {
	switch {
	case source.IDsOf == "":
		return "shared"
	case strings.EqualFold(source.IDsOf, source.Name):
		return "own"
	}
	return "of " + source.IDsOf
}
