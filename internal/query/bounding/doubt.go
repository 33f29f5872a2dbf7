package bounding

import (
	"reflect"
	"slices"

	"ration/internal/cohort"
)

// An end with the top code is infinity if its span is open, but a span may also really end on max or later. This file finds whether a
// program's result depends on which. A value's doubt holds all that it can be on the rows where it does depend, and is empty if there are none.

// Rows says which rows a result must hold for.
type Rows uint8

const (
	// AnyRows are all that can be stored.
	AnyRows Rows = iota
	// UsualRows have no span that ends before it starts, and no date on max but the ends.
	UsualRows
)

// DependsOnTopCode reports whether it matters where the top code lies to the rows of a node, or to some values of them. The analysis must have KeepsTop.
func (a *Analysis) DependsOnTopCode(rows Rows, root *cohort.Node, values []*cohort.Expr) bool {
	d := &doubter{Analysis: a, rows: rows, ofNodes: map[*cohort.Node][]Domain{}}
	row := d.inputsOf(&cohort.Node{Inputs: []*cohort.Node{root}})
	return d.matters || slices.ContainsFunc(values, func(e *cohort.Expr) bool { return !d.doubtOf(e, row).isEmpty() })
}

type doubter struct {
	*Analysis
	rows    Rows
	ofNodes map[*cohort.Node][]Domain
	matters bool // a doubt has decided which rows there are, or their order
}

// A doubtfulRow has a domain and a doubt for each column.
type doubtfulRow struct{ domains, doubts []Domain }

func (d *doubter) inputsOf(node *cohort.Node) (row doubtfulRow) {
	for _, input := range node.Inputs {
		if _, known := d.ofNodes[input]; !known {
			d.ofNodes[input] = d.doubtsOf(input)
		}
		row.domains, row.doubts = append(row.domains, d.Columns(input)...), append(row.doubts, d.ofNodes[input]...)
	}
	return row
}

// doubtsOf returns the doubt of each column that a node yields.
func (d *doubter) doubtsOf(node *cohort.Node) []Domain {
	doubts, row := make([]Domain, len(d.Columns(node))), d.inputsOf(node)
	if node.Op == cohort.Read || node.Op == cohort.Union {
		for i, doubt := range row.doubts {
			doubts[i%len(doubts)] = doubts[i%len(doubts)].union(doubt)
		}
		return doubts
	}
	d.matters = d.matters || node.Where != nil && d.mayTurn(node.Where, row)
	row.domains, _ = d.Given(node.Where, row.domains)
	copy(doubts, row.doubts)
	if group := node.Inputs[0]; node.Op == cohort.Filter && group.Op == cohort.Group {
		passing := doubtfulRow{d.rowsOfGroups(group, row.domains), d.inputsOf(group).doubts}
		for i, aggregate := range group.Aggregates {
			doubts[len(group.Values)+i] = d.ofAggregate(group, aggregate, passing)
		}
	}
	for i, e := range node.Values {
		if node.Op == cohort.Project || node.Op == cohort.Group {
			doubts[i] = d.doubtOf(e, row)
		}
		if node.Op != cohort.Project {
			d.checkKey(e, row)
		}
	}
	for _, key := range node.Order {
		d.checkKey(key.Value, row)
	}
	for i, aggregate := range node.Aggregates {
		doubts[len(doubts)-len(node.Aggregates)+i] = d.ofAggregate(node, aggregate, row)
	}
	return doubts
}

// checkKey is for a value by which rows are sorted or told apart.
func (d *doubter) checkKey(e *cohort.Expr, row doubtfulRow) {
	d.matters = d.matters || !d.doubtOf(e, row).isEmpty()
}

func (d *doubter) ofAggregate(node *cohort.Node, aggregate cohort.Aggregate, row doubtfulRow) Domain {
	if aggregate.Value == nil {
		return Domain{}
	}
	doubt := d.doubtOf(aggregate.Value, row)
	switch {
	case doubt.isEmpty(), aggregate.Function == cohort.Exists:
	case doubt.Null != NeverNull:
		return anyNumber.orNull(DeclaredNull)
	case aggregate.Function == cohort.CountDistinct:
		d.checkKey(aggregate.Value, row)
	case aggregate.Function == cohort.Sum:
		most := d.MostMatches
		if node.Op != cohort.Attach {
			most = d.mostInPartition
		}
		others := d.Of(aggregate.Value, row.domains).union(doubt)
		if d.rows == UsualRows {
			others = d.ifNoSpanIsBackward(others, aggregate.Value, node)
		}
		return doubt.plus(corners(others, Between(0, int64(min(max(1, most(node)), beyond))-1), limitedProduct)).withNull(NeverNull)
	case aggregate.Function != cohort.Count:
		return doubt
	}
	return Domain{}
}

// mayTurn reports whether a doubt can decide if a test is true. Each term of an AND or OR counts only on the rows that the sure terms leave to it.
func (d *doubter) mayTurn(test *cohort.Expr, row doubtfulRow) bool {
	if test.Kind != cohort.And && test.Kind != cohort.Or {
		return !d.doubtOf(test, row).isEmpty()
	}
	leaves := isTrue
	if test.Kind == cohort.Or {
		leaves = isNotTrue
	}
	for terms := test.Args; ; {
		var doubtful []*cohort.Expr
		for _, term := range terms {
			var possible bool
			if d.mayTurn(term, row) {
				doubtful = append(doubtful, term)
			} else if row.domains, possible = d.assuming(term, leaves, row.domains); !possible {
				return false
			}
		}
		if len(doubtful) == 0 || len(doubtful) == len(terms) {
			return len(doubtful) > 0
		}
		terms = doubtful
	}
}

func (d *doubter) doubtOf(e *cohort.Expr, row doubtfulRow) (doubt Domain) {
	d.spend(1)
	if stored, top, isOpenEnd := asOpenEnd(e); isOpenEnd {
		doubt = d.doubtOf(stored, row) // as when a CASE has chosen it
		if first, _ := top.Ends(); d.Of(stored, row.domains).Has(first) {
			return hullOf(doubt.union(Between(first, Infinity)))
		}
		return doubt
	} else if e.Kind == cohort.Field {
		if row.domains[e.Value].Within(row.doubts[e.Value]).isEmpty() { // a condition has left those rows out
			return doubt
		}
		return row.doubts[e.Value]
	} else if e.Kind == cohort.Case {
		return d.ofArms(e.Args, row)
	}
	doubts := make([]Domain, len(e.Args))
	for i, arg := range e.Args {
		doubts[i] = d.doubtOf(arg, row)
	}
	if !slices.ContainsFunc(doubts, func(doubt Domain) bool { return !doubt.isEmpty() }) {
		return doubt
	}
	args := d.ofAll(e.Args, d.whereDoubted(e.Args, row))
	for i := range args {
		if args[i] = args[i].union(doubts[i]); args[i].Null == UndeclaredNull {
			args[i].Null = NeverNull
		}
	}
	for i := range args {
		if !doubts[i].isEmpty() {
			doubt = doubt.union(d.through(e, args, i, doubts[i]))
		}
	}
	return hullOf(doubt)
}

// whereDoubted returns the domains of the rows on which some expressions have a doubt. They are narrower if all doubts have one origin,
// as the year and the month of one end do.
func (d *doubter) whereDoubted(exprs []*cohort.Expr, row doubtfulRow) []Domain {
	var origin *cohort.Expr
	for parts := slices.Clone(exprs); len(parts) > 0; parts = parts[1:] {
		d.spend(1)
		part := parts[0]
		switch _, _, isOpenEnd := asOpenEnd(part); {
		case !isOpenEnd && part.Kind != cohort.Field:
			parts = append(parts, part.Args...)
		case d.doubtOf(part, row).isEmpty():
		case origin != nil && !reflect.DeepEqual(origin, part):
			return row.domains
		default:
			origin = part
		}
	}
	if origin == nil { // it has a doubt only within an arm of a CASE
		return row.domains
	} else if doubt := d.doubtOf(origin, row); doubt.Null == NeverNull {
		return d.Requiring(origin, doubt, row.domains)
	}
	return row.domains
}

func hullOf(d Domain) Domain {
	hull := Domain{}
	if d.HasValues() {
		hull = Between(d.Ends())
	}
	if d.Null == DeclaredNull {
		hull.Null = DeclaredNull
	}
	return hull
}

func (d *doubter) ofArms(arms []*cohort.Expr, row doubtfulRow) (doubt Domain) {
	for possible := true; possible && len(arms) > 0; arms = arms[2:] {
		if len(arms) == 1 {
			return doubt.union(d.doubtOf(arms[0], row))
		} else if d.mayTurn(arms[0], row) {
			return doubt.union(hullOf(d.ofCase(arms, d.whereDoubted(arms, row))))
		}
		if passing, mayTake := d.assuming(arms[0], isTrue, row.domains); mayTake {
			doubt = doubt.union(d.doubtOf(arms[1], doubtfulRow{passing, row.doubts}))
		}
		row.domains, possible = d.assuming(arms[0], isNotTrue, row.domains)
	}
	return doubt
}

// isStoredDate reports whether an expression only decodes a column.
func isStoredDate(e *cohort.Expr) bool {
	return e.Kind == cohort.Add && e.Args[0].Kind == cohort.Field && e.Args[1].Kind == cohort.Constant
}

// through returns the doubt that an expression gets from the argument at an index.
func (d *doubter) through(e *cohort.Expr, args []Domain, index int, doubt Domain) Domain {
	others := slices.Delete(slices.Clone(args), index, index+1)
	low, high := doubt.Ends()
	if d.rows == UsualRows && high == Infinity && len(others) == 1 && isStoredDate(e.Args[1-index]) {
		if _, latest := others[0].Ends(); latest == low { // as a date of death has the same max
			others[0] = others[0].without(Between(low, low))
		}
	}
	switch kind := e.Kind; {
	case doubt.Null != NeverNull && (kind == cohort.Coalesce || kind == cohort.Least || kind == cohort.Greatest):
		return ofChoice(cohort.Coalesce, args)
	case kind == cohort.Coalesce:
		return doubt
	case kind == cohort.Least || kind == cohort.Greatest:
		doubt = ofChoice(kind, append(others, doubt)).Within(doubt)
	case kind == cohort.IsNull:
		if doubt.Null == NeverNull {
			return Domain{}
		}
		return Between(0, 1)
	case doubt.Null == NeverNull && kind == cohort.In:
		if !doubt.Within(Domain{Spans: e.Spans}).HasValues() || !doubt.Within(Outside(e.Spans)).HasValues() {
			return Domain{}
		}
		return Between(0, 1)
	case doubt.Null == NeverNull && (kind == cohort.Less || kind == cohort.AtMost):
		if (kind == cohort.Less) == (index == 0) { // then a value equal to the least is on the same side as all below it
			low++
		} else {
			high--
		}
		fallthrough
	case doubt.Null == NeverNull && (kind == cohort.Equal || kind == cohort.NotEqual || kind == cohort.Same):
		if !others[0].Within(Between(low, high)).HasValues() {
			return Domain{}
		}
		return Between(0, 1)
	default:
		alone := &cohort.Expr{Kind: kind, Spans: e.Spans}
		for i := range args {
			alone.Args = append(alone.Args, cohort.At(i))
		}
		for i := range others {
			others[i].Null = NeverNull // which would make the result NULL wherever the top code lies
		}
		result := hullOf(d.Of(alone, slices.Insert(others, index, doubt)))
		if kind == cohort.And || kind == cohort.Or {
			result.Null = DeclaredNull
		} else if index == 0 && kind != cohort.Map { // and so would a divisor of 0
			result.Null = doubt.Null
		}
		doubt = result
	}
	if doubt.Size() <= 1 {
		return Domain{}
	}
	return doubt
}
