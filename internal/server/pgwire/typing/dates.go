package typing

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// Dates bounds the days on which a value can fall. Its zero value has none.
type Dates struct {
	// OfJob includes the days that the job reads.
	OfJob bool

	fixed *day.Range // further days, or nil
	slack int64      // by how many days the value can lie outside all those
	unit  string     // "week", "month" or "year", if the value is always the first day of one
}

// Between returns the dates from one day to another.
func Between(first, last day.Day) Dates { return Dates{fixed: &day.Range{First: first, Last: last}} }

var anyDates = Between(day.Date(1, 1, 1), expr.LastDay)

func only(of day.Day) Dates {
	dates := Between(of, of)
	if of.Time().Day() == 1 {
		dates.unit = "month"
	} else if of.Time().Weekday() == time.Monday {
		dates.unit = "week"
	}
	return dates
}

// parsed returns anyDates unless a text spells one.
func parsed(layout, text string) Dates {
	moment, err := time.Parse(layout, text)
	if layout == "" || err != nil {
		return anyDates
	}
	return only(day.Of(moment))
}

// constantOf returns the text of a literal, whatever it is cast to, and nothing for any other expression.
func constantOf(e *syntax.Expr) string {
	for e.Kind == syntax.Cast && len(e.Args) == 1 {
		e = e.Args[0]
	}
	if e.Kind != syntax.Number && e.Kind != syntax.String {
		return ""
	}
	return e.Text
}

// Or is for a value that is one of two.
func (d Dates) Or(other Dates) Dates {
	switch {
	case d == Dates{}:
		return other
	case other == Dates{}:
		return d
	case d.fixed == nil:
		d.fixed = other.fixed
	case other.fixed != nil:
		d.fixed = &day.Range{First: min(d.fixed.First, other.fixed.First), Last: max(d.fixed.Last, other.fixed.Last)}
	}
	if d.OfJob, d.slack = d.OfJob || other.OfJob, max(d.slack, other.slack); d.unit != other.unit {
		d.unit = ""
	}
	return d
}

// Has reports whether the value can fall on a day, in a job that reads a range.
func (d Dates) Has(of day.Day, job day.Range) bool {
	isNear := func(r day.Range) bool {
		return int64(r.First)-d.slack <= int64(of) && int64(of) <= int64(r.Last)+d.slack
	}
	return (d.OfJob && isNear(job) || d.fixed != nil && isNear(*d.fixed)) &&
		(d.unit != "week" || of.Time().Weekday() == time.Monday) && (d.unit != "month" || of.Time().Day() == 1) && (d.unit != "year" || of.IsNewYear())
}

// moved is for a value to which a step is added, or from which it is taken.
func (d Dates) moved(step *syntax.Expr) Dates {
	months, days, isKnown := sizeOfStep(step)
	if !isKnown {
		return anyDates
	}
	if d.unit == "year" && (months%12 != 0 || days != 0) {
		d.unit = "month"
	}
	if d.unit == "month" && days != 0 || d.unit == "week" && (months != 0 || days%7 != 0) {
		d.unit = ""
	}
	d.slack += 31*max(months, -months) + max(days, -days)
	return d
}

func sizeOfStep(step *syntax.Expr) (months, days int64, isKnown bool) {
	for step.Kind == syntax.Cast && len(step.Args) == 1 {
		step = step.Args[0]
	}
	if step.Kind == syntax.Operator && step.Text == "*" {
		leftMonths, leftDays, leftIsKnown := sizeOfStep(step.Args[0])
		months, days, isKnown = sizeOfStep(step.Args[1])
		months, days = months*leftDays+leftMonths*days, days*leftDays
		return months, days, isKnown && leftIsKnown && max(months, -months, days, -days) < 1<<20
	} else if step.Kind != syntax.Number && step.Kind != syntax.String {
		return 0, 0, false
	} else if days, err := strconv.ParseInt(step.Text, 10, 20); err == nil {
		return 0, days, true
	}
	return expr.ParseInterval(step.Text)
}

var truncations = map[string]Dates{"day": {}, "week": {slack: 6, unit: "week"}, "month": {slack: 30, unit: "month"}, "quarter": {slack: 91, unit: "month"}, "year": {slack: 365, unit: "year"}}

// datesOf is for an expression whose parts have been typed.
func (t *typer) datesOf(e *syntax.Expr) (dates Dates) {
	if known, isKnown := t.dates[e]; isKnown || e == nil {
		return known
	}
	isTime := func(part *syntax.Expr) bool { return slices.Contains(times, t.typed[part]) }
	switch {
	case e.Kind == syntax.String:
		if of, isDate := expr.ParseDay(e.Text); isDate {
			dates = only(of)
		} else if of, err := day.Parse(e.Text[:min(len(e.Text), len(time.DateOnly))]); err == nil { // as of a time with a zone
			dates = only(of)
		}
	case !isTime(e):
	case e.Kind == syntax.Operator && len(e.Args) == 2:
		if dates = t.datesOf(e.Args[0]).moved(e.Args[1]); isTime(e.Args[1]) {
			dates = t.datesOf(e.Args[1]).moved(e.Args[0])
		}
	case e.Text == "date_trunc" && len(e.Args) == 2:
		cut, isKnown := truncations[strings.ToLower(e.Args[0].Text)]
		if dates = t.datesOf(e.Args[1]); !isKnown {
			dates = anyDates
		}
		dates.slack, dates.unit = dates.slack+cut.slack, cut.unit
	case e.Text == "make_date" && len(e.Args) == 3:
		dates = parsed("2006 1 2", constantOf(e.Args[0])+" "+constantOf(e.Args[1])+" "+constantOf(e.Args[2]))
	case e.Text == "to_date" && len(e.Args) == 2:
		dates = parsed(expr.DateLayout(constantOf(e.Args[1])), constantOf(e.Args[0]))
	case e.Text == "generate_series" && len(e.Args) == 3:
		first := t.datesOf(e.Args[0])
		dates = first.Or(t.datesOf(e.Args[1]))
		dates.unit = first.moved(e.Args[2]).unit
	default:
		for _, part := range e.Args {
			dates = dates.Or(t.datesOf(part))
		}
		if dates == (Dates{}) { // it is made from numbers or a text
			dates = anyDates
		}
	}
	t.dates[e] = dates
	return dates
}
