package ingest

import (
	"cmp"
	"fmt"
	"slices"
)

// fewRows is the least that shows a pattern.
const fewRows = 5

// isMuch reports whether a problem has too many of a file's rows to be dirt in it, and so is a
// mistake about the file: all of them, or more than one in a hundred and at least five.
func isMuch(count, rows int64) bool {
	return count > 0 && count == rows || count >= fewRows && count*100 > rows
}

const confirmBadValues = "or give --allow-bad-values to load the file as it is"

// checkValues refuses a file that would lose values or rows without the steward's having said so.
// Of its rows, only those on the days being loaded had their IDs read, and those with an ID were selected.
func (l *layout) checkValues(findings []Finding, rows, selected int64, replaces bool) error {
	nulls := map[int]int64{}
	for _, finding := range findings {
		what, advice, among := "", "", selected
		// Dates, and the columns that are derived from them, have no map or other.
		orSchema := func(settings string) string {
			if finding.subject >= len(l.fields) || l.fields[finding.subject].column == nil {
				return ""
			}
			return ", use a new dataset whose schema has " + settings
		}
		switch finding.Problem {
		case NoDay:
			what, advice, among = "no readable date", "check the day's column in the schema, give --date-format", rows
		case NoPatient:
			what, advice, among = "no patient ID", "check the unit's column in the schema", selected+finding.Count
		case UnknownPatient:
			what, advice = "a patient who is not in the patient file", "check that file and its key"
		case Unreadable:
			what, advice = "an unreadable "+finding.Column, "correct the file"+orSchema("missing, map or other")
			if l.fields[finding.subject].column == nil {
				what, advice = what+", or a date that looks like a code for no value", advice+", use a new dataset whose schema lists that date in missing"
			}
		case MissingCode:
			what = "a " + finding.Column + " that is out of bounds and looks like a code for no value"
			advice = "leave such fields empty in the file" + orSchema("missing")
		case Undeclared:
			what = "a " + finding.Column + " that the schema doesn't declare"
			advice = `put a declared value in its place in the file, add a new code to the schema with "ration dataset update"`
		default:
		}
		if what != "" && (finding.Problem == Undeclared || isMuch(finding.Count, among)) {
			return fmt.Errorf("%d of %d rows, such as %s, have %s; %s, %s",
				finding.Count, among, finding.firstExample(), what, advice, confirmBadValues)
		}
		if finding.Problem.MakesNull() {
			nulls[finding.subject] += finding.Count
		}
	}
	// A column may be empty in a few new rows, or wherever the schema expects NULL in it.
	for i, f := range l.fields {
		if nulls[i] >= selected && selected >= fewRows && (replaces || !f.nullable) {
			return fmt.Errorf("%s has no value in any of the %d rows; check the export, %s", f.header, selected, confirmBadValues)
		}
	}
	return nil
}

func (f Finding) firstExample() string {
	example := f.Examples[0]
	place := fmt.Sprintf("line %d", example.Line)
	if example.File != "" {
		place += " of " + example.File
	}
	if example.Value != "" {
		place += fmt.Sprintf(" with %q", example.Value)
	}
	return place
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
		compare := compareRows(rows, of)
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
		compare := compareRows(rows, of)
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
