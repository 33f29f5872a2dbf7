package main

import (
	"io"

	"github.com/spf13/cobra"

	"ration/internal/ingest"
)

func init() { datasetCommands = append(datasetCommands, newDraftCommand) }

func newDraftCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "draft FILE",
		Short: "Draft a schema from a file's header",
		Long: `Print a schema to start from, for a CSV, gzipped CSV or Parquet file. Only the
header goes into it, because a schema is public. It needs no cluster.`,
		Example: "  ration dataset draft encounters.csv > encounters.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			text, err := ingest.Draft(args[0])
			if err != nil {
				return err
			}
			return printResult(command, map[string]string{"schema": string(text)}, func(w io.Writer) { w.Write(text) })
		},
	}
}
