package bounding

import (
	"reflect"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
)

// The top code of a span's end is infinity, which a program holds as the calendar's last day. So every domain is still finite, but some owe a
// bound to that day alone. This file marks those sides of a domain, and keeps the gap between the closed spans' values and the open ones'.

// Infinity is the end of an open span.
var Infinity = int64(day.Date(9999, 12, 31))

// Sides is a set of the two sides of a domain.
type Sides uint8

// The sides.
const (
	Below Sides = 1 << iota
	Above
)

func (s Sides) swapped() Sides { return s&Below<<1 | s&Above>>1 }

// scaled returns where some sides lie once a domain is multiplied or divided by a value of another.
func (s Sides) scaled(by Domain) (sides Sides) {
	low, high := by.Ends()
	if high > 0 {
		sides = s
	}
	if low < 0 {
		sides |= s.swapped()
	}
	return sides
}

func (d Domain) endless(sides Sides) Domain {
	if d.HasValues() {
		d.Endless = sides
	}
	return d
}

// OpenEnd returns a date that is stored, with Infinity in place of top.
func OpenEnd(stored *cohort.Expr, top int64) *cohort.Expr {
	ifOpen := &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{stored}, Spans: []cohort.Span{{First: top, Last: top, Value: Infinity}}}
	return cohort.Apply(cohort.Coalesce, ifOpen, stored)
}

// asOpenEnd recognises a result of OpenEnd, and returns its arguments.
func asOpenEnd(e *cohort.Expr) (stored *cohort.Expr, top Domain, is bool) {
	if e.Kind != cohort.Coalesce || len(e.Args) != 2 || e.Args[0].Kind != cohort.Map {
		return nil, top, false
	}
	steps := e.Args[0].Spans
	if len(steps) != 1 || steps[0].Value != Infinity || !reflect.DeepEqual(e.Args[0].Args[0], e.Args[1]) {
		return nil, top, false
	}
	return e.Args[1], Between(steps[0].First, steps[0].Last), true
}

// without returns d less the values of another domain.
func (d Domain) without(other Domain) Domain {
	return d.Within(Outside(other.Spans).orNull(DeclaredNull))
}

func (a *Analysis) ofOpenEnd(stored, top Domain) Domain {
	if !stored.Within(top).HasValues() {
		return stored
	} else if !a.KeepsTop {
		stored = stored.without(top)
	} else if first, _ := top.Ends(); first < a.LastRealEnd {
		stored = stored.union(Between(first, a.LastRealEnd))
	}
	return stored.union(Between(Infinity, Infinity).endless(Above))
}

// stillEndless returns the Endless sides that a part of d has kept. A cap ends one, but a test that only trims it, as of the weekday, does not.
func (d Domain) stillEndless(part Domain) (sides Sides) {
	low, high := d.Ends()
	middle := low + (high-low)/2
	if least, greatest := part.Ends(); part.HasValues() {
		if least <= middle {
			sides |= Below
		}
		if greatest >= middle {
			sides |= Above
		}
	}
	return d.Endless & sides
}

// bySpans applies a bound to each span of an Endless domain by itself, so that the gap between them stays.
func bySpans(d Domain, bound func(Domain) Domain) Domain {
	const mostSpans = 16
	if d.Endless == 0 || len(d.Spans) > mostSpans {
		return bound(d)
	}
	var result Domain
	for _, span := range d.Spans {
		result = result.union(bound(Domain{Spans: []cohort.Span{span}, Null: d.Null}))
	}
	return result
}

// endlessOfMap returns the sides to which a function's results run off as its argument does.
// Those of the year do, but not those of the month, or of a band that holds all large values.
func endlessOfMap(steps []cohort.Span, argument Domain) (sides Sides) {
	if argument.Endless == 0 {
		return 0
	}
	low, high := argument.Ends()
	near := Between(low, low+(high-low)/3) // the third that has the closed spans
	switch argument.Endless {
	case Below:
		near = Between(high-(high-low)/3, high)
	case Below | Above:
		near = Between(low+(high-low)/3, high-(high-low)/3)
	default:
	}
	resultsOf := func(part Domain) (least, greatest int64) {
		return ofMap(steps, Domain{Spans: overlaps(argument.Spans, part.Spans)}).Ends()
	}
	least, greatest := resultsOf(argument)
	usualLeast, usualGreatest := resultsOf(near)
	margin := (usualGreatest-usualLeast)/2 + 1
	if least < usualLeast-margin {
		sides |= Below
	}
	if greatest > usualGreatest+margin {
		sides |= Above
	}
	return sides
}

// requireOfOpenEnds is the part of require that finds whether a span can be open. It tries each open end in an expression,
// so it also sees through what require cannot invert, such as a division.
func (a *Analysis) requireOfOpenEnds(e *cohort.Expr, values Domain, row []Domain) {
	for parts := []*cohort.Expr{e}; len(parts) > 0; parts = parts[1:] {
		a.spend(1)
		stored, top, is := asOpenEnd(parts[0])
		if !is {
			parts = append(parts, parts[0].Args...)
			continue
		}
		open := a.Requiring(stored, top, row)
		if slices.ContainsFunc(open, Domain.isEmpty) || a.Of(e, open).Within(values).isEmpty() {
			a.require(stored, Outside(top.Spans).orNull(DeclaredNull), row)
		}
	}
}

// requireOrNull is the part of require for an expression that may also be NULL.
func (a *Analysis) requireOrNull(e *cohort.Expr, values Domain, row []Domain) {
	switch {
	case e.Kind == cohort.Add && e.Args[1].Kind == cohort.Constant && e.Args[1].Value != cohort.Null:
		a.require(e.Args[0], values.plus(Between(-e.Args[1].Value, -e.Args[1].Value)), row)
	case e.Kind == cohort.Case:
		a.requireOfArms(e.Args, values, row)
	}
}

// requireOfArms is require for a CASE.
func (a *Analysis) requireOfArms(arms []*cohort.Expr, values Domain, row []Domain) {
	if len(arms) == 1 {
		a.require(arms[0], values, row)
		return
	} else if len(arms) == 0 {
		return
	}
	first, mayTake := a.assuming(arms[0], isTrue, row)
	rest, mayPass := a.assuming(arms[0], isNotTrue, row)
	a.require(arms[1], values, first)
	a.requireOfArms(arms[2:], values, rest)
	mayTake = mayTake && !a.Of(arms[1], first).Within(values).isEmpty()
	mayPass = mayPass && (len(arms) != 3 || !a.Of(arms[2], rest).Within(values).isEmpty())
	for i := range row {
		if row[i] = (Domain{}); mayTake {
			row[i] = first[i]
		}
		if mayPass {
			row[i] = row[i].union(rest[i])
		}
	}
}

// rowsOfGroups returns the domains of the rows that make up some of a Group's. A bound on a group's MAX, or a true BOOL_AND, holds for each of its rows.
func (a *Analysis) rowsOfGroups(group *cohort.Node, passing []Domain) []Domain {
	rows := slices.Clone(a.Columns(group.Inputs[0]))
	results := passing[len(group.Values):]
	for i, aggregate := range group.Aggregates {
		switch low, high := results[i].Ends(); {
		case aggregate.Value == nil || !results[i].HasValues():
		case aggregate.Function == cohort.Max:
			a.require(aggregate.Value, Between(-beyond, high).orNull(DeclaredNull), rows)
		case aggregate.Function == cohort.Min && aggregate.Value.Kind == cohort.In && low == 1:
			a.require(aggregate.Value.Args[0], Domain{Spans: aggregate.Value.Spans, Null: DeclaredNull}, rows)
		}
	}
	return rows
}

// ofGroupsWithin narrows the domains of some of a Group's rows.
func (a *Analysis) ofGroupsWithin(group *cohort.Node, passing []Domain) []Domain {
	narrowed, keys := slices.Clone(passing), len(group.Values)
	for i, domain := range a.ofAggregates(group, a.rowsOfGroups(group, passing), a.mostInPartition(group)) {
		narrowed[keys+i] = passing[keys+i].Within(domain)
	}
	return narrowed
}
