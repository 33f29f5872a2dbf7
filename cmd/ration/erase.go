package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
)

func init() { register(groupSteward, newEraseCommand) }

func newEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "erase DATASET",
		Short: "Erase patients for good, and keep them out of later loads",
		Long: "Erase patients from every table for good, and keep them out of later loads.\n" +
			"Spend, stored answers and shared tables stay as they are. Nothing says whether the patients had rows.",
		Args: cobra.ExactArgs(1),
	}
	var options load.EraseOptions
	flags := command.Flags()
	patients := flags.String("patients", "", "a CSV or Parquet `file` whose header has the column of patient IDs")
	onlyStatus := flags.Bool("status", false, "erase nobody, and say whether the last copy of all erased and retired rows is gone")
	wait := flags.Bool("wait", false, "wait until the last copy is gone")
	flags.BoolVar(&options.Restore, "restore", false, "the file has all patients who were ever erased, and replaces a lost list; this gives up lost files for good")
	flags.StringVar(&options.Source, "source", "", "`name` of the source whose IDs the file has, if some sources have their own")
	flags.BoolVar(&options.SharedIDs, "shared-ids", false, "the file has the shared IDs, though some sources have their own")
	flags.Var(sourceFilesFlag{&options.With}, "with", "with --restore, the erased patients who have a source's own IDs, or those of "+load.SharedIDs)
	flags.StringVar(&options.Encoding, "encoding", "", "the file's encoding, if it is not UTF-8")
	flags.StringVar(&options.IDForm, "id-form", "", "the form of the IDs, as for a load")
	flags.BoolVar(&options.TrustIDs, "trust-ids", false, "take IDs that look rounded as they are")
	flags.BoolVar(&options.Multiline, "multiline", false, "quoted fields hold line breaks")
	flags.StringVar((*string)(&options.Quotes), "quotes", "", "backslash or none, as for a load")
	command.MarkFlagsMutuallyExclusive("source", "shared-ids")
	command.MarkFlagsOneRequired("patients", "status")
	command.MarkFlagsMutuallyExclusive("patients", "status")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) (err error) {
		ctx, status := command.Context(), client.Erasure{}
		if *onlyStatus {
			status, err = cluster.Erasure(ctx, args[0])
		} else {
			options.Read = func(column string, patients int) {
				fmt.Fprintf(command.ErrOrStderr(), "Different IDs in the column %s: %d\n", column, patients)
			}
			status, err = load.Erase(ctx, cluster, args[0], *patients, options)
		}
		for err == nil && *wait && !status.Complete {
			if status.VaultFault != "" {
				return fmt.Errorf("no job counts the erased patients, but the erasure is not complete, since %s", printable(status.VaultFault))
			}
			time.Sleep(time.Second / 2)
			status, err = cluster.Erasure(ctx, args[0])
		}
		if err != nil {
			return err
		}
		return printResult(command, status, func(w io.Writer) {
			if !*onlyStatus {
				fmt.Fprintln(w, "The patients are erased. No job that is charged from now on counts them, and later loads leave them out.")
			}
			printErasure(w, args[0], status)
		})
	})
}

var errNeedsYes = errors.New("this can't be undone: give --yes if you are sure")

func newDatasetRetire() *cobra.Command {
	command := &cobra.Command{Use: "retire DATASET --through DATE", Short: "Remove the rows of old days for good. Their spend stays", Args: cobra.ExactArgs(1)}
	through := command.Flags().String("through", "", "the last `date` to retire")
	isSure := command.Flags().Bool("yes", false, "confirm that these days can never be read or loaded again")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		last, err := day.Parse(*through)
		if err != nil {
			return errors.New("give --through with the last day to retire, such as 2016-12-31")
		} else if !*isSure {
			return errNeedsYes
		}
		status, err := cluster.RetireDays(command.Context(), args[0], last)
		if err != nil {
			return err
		}
		return printResult(command, status, func(w io.Writer) {
			fmt.Fprintf(w, "The days up to %s are retired.\n", last)
			printErasure(w, args[0], status)
		})
	})
}

func newDatasetDelete() *cobra.Command {
	command := &cobra.Command{Use: "delete DATASET", Short: "Delete a dataset on which nothing was charged, and free its name", Args: cobra.ExactArgs(1)}
	isSure := command.Flags().Bool("yes", false, "confirm that all of its rows go")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		if !*isSure {
			return errNeedsYes
		}
		if err := cluster.DeleteDataset(command.Context(), args[0]); err != nil {
			return err
		}
		return printResult(command, map[string]string{"deleted": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "%s is deleted, and its name is free.\n", args[0]) })
	})
}

func printErasure(w io.Writer, dataset string, status client.Erasure) {
	switch {
	case status.Version == 0:
		fmt.Fprintf(w, "Nothing was erased or retired in %s.\n", dataset)
	case status.Complete:
		fmt.Fprintf(w, "Complete: no copy is left of what was erased or retired, up to version %d.\n", status.Version)
	case status.Merging:
		fmt.Fprintf(w, "The old files go once they are replaced and earlier jobs are answered. Check with: ration erase %s --status\n", dataset)
	}
	if len(status.Nodes) > 0 {
		fmt.Fprintf(w, "Not complete: nodes %v are silent, or have yet to delete old files.\n", status.Nodes)
	}
	if status.Vault {
		fmt.Fprintf(w, "Not complete: %s.\n", cmp.Or(printable(status.VaultFault), "the vault is silent, or still has old files"))
	}
}
