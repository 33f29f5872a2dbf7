package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/internal/ingest"
)

func init() { datasetCommands = append(datasetCommands, newDraftCommand) }

func newDraftCommand() *cobra.Command {
	var options ingest.DraftOptions
	var isOMOP bool
	command := &cobra.Command{
		Use:   "draft FILE...",
		Short: "Draft a schema for one or more files",
		Long: `Print a schema to start from, for a CSV or Parquet file or a folder. Several
files about the same patients give a table each. It needs no cluster.

The columns come from the header. The limits on a patient and the bounds of
numbers are the smallest round ones that keep nearly all of the rows, so give
it a year of data if you can. A schema is public, and no value or code in the
rows is copied into it.

With --omop, it takes one folder that has the tables of an OMOP database, of
version 5.3 or 5.4. Save the schema in that folder, where it works as it is.`,
		Example: `  ration dataset draft encounters.csv > encounters.yaml
  ration dataset draft --omop cdm > cdm/schema.yaml`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			options.Unfitted = func(why error) {
				fmt.Fprintln(command.ErrOrStderr(), "Note: the limits and bounds are not fitted to the rows:", printable(why.Error()))
			}
			options.Note = func(text string) { fmt.Fprintln(command.ErrOrStderr(), "Note:", printable(text)) }
			draft := ingest.Draft
			if isOMOP {
				draft = ingest.DraftOMOP
			}
			text, err := draft(command.Context(), args, options)
			if err != nil {
				return err
			}
			result := map[string]string{"schema": string(text)}
			return printResult(command, result, func(w io.Writer) { _, _ = w.Write(text) })
		},
	}
	command.Flags().BoolVar(&isOMOP, "omop", false, "draft a whole schema for a folder of OMOP CDM tables and their vocabulary")
	command.Flags().StringVar(&options.Encoding, "encoding", "", "`name` of the encoding of CSV, such as windows-1252")
	command.Flags().Int64Var(&options.HeaderLine, "header-line", 0, "`number` of the line that names the columns, if that is unclear")
	command.Flags().StringVar(&options.DateFormat, "date-format", "", "`format` of the dates, such as MM/DD/YYYY, if they need one")
	command.Flags().BoolVar(&options.Multiline, "multiline", false, "let quoted fields hold line breaks")
	return command
}
