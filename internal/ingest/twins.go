package ingest

import (
	"cmp"
	"fmt"
	"slices"

	"ration/internal/column"
)

// sortRows returns each row's patient and position, in order of patient and then of compare. Ties keep their order.
func sortRows(rows column.Rows, compare func(a, b entry) int) []entry {
	order := make([]entry, len(rows.Patients))
	for row, patient := range rows.Patients {
		order[row] = entry{patient, int64(row)}
	}
	for own := range byPatient(sortByPatient(order)) {
		if len(own) > 1 {
			slices.SortStableFunc(own, compare)
		}
	}
	return order
}

// compareRows orders rows by their codes. Only equal rows tie.
func compareRows(rows column.Rows) func(a, b entry) int {
	return func(a, b entry) (order int) {
		for c := 0; order == 0 && c < len(rows.Codes); c++ {
			order = cmp.Compare(rows.Codes[c][a.number], rows.Codes[c][b.number])
		}
		return order
	}
}

// shared counts the rows, of a part or of a day, that are in another part too.
type shared struct {
	rows, repeats    int64
	original, repeat int64 // the lines of an example
}

// checkRepeatedParts refuses a part most of whose rows are in another too, as when an export was
// written twice into one folder or file. It also refuses a day nearly all of whose rows are, as
// where two exports overlap. A part starts on each of the lines given.
func (d *Days) checkRepeatedParts(starts []int64) error {
	if len(starts) == 1 {
		return nil
	}
	refuse := func(what string, found shared) error {
		return fmt.Errorf("most rows of %s are in another part too, as %s repeats %s, so this may be "+
			"one export twice; export again to an empty folder or a new file, or give --repeats keep if they are further visits",
			what, d.plan.visits.file.Where(found.repeat), d.plan.visits.file.Where(found.original))
	}
	parts := make([]shared, len(starts))
	partOf := func(line int64) *shared {
		after, _ := slices.BinarySearch(starts, line+1)
		return &parts[after-1]
	}
	var overlap error
	for of := d.spill.days.First; of <= d.spill.days.Last; of++ {
		rows, lines, err := d.spill.read(of)
		if err != nil {
			return err
		}
		compare := compareRows(rows)
		order := sortRows(rows, func(a, b entry) int { return cmp.Or(compare(a, b), cmp.Compare(lines[a.number], lines[b.number])) })
		var ofDay shared
		for start, end := 0, 1; start < len(order); start, end = end, end+1 {
			for end < len(order) && order[end].patient == order[start].patient && compare(order[start], order[end]) == 0 {
				end++
			}
			first, last := lines[order[start].number], lines[order[end-1].number]
			isShared := first != last && partOf(first) != partOf(last)
			for _, row := range order[start:end] {
				for _, count := range [...]*shared{&ofDay, partOf(lines[row.number])} {
					count.rows++
					if isShared {
						count.repeats, count.original, count.repeat = count.repeats+1, first, last
					}
				}
			}
		}
		if overlap == nil && ofDay.repeats >= 2*fewRows && 5*ofDay.repeats > 4*ofDay.rows {
			overlap = refuse(of.String(), ofDay)
		}
	}
	for i, own := range slices.Backward(parts) {
		if own.repeats >= fewRows && 2*own.repeats > own.rows {
			return refuse("the part that starts at "+d.plan.visits.file.Where(starts[i]), own)
		}
	}
	return overlap
}

// checkSomeRowIsAlone refuses a file in which every row has a twin, as when an export was appended
// to itself without its header. In any other file, the first day usually ends the search.
func (d *Days) checkSomeRowIsAlone() error {
	var count, original, repeat int64
	for of := d.spill.days.First; of <= d.spill.days.Last; of++ {
		rows, lines, err := d.spill.read(of)
		if err != nil {
			return err
		}
		compare := compareRows(rows)
		order := sortRows(rows, compare)
		twins := func(i int) bool {
			return i > 0 && i < len(order) && order[i-1].patient == order[i].patient && compare(order[i-1], order[i]) == 0
		}
		for i := range order {
			if twins(i) {
				count, original, repeat = count+1, lines[order[i-1].number], lines[order[i].number]
			} else if !twins(i + 1) {
				return nil
			}
		}
	}
	if count < fewRows {
		return nil
	}
	file := d.plan.visits.file
	return fmt.Errorf("every row is there more than once, as %s repeats %s, so this may be one export twice; "+
		"export again to a new file, or give --repeats keep if they are further visits", file.Where(max(original, repeat)), file.Where(min(original, repeat)))
}
