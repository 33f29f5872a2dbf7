package syntax

import "slices"

// Find returns the first part of e, outermost first, that matches, or nil. It looks into a call's clauses too, but not into subqueries.
// A nil e has no parts.
func (e *Expr) Find(matches func(*Expr) bool) *Expr { return e.find(matches, map[*Expr]bool{}) }

// find looks once into a part that several share, as the two tests of a BETWEEN share its left side.
func (e *Expr) find(matches func(*Expr) bool, searched map[*Expr]bool) *Expr {
	if e == nil || matches(e) {
		return e
	}
	parts := e.Parts()
	if len(parts) == 0 || searched[e] {
		return nil
	}
	searched[e] = true
	for _, part := range parts {
		if found := part.find(matches, searched); found != nil {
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
