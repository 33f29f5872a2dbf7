package bounding

import (
	"encoding/binary"

	"ration/internal/cohort"
)

// To bound a CASE is to narrow the row by each of its tests, and to narrow it by an open end is to bound the whole expression again.
// So nested ones take time that grows exponentially, though they meet only a few different rows. An Analysis can remember those.

// situation is an expression, with the domains of a row.
type situation struct {
	e          *cohort.Expr
	known      outcome
	row        string
	findsEmpty bool
}

// narrowing is a result of assuming.
type narrowing struct {
	row      []Domain
	possible bool
}

// Remember makes the analysis keep what it finds of expressions. That changes no result. Of its settings, only FindsEmpty may change once it has begun.
func (a *Analysis) Remember() {
	a.bounds, a.narrowings, a.longLists = map[situation]Domain{}, map[situation]narrowing{}, map[*cohort.Span]int{}
}

// remembered returns what find does. It calls that only once for each situation, unless found is nil.
func remembered[T any](a *Analysis, found map[situation]T, e *cohort.Expr, known outcome, row []Domain, find func() T) T {
	if found == nil {
		return find()
	}
	key := situation{e, known, a.nameOf(row), a.FindsEmpty}
	result, isKnown := found[key]
	if !isKnown {
		result = find()
		found[key] = result
	}
	return result
}

// nameOf returns a text that only equal rows share. A long list of spans, such as a set of concepts, is known by where it lies in memory.
func (a *Analysis) nameOf(row []Domain) string {
	const mostSpelt = 8
	a.spend(len(row) / spansPerStep)
	var text []byte
	for _, d := range row {
		text = append(binary.AppendUvarint(text, uint64(len(d.Spans))), byte(d.Null), byte(d.Endless), 0)
		if d.KeptDay {
			text[len(text)-1] = 1
		}
		if len(d.Spans) > mostSpelt {
			if a.longLists[&d.Spans[0]] == 0 {
				a.longLists[&d.Spans[0]] = len(a.longLists) + 1
			}
			text = binary.AppendUvarint(text, uint64(a.longLists[&d.Spans[0]]))
			continue
		}
		for _, span := range d.Spans {
			text = binary.AppendVarint(binary.AppendVarint(text, span.First), span.Last)
		}
	}
	return string(text)
}
