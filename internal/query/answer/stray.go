package answer

import (
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// A load accepts a few empty values in a column that is not nullable. A group that only those can fill is a stray one. It is usually
// empty, so an answer has it only if its noisy totals show that it is not. See journal/groups-of-empty-values.md.

// PlainDimension returns that of GROUP BY on a column as it is, with no WHERE. It has no slots.
func (s *Select) PlainDimension(index int) Dimension {
	d := Dimension{Key: s.PlainKey(index)}
	if s.MayStray(index + 1) {
		d.Key.Groups, d.HasStray = d.Key.Groups+1, true
	}
	return d
}

// MayStray reports whether a variable's NULL makes a stray group.
func (s *Select) MayStray(variable int) bool {
	return s.Rules.Has(expr.Sampler070) && !s.IsNullable(variable) && s.MayBeNull(variable)
}

// IsStray reports whether a group is the stray one of any dimension.
func (s *Select) IsStray(group int) bool {
	for i := len(s.Dimensions) - 1; i >= 0; i-- {
		d := &s.Dimensions[i]
		if d.HasStray && group%d.Key.Groups == d.Key.Groups-1 {
			return true
		}
		group /= d.Key.Groups
	}
	return false
}

// DeclaredGroups counts the groups that are not stray.
func (s *Select) DeclaredGroups() int {
	groups := 1
	for i := range s.Dimensions {
		groups *= s.Dimensions[i].DeclaredGroups()
	}
	return groups
}

// DeclaredGroups counts the groups that are not stray.
func (d *Dimension) DeclaredGroups() int {
	if d.HasStray {
		return d.Key.Groups - 1
	}
	return d.Key.Groups
}

// hiddenStrays returns, by group, whether it is a stray one that no aggregate shows to have rows. It is nil if no group is stray.
func (r *result) hiddenStrays() []bool {
	const rarer = 1_000_000 // than an interval misses
	strays := r.groups - r.DeclaredGroups()
	if strays == 0 {
		return nil
	}
	var tests []func(group int) bool
	for i := range r.estimators {
		tests = append(tests, r.testOfRows(i, rarer*strays*len(r.estimators)))
	}
	hidden := make([]bool, r.groups)
	for group := range hidden {
		hidden[group] = r.IsStray(group) && !slices.ContainsFunc(tests, func(hasRows func(int) bool) bool { return hasRows(group) })
	}
	return hidden
}

// testOfRows returns a test that an aggregate shows a group to have rows. Noise alone passes it so many times less often than an interval misses.
func (r *result) testOfRows(aggregate, rarer int) func(group int) bool {
	e := &r.estimators[aggregate]
	strict := *e.Aggregate
	strict.Picked, strict.Joint = true, rarer
	passes := func(totals []privacy.Int128, margin float64) func(int) bool {
		return func(group int) bool { return totals[group].Float64() > margin }
	}
	switch {
	case e.Kind == Count:
		return passes(e.noisy[e.Sum], strict.totalMargin(r.noises))
	case e.Kind == Sum:
		margin := strict.totalMargin(r.noises)
		return func(group int) bool { return math.Abs(e.units(group).Float64()) > margin }
	case e.Empty:
		return func(int) bool { return false }
	case e.Kind == Quantile:
		margin := strict.Margin(r.noises[e.tree.FirstLevel]) * math.Sqrt(float64(e.tree.Fanout))
		return func(group int) bool { return e.ranked[group] > margin }
	}
	return passes(e.noisy[e.Rows], strict.Margin(r.noises[e.Rows]))
}

func (r *result) isHidden(group int) bool { return r.hidden != nil && r.hidden[group] }
