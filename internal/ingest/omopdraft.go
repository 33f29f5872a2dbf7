package ingest

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/internal/ingest/table"
	"ration/internal/omop"
	"ration/internal/schema"
)

// DraftOMOP writes a schema that needs no editing, for one folder of OMOP's tables. It declares the tables and columns of
// package omop that the folder has. The rows only choose among round limits and bounds, and show which IDs are keys.
func DraftOMOP(ctx context.Context, paths []string, options DraftOptions) ([]byte, error) {
	if len(paths) != 1 {
		return nil, errors.New("--omop takes one folder, which has a file or a subfolder for each table")
	}
	if options.Note == nil {
		options.Note = func(string) {}
	}
	note, noting := options.Note, new(sync.Mutex)
	options.Note = func(text string) { // tables are read at once
		noting.Lock()
		defer noting.Unlock()
		note(text)
	}
	files, err := findOMOPFiles(paths[0], options.Note)
	if err != nil {
		return nil, err
	}
	var tables []*survey
	reading, running := errgroup.WithContext(ctx)
	reading.SetLimit(4) // each has all cores, unless one core must unpack it
	for _, model := range omop.Tables {
		if file := files[model.Name]; file != "" {
			s := &survey{Table: model}
			tables = append(tables, s)
			reading.Go(func() error {
				if err := s.read(running, filepath.Join(paths[0], file), options); err != nil {
					return fmt.Errorf("%s: %w", filepath.Join(paths[0], file), err)
				}
				return nil
			})
		}
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	if len(tables) < 2 {
		return nil, fmt.Errorf("%s has under two of OMOP's tables about patients, such as person.csv and visit_occurrence.parquet; name the folder that has them", paths[0])
	}
	if err := checkDomains(ctx, tables, paths[0], files["concept"], options.Note); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(paths[0], files["concept"]), err)
	}
	return omopText(tables, files, options), nil
}

// findOMOPFiles returns the name of each table's file or folder, the vocabulary's included.
func findOMOPFiles(folder string, note func(string)) (map[string]string, error) {
	names := slices.Clone(schema.VocabularyTables)
	for _, model := range omop.Tables {
		names = append(names, model.Name)
	}
	files, _, err := table.FindNamed(folder, names)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if files[name] != "" && table.IsBlank(filepath.Join(folder, files[name])) {
			note(files[name] + " has not even a header, so the schema leaves it out")
			delete(files, name)
		}
	}
	if files["concept"] == "" {
		note("the folder has no table of concepts, so concept IDs are plain integers, which a query can test but not group by")
	}
	return files, nil
}

func omopText(tables []*survey, files map[string]string, options DraftOptions) []byte {
	unit := fitOMOP(tables, options.Note)
	text := fmt.Appendf(nil, `# A draft for an OMOP database. The cap and the limits can't be changed once the dataset exists.
# The limits and bounds are round numbers that keep nearly all of the rows. A schema is public.
name: omop
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
unit: {column: %s, days_per_year: %d, burst: %d, patient_share: 0.5%s}
%s`, omop.Person, unit.DaysPerYear, unit.Burst, tables[0].idForm, sizeText(tables))
	conceptType := fmt.Sprintf("type: integer, min: 0, max: %d", schema.MaxConceptID)
	if files["concept"] != "" {
		conceptType, text = "type: concept", append(text, "vocabulary:\n"...)
		for _, name := range schema.VocabularyTables {
			if files[name] != "" {
				text = fmt.Appendf(text, "  %s: %s\n", name, files[name])
			}
		}
	}
	text = append(text, "tables:\n"...)
	for _, s := range tables {
		text = fmt.Appendf(text, "  %s:\n%s    columns:\n", s.Name, s.settingsText(options.DateFormat))
		for _, c := range s.columns {
			declaration := conceptType
			switch c.Kind {
			case omop.Concept:
				if c.domain != "" {
					declaration += ", domain: " + c.domain
				}
			case omop.ID:
				declaration = idType + idSettings(tables, &c.ids, c.Name)
			default:
				declaration = c.fit(s.Name, s.rows, options.Note).declaration(c.Kind)
			}
			if c.Kind == omop.Date && s.Day == "" && options.DateFormat != "" {
				declaration += ", format: " + strconv.Quote(options.DateFormat)
			}
			text = fmt.Appendf(text, "      %s: {%s, nullable: true%s}\n", c.Name, declaration, source(c.Name, c.heading))
		}
	}
	return text
}

// settingsText returns the lines of a table that come before its columns.
func (s *survey) settingsText(dateFormat string) string {
	var lines []string
	switch {
	case s.Day != "":
		lines = append(lines, fmt.Sprintf("day: {column: %s%s%s}", s.Day, source(s.Day, s.dayHeading), (&draft{dateFormat: dateFormat}).format()),
			fmt.Sprint("rows_per_day: ", s.rowsPerDay))
	case s.Start != "":
		overlap := ""
		if s.Name == "observation_period" { // as the CDM demands
			overlap = ", overlap: false"
		}
		lines = append(lines, fmt.Sprintf("span: {start: %s, end: %s%s}", s.Start, s.End, overlap))
	default:
		lines = append(lines, "one_row_per: patient")
	}
	lines = append(lines, limitLines(s.limits)...)
	switch {
	case s.key == keyAmongAll && s.Key == s.Name+"_id":
		lines = append(lines, "key: "+s.Key)
	case s.key != noKey:
		lines = append(lines, fmt.Sprintf("key: [%s, %s]", omop.Person, s.Key))
	}
	return "    " + strings.Join(append(lines, s.habits.lines(s.dayHeading != "")...), "\n    ") + "\n"
}

// sizeText states the size of a database that is large enough to be divided before it is loaded.
func sizeText(tables []*survey) string {
	const largePatients, largeRows = 2_000_000, 100_000_000
	var patients, rows int
	for _, s := range tables {
		if rows += s.rows; s.Name == "person" {
			patients = s.rows
		}
	}
	if patients <= largePatients && rows <= largeRows {
		return ""
	}
	nearest := func(count int) int {
		return climb(roundNumbers(100_000, 20_000_000_000), func(rung int) bool { return 3*rung >= 2*count })
	}
	return fmt.Sprintf("size: {patients: %d, rows: %d}\n", min(nearest(patients), 100_000_000), nearest(rows))
}

// roundNumbers returns 1, 2 and 5 times each power of ten, within some bounds.
func roundNumbers(least, most int) (ladder []int) {
	for power := 1; power <= most; power *= 10 {
		ladder = append(ladder, power, 2*power, 5*power)
	}
	return slices.DeleteFunc(ladder, func(rung int) bool { return rung < least || rung > most })
}
