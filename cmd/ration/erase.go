package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
)

func init() { register(groupSteward, newEraseCommand) }

func newEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "erase DATASET",
		Short: "Erase patients for good, and keep them out of later loads",
		Long: "Erase patients from every table for good, and keep them out of later loads.\n" +
			"Spend and stored answers stay as they are. Nothing says whether the patients had rows.",
		Args: cobra.ExactArgs(1),
	}
	var run erasureRun
	flags := command.Flags()
	flags.StringVar(&run.patients, "patients", "", "a CSV or Parquet `file` whose header has the column of patient IDs")
	onlyStatus := flags.Bool("status", false, "erase nobody, and say whether the last copy of all erased and retired rows is gone")
	flags.BoolVar(&run.options.Restore, "restore", false, "the file has all patients who were ever erased, and replaces a lost list; this gives up lost files for good")
	flags.Var(sourceFilesFlag{&run.options.With}, "with", "with --restore, the erased patients who have a source's own IDs, or those of "+load.SharedIDs)
	run.addFlags(command)
	command.MarkFlagsOneRequired("patients", "status")
	command.MarkFlagsMutuallyExclusive("patients", "status")
	command.MarkFlagsMutuallyExclusive("dry-run", "status")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		if !*onlyStatus {
			return run.erase(command, cluster, args)
		}
		status, err := cluster.Erasure(command.Context(), args[0])
		if err == nil {
			status, err = run.await(command.Context(), cluster, args[0], status)
		}
		if err != nil {
			return err
		}
		return printResult(command, status, func(w io.Writer) { printErasure(w, args[0], status) })
	})
}

// An erasureRun is what the commands that erase and merge have in common.
type erasureRun struct {
	patients string // the path of their file
	options  load.EraseOptions
	waits    bool
}

func (r *erasureRun) addFlags(command *cobra.Command) {
	flags, options := command.Flags(), &r.options
	flags.BoolVar(&options.DryRun, "dry-run", false, "say what would happen, and change nothing")
	flags.BoolVar(&r.waits, "wait", false, "wait until the last copy of the old rows is gone")
	flags.StringVar(&options.Source, "source", "", "`name` of the source whose IDs the file has, if some sources have their own")
	flags.BoolVar(&options.SharedIDs, "shared-ids", false, "the file has the shared IDs, though some sources have their own")
	flags.StringVar(&options.Encoding, "encoding", "", "the file's encoding, if it is not UTF-8")
	flags.StringVar(&options.IDForm, "id-form", "", "the form of the IDs, as for a load")
	flags.BoolVar(&options.TrustIDs, "trust-ids", false, "take IDs that look rounded as they are")
	flags.BoolVar(&options.Multiline, "multiline", false, "quoted fields hold line breaks")
	flags.StringVar((*string)(&options.Quotes), "quotes", "", "backslash or none, as for a load")
	command.MarkFlagsMutuallyExclusive("source", "shared-ids")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
}

func (r *erasureRun) erase(command *cobra.Command, cluster *client.Client, args []string) error {
	ctx, dataset, progress := command.Context(), args[0], command.ErrOrStderr()
	r.options.Read = func(column string, patients int) {
		fmt.Fprintf(progress, "Different IDs in the column %s: %d\n", column, patients)
	}
	r.options.Foreseen = func(outcome client.ErasureOutcome) { printConsequences(progress, dataset, &outcome) }
	status, err := load.Erase(ctx, cluster, dataset, r.patients, r.options)
	if err == nil {
		status, err = r.await(ctx, cluster, dataset, status)
	}
	if err != nil {
		return err
	}
	return printResult(command, status, func(w io.Writer) {
		if outcome := status.Outcome; r.options.Pairs != "" && outcome.Merged+outcome.AlreadyMerged+outcome.Erased+outcome.AlreadyErased == 0 {
			fmt.Fprintln(w, "No ID is listed, so nothing has changed.")
			return
		} else if r.options.Pairs != "" {
			printMerges(w, outcome)
		}
		switch {
		case r.options.DryRun:
			if r.patients != "" {
				fmt.Fprintf(w, "Patients to erase: %d new, and %d who are erased already.\n", status.Outcome.Erased, status.Outcome.AlreadyErased)
			}
			printConsequences(w, dataset, status.Outcome)
			fmt.Fprintln(w, "This was a dry run, so nothing has changed.")
			return
		case r.patients != "":
			fmt.Fprintln(w, "The patients are erased. No job that is charged from now on counts them, and later loads leave them out.")
		}
		if r.options.Pairs != "" {
			fmt.Fprintln(w, "The IDs are merged. Later rows of each old ID go to the kept one.")
		}
		printErasure(w, dataset, status)
	})
}

// await returns a status once it is complete, or at once if the run is not to wait.
func (r *erasureRun) await(ctx context.Context, cluster *client.Client, dataset string, status client.Erasure) (_ client.Erasure, err error) {
	for outcome := status.Outcome; err == nil && r.waits && !status.Complete; status.Outcome = outcome {
		if status.VaultFault != "" {
			return status, fmt.Errorf("no job counts the erased patients, but the erasure is not complete, since %s", printable(status.VaultFault))
		}
		time.Sleep(time.Second / 2)
		status, err = cluster.Erasure(ctx, dataset)
	}
	return status, err
}

// printConsequences says what an erasure is about to do beyond its own patients.
func printConsequences(w io.Writer, dataset string, outcome *client.ErasureOutcome) {
	const totals = "shared tables and reusable answers"
	switch {
	case outcome.Totals == apitypes.TotalsUnchanged:
		fmt.Fprintf(w, "This names nobody new, so %s stay as they are.\n", totals)
	case outcome.MostListed == nil:
		fmt.Fprintf(w, "This ends all %s. To keep them through later erasures of few patients: ration dataset shared-tables %s --after-erasure keep\n", totals, dataset)
	case outcome.Totals == apitypes.AllTotalsEnd:
		fmt.Fprintf(w, "This ends all %s, since it names more patients and pairs than they may outlive: %d, against %d.\n", totals, outcome.Listed, *outcome.MostListed)
	case outcome.Totals == apitypes.TotalsSuspended:
		fmt.Fprintf(w, "This suspends earlier %s, so jobs pay instead. Choose whether they may count these patients, with a note, or end for good: "+
			"ration dataset shared-tables %s --after-erasure keep|end\n", totals, dataset)
	case outcome.Totals == apitypes.OlderTotalsEnd:
		fmt.Fprintf(w, "This ends the %s that were paid for before %s, since the lists from then on name more patients and pairs than the limit of %d. Later ones stay in use.\n",
			totals, outcome.EndedBefore.Format(time.RFC3339), *outcome.MostListed)
	default:
		fmt.Fprintf(w, "Earlier %s stay in use, with a note. Patients and pairs that the oldest will have outlived: %d of at most %d.\n", totals, outcome.Listed, *outcome.MostListed)
	}
	if outcome.HeldLoads > 0 {
		fmt.Fprintf(w, "This deletes the rows of %s that could never be accepted: see \"ration source held %s\".\n", counted(int64(outcome.HeldLoads), "held load"), dataset)
	}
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
