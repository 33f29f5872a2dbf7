package typing

import (
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/query/syntax"
)

// Move is the start of a day whose time of day a query can see, as after it has added an interval.
type Move struct {
	from  Dates
	steps []step // that were added, in order
	// against has the dates of the value that the sum is compared with, if that is its only use and its steps are all known.
	against     Dates
	isAnyLength bool // some step is not known
}

type step struct{ months, days int64 }

// Shows reports whether the query can see the time at which some day starts, in a job that reads a range.
func (m Move) Shows(start day.Day, job day.Range) bool {
	if !m.from.Has(start, job) || m.against == (Dates{}) {
		return m.from.Has(start, job)
	}
	for _, s := range m.steps {
		year, month, dayOfMonth := start.Time().Date()
		month += time.Month(s.months)
		start = min(day.Date(year, month, dayOfMonth), day.Date(year, month+1, 0)) + day.Day(s.days)
	}
	return m.against.Has(start, job)
}

// noteMove records what an expression does with starts of days. Its parts have been typed.
func (t *typer) noteMove(e *syntax.Expr) {
	has := func(kind uint32) bool { return t.typed[e.Args[0]] == kind || t.typed[e.Args[1]] == kind }
	switch {
	case e.Kind == syntax.Cast && t.typed[e] == timestamp && t.typed[e.Args[0]] == timestamptz:
		t.Moved = append(t.Moved, Move{from: t.datesOf(e.Args[0])})
	case e.Kind == syntax.Call && e.Text == "age" && len(e.Args) == 2 && (has(timestamptz) || !has(timestamp)):
		t.Ages[e.Offset] = [2]Dates{t.datesOf(e.Args[0]), t.datesOf(e.Args[1])}
	case t.typed[e] != timestamptz:
	case e.Kind == syntax.Call && e.Text == "generate_series":
		t.Moved = append(t.Moved, Move{from: t.datesOf(e)})
	case e.Kind == syntax.Operator && len(e.Args) == 2:
		t.noteSum(e)
		return
	}
	for i, arg := range e.Args {
		for _, move := range t.moves[arg] {
			if t.isUsed[arg] = true; ignoresTime(e, t.typed[e], i) {
				continue
			}
			if isComparison(e) && !move.isAnyLength {
				move.against = t.datesOf(e.Args[1-i])
			}
			t.Moved = append(t.Moved, move)
		}
	}
}

// noteSum is for a timestamp plus or minus an interval. It keeps the time of day of its own start, or of any earlier one in a chain.
func (t *typer) noteSum(sum *syntax.Expr) {
	const longestChain = 8
	start, interval := sum.Args[0], sum.Args[1]
	if slices.Contains(times, t.typed[interval]) {
		start, interval = interval, start
	}
	months, days, isKnown := sizeOfStep(interval)
	if sum.Text == "-" {
		months, days = -months, -days
	}
	if len(t.moves[start]) == longestChain {
		t.Moved = append(t.Moved, t.moves[start]...)
	} else {
		t.moves[sum] = slices.Clone(t.moves[start])
	}
	t.isUsed[start], t.moves[sum] = true, append(t.moves[sum], Move{from: t.datesOf(start)})
	for i := range t.moves[sum] {
		move := &t.moves[sum][i]
		move.steps, move.isAnyLength = append(slices.Clip(move.steps), step{months, days}), move.isAnyLength || !isKnown
	}
}

func isComparison(e *syntax.Expr) bool {
	return e.Kind == syntax.Operator && len(e.Args) == 2 && slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, e.Text)
}

// ignoresTime reports whether an expression of some type has the same value if the argument at a place is later in its day.
func ignoresTime(e *syntax.Expr, kind uint32, side int) bool {
	if isComparison(e) {
		return slices.Contains([][]string{{">=", "<"}, {"<=", ">"}}[side], e.Text)
	}
	return e.Kind == syntax.Cast && kind == date || e.Kind == syntax.Call && slices.Contains([]string{"date_trunc", "extract", "date_part"}, e.Text)
}
