package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"ration/internal/lab/omopsynth"
)

func newSynthOMOP() *cobra.Command {
	command := &cobra.Command{
		Use:   "omop --from DATE --days N --patients N --out FOLDER",
		Short: "Write a synthetic OMOP database, with a study planted in it",
		Long: `Write the tables of an OMOP database of version 5.4, with an invented vocabulary.
Some patients are new users of one of two drugs. The drugs' effects on ten
outcomes are confounded by age, sex and disease, and truth.json states them.

The same flags always give the same rows. Other machines can write other parts,
whose folders can then be merged, or loaded as sources.`,
		Example: `  ration synth omop --from 2017-01-01 --days 3652 --patients 20000 --out cdm
  ration synth omop --from 2017-01-01 --days 3652 --patients 1000000 --rows 60000000 --out cdm
  ration synth omop --from 1927-01-01 --days 36525 --patients 10000 --out lifetimes`,
		Args: cobra.NoArgs,
	}
	var spec omopsynth.Spec
	flags, givenSpec := command.Flags(), addHealthFlags(command)
	flags.IntVar(&spec.Rows, "rows", 0, "about how many rows the patients of all parts have (default: 25 for each observed year)")
	flags.IntVar(&spec.Concepts, "concepts", omopsynth.DefaultConcepts, "about how many concepts the vocabulary has")
	flags.Float64Var(&spec.UserShare, "users", omopsynth.DefaultUserShare, "`share` of the patients who are new users of the two drugs")
	flags.IntVar(&spec.Parts, "parts", 1, "number of parts that the patients are dealt out to")
	part := flags.Int("part", 1, "the part to write, counting from 1; the first has the vocabulary")
	folder := flags.String("out", "", "`folder` for the files")
	format := flags.String("format", "parquet", "of the tables: csv, csv.gz or parquet")
	command.MarkFlagsOneRequired("out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		given := givenSpec()
		spec.Days, spec.Patients, spec.Seed, spec.Part = given.Days, given.Patients, given.Seed, *part-1
		database, err := omopsynth.New(spec)
		if err != nil {
			return err
		}
		bar, written := newProgressBar(command, "Writing", int64(database.Rows())), 0
		err = database.WriteFolder(*folder, *format, func(rows int) {
			written += rows
			_ = bar.Set(min(written, database.Rows()))
		})
		_ = bar.Finish() // a bar that cannot be drawn spoils no file
		if err != nil {
			return err
		}
		result := map[string]any{"folder": *folder, "rows": written, "from": spec.Days.First, "to": spec.Days.Last}
		return printResult(command, result, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %d rows of %s.\nNext: ration dataset draft --omop %s > %s\n", written, spec.Days, *folder, filepath.Join(*folder, "schema.yaml"))
		})
	}
	return command
}
