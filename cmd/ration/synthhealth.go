package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

func newSynthHealth() *cobra.Command {
	command := &cobra.Command{
		Use:   "health --from DATE --days N --patients N --out FOLDER",
		Short: "Write synthetic visits, prescriptions and lab results of the same patients",
		Long: `Write three tables of events about the same synthetic patients, with their schema, code lists and a
lookup. The table of patients and their enrolment are always CSV.
A patient has about 25 rows a year. Their history follows from the seed alone, so other
days, or the other parts, can be written later or on other machines.`,
		Example: `  ration synth health --from 2017-01-01 --days 3652 --patients 240000 --out health`,
		Args:    cobra.NoArgs,
	}
	flags, givenSpec := command.Flags(), addHealthFlags(command)
	withinLimits := flags.Bool("within-limits", false, "leave out the rows that the schema's limits on a patient might drop, for ration bench exact")
	parts := flags.Int("parts", 1, "number of parts that the patients are dealt out to")
	part := flags.Int("part", 1, "the part to write, counting from 1")
	folder := flags.String("out", "", "`folder` for the files")
	format := flags.String("format", "parquet", "of the tables: csv, csv.gz or parquet")
	command.MarkFlagsOneRequired("out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		spec := givenSpec()
		spec.Part, spec.Parts, spec.WithinLimits = *part-1, *parts, *withinLimits
		health, err := synth.NewHealth(spec)
		if err != nil {
			return err
		}
		expected, written := spec.Patients/max(spec.Parts, 1)*spec.Days.Len()*synth.RowsPerPatientYear/schema.YearDays, 0
		bar := newProgressBar(command, "Writing", int64(expected))
		err = health.WriteFolder(*folder, *format, func(rows int) {
			written += rows
			_ = bar.Set(min(written, expected))
		})
		_ = bar.Finish() // a bar that cannot be drawn spoils no file
		if err != nil {
			return err
		}
		result := map[string]any{"folder": *folder, "rows": written, "from": spec.Days.First, "to": spec.Days.Last}
		return printResult(command, result, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %d rows of %s.\nNext: ration dataset create %s\n", written, spec.Days, filepath.Join(*folder, synth.HealthSchemaFile))
		})
	}
	return command
}

// addHealthFlags gives a command the flags that name a whole health dataset.
func addHealthFlags(command *cobra.Command) func() synth.HealthSpec {
	var from dayFlag
	flags := command.Flags()
	flags.Var(&from, "from", "first day")
	days := flags.Int("days", 0, "number of days")
	patients := flags.Int("patients", 0, "number of patients in all parts")
	seed := flags.Uint64("seed", 1, "seed of the random choices")
	for _, name := range []string{"from", "days", "patients"} {
		_ = command.MarkFlagRequired(name)
	}
	return func() synth.HealthSpec {
		last := from.day + day.Day(min(*days, synth.MaxDays+1)-1)
		return synth.HealthSpec{Days: day.Range{First: from.day, Last: last}, Patients: *patients, Seed: *seed}
	}
}
