package ingest

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

var benchmarkRows = flag.Int("rows", 4_000_000, "rows in each file of BenchmarkRead")

var benchmarkDays = day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1) + 1099}

// BenchmarkRead times a steward's side of a load: everything but the upload.
func BenchmarkRead(b *testing.B) {
	generator, err := synth.New(synth.Spec{From: benchmarkDays.First, Days: benchmarkDays.Len(), Rows: *benchmarkRows, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	for _, extension := range []string{"csv", "csv.gz", "parquet"} {
		b.Run(extension, func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "visits."+extension)
			if err := generator.WriteFile(path, nil); err != nil {
				b.Fatal(err)
			}
			timeRead(b, synth.Schema(), path, "")
		})
	}
	b.Run("export", benchmarkExport)
}

// benchmarkExport reads what a hospital might send: rows in no order, UUIDs,
// timestamps in another zone, quoted text, and a patient file to join.
func benchmarkExport(b *testing.B) {
	s, err := schema.Parse([]byte(`name: export
cap: {rho: 1}
unit: {column: patient, rows_per_day: 2}
day: {column: start, zone: America/New_York}
patients: {key: id}
columns:
  class: {type: category, values: [ambulatory, wellness]}
  cost: {type: decimal, min: 0, max: 50000, places: 2}
  sex: {type: category, values: [F, M], source: patients.gender}
  age: {type: integer, min: 0, max: 110, years_between: [patients.birthdate, start]}
  stay: {type: integer, min: 0, max: 60, days_between: [start, stop]}
`))
	if err != nil {
		b.Fatal(err)
	}
	patientCount := *benchmarkRows/6 + 1
	uuid := func(patient int) string { return fmt.Sprintf("%08x-d223-6fae-d515-daf96ef6bc76", patient) }
	patients := writeLines(b, "Id,BIRTHDATE,GENDER", patientCount, func(i int) string {
		return uuid(i) + "," + (benchmarkDays.First - day.Day(rand.IntN(30_000))).String() + "," + "FM"[i%2:][:1]
	})
	visits := writeLines(b, "START,STOP,PATIENT,CLASS,DESCRIPTION,COST", *benchmarkRows, func(int) string {
		start := benchmarkDays.First.Time().Add(rand.N(1100 * 24 * time.Hour))
		return strings.Join([]string{
			start.Format(time.RFC3339), start.Add(rand.N(48 * time.Hour)).Format(time.RFC3339), uuid(rand.IntN(patientCount)),
			"ambulatory", `"Encounter for symptom, acute"`, fmt.Sprintf("%d.%02d", rand.IntN(9000), rand.IntN(100)),
		}, ",")
	})
	timeRead(b, s, visits, patients)
}

func writeLines(b *testing.B, header string, count int, line func(int) string) string {
	file, err := os.Create(filepath.Join(b.TempDir(), "file.csv"))
	if err != nil {
		b.Fatal(err)
	}
	text := bufio.NewWriterSize(file, 1<<20)
	fmt.Fprintln(text, header)
	for i := range count {
		fmt.Fprintln(text, line(i))
	}
	if err := errors.Join(text.Flush(), file.Close()); err != nil {
		b.Fatal(err)
	}
	return file.Name()
}

func timeRead(b *testing.B, s *schema.Schema, path, patients string) {
	for b.Loop() {
		days, err := Read(b.Context(), s, testKey, path, Options{Days: benchmarkDays, PatientFile: patients})
		if err != nil {
			b.Fatal(err)
		}
		var readers errgroup.Group
		readers.SetLimit(runtime.GOMAXPROCS(0))
		for of := benchmarkDays.First; of <= benchmarkDays.Last; of++ {
			readers.Go(func() error {
				_, err := days.Rows(of)
				return err
			})
		}
		if err := readers.Wait(); err != nil {
			b.Fatal(err)
		}
		days.Close()
	}
	b.ReportMetric(float64(*benchmarkRows*b.N)/b.Elapsed().Seconds(), "rows/s")
}
