package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"unicode"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A visitCoder takes one goroutine's batches from text to the spill.
type visitCoder struct {
	*coder
	patients *patientTable // nil without a patient file
	writer   *spillWriter

	laterCopies    int64 // those of its rows that stand for a span in a further year
	otherDays      int64
	clamps         clampsByDay
	formerDays     []daySet    // for each of plan.formers
	idSamples      []idSamples // for each of the schema's columns
	joinedFindings []findings  // for each field of the patient file, by visit

	dayOfRow []uint32   // for each row of the batch
	outside  []int32    // the rows of the batch that are spans, and are sent only for their keys
	lines    []int64    // of the selected rows, as are the rest
	joined   [][]uint32 // for each field of the patient file
	columns  [][]uint32 // for each of the schema's columns
}

func newVisitCoder(plan *plan, patients *patientTable, writer *spillWriter) *visitCoder {
	return &visitCoder{
		coder:          newCoder(plan, &plan.visits),
		patients:       patients,
		writer:         writer,
		clamps:         clampsByDay{},
		formerDays:     newDaySets(len(plan.formers)),
		idSamples:      make([]idSamples, len(plan.schema.Columns)),
		joinedFindings: make([]findings, len(plan.patients.fields)),
		joined:         make([][]uint32, len(plan.patients.fields)),
		columns:        make([][]uint32, uploadedColumns(plan.schema)),
	}
}

func (v *visitCoder) code(batch *table.Batch) error {
	if err := v.start(batch); err != nil {
		return err
	}
	if err := v.selectDays(); err != nil {
		return err
	}
	if err := v.hashPatients(); err != nil {
		return err
	}
	v.listDays()
	v.noteFormerDays()
	if err := v.codeFields(1); err != nil {
		return err
	}
	if v.patients != nil {
		v.join()
	}
	for i, inputs := range v.plan.inputs {
		switch {
		case len(inputs) == 0:
			v.columns[i] = slices.Repeat([]uint32{v.plan.schema.Columns[i].Null()}, len(v.selected))
		case len(inputs) == 2:
			v.derive(i, v.vector(inputs[0]), v.vector(inputs[1]))
		case v.plan.schema.Columns[i].Type == schema.Date: // its value counts the days since 1970
			v.derive(i, make([]uint32, len(v.selected)), v.vector(inputs[0]))
		default:
			v.columns[i] = v.vector(inputs[0])
		}
	}
	if len(v.outside) > 0 {
		v.voidOutside()
	}
	if v.plan.schema.DeclaresKey() {
		if err := v.hashKeys(); err != nil {
			return err
		}
	}
	v.keepClamps()
	v.sampleIDs()
	return v.writer.add(v.vectors[0], v.lines, v.hashes, v.columns)
}

// selectDays fills in dayOfRow, and selects the rows on the days being loaded.
func (v *visitCoder) selectDays() (err error) {
	if v.plan.schema.IsUndated() {
		v.selectUndated()
		return nil
	}
	field, texts, hasSpans := &v.layout.fields[0], v.batch.Columns[0], v.plan.schema.HasSpans()
	v.selected, v.dayOfRow = v.selected[:0], v.dayOfRow[:0]
	var date uint32
	for row, text := range texts {
		// Timestamps with an offset are all counted, for checkDaysOfMidnights.
		if row == 0 || date == noDate || v.midnights[0].all > 0 || !bytes.Equal(text, texts[row-1]) {
			var problem Problem
			date, problem, err = v.date(0, text, v.batch.Lines[row])
			if problem == Unreadable {
				err = cmp.Or(v.explain(field.checkEncoding(text)), v.checkIsNoHeader(row))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", v.layout.file.Where(v.batch.Lines[row]), err)
			}
		}
		v.dayOfRow = append(v.dayOfRow, date)
		switch {
		case date == noDate:
			v.findings[0].note(NoDay, v.batch.Lines[row], text)
		case hasSpans:
		case v.plan.options.Days.Contains(day.Day(date)):
			v.selected = append(v.selected, int32(row))
		default:
			v.otherDays++
		}
	}
	if hasSpans {
		return v.selectYears()
	}
	return nil
}

// checkIsNoHeader refuses a row without a date if it has words for its date and its ID, unless its other
// fields are all values or empty. The rows below another file's header would be read by the wrong names.
func (v *visitCoder) checkIsNoHeader(row int) error {
	date, id := v.batch.Columns[0][row], v.batch.Columns[len(v.layout.fields)][row]
	isWord := func(text []byte) bool {
		return !isBlank(text) && bytes.ContainsFunc(text, unicode.IsLetter) && !twoDigits.Match(text)
	}
	if !isWord(id) || !isWord(date) {
		return nil
	}
	if names := []string{string(id), string(date)}; !anyFits(names, unitPatterns) && !anyFits(names, dayPatterns) {
		others, unreadable := false, false
		for f := 1; f < len(v.layout.fields); f++ {
			if text := v.batch.Columns[f][row]; !bytes.Equal(text, date) {
				others, unreadable = true, unreadable || !isBlank(text) && !v.layout.fields[f].canRead(text)
			}
		}
		if others && !unreadable {
			return nil
		}
	}
	return fmt.Errorf("%q and %q look like a second header, with other columns or another order than the first; "+
		"put the files that were joined in a folder, and load that", id, date)
}

var twoDigits = regexp.MustCompile(`\d.*\d`)

func (v *visitCoder) join() {
	for f := range v.joined {
		v.joined[f] = v.joined[f][:0]
	}
	for i, hash := range v.hashes {
		values, found := v.patients.find(hash)
		if !found {
			v.ofRows().note(UnknownPatient, v.lines[i], nil)
		}
		for f, value := range values[:len(v.joined)] {
			v.joined[f] = append(v.joined[f], value)
			if problem := flawOf(values[len(v.joined):], f); problem != 0 {
				v.joinedFindings[f].note(problem, v.lines[i], nil)
			}
		}
	}
}

// checkJoined holds the patient file's values to the rule for bad values once more, now as the visits got them.
func (d *Days) checkJoined(workers []*visitCoder) error {
	layout := &d.plan.patients
	var found []Finding
	for f := range layout.fields {
		for _, problem := range weighed {
			finding := Finding{Column: "patients." + layout.fields[f].header, Problem: problem, subject: f}
			for _, worker := range workers {
				finding.merge(worker.joinedFindings[f].byProblem[problem])
			}
			if finding.Count > 0 && (problem != Empty || !layout.fields[f].nullable) { // a day's patients may all be alive
				finding.locate(d.plan.visits.file)
				found = append(found, finding)
			}
		}
	}
	return d.checkFindings(layout, found, d.report.Kept, d.report.Kept)
}

func (v *visitCoder) vector(from input) []uint32 {
	if from.ofPatient {
		return v.joined[from.field]
	}
	return v.vectors[from.field]
}

// isPlaceholder reports whether a date is one that programs write for none: the start of their calendar,
// such as 1900-01-01, 1899-12-30 or 1753-01-01, or a far end such as 2099-12-31 or 9999-12-31.
func isPlaceholder(date day.Day) bool {
	return schema.IsFarDate(date) || date > startOf1900-4 && date <= startOf1900
}

var startOf1900 = day.Date(1900, 1, 1)

// derive computes the column at a position in the schema from its two dates.
func (v *visitCoder) derive(position int, from, to []uint32) {
	column, codes := &v.plan.schema.Columns[position], v.columns[position][:0]
	for i := range from {
		if from[i] == noDate || to[i] == noDate {
			codes = append(codes, column.Null())
			continue
		}
		value := int64(day.Day(to[i]) - day.Day(from[i]))
		if len(column.YearsBetween) > 0 {
			value = int64(dates.YearsBetween(day.Day(from[i]), day.Day(to[i])))
		}
		code, problem := clamp(column, value)
		if problem != 0 {
			text := strconv.AppendInt(nil, value, 10)
			if column.Type == schema.Date {
				text = day.Day(value).Append(nil)
			} else if value < 0 && column.Min >= 0 {
				problem = MissingCode
			}
			v.findings[len(v.layout.fields)+position].note(problem, v.lines[i], text)
			v.noteClamped(i, column, problem, value)
		}
		codes = append(codes, code)
	}
	v.columns[position] = codes
}
