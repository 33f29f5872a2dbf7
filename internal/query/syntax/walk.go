package syntax

import "slices"

// Parts can be shared, as the two tests of a BETWEEN share its left side, so a short text can stand for a huge expression.
// The parser counts a part once for each path to it, and refuses a statement that passes mostParts. So any walk is linear in that size.
const mostParts = 1 << 18

// sizeOf returns the number of e's parts, with those of its subqueries. It looks only into those that it has not met.
func sizeOf(e *Expr) int32 {
	if e.size == 0 {
		e.size = 1
		for _, part := range e.Parts() {
			e.size = min(e.size+sizeOf(part), mostParts+1)
		}
	}
	return e.size
}

// count takes an expression that was read since the statement had so many parts.
func (p *parser) count(e *Expr, before int32) {
	if p.parts = max(p.parts, before+sizeOf(e)); p.parts > mostParts {
		Refuse(TooComplex, e.Offset, "the query has too many terms: simplify it, or split it in two")
	}
}

// Find returns the first part of e, outermost first, that matches, or nil. It looks into a call's clauses too, but not into subqueries.
// A nil e has no parts.
func (e *Expr) Find(matches func(*Expr) bool) *Expr {
	if e == nil || matches(e) {
		return e
	}
	for _, part := range e.Parts() {
		if found := part.Find(matches); found != nil {
			return found
		}
	}
	return nil
}

// Parts returns e's arguments, followed by the expressions in its clauses.
func (e *Expr) Parts() []*Expr {
	if e.Clauses == nil {
		return e.Args
	}
	parts := slices.Clone(e.Args)
	for _, place := range e.places() {
		parts = append(parts, *place)
	}
	return parts
}

func (c *Clauses) places() (places []**Expr) {
	if c.Filter != nil {
		places = append(places, &c.Filter)
	}
	if c.Within != nil {
		places = append(places, &c.Within.Expr)
	}
	if c.Over != nil {
		for i := range c.Over.Partition {
			places = append(places, &c.Over.Partition[i])
		}
		for i := range c.Over.Order {
			places = append(places, &c.Over.Order[i].Expr)
		}
	}
	return places
}

// Rewrite replaces each outermost part of e for which replace is not nil. It copies only what changes, and nil stays nil.
func (e *Expr) Rewrite(replace func(*Expr) *Expr) *Expr {
	if e == nil {
		return nil
	}
	if replacement := replace(e); replacement != nil {
		return replacement
	}
	return e.Map(func(part *Expr) *Expr { return part.Rewrite(replace) })
}

// Map returns e with each of its Parts changed, or e itself if none changes.
func (e *Expr) Map(change func(*Expr) *Expr) *Expr {
	parts, changed := e.Parts(), false
	for i, part := range parts {
		if next := change(part); next != part {
			if !changed {
				parts, changed = slices.Clone(parts), true
			}
			parts[i] = next
		}
	}
	if !changed {
		return e
	}
	next := *e
	next.Args = slices.Clip(parts[:len(e.Args)])
	if e.Clauses != nil {
		next.Clauses = e.clone()
		for i, place := range next.places() {
			*place = parts[len(e.Args)+i]
		}
	}
	return &next
}

func (c *Clauses) clone() *Clauses {
	clone := *c
	if c.Within != nil {
		clone.Within = new(*c.Within)
	}
	if c.Over != nil {
		clone.Over = new(*c.Over)
		clone.Over.Partition, clone.Over.Order = slices.Clone(c.Over.Partition), slices.Clone(c.Over.Order)
	}
	return &clone
}
