package lower

import (
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
)

// calendarParts compiles the two steps of make_date where both of a step's integers vary, as for a date of birth that is stored in three columns.
var calendarParts = map[*expr.Function]func(c compiler, a, b value) *cohort.Expr{expr.FirstOfMonth: firstOfMonth, expr.WithinMonth: withinMonth}

const monthsInYear = 12

func firstOfMonth(c compiler, year, month value) *cohort.Expr {
	var steps []cohort.Span
	for _, span := range c.domainOf(year).Spans {
		for y := max(span.First, 1); y <= min(span.Last, 9999); y++ {
			c.spend(monthsInYear)
			for m := time.January; m <= time.December; m++ {
				number := y*monthsInYear + int64(m)
				steps = append(steps, cohort.Span{First: number, Last: number, Value: int64(day.Date(int(y), m, 1))})
			}
		}
	}
	first := mapped(plus(times(year.number, monthsInYear), month.number), steps)
	return choose(among(month.number, []cohort.Span{{First: 1, Last: monthsInYear}}), first, null)
}

func withinMonth(c compiler, first, number value) *cohort.Expr {
	var lengths []cohort.Span
	if domain := c.domainOf(first); domain.HasValues() {
		low, high := domain.Ends()
		for at := low; at <= high; {
			c.spend(1)
			year, month, _ := day.Day(at).Time().Date()
			start, next := int64(day.Date(year, month, 1)), int64(day.Date(year, month+1, 1))
			lengths, at = append(lengths, cohort.Span{First: start, Last: next - 1, Value: next - start}), next
		}
	}
	exists := all(cohort.Apply(cohort.AtMost, cohort.Number(1), number.number), cohort.Apply(cohort.AtMost, number.number, mapped(first.number, lengths)))
	return choose(exists, plus(first.number, plus(number.number, cohort.Number(-1))), null)
}
