package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
)

// This file finds the days of the rows that have no column for one: those of patients, and spans.

// addDay adds the first field, which decides a row's day, and returns its header.
func (p *plan) addDay() (header string, err error) {
	s, first := p.schema, field{}
	header = cmp.Or(s.Day.Source, s.Day.Column)
	first.dates, err = s.Day.Parser(p.options.DateFormat)
	if s.IsUndated() {
		header, first.optional = "a table of patients has no day", true
	} else if s.HasSpans() {
		start, end := &s.Columns[s.Index(s.Day.Span.Start)], &s.Columns[s.Index(s.Day.Span.End)]
		if known := (day.Range{First: day.Day(start.Min), Last: day.Day(min(start.Max, end.Max))}); known.Intersect(p.options.Days) != p.options.Days && !p.options.OnlyKeys {
			return "", fmt.Errorf("the bounds of %s and %s allow only spans within %s; load no other day", start.Name, end.Name, known)
		}
		header = start.Sources()[0]
		if first.dates, first.ownDates, err = p.dateParsers(start, header); err == nil {
			first.nameDates(start)
			// A start that stands for none is stored as NULL, but still says which years have the span.
			first.missingDates = nil
			maps.DeleteFunc(first.namedDates, func(_ string, date uint32) bool { return date == noDate })
		}
	}
	p.add(header, first)
	return header, err
}

// selectYears selects each span once for every year of the load that it touches. dayOfRow has the spans' starts, and gets the first of their days.
func (v *visitCoder) selectYears() error {
	declared, days := v.plan.schema, v.plan.options.Days
	endField := v.plan.inputs[declared.Index(declared.Day.Span.End)][0].field
	v.outside, days.First = v.outside[:0], (days.First - 1).NewYear(1)
	for row, start := range v.dayOfRow {
		if start == noDate {
			continue
		}
		end, _, err := v.date(endField, v.batch.Columns[endField][row], v.batch.Lines[row])
		if err != nil {
			return fmt.Errorf("%s: %w", v.layout.file.Where(v.batch.Lines[row]), err)
		}
		if v.plan.options.Final && day.Day(start).NewYear(0) > days.Last {
			return fmt.Errorf("%s: the span starts after the year of --to, and with --final no later load would bring it; remove it, or give a later --to", v.layout.file.Where(v.batch.Lines[row]))
		}
		first, last := max(day.Day(start).NewYear(0), days.First), days.Last
		if end != noDate {
			last = min(last, max(day.Day(start), day.Day(end)))
		}
		years := day.Range{First: first, Last: last}.NewYears()
		if _, _, lasts := declared.Ends(); lasts && years == 0 && v.plan.options.NeedsKeys && days.Len() > 0 {
			first, years, v.outside = days.First, 1, append(v.outside, int32(row))
		}
		if end != noDate && day.Day(end) < day.Day(start) && day.Day(start) <= days.Last && !v.plan.options.OnlyKeys {
			v.ofRows().note(Backward, v.batch.Lines[row], v.batch.Columns[endField][row])
		}
		v.dayOfRow[row] = uint32(first)
		for range years {
			v.selected = append(v.selected, int32(row))
		}
		if years == 0 {
			v.otherDays++
		}
		copies := int64(max(0, years-1))
		v.rows, v.laterCopies = v.rows+copies, v.laterCopies+copies
	}
	return nil
}

// isLaterCopy reports whether a row is a span that an earlier year of the load has too.
func (d *Days) isLaterCopy(rows column.Rows, row int, of day.Day) bool {
	start, _, lasts := d.plan.schema.Ends()
	return lasts && of > (d.spill.days.First-1).NewYear(1) && d.plan.schema.Columns[start].Min+int64(rows.Codes[start][row]) < int64(of)
}

// voidOutside makes each corrected span that lies outside the load's years run from the last declared date to the first.
// The nodes store no such row, and still remove the copies that have its key.
func (v *visitCoder) voidOutside() {
	start, end, _ := v.plan.schema.Ends()
	for i, row := range v.selected {
		if _, found := slices.BinarySearch(v.outside, row); found && !v.plan.options.OnlyKeys {
			declared := &v.plan.schema.Columns[start]
			v.columns[start][i], v.columns[end][i] = uint32(declared.Max-declared.Min), 0
		}
	}
}

// selectUndated gives all rows of a table of patients their one day.
func (v *visitCoder) selectUndated() {
	v.dayOfRow = v.dayOfRow[:0]
	for range v.selected {
		v.dayOfRow = append(v.dayOfRow, uint32(day.UndatedRange.First))
	}
}

// listDays fills in the line and the day of each selected row. A row that is selected again is a span, in its next year.
func (v *visitCoder) listDays() {
	v.lines, v.vectors[0] = v.lines[:0], v.vectors[0][:0]
	for i, row := range v.selected {
		of := v.dayOfRow[row]
		if i > 0 && row == v.selected[i-1] {
			of = uint32(day.Day(v.vectors[0][i-1]).NewYear(1))
		}
		v.lines, v.vectors[0] = append(v.lines, v.batch.Lines[row]), append(v.vectors[0], of)
	}
}
