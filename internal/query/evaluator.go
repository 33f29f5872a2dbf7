package query

import (
	"errors"
	"maps"
	"math"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// evaluator works out what expressions of a row come to over all the codes of their table, as filters (filter.go),
// linear forms (linear.go), branches (branches.go) and groups (partition.go). It knows no clause of the query, and nothing of its scan.
type evaluator struct {
	passing *scan.Filter // is WHERE, once that is planned, so no other row's value matters
	filterAlgebra
	notebook
	roundingCheck

	sql string // for the positions of refusals
	// Scratch space, by variable of a row.
	values []expr.Value
	ranges []expr.Range

	lists      map[*expr.Node][]scan.Span // the results of listed
	isLopsided bool                       // see Plan.lopsided
}

// newEvaluator returns one that writes a plan's notes and rules.
func newEvaluator(plan *Plan, sql string, work allowance) *evaluator {
	variables := &plan.result.Variables
	x := &evaluator{
		filterAlgebra: filterAlgebra{variables, work}, notebook: notebook{notes: &plan.Notes, rules: &plan.rules}, sql: sql,
		values: make([]expr.Value, variables.FirstSlot()), ranges: make([]expr.Range, variables.FirstSlot()),
	}
	x.roundingCheck = roundingCheck{work: &x.allowance, book: &x.notebook}
	return x
}

// declaredRange holds every value of a variable.
func (x *evaluator) declaredRange(variable int) expr.Range {
	values := expr.Range{HasValue: true, HasNull: true}
	if !x.IsCategory(variable) {
		values.Low, values.High = x.Decode(variable, 0), x.Decode(variable, x.Size(variable)-1)
	}
	return values
}

func (x *evaluator) declaredRanges() []expr.Range {
	ranges := make([]expr.Range, x.FirstSlot())
	for variable := range ranges {
		ranges[variable] = x.declaredRange(variable)
	}
	return ranges
}

// search runs a check that is no part of the scan, with an allowance of its own, and reports whether the
// check finished. Running out of steps ends only the check. Any other refusal is the query's.
func (x *evaluator) search(steps int, check func()) (finished bool) {
	stepsLeft, unchecked, notes, rules := x.steps, x.unchecked, *x.notes, *x.rules
	x.steps, x.unchecked = steps, true
	err := func() (err error) {
		defer syntax.Catch(x.sql, &err)
		check()
		return nil
	}()
	x.steps, x.unchecked, *x.notes, *x.rules = stepsLeft, unchecked, notes, rules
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

// forEachCase sets x.values to one row for each combination of the values of some parts, and calls visit.
// Each part reads one variable. For age < 18 and sex, that is a child, an adult and a NULL age, with each sex.
func (x *evaluator) forEachCase(parts []*expr.Node, visit func()) {
	codes := map[int][]uint32{}
	for _, part := range parts {
		for _, run := range x.tabulate(part, math.MaxInt) {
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
			x.spend(nowhere, 1)
			x.values[variables[0]] = x.Decode(variables[0], code)
			assign(variables[1:])
		}
	}
	assign(slices.Sorted(maps.Keys(codes)))
}

// sideSearch is an allowance for the search for a note or a mark, so that this is given up and never the query.
type sideSearch struct {
	searchSteps int // left
	pace        *pauser
}

// maySearch takes steps, and reports whether there were that many.
func (s *sideSearch) maySearch(steps int) bool {
	s.searchSteps -= steps
	s.pace.count(steps)
	return s.searchSteps >= 0
}
