package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
)

func init() {
	register(groupSteward, newEraseCommand)
	datasetCommands = append(datasetCommands, newDatasetUpdate, newDatasetRetire, newDatasetClose, newDatasetDelete)
}

func newDatasetUpdate() *cobra.Command {
	command := &cobra.Command{
		Use:   "update FILE",
		Short: "Give a dataset the added values and columns of a newer schema file",
		Long: `Give a dataset the added values and columns of a newer schema file, and its
settings for reading files. All spend stays, and one query can span the days
before and after. Days that are loaded get NULL in a new column, until you load
them again.`,
		Args: cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		newer, err := client.ReadSchema(args[0])
		if err != nil {
			return err
		}
		dataset, err := load.Update(command.Context(), cluster, newer)
		if err != nil {
			return err
		}
		return printResult(command, dataset, func(w io.Writer) {
			fmt.Fprintf(w, "Updated %s, which has %s. Its spend is unchanged.\n", dataset.Name, count(len(dataset.Schema.Columns), "column"))
		})
	})
}

func newEraseCommand() *cobra.Command {
	var options load.Options
	var path string
	command := &cobra.Command{
		Use:   "erase DATASET --patients FILE",
		Short: "Erase patients, and keep them out of later loads",
		Long: `Erase the patients in a CSV file whose header is the unit's column, and keep
them out of later loads. Every day is rewritten alike, so that analysts and
auditors can't tell which days changed. It can't be undone.`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&path, "patients", "", "`file` of the patients' IDs")
	flags.StringVar(&options.Encoding, "encoding", "", "`name` of the encoding of CSV, such as windows-1252 (default UTF-8)")
	flags.BoolVar(&options.ExactIDs, "exact-ids", false, "vouch for IDs that look rounded, or have another form than the loaded ones")
	flags.BoolVar(&options.Multiline, "multiline", false, "let quoted fields hold line breaks")
	_ = command.MarkFlagRequired("patients")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		erased, err := load.Erase(command.Context(), cluster, args[0], path, options)
		if err != nil {
			return err
		}
		return printResult(command, erased, func(w io.Writer) {
			fmt.Fprintf(w, "Erased %s from %s, which removed %s. Later loads leave them out.\n"+
				"Each node deletes the earlier blocks within a minute of the end of the jobs that were charged on them.\n",
				count(erased.Patients, "patient"), erased.Dataset, count(erased.Rows, "row"))
		})
	})
}

// confirmed adds --yes to a command that deletes rows.
func confirmed(command *cobra.Command, what string, run func(*cobra.Command, *client.Client, string) error) *cobra.Command {
	yes := command.Flags().Bool("yes", false, "confirm, since this can't be undone")
	command.Args = cobra.ExactArgs(1)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		if !*yes {
			return errors.New("this deletes " + what + " for good; give --yes to go on")
		}
		return run(command, cluster, args[0])
	})
}

func newDatasetRetire() *cobra.Command {
	var through dayFlag
	command := &cobra.Command{Use: "retire DATASET --through DATE --yes", Short: "Delete the rows of the oldest days, and end those days for jobs and loads"}
	command.Flags().Var(&through, "through", "last day to retire")
	_ = command.MarkFlagRequired("through")
	return confirmed(command, "those days' rows", func(command *cobra.Command, cluster *client.Client, name string) error {
		dataset, err := load.Retire(command.Context(), cluster, name, client.Retirement{Through: &through.day})
		if err != nil {
			return err
		}
		return printResult(command, dataset, func(w io.Writer) { fmt.Fprintf(w, "%s is %s.\n", dataset.Name, describeRetired(dataset)) })
	})
}

func newDatasetClose() *cobra.Command {
	command := &cobra.Command{Use: "close DATASET --yes", Short: "Delete all rows, and end a dataset for jobs and loads. Its answers and its audit stay."}
	return confirmed(command, "all of the dataset's rows", func(command *cobra.Command, cluster *client.Client, name string) error {
		dataset, err := load.Retire(command.Context(), cluster, name, client.Retirement{Close: true})
		if err != nil {
			return err
		}
		return printResult(command, dataset, func(w io.Writer) { fmt.Fprintf(w, "Closed %s. Its answers and its audit stay.\n", dataset.Name) })
	})
}

func newDatasetDelete() *cobra.Command {
	command := &cobra.Command{Use: "delete DATASET --yes", Short: "Delete a dataset on which nothing was charged, and free its name"}
	return confirmed(command, "the dataset", func(command *cobra.Command, cluster *client.Client, name string) error {
		if err := load.Delete(command.Context(), cluster, name); err != nil {
			return err
		}
		return printResult(command, map[string]string{"deleted": name}, func(w io.Writer) { fmt.Fprintf(w, "Deleted %s.\n", name) })
	})
}

// describeDays says which days a job can ask about.
func describeDays(dataset client.Dataset) string {
	text := describeLoaded(dataset.Loaded)
	if dataset.Closed {
		text = "closed"
	} else if dataset.RetiredThrough != nil {
		text += "; " + describeRetired(dataset)
	}
	if len(dataset.Unwritten) > 0 {
		text += "; the last update, erase or retire did not finish, so run it again"
	}
	return text
}

func describeRetired(dataset client.Dataset) string {
	if dataset.Closed {
		return "closed"
	}
	return fmt.Sprint("retired through ", dataset.RetiredThrough)
}
