package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupAnalyst, func() *cobra.Command {
		return parent("view", `List and show the views that you have saved with "ration query 'CREATE VIEW ...'"`, newViewList(), newViewShow())
	})
}

func newViewList() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List your views and your projects'", Args: cobra.NoArgs}
	project := command.Flags().String("project", "", "list only those of the project with this `NAME`")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		views, err := cluster.Views(command.Context())
		if err != nil {
			return err
		}
		views = slices.DeleteFunc(views, func(view client.View) bool { return *project != "" && !strings.EqualFold(view.Project, *project) })
		return printResult(command, views, func(w io.Writer) {
			if len(views) == 0 {
				fmt.Fprintln(w, "You have no views.")
				return
			}
			var rows [][]string
			for _, view := range views {
				rows = append(rows, []string{view.Name, view.Dataset, view.Project})
			}
			printTable(w, []string{"VIEW", "DATASET", "PROJECT"}, rows)
		})
	})
}

func newViewShow() *cobra.Command {
	command := &cobra.Command{Use: "show [DATASET.]NAME", Short: "Print a view's columns and its query", Args: cobra.ExactArgs(1)}
	project := command.Flags().String("project", "", "show a view of the project with this `NAME`")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		dataset, name, isQualified := strings.Cut(args[0], ".")
		if !isQualified {
			dataset, name = "", dataset
		}
		view, err := cluster.ForViewsOf(*project).View(command.Context(), nameInSQL(dataset), nameInSQL(name))
		if err != nil {
			return err
		}
		return printResult(command, view, func(w io.Writer) {
			for _, column := range view.Columns {
				fmt.Fprintf(w, "-- %s %s\n", printable(column.Name), column.Type)
			}
			for line := range strings.Lines(view.SQL) {
				fmt.Fprintln(w, printable(strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    ")))
			}
		})
	})
}

// nameInSQL reads a name that may have quotes.
func nameInSQL(written string) string {
	if strings.HasPrefix(written, `"`) {
		return strings.Trim(written, `"`)
	}
	return client.FoldName(written)
}
