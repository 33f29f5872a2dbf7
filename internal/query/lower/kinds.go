package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// This file has what is special about tables of patients and of spans. See journal/patients-and-enrolment.md.

// checkAnchored refuses a query that would count patients who have no row on any day.
func (l *lowering) checkAnchored(root *cohort.Node) {
	reads := bounding.Reads(root)
	i := slices.IndexFunc(reads, func(read *cohort.Node) bool { return l.dataset.Tables[read.Table].IsUndated() })
	if i < 0 || !l.analysis.NeedsNoDay(root) {
		return
	}
	// The advice names no other table, since the analyst may not be allowed to know of it.
	syntax.Refuse(syntax.NeedsAnchor, syntax.Nowhere, "%s has no days, so no budget pays for counting a patient who has no other row: "+
		"add WHERE %s IN (SELECT %[2]s FROM t), where t is a table of enrolment to count all members, or one of events to count those who were seen",
		l.dataset.Tables[reads[i].Table].Name, l.dataset.Unit.Column)
}

// spanColumns returns the day and the start of a table of spans, and its end too if days are sought. It returns nothing of another table.
func (l *lowering) spanColumns(table *tree.Relation) []*tree.Column {
	if !table.Table.HasSpans() {
		return nil
	}
	named := func(name string) *tree.Column { return table.Columns[tree.FirstDeclared+table.Table.Index(name)] }
	columns := []*tree.Column{table.Columns[tree.DayPosition], named(table.Table.Day.Span.Start)}
	if l.seeksDays {
		columns = append(columns, named(table.Table.Day.Span.End))
	}
	return columns
}

// daysOfSpans returns a range that starts on 1 January, and that overlaps every span of a Read whose values lie in wanted.
// An end of the range stays as it is unless the query bounds it more closely than the schema does.
func (l *lowering) daysOfSpans(read *cohort.Node, wanted []bounding.Domain) day.Range {
	table, days := l.dataset.Tables[read.Table], read.Days
	reached := l.days.First // by every span
	for _, name := range []string{table.Day.Span.Start, table.Day.Span.End} {
		declared := &table.Columns[table.Index(name)]
		codes := wanted[slices.Index(read.Columns, table.Index(name))]
		low, high := codes.Ends()
		if !codes.HasValues() {
			continue
		}
		if low > 0 {
			reached = max(reached, day.Day(declared.Min+low))
		}
		if name == table.Day.Span.Start && declared.Min+high < declared.Max {
			days.Last = max(days.First, min(days.Last, day.Day(declared.Min+high)))
		}
	}
	days.First = max(days.First, min(reached, days.Last).NewYear(0))
	return days
}

// eachSpanOnce keeps the spans that overlap the job's days. A span is stored in each of its years, and only the first of those within the days counts.
func (l *lowering) eachSpanOnce(r rows, table *tree.Relation) rows {
	columns := l.spanColumns(table)
	if columns == nil {
		return r
	}
	if !l.days.First.IsNewYear() {
		syntax.Refuse(syntax.NoDays, table.Offset, "%s is kept by the calendar year, so the range must start on 1 January: start it on %v, and test the later dates in WHERE",
			table.Table.Name, l.days.First.NewYear(0))
	}
	l.note("%s has only the spans that overlap the days from %v to %v.", table.Table.Name, l.days.First, l.days.Last)
	stored, start := r.values[columns[0]].number, r.values[columns[1]].number
	atMost := func(a, b *cohort.Expr) *cohort.Expr { return cohort.Apply(cohort.AtMost, a, b) }
	isFirstCopy := either(atMost(stored, dayNumber(l.days.First)), atMost(stored, start))
	return filtered(r, all(isFirstCopy, either(isNull(start), atMost(start, dayNumber(l.days.Last)))))
}

func dayNumber(of day.Day) *cohort.Expr { return cohort.Number(int64(of)) }

// hasOwnDays reports whether the days of a Read follow from the query's conditions. What a table of spans holds follows from the job's whole range.
func hasOwnDays(dataset *schema.Dataset, read *cohort.Node) bool {
	return dataset.Tables[read.Table].HasEvents()
}
