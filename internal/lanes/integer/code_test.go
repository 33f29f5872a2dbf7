package integer_test

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes/integer"
	"ration/internal/scan"
)

// A table is a rig whose first column is the day's code. Each other is stored, or is any number.
type table struct {
	*rig
	codes  []integer.Code
	sizes  []int64
	stored []bool
}

func newTable(seed uint64) *table {
	s := &table{rig: newRig(seed)}
	for position := range 4 {
		size, stored := cohorttest.OneOf[int64](s.Maker, 1, 2, 3, 7, 8, 9, 40, 70_001, 4_000_000_000), position > 0 && s.IntN(2) == 0
		most := size + cohorttest.OneOf[int64](s.Maker, 0, 0, 1, 5)
		if stored {
			s.edgyColumn(cohort.Range{Most: most})
			s.codes = append(s.codes, integer.Stored(s.columns[position].Bits, size, most))
		} else {
			least := cohorttest.OneOf(s.Maker, 0, 0, -3, 1, size)
			s.edgyColumn(cohort.Range{Least: least, Most: max(least, most-1), Nullable: s.IntN(2) == 0})
			s.codes = append(s.codes, integer.Coded(s.columns[position], size))
		}
		s.sizes, s.stored = append(s.sizes, size), append(s.stored, stored)
	}
	return s
}

func (s *table) code(position int) integer.Code { return s.codes[position-scan.DayColumn] }

// naiveCode returns a row's code, which is −1 if it is neither declared nor NULL.
func (s *table) naiveCode(row []int64, position int) (code int64, declared bool) {
	at := position - scan.DayColumn
	if code = row[at] - truth(s.stored[at]); row[at] == cohort.Null || s.stored[at] && row[at] == 0 {
		return s.sizes[at], false
	} else if code < 0 || code >= s.sizes[at] {
		return -1, false
	}
	return code, true
}

func (s *table) passes(f *scan.Filter, row []int64) bool { return s.holds(f, row, false) }

// holds takes a test of a stored code that was declared later to be true just if it will be negated.
func (s *table) holds(f *scan.Filter, row []int64, negated bool) bool {
	passes := func(child *scan.Filter) bool { return s.holds(child, row, negated != (f.Op == scan.OpNot)) }
	isLater := func(t scan.Term) bool {
		code, _ := s.naiveCode(row, t.Column)
		return code < 0 && s.stored[t.Column-scan.DayColumn]
	}
	if f.Op == scan.OpIn && isLater(scan.Term{Column: f.Column}) || slices.ContainsFunc(f.Terms, isLater) {
		return negated
	}
	switch f.Op {
	case scan.OpIn:
		code, _ := s.naiveCode(row, f.Column)
		return code >= 0 && scan.Holds(f.Spans, uint32(code))
	case scan.OpAtMost:
		sum := new(big.Int)
		for _, t := range f.Terms {
			code, declared := s.naiveCode(row, t.Column)
			if !declared {
				return false
			}
			sum.Add(sum, big.NewInt(code*t.Factor))
		}
		return sum.Cmp(big.NewInt(f.Bound)) <= 0
	case scan.OpAnd:
		return !slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return !passes(child) })
	case scan.OpOr, scan.OpNot:
		return slices.ContainsFunc(f.Children, passes) == (f.Op == scan.OpOr)
	default:
		return f.Op == scan.OpTrue
	}
}

func (s *table) group(k *scan.Key, row []int64) int64 {
	for _, c := range k.Cases {
		if s.passes(c.When, row) {
			return int64(c.Group)
		}
	}
	code, _ := s.naiveCode(row, k.Column)
	if group := (scan.Digit{Key: k, Stride: 1}).Offset(uint32(code)); len(k.Cases) == 0 && code >= 0 && group != scan.NoCell {
		return int64(group)
	}
	return cohort.Null
}

func TestFilters(t *testing.T) {
	for seed := range *seeds {
		s := newTable(seed)
		f := s.Filter(3, 3)
		if seed%3 == 0 { // terms that can come near 2^62
			f = scan.AtMost(cohorttest.OneOf(s.Maker, s.edge(62), s.edge(62), math.MaxInt64, math.MinInt64), cohorttest.Several(2, func() scan.Term {
				position := s.IntN(4)
				return scan.Term{Column: position + scan.DayColumn, Factor: cohorttest.OneOf(s.Maker, s.edge(60), 1<<61-1, 1-1<<61) / s.sizes[position]}
			})...)
		}
		if seed%5 == 0 { // one child, with and without a negation
			f = &scan.Filter{Op: scan.OpOr, Children: []*scan.Filter{f, {Op: scan.OpNot, Children: []*scan.Filter{f}}}}
		}
		s.expect(t, integer.FromBit(s.c.Filter(f, s.code)), func(row []int64) int64 { return truth(s.passes(f, row)) }, describe(seed, f))
	}
}

func TestKeys(t *testing.T) {
	for seed := range *seeds {
		s := newTable(seed)
		k := s.Key(3)
		if seed%2 == 0 {
			k = scan.Key{Column: k.Column, Groups: 1 + s.IntN(50)}
			for first, count := s.Uint32N(3), s.IntN(5); len(k.Bands) < count; {
				band := scan.Band{First: first, Last: first + s.Uint32N(cohorttest.OneOf[uint32](s.Maker, 3, 40, 90_000)), Group: s.Uint32N(20), Width: cohorttest.OneOf[uint32](s.Maker, 0, 1, 1, 2, 3, 7, 1000)}
				k.Bands, k.Groups, first = append(k.Bands, band), max(k.Groups, int(band.GroupOf(band.Last))+1), band.Last+1+s.Uint32N(2)
			}
		}
		group := s.c.Key(&k, s.code)
		if !group.AlwaysNull() && (group.Least < 0 || group.Most >= int64(k.Groups)) {
			t.Fatalf("%s: the groups are %d to %d", describe(seed, k)(), group.Least, group.Most)
		}
		s.expect(t, group, func(row []int64) int64 { return s.group(&k, row) }, describe(seed, k))
	}
}

func TestReadingAStoredColumn(t *testing.T) {
	for seed := range *seeds / 4 {
		if s := newTable(seed); s.stored[1] {
			s.expect(t, s.c.Read(s.codes[1]), func(row []int64) int64 {
				if row[1] == 0 {
					return cohort.Null
				}
				return min(row[1]-1, s.sizes[1])
			}, describe(seed, s.sizes[1]))
		}
	}
}
