package main

import (
	"io"

	"github.com/spf13/cobra"

	"ration/internal/ingest"
)

func init() { datasetCommands = append(datasetCommands, newDraftCommand) }

func newDraftCommand() *cobra.Command {
	var encoding string
	var headerLine int64
	command := &cobra.Command{
		Use:   "draft FILE",
		Short: "Draft a schema from a file's header",
		Long: `Print a schema to start from, for a CSV or Parquet file or a folder. Only the
header goes into it, because a schema is public. It needs no cluster.`,
		Example: "  ration dataset draft encounters.csv > encounters.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			text, err := ingest.Draft(args[0], encoding, headerLine)
			if err != nil {
				return err
			}
			result := map[string]string{"schema": string(text)}
			return printResult(command, result, func(w io.Writer) { _, _ = w.Write(text) })
		},
	}
	command.Flags().StringVar(&encoding, "encoding", "", "`name` of the encoding of CSV, such as windows-1252")
	command.Flags().Int64Var(&headerLine, "header-line", 0, "`number` of the line that names the columns, if that is unclear")
	return command
}
