package ingest

import (
	"cmp"
	"slices"
	"strings"

	"ration/internal/ingest/table"
)

// A Report says what became of a file's rows. It holds values from them, so it
// is for the steward alone.
type Report struct {
	Rows      int64     `json:"rows"`             // in the file: the sum of the next five
	Kept      int64     `json:"kept"`             // stored by this load
	Repeated  int64     `json:"repeated"`         // appended, and stored already
	Erased    int64     `json:"erased,omitempty"` // of patients who were erased
	OtherDays int64     `json:"other_days"`
	Dropped   int64     `json:"dropped"`
	EmptyDays int       `json:"empty_days"` // of those being loaded
	Findings  []Finding `json:"findings"`
	Trials    []Trial   `json:"trials,omitempty"` // only in a dry run
}

// A Finding counts one problem in one column.
type Finding struct {
	InPatientFile bool      `json:"in_patient_file,omitempty"`
	Column        string    `json:"column,omitempty"` // empty for a problem with whole rows
	Problem       Problem   `json:"problem"`
	Count         int64     `json:"count"`
	Examples      []Example `json:"examples"` // the first maxExamples in the file

	subject  int // its position in coder.findings
	nullable bool
	patients []uint64 // the hashes of up to fewRows of those whose rows have the problem Other
}

// MayBeHidden reports whether it is about NULLs that GROUP BY need not list.
func (f Finding) MayBeHidden() bool { return f.Problem.MakesNull() && !f.nullable }

// An Example is a place in a file. In Parquet, Line is the row's number.
type Example struct {
	File  string `json:"file,omitempty"` // within the folder, if a folder was loaded
	Line  int64  `json:"line"`
	Value string `json:"value,omitempty"`
}

const maxExamples = 20

// A Problem is a reason why a row or a value was not taken as written.
type Problem uint8

// The problems. The zero Problem is none.
const (
	Empty Problem = iota + 1
	Unreadable
	Undeclared
	Other
	OtherDate
	Respelled
	BelowMin
	AboveMax
	MissingCode
	NoDay
	NoPatient
	Unended
	Title
	Backward
	UnknownPatient
	UnknownConcept
	OutsideDomain
	Overlapping
	NoConcept
	NoColumn
	OverLimit
	OverDays
	OverSpans
	OverRows
	OthersPatient
	Rounded
	OverlapsStored
	problemCount
)

var problems = [problemCount]struct{ code, outcome string }{
	Empty:          {"empty", "empty: stored as NULL"},
	Unreadable:     {"unreadable", "unreadable: stored as NULL"},
	Undeclared:     {"undeclared", "not a declared value: stored as NULL"},
	Respelled:      {"respelled", "a declared value but for its spelling: stored as that value"},
	BelowMin:       {"below_min", "below min: clamped"},
	AboveMax:       {"above_max", "above max: clamped"},
	NoDay:          {"no_day", "no readable date: dropped"},
	NoPatient:      {"no_patient", "no patient ID: dropped"},
	Rounded:        {"rounded", "more places than the column has: rounded to an odd last digit"},
	Other:          {"other", "not a declared value: stored as the schema's other"},
	OtherDate:      {"other_date", "unreadable, and perhaps a date in another format: stored as the schema's other"},
	MissingCode:    {"missing_code", "out of bounds, and perhaps a code for no value: clamped"},
	Unended:        {"no_line_end", "no line end after it: check that the file was not cut short"},
	Title:          {"title", "above the header: skipped as a title"},
	Backward:       {"ends_before_start", "the span ends before it starts: stored so, in the year of its start"},
	UnknownPatient: {"unknown_patient", "not in the patient file: its columns stored as NULL"},
	UnknownConcept: {"unknown_concept", "not in the vocabulary: kept, but in no concept set"},
	OutsideDomain:  {"outside_domain", "not of the column's domain: kept, but grouped as NULL unless a query names it"},
	Overlapping:    {"overlapping", "overlaps an earlier span, against overlap: false: kept, but a join takes the earlier on their common days"},
	OverlapsStored: {"overlaps_stored", "overlaps a stored span, against overlap: false: kept, but a join takes the earlier on their common days"},
	NoConcept:      {"no_concept", "a number that no concept can have: stored as NULL"},
	NoColumn:       {"no_column", "the file lacks this column: stored as NULL"},
	OverLimit:      {"over_limit", "beyond rows_per_day: dropped"},
	OverDays:       {"over_days", "beyond days_per_year: dropped"},
	OverSpans:      {"over_spans", "beyond rows_per_year: dropped"},
	OverRows:       {"over_rows", "beyond rows_per_day, rows_per_year or rows_per_patient: dropped"},
	OthersPatient:  {"others_patient", "the patient's row is another source's: this one counts only once that is gone"},
}

// String says what was wrong and what was done about it.
func (p Problem) String() string { return problems[p].outcome }

// MakesNull reports whether the row was kept, with NULL in place of a value.
func (p Problem) MakesNull() bool {
	return p == Empty || p == Unreadable || p == Undeclared || p == UnknownPatient || p == NoConcept
}

// MarshalText returns the problem's stable name.
func (p Problem) MarshalText() ([]byte, error) { return []byte(problems[p].code), nil }

func (f *Finding) note(line int64, value []byte) {
	f.Count++
	if len(f.Examples) < maxExamples || line < f.Examples[maxExamples-1].Line {
		f.show(Example{Line: line, Value: strings.ToValidUTF8(string(value[:min(len(value), 60)]), "?")})
	}
}

func (f *Finding) notePatient(hash uint64) {
	if len(f.patients) < fewRows && !slices.Contains(f.patients, hash) {
		f.patients = append(f.patients, hash)
	}
}

func (f *Finding) show(example Example) {
	at, _ := slices.BinarySearchFunc(f.Examples, example.Line, func(e Example, line int64) int { return cmp.Compare(e.Line, line) })
	f.Examples = slices.Insert(f.Examples, at, example)
	f.Examples = f.Examples[:min(len(f.Examples), maxExamples)]
}

func (f *Finding) merge(other Finding) {
	f.Count += other.Count
	for _, hash := range other.patients {
		f.notePatient(hash)
	}
	for _, example := range other.Examples {
		f.show(example)
	}
}

// locate turns the examples' lines in a table into those of its files.
func (f *Finding) locate(file *table.File) {
	for i := range f.Examples {
		example := &f.Examples[i]
		example.File, example.Line = file.Locate(example.Line)
	}
}

// findings are one goroutine's findings in one column.
type findings struct {
	nullable  bool
	column    string
	byProblem [problemCount]Finding
}

func (f *findings) note(problem Problem, line int64, value []byte) {
	f.byProblem[problem].note(line, value)
}

// gather adds what the coders of one file found. It fails if the file as a
// whole leaves its numbers, dates or IDs in doubt, or would lose too much.
func (d *Days) gather(coders []*coder) error {
	layout, options := coders[0].layout, &d.plan.options
	for _, line := range layout.file.Titles {
		coders[0].ofRows().note(Title, line, nil)
	}
	var found []Finding
	for subject, first := range coders[0].findings {
		for problem := range problemCount {
			finding := Finding{InPatientFile: layout.ofPatients, Column: first.column, Problem: problem, subject: subject, nullable: first.nullable}
			for _, coder := range coders {
				finding.merge(coder.findings[subject].byProblem[problem])
			}
			if finding.Count > 0 {
				finding.locate(layout.file)
				found = append(found, finding)
			}
		}
	}
	d.report.Findings = append(d.report.Findings, found...)
	var rows, coded int64
	for _, coder := range coders {
		rows, coded = rows+coder.rows, coded+coder.coded
	}
	d.hasIDs = d.hasIDs || coded > 0
	if err := checkHabits(coders); err != nil {
		return err
	}
	if _, err := d.IDForm(options.IDForm); err != nil {
		return err
	}
	return d.checkFindings(layout, found, rows, coded)
}

func (d *Days) checkFindings(layout *layout, found []Finding, rows, coded int64) error {
	if d.plan.options.AllowBadValues {
		return nil
	}
	if d.ifReplacing == nil {
		d.ifReplacing = layout.checkValues(found, rows, coded, true)
	}
	return layout.checkValues(found, rows, coded, false)
}

// LackedColumns returns the positions of the columns that the file, or one of a folder's, doesn't have.
func (d *Days) LackedColumns() (positions []int) {
	for position, inputs := range d.plan.inputs {
		if slices.ContainsFunc(d.report.Findings, func(f Finding) bool {
			return f.Problem == NoColumn && slices.Contains(inputs, input{f.InPatientFile, f.subject})
		}) {
			positions = append(positions, position)
		}
	}
	return positions
}

// CheckReplacing refuses a file that is fit for new days, but not to take the place of stored rows.
func (d *Days) CheckReplacing() error { return d.ifReplacing }
