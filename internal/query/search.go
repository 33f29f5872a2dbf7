package query

import (
	"errors"
	"maps"
	"math"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// search runs a check that is no part of the scan, with an allowance of its own, and reports whether the
// check finished. Running out of steps ends only the check. Any other refusal is the query's.
func (p *planner) search(steps int, check func()) (finished bool) {
	stepsLeft, unchecked, notes, rules := p.steps, p.unchecked, p.Notes, p.rules
	p.steps, p.unchecked = steps, true
	err := func() (err error) {
		defer syntax.Catch(p.tree.SQL, &err)
		check()
		return nil
	}()
	p.steps, p.unchecked, p.Notes, p.rules = stepsLeft, unchecked, notes, rules
	if refusal, refused := errors.AsType[*Error](err); !refused || refusal.Code != syntax.TooComplex {
		syntax.Abandon(err)
	}
	return err == nil
}

// singleParts returns the largest parts of some expressions that read one variable each.
func singleParts(nodes ...*expr.Node) (parts []*expr.Node) {
	for _, n := range nodes {
		if n.Reads >= 0 {
			parts = append(parts, n)
		} else {
			parts = append(parts, singleParts(n.Args...)...)
		}
	}
	return parts
}

// forEachCase sets p.values to one row for each combination of the values of some parts, and calls visit.
// Each part reads one variable. For age < 18 and sex, that is a child, an adult and a NULL age, with each sex.
func (p *planner) forEachCase(parts []*expr.Node, visit func()) {
	codes := map[int][]uint32{}
	for _, part := range parts {
		for _, run := range p.tabulate(part, math.MaxInt) {
			codes[part.Reads] = append(codes[part.Reads], run.First)
		}
		slices.Sort(codes[part.Reads])
		codes[part.Reads] = slices.Compact(codes[part.Reads])
	}
	var assign func(variables []int)
	assign = func(variables []int) {
		if len(variables) == 0 {
			visit()
			return
		}
		for _, code := range codes[variables[0]] {
			p.spend(nowhere, 1)
			p.values[variables[0]] = p.Decode(variables[0], code)
			assign(variables[1:])
		}
	}
	assign(slices.Sorted(maps.Keys(codes)))
}

// checkCasts tries each text cast that was bound since the last call on every value that it can meet.
func (p *planner) checkCasts() {
	casts := p.casts
	if p.casts = nil; casts == nil {
		return
	}
	finished := p.search(2*stepsFor(p.table), func() {
		for _, cast := range casts {
			if cast.From.Find(func(n *expr.Node) bool { return n.Reads >= p.FirstSlot() }) == nil {
				p.forEachCase(singleParts(cast.From), func() {
					p.spend(cast.From, cast.From.Size)
					cast.Check(p.values)
				})
			} else if cast.To != expr.Text {
				syntax.Refuse(syntax.Unsupported, cast.From.Offset, "text that is made from an aggregate cannot be cast: cast the aggregate itself")
			}
		}
	})
	if !finished {
		syntax.Refuse(syntax.TooComplex, casts[0].From.Offset, "the casts to or from text have too many values to check: band wide columns first, with FLOOR or CASE")
	}
}
