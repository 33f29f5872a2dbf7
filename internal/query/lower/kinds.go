package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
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

// checkOpenEnds refuses a test that tells apart the dates after the last that a span's end can have, since all of them are stored as that one.
// It takes only tests of an end alone, and leaves the others for checkOpenTests.
func (l *lowering) checkOpenEnds(n *expr.Node) {
	n.Find(func(test *expr.Node) bool {
		if l.readsSpans && (test.Op == expr.In || test.Function == expr.Less || test.Function == expr.AtMost) {
			l.comparisons = append(l.comparisons, test)
		}
		if test.Type != expr.Boolean || test.Reads < 0 || test.Op == expr.Variable || test.Op == expr.Constant {
			return false
		}
		end := l.endIn(l.columns[test.Reads])
		if end == nil {
			return false
		}
		later := []expr.Value{expr.Whole(int64(day.Date(9999, 12, 31)))}
		test.Find(func(part *expr.Node) bool {
			for _, date := range append(slices.Clip(part.Set), part.Value) {
				if (part.Type == expr.Date && part.Op == expr.Constant || part.Op == expr.In && part.Args[0].Type == expr.Date) && !date.IsNull() && date.Int() > end.Max {
					later = append(later, date)
				}
			}
			return false
		})
		point := make([]expr.Value, test.Reads+1)
		at := func(date expr.Value) expr.Value { point[test.Reads] = date; return test.Eval(point) }
		l.spend(len(later) * test.Size)
		stored := at(expr.Whole(end.Max))
		if slices.ContainsFunc(later, func(date expr.Value) bool { return at(date).IsTrue() != stored.IsTrue() }) {
			syntax.Refuse(syntax.Unsupported, test.Offset, "%s stores every later date, such as 9999-12-31, as %v, so this test would take open spans for ones that end then: "+
				"write %[1]s >= '%[2]v' for those spans, or %[1]s < '%[2]v' for the others", end.Name, day.Day(end.Max))
		}
		return false
	})
}

// endIn returns the end of a table of spans if a column is that end, or passes it on with no cap.
func (l *lowering) endIn(c *tree.Column) *schema.Column {
	if l.spend(1); c == nil || c.Variable.Type != expr.Date {
		return nil
	} else if c.Of.Op == tree.Table {
		if _, end, lasts := c.Of.Table.Ends(); lasts && c.Position == tree.FirstDeclared+end {
			return &c.Of.Table.Columns[end]
		}
		return nil
	}
	if c.Value == nil || c.Value.Find(func(part *tree.Expr) bool { return part.Kind == syntax.Call && part.Text == "least" }) != nil {
		return nil
	}
	sources := c.Value.Args // and not the order of a window
	if c.Value.Kind == syntax.Column {
		sources = []*tree.Expr{c.Value}
	}
	for _, source := range columnsOf(sources...) {
		if end := l.endIn(source); end != nil {
			return end
		}
	}
	return nil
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
