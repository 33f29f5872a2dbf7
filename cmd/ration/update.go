package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
	"ration/internal/schema"
)

func newDatasetUpdate() *cobra.Command {
	command := &cobra.Command{
		Use:   "update FILE",
		Short: "Give a dataset the new values, columns, tables and lookups of a schema file",
		Long: "Give a dataset the new values, columns, tables and lookups of a schema file.\n" +
			"No stored row is rewritten, and the budget stays as it is. Nothing but a lookup can be removed later.",
		Args: cobra.ExactArgs(1),
	}
	dryRun := command.Flags().Bool("dry-run", false, "say what would change, and change nothing")
	movesNoRows := command.Flags().StringSlice("moves-no-rows", nil, "`tables` whose stored rows would get the same days, patients and keys from this schema, as when a header was only renamed")
	isSure := command.Flags().Bool("yes", false, "confirm a higher patient_share, which can never be lowered again")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		file, err := load.ReadSchema(args[0])
		if err != nil {
			return err
		}
		file.MovesNoRows = *movesNoRows
		if file.Unit.PatientShare > 0 && !*isSure && !*dryRun {
			if err := checkShareStays(command.Context(), cluster, file); err != nil {
				return err
			}
		}
		update := cluster.UpdateDataset
		if *dryRun {
			update, err = cluster.PreviewUpdate, load.CheckVocabulary(command.Context(), file)
		} else {
			err = load.SendVocabulary(command.Context(), cluster, file)
		}
		if err != nil {
			return err
		}
		updated, err := update(command.Context(), file)
		if err != nil {
			return err
		}
		return printResult(command, updated, func(w io.Writer) {
			for _, change := range updated.Changes {
				fmt.Fprintln(w, change)
			}
			if len(updated.Changes) == 0 {
				fmt.Fprintf(w, "%s already has all of the file's values, columns, tables and lookups.\n", file.Name)
			}
			if *dryRun {
				fmt.Fprintln(w, "This was a dry run: nothing was changed.")
			} else {
				fmt.Fprintf(w, "Later loads of %s read their files as %s says.\n", file.Name, args[0])
			}
		})
	})
}

// checkShareStays refuses a file that would raise its dataset's patient share, and says what that would mean.
func checkShareStays(ctx context.Context, cluster *client.Client, file *schema.Dataset) error {
	stored, err := cluster.Dataset(ctx, file.Name)
	if err != nil || file.Unit.PatientShare <= stored.Schema.Unit.PatientShare {
		return err
	}
	was, raised := stored.Schema.Unit.PatientShare, *stored.Schema
	raised.Unit.PatientShare = file.Unit.PatientShare
	return fmt.Errorf("nothing was changed, since the file raises patient_share from %v, and it can never be lowered again. %s To accept that, repeat this command with --yes",
		was, raised.DescribeShare(was))
}
