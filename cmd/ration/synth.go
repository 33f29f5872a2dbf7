package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ration/internal/lab/synth"
)

func init() { register(groupMeasure, newSynthCommand) }

func newSynthCommand() *cobra.Command {
	var spec synth.Spec
	var from dayFlag
	var daysPerYear int
	var out, schemaPath string
	command := &cobra.Command{
		Use:   "synth --from DATE --days N --rows N --out FILE",
		Short: "Write synthetic visits",
		Long: `Write synthetic visits of a health exchange, as .csv, .csv.gz or .parquet.
The same flags always give the same rows. No patient has two visits on one day.`,
		Example: `  ration synth --from 2026-12-01 --days 31 --rows 1000000 --out visits.csv --schema visits.yaml`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if schemaPath != "" {
				if err := os.WriteFile(schemaPath, synth.SchemaFile(daysPerYear), 0o666); err != nil || out == "" {
					return err
				}
			}
			spec.From = from.day
			generator, err := synth.New(spec)
			if err != nil {
				return err
			}
			bar := newProgressBar(command, "Writing", int64(spec.Rows))
			err = generator.WriteFile(out, func(rows int) { _ = bar.Add(rows) })
			_ = bar.Finish() // a bar that cannot be drawn spoils no file
			if err != nil {
				return err
			}
			days := generator.Days()
			result := map[string]any{"file": out, "rows": spec.Rows, "from": days.First, "to": days.Last}
			return printResult(command, result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %d visits of %s to %s.\n", spec.Rows, days, out)
			})
		},
	}
	flags := command.Flags()
	flags.Var(&from, "from", "first day")
	flags.IntVar(&spec.Days, "days", 0, "number of days")
	flags.IntVar(&spec.Rows, "rows", 0, "number of visits in all")
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the random choices")
	flags.StringVar(&out, "out", "", "`file` for the visits")
	flags.StringVar(&schemaPath, "schema", "", "`file` for the matching schema, as \"ration dataset create\" takes it")
	flags.IntVar(&daysPerYear, "days-per-year", synth.DaysPerYear, "the schema's limit on a patient's days, or 0 for protect: day")
	command.MarkFlagsRequiredTogether("from", "days", "rows", "out")
	command.MarkFlagsOneRequired("out", "schema")
	command.AddCommand(newSynthHealth(), newSynthOMOP())
	return command
}
