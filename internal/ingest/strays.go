package ingest

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// MayBePartOf reports whether a file, or a folder of parts, may hold rows of a table. namesake is the table's own file, or "" if it has none.
//
// An export's other tables may have every column that this one needs, as Synthea's allergies have those of its conditions. A file counts
// as such only if its name, its header and its codes all say so. No load would have taken its rows for this table's.
func MayBePartOf(ctx context.Context, s *schema.Schema, path, namesake string, options Options) bool {
	options.PatientFile, options.NewIDForm = s.PatientKey, "" // no patient file is opened
	plan, err := newPlan(s, make([]byte, 16), options)
	if err != nil || plan.open(&plan.visits, path) != nil {
		return false
	}
	file := plan.visits.file
	defer file.Close()
	if namesake == "" || strings.Contains(strings.ToLower(filepath.Base(path)), strings.TrimSuffix(s.Name, "s")) || plan.open(&plan.visits, namesake) != nil {
		return true
	}
	defer plan.visits.file.Close()
	return slices.Equal(sortedNames(file.Header), sortedNames(plan.visits.file.Header)) || !hasForeignCodes(ctx, file, plan.visits.fields)
}

func sortedNames(header []string) (names []string) {
	for _, heading := range header {
		names = append(names, sqlName(heading))
	}
	slices.Sort(names)
	return names
}

// hasForeignCodes reports whether most of a file's rows have an undeclared code in a category that has no place for many.
func hasForeignCodes(ctx context.Context, file *table.File, fields []field) bool {
	var lead atomic.Int64 // of those rows over the others
	err := file.Scan(ctx, func() func(*table.Batch) error {
		return func(batch *table.Batch) error {
			isForeign := make([]bool, len(batch.Lines))
			for position := range fields {
				f := &fields[position]
				if f.column == nil || f.column.Type != schema.Category || f.other != nil && !f.column.OtherIsRare {
					continue
				}
				for row, text := range batch.Columns[position] {
					_, problem := f.category(text)
					isForeign[row] = isForeign[row] || problem == Undeclared
				}
			}
			lead.Add(int64(2*len(slices.DeleteFunc(isForeign, func(is bool) bool { return !is })) - len(batch.Lines)))
			return nil
		}
	})
	return err == nil && lead.Load() > 0
}
