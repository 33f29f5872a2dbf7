package ingest

import (
	"fmt"
)

// fewRows is the least that shows a pattern.
const fewRows = 5

// isMuch reports whether a problem has too many of a file's rows to be dirt in it, and so is a
// mistake about the file: all of them, or more than one in a hundred and at least five.
func isMuch(count, rows int64) bool {
	return count > 0 && count == rows || count >= fewRows && count*100 > rows
}

const confirmBadValues = "or give --allow-bad-values to load the file as it is"

const declareIt = `put a declared value in its place in the file, add a new code, or a map for another spelling, to the schema with "ration dataset update"`

// checkValues refuses a file that would lose values or rows without the steward's having said so.
// Of its rows, only those on the days being loaded had their IDs read, and those with an ID were selected.
func (l *layout) checkValues(findings []Finding, rows, selected int64, replaces bool) error {
	dateless := map[int]int64{} // by field
	for _, finding := range findings {
		what, advice, among := "", "", selected
		// Dates, and the columns that are derived from them, have no map or other.
		orSchema := func(settings string) string {
			if finding.subject >= len(l.fields) || l.fields[finding.subject].column == nil {
				return ""
			}
			return ", give the column " + settings + ` with "ration dataset update"`
		}
		switch finding.Problem {
		case NoDay:
			what, advice, among = "no readable date", "check the day's column in the schema, give --date-format", rows
		case NoPatient:
			what, advice, among = "no patient ID", "check the unit's column in the schema", selected+finding.Count
		case Backward:
			if finding.Count >= fewRows && 3*finding.Count > rows { // a payer may void some spans in this way
				what, advice, among = "a span that ends before it starts", `check that the two columns are not swapped, list a date that stands for no end in missing with "ration dataset update"`, rows
			}
		case UnknownPatient:
			what, advice = "a patient who is not in the patient file", "check that file and its key"
		case Unreadable:
			what, advice = "an unreadable "+finding.Column, "correct the file"+orSchema("missing, map or other")
			if l.fields[finding.subject].column == nil {
				what, advice = what+", or a date that looks like a code for no value", advice+`, list that date in missing with "ration dataset update"`
			}
		case OtherDate:
			what, among = "a "+finding.Column+" that is unreadable, and may be a date in another format", selected-dateless[finding.subject]
			advice = `correct the file, give the column that format, or list that text in missing, with "ration dataset update"`
		case Other:
			dateless[finding.subject] += finding.Count
			if column := l.fields[finding.subject].column; column != nil && column.OtherIsRare && len(finding.patients) == fewRows {
				what, advice = "a "+finding.Column+" that the schema doesn't declare", declareIt
			}
		case Empty:
			dateless[finding.subject] += finding.Count
			if f := l.fields[finding.subject]; !f.nullable && fewRows <= finding.Count && finding.Count < selected {
				what, advice = "an empty "+finding.Column+", and GROUP BY could hide them", `give the column nullable: true with "ration dataset update"`
			}
		case MissingCode:
			what = "a " + finding.Column + " that is out of bounds and looks like a code for no value"
			advice = "leave such fields empty in the file" + orSchema("missing")
		case Undeclared:
			what = "a " + finding.Column + " that the schema doesn't declare"
			advice = declareIt
		default:
		}
		isNever := finding.Problem == Undeclared
		if finding.Problem == Unreadable && l.fields[finding.subject].latest != nil {
			what, isNever = what+", so their spans would never end", true
		}
		if what != "" && (isNever || isMuch(finding.Count, among)) {
			return fmt.Errorf("%d of %d rows, such as %s, have %s; %s, %s",
				finding.Count, among, finding.firstExample(), what, advice, confirmBadValues)
		}
	}
	// A column may be empty in a few new rows, or wherever the schema expects NULL in it.
	for i, f := range l.fields {
		if l.hasNoValue(i, findings, selected) && (replaces || !f.nullable) {
			return fmt.Errorf("%s has no value in any of the %d rows; check the export, %s", f.header, selected, confirmBadValues)
		}
	}
	return nil
}

// hasNoValue reports whether a field is NULL in all of the selected rows, and those are not few.
func (l *layout) hasNoValue(field int, findings []Finding, selected int64) bool {
	var nulls int64
	for _, finding := range findings {
		if finding.subject == field && (finding.Problem.MakesNull() || finding.Problem == Other && l.fields[field].otherIsNull()) {
			nulls += finding.Count
		}
	}
	return nulls >= selected && selected >= fewRows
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
