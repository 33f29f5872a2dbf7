package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/schema"
)

// datasetCommands holds the subcommands of `ration dataset`. Other files add theirs from init.
var datasetCommands = []func() *cobra.Command{newDatasetCreate, newDatasetUpdate, newDatasetList, newDatasetShow, newDatasetPolicy, newSharedTables, newDatasetUnlock, newDatasetLanes, newDatasetReclaim, newDatasetRetire, newDatasetDelete}

func init() {
	register(groupSteward, func() *cobra.Command {
		command := parent("dataset", "Create, update and describe datasets, and set their policy")
		for _, build := range datasetCommands {
			command.AddCommand(build())
		}
		return command
	})
}

func newDatasetList() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the datasets", Args: cobra.NoArgs}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		datasets, err := cluster.Datasets(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"datasets": datasets}, func(w io.Writer) {
			var rows [][]string
			for _, dataset := range datasets {
				rows = append(rows, []string{dataset.Name, describeCap(dataset.Schema), describeLoaded(dataset.Loaded)})
			}
			printTable(w, []string{"NAME", "CAP", "LOADED"}, rows)
		})
	})
}

func newDatasetShow() *cobra.Command {
	command := &cobra.Command{Use: "show DATASET", Short: "Show a dataset's tables, columns, cap and loaded days", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		dataset, err := cluster.Dataset(command.Context(), args[0])
		if err != nil {
			return err
		}
		return printResult(command, dataset, func(w io.Writer) {
			declared := dataset.Schema
			printTable(w, []string{"Dataset", dataset.Name}, [][]string{
				{"Loaded", describeLoaded(dataset.Loaded)},
				{"Cap", describeCap(declared)},
				{"Protects", declared.Unit.String() + schema.DescribeRowLimits(declared.Tables...)},
				{"At most", describeWorstLoss(declared, dataset.Loaded)},
				{"Cohorts run", describeEngine(dataset)},
			})
			printTables(w, dataset)
			if len(dataset.Loaded) > 0 {
				fmt.Fprintf(w, "\n%s\n", dataset.MaxLoss.Note())
			}
		})
	})
}

func printTables(w io.Writer, dataset client.Dataset) {
	declared := dataset.Schema
	for _, table := range declared.Tables {
		fmt.Fprintln(w)
		if len(declared.Tables) > 1 || table.Name != declared.Name {
			fmt.Fprintf(w, "Table %s keeps %s.\n", table.Name, table.DescribeRows())
		}
		if spans, found := dataset.LoadedTables[table.Name]; found {
			fmt.Fprintf(w, "Loaded: %s\n", describeLoaded(spans))
		}
		var rows [][]string
		if table.HasEvents() {
			rows = append(rows, []string{table.Day.Column, "date", "the day, in " + table.Day.Zone})
		}
		for i := range table.Columns {
			column := &table.Columns[i]
			rows = append(rows, []string{column.Name, string(column.Type), describeDomain(column)})
		}
		printTable(w, []string{"COLUMN", "TYPE", "VALUES"}, rows)
	}
	if v := declared.Vocabulary; v != nil {
		fmt.Fprintf(w, "\nThe vocabulary is public. It has %s in concept, %d in concept_ancestor and %d in concept_relationship.\n", count(int(v.Concepts), "row"), v.Ancestors, v.Relationships)
	}
	for _, lookup := range declared.Lookups {
		fmt.Fprintf(w, "\nLookup %s is public, and has %s.\n", lookup.Name, count(lookup.Len(), "row"))
		var rows [][]string
		for _, column := range lookup.Columns {
			rows = append(rows, []string{column.Name, string(column.Type)})
		}
		printTable(w, []string{"COLUMN", "TYPE"}, rows)
	}
}

func describeLoaded(spans []client.Span) string {
	if len(spans) == 0 {
		return "nothing yet"
	}
	days := 0
	var runs []string
	for _, span := range spans {
		days += span.Days().Len()
		runs = append(runs, span.Days().String())
	}
	return abridge(runs, 4) + " (" + count(days, "day") + ")"
}

func describeDomain(column *schema.Column) string {
	text := func(code uint32) string { return string(column.AppendText(nil, code)) }
	if column.Shared {
		return "only for joins within a patient"
	}
	if column.Type == schema.ID {
		return "only for joins"
	}
	if column.Domain != "" {
		return "the vocabulary's IDs, of the domain " + column.Domain
	}
	if column.Type == schema.Concept {
		return "the vocabulary's IDs"
	}
	if column.Bounded() {
		return text(0) + " to " + text(column.Size()-1)
	}
	values := make([]string, column.Size())
	for code := range values {
		values[code] = text(uint32(code))
	}
	return abridge(values, 8)
}

// abridge joins items, leaving out the middle if there are more than most.
func abridge(items []string, most int) string {
	if len(items) <= most {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s, … %d more …, %s", strings.Join(items[:2], ", "), len(items)-3, items[len(items)-1])
}

// count returns "1 day" or "7 days".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return strconv.Itoa(n) + " " + noun
}
