package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
)

func newSourceHeld() *cobra.Command {
	command := &cobra.Command{Use: "held DATASET", Short: "List the loads of sources' tokens that were stopped, and say why", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		list, err := cluster.UnsettledLoads(command.Context(), args[0])
		if err != nil {
			return err
		}
		return printResult(command, list, func(w io.Writer) {
			printUnfinishedFolders(w, args[0], list)
			printHeldLoads(w, args[0], list.Loads)
		})
	})
}

// remindOfFolders follows the settling of a load, which may have left its folder unfinished.
func remindOfFolders(ctx context.Context, w io.Writer, cluster *client.Client, dataset string) {
	if list, err := cluster.UnsettledLoads(ctx, dataset); err == nil { // the load is settled all the same
		printUnfinishedFolders(w, dataset, list)
	}
}

func printUnfinishedFolders(w io.Writer, dataset string, list client.HeldLoadList) {
	for _, folder := range list.Folders {
		fmt.Fprintf(w, "%d: %s, a folder that has not reached %s\n  Joins on those days wait until the rest is loaded or accepted. "+
			"\"ration source dismiss %s %[1]d\" lets them see the tables as they are.\n\n", folder.Number, cmp.Or(folder.Source, "no source"), strings.Join(folder.Left, ", "), dataset)
	}
}

func printHeldLoads(w io.Writer, dataset string, loads []client.HeldLoad) {
	for _, held := range loads {
		days := ""
		if held.From != nil {
			days = fmt.Sprintf(", %s to %s", held.From, held.To)
		}
		fmt.Fprintf(w, "%d: %s, %s in %s%s, received at %s\n  Stopped: %s.\n", held.Number, held.Source, held.Kind, held.Table, days, held.Received.Format(time.RFC3339), held.Stop.Message)
		if held.Unacceptable != "" {
			fmt.Fprintf(w, "  It can't be accepted: %s.\n", held.Unacceptable)
		}
		fmt.Fprintln(w)
	}
	if len(loads) == 0 {
		fmt.Fprintln(w, "No load is held.")
		return
	}
	fmt.Fprintf(w, "These rows are not loaded, and their senders were not told. Settle each load, the oldest first, with\n"+
		"\"ration source accept %s NUMBER\" and the flag that it needs, or with \"ration source dismiss %[1]s NUMBER\".\n", dataset)
}

func parseHeldNumber(text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf(`%q is not the number of a held load: see "ration source held"`, text)
	}
	return number, nil
}

func newSourceAccept() *cobra.Command {
	var accepted client.Acceptance
	var repeats, maxLoss string
	command := &cobra.Command{
		Use:   "accept DATASET NUMBER",
		Short: "Load a held load's rows, with the flags that its stop asks for",
		Args:  cobra.ExactArgs(2),
	}
	flags := command.Flags()
	flags.BoolVar(&accepted.AllowFewer, "allow-fewer", false, "let it remove the source's stored rows that it lacks")
	flags.BoolVar(&accepted.AllowNulls, "allow-bad-values", false, "let a column with no value remove the stored ones")
	flags.StringVar(&repeats, "repeats", "", "`skip` the rows that equal stored ones, and go on beside rows that have no source; or keep those whose keys a merged ID has")
	flags.StringVar(&maxLoss, "max-loss", "", "`percent` of a year's rows that may be dropped or clamped from now on")
	flags.BoolVar(&accepted.DryRun, "dry-run", false, "say what it would store, or why it would stop, and change nothing")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		number, err := parseHeldNumber(args[1])
		if err != nil {
			return err
		}
		accepted.SkipRepeats, accepted.KeepRepeats = repeats == string(load.SkipRepeats), repeats == string(load.KeepRepeats)
		if repeats != "" && !accepted.SkipRepeats && !accepted.KeepRepeats {
			return errors.New("--repeats is skip or keep")
		}
		if accepted.MaxLoss, err = parseMaxLoss(maxLoss); err != nil {
			return err
		}
		commit, err := cluster.AcceptLoad(command.Context(), args[0], number, accepted)
		if err != nil {
			return err
		}
		return printResult(command, commit, func(w io.Writer) {
			printAcceptance(w, commit, accepted.DryRun)
			remindOfFolders(command.Context(), w, cluster, args[0])
		})
	})
}

func printAcceptance(w io.Writer, commit client.LoadCommit, isDryRun bool) {
	if commit.Outcome == nil {
		fmt.Fprintln(w, "This load is accepted already.")
		return
	}
	did, counts := "Loaded", commit.Outcome.Counts
	if isDryRun {
		did = "Dry run: would load"
	}
	fmt.Fprintf(w, "%s %s, with %d equal to stored rows and %d dropped. Of the stored rows, %d are changed and %d removed.\n",
		did, counted(counts.Stored, "row"), counts.Repeated, counts.BeyondRows+counts.BeyondDays, counts.Changed, counts.Removed)
}

func newSourceDismiss() *cobra.Command {
	command := &cobra.Command{Use: "dismiss DATASET NUMBER...", Short: "Give up held loads for good, and delete their rows, or give up the rest of a folder", Args: cobra.MinimumNArgs(2)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		var numbers []uint64
		for _, text := range args[1:] {
			number, err := parseHeldNumber(text)
			if err == nil {
				err = cluster.DismissLoad(command.Context(), args[0], number)
			}
			if err != nil {
				return err
			}
			numbers = append(numbers, number)
		}
		return printResult(command, map[string]any{"dismissed": numbers}, func(w io.Writer) {
			fmt.Fprintf(w, "Dismissed %s. The senders are not told, so ask for any rows that are still missing.\n", counted(int64(len(numbers)), "load"))
			remindOfFolders(command.Context(), w, cluster, args[0])
		})
	})
}
