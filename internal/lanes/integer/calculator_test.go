package integer_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

var seeds = flag.Uint64("seeds", 2000, "how many random cases each test tries")

func describe(seed uint64, thing any) func() string {
	return func() string {
		text, _ := json.Marshal(thing)
		return fmt.Sprintf("seed %d: %.2000s", seed, text)
	}
}

// check compares an expression with the naive twin, and reports whether it was within the limits.
func (s *rig) check(t *testing.T, seed uint64, e *cohort.Expr) bool {
	t.Helper()
	x := s.c.Eval(e, s.columns)
	if s.c.Err() == nil {
		s.expect(t, x, func(row []int64) int64 { return cohorttest.Value(e, row) }, describe(seed, e))
	}
	return s.c.Err() == nil
}

// edgyExpr draws any kind, with constants and spans of so many bits.
func (s *rig) edgyExpr(depth, bits int) *cohort.Expr {
	if depth == 0 {
		return cohorttest.OneOf(s.Maker, cohort.Number(s.edge(bits)), cohort.At(s.IntN(len(s.columns))), cohort.At(s.IntN(len(s.columns))))
	}
	e := &cohort.Expr{Kind: cohort.Add + cohort.Kind(s.IntN(int(cohorttest.OneOf(s.Maker, cohort.Same, cohort.FirstDayOf)+1-cohort.Add)))}
	for !e.Kind.Takes(len(e.Args)) {
		e.Args = cohorttest.Several(cohorttest.OneOf(s.Maker, 1, 2, 3, 5), func() *cohort.Expr { return s.edgyExpr(s.IntN(depth), bits) })
	}
	for first, count := s.edge(bits), s.IntN(5); len(e.Spans) < count; {
		last := first + max(0, s.edge(bits))
		e.Spans = append(e.Spans, cohort.Span{First: first, Last: last, Value: cohorttest.OneOf(s.Maker, s.edge(bits), 1, 1, cohort.Null)})
		first = last + 1 + max(0, s.edge(bits))
	}
	return e
}

func TestExpressionsMatchTheNaiveTwin(t *testing.T) {
	for _, bits := range []int{2, 5, 12, 25, 60} {
		t.Run(fmt.Sprint(bits, " bits"), func(t *testing.T) {
			var checked uint64
			for seed := range *seeds {
				s := newRig(seed)
				for range 3 {
					s.edgyColumn(s.edgyRange(bits))
				}
				checked += uint64(truth(s.check(t, seed, cohorttest.OneOf(s.Maker, s.edgyExpr(1, bits), s.edgyExpr(2, bits), s.edgyExpr(4, bits), s.Expr(0, 3, 4)))))
			}
			if checked < *seeds/2 {
				t.Errorf("only %d of %d were within the limits", checked, *seeds)
			}
		})
	}
}

func TestEachKindAtTheLargestValues(t *testing.T) {
	const most = cohort.MaxValue
	ranges := []cohort.Range{{Least: -most, Most: most}, {Most: most, Nullable: true}, {Least: -most}, {Least: most, Most: most}, {Least: -most, Most: -most},
		{Least: -1, Most: 1}, {Least: -1, Most: -1}, {Least: 3, Most: 3}, {Least: -most / 2, Most: most / 2}, {Least: -1 << 30, Most: 1 << 30}}
	for kind := cohort.Add; kind <= cohort.Greatest; kind++ {
		for i := range len(ranges) * len(ranges) * int(truth(kind.Takes(2))) {
			s, a, b := newRig(uint64(i)), ranges[i/len(ranges)], ranges[i%len(ranges)]
			s.edgyColumn(a)
			s.edgyColumn(b)
			r := cohort.RangeOf(kind, a, b)
			if fits := -most <= r.Least && r.Most <= most; s.check(t, uint64(i), cohort.Apply(kind, cohort.At(0), cohort.At(1))) != fits {
				t.Fatalf("kind %d of %v and %v: %v", kind, a, b, s.c.Err())
			} else if !fits && !errors.Is(s.c.Err(), cohort.ErrTooLarge) {
				t.Fatal(s.c.Err())
			}
		}
	}
}

func TestTheCalendarAtEveryMonthsEnds(t *testing.T) {
	firstDay := func(month int64) int64 {
		return cohorttest.Value(cohort.Apply(cohort.FirstDayOf, cohort.Number(month)), nil)
	}
	// One year, ten, all that has a leap day every four years, a month more at each end, and centuries on both sides of year 0.
	for _, months := range [][2]int64{{564, 575}, {564, 683}, {-838, 1561}, {-839, 1561}, {-838, 1562}, {-26100, -22000}, {-1_100_000, -1_098_000}} {
		for from := months[0]; from <= months[1]; from += rigLanes {
			month := func(slot int) int64 { return min(from+int64(slot/2), months[1]) }
			s := newRig(0)
			s.column(rigRows, cohort.Range{Least: firstDay(months[0]), Most: firstDay(months[1]+1) - 1}, func(slot int) int64 {
				return firstDay(month(slot)+int64(slot%2)) - int64(slot%2)
			})
			inverse := newRig(0)
			inverse.column(rigRows, cohort.Range{Least: months[0], Most: months[1]}, month)
			if !s.check(t, 0, cohort.Apply(cohort.MonthOf, cohort.At(0))) || !inverse.check(t, 0, cohort.Apply(cohort.FirstDayOf, cohort.At(0))) {
				t.Fatalf("the months %v were refused", months)
			}
		}
	}
}

func TestThousandsOfScatteredSpans(t *testing.T) {
	for seed := range uint64(12) {
		s, e := newRig(seed), &cohort.Expr{Kind: cohort.In + cohort.Kind(seed%2), Args: []*cohort.Expr{cohort.At(0)}}
		first := int64(-500)
		for range 3000 {
			e.Spans = append(e.Spans, cohort.Span{First: first, Last: first + s.Int64N(2), Value: cohorttest.OneOf(s.Maker, cohort.Null, s.Int64N(20)-7, 4)})
			first += 2 + s.Int64N(1<<seed)
		}
		s.column(rigRows, cohort.Range{Least: -900, Most: first + 9}, func(int) int64 { return cohorttest.OneOf(s.Maker, e.Spans...).First + s.Int64N(4) - 1 })
		s.check(t, seed, e)
	}
}

func TestClampAndChoose(t *testing.T) {
	for seed := range *seeds {
		s := newRig(seed)
		s.edgyColumn(s.edgyRange(6))
		s.edgyColumn(s.edgyRange(6))
		r := s.edgyRange(6)
		x := s.c.Choose(s.c.Test(cohort.Apply(cohort.Less, cohort.At(1), cohort.At(0)), s.columns), s.c.Clamp(s.columns[0], r.Least, r.Most), s.columns[1])
		s.expect(t, s.c.Fit(x, x.Least-s.Int64N(9), x.Most+s.Int64N(9)), func(row []int64) int64 {
			if row[1] != cohort.Null && row[1] < row[0] {
				return min(max(row[0], r.Least), r.Most)
			}
			return row[1]
		}, describe(seed, r))
	}
}

func TestSortKeysOrderAndGoBack(t *testing.T) {
	for seed := range *seeds / 10 {
		s, back := newRig(seed), newRig(seed)
		for _, each := range []*rig{s, back} {
			if seed&4 == 0 {
				each.edgyColumn(each.edgyRange(60))
			} else {
				each.storedColumn(1+max(0, each.edge(31)), each.edge(8))
			}
		}
		descending, nullsLast := seed&1 == 1, seed&2 == 2
		keys := s.read(t, s.c.SortKey(s.columns[0], descending, nullsLast))[0]
		for i := range len(keys) * len(keys) {
			x, y := s.slots[i/len(keys)][0], s.slots[i%len(keys)][0]
			want := cmp.Compare(x, y)
			if isNull := x == cohort.Null || y == cohort.Null; isNull && nullsLast || !isNull && descending {
				want = -want
			}
			if got := cmp.Compare(keys[i/len(keys)], keys[i%len(keys)]); got != want {
				t.Fatalf("seed %d: the keys of %d and %d compare as %d", seed, x, y, got)
			}
		}
		x := back.c.FromSortKey(back.c.SortKey(back.columns[0], descending, nullsLast), back.columns[0], descending, nullsLast)
		back.expect(t, x, func(row []int64) int64 { return row[0] }, describe(seed, "a key undone"))
	}
}

func TestReplacedBitsForgetTheirOrigin(t *testing.T) {
	s := newRig(0)
	s.storedColumn(100, 0)
	s.edgyColumn(cohort.Range{Most: 99, Nullable: true})
	x := s.columns[0]
	x.Bits, x.Null = s.columns[1].Bits, s.columns[1].Null
	s.expect(t, s.c.Apply(cohort.Add, x.Unshifted(), s.c.Apply(cohort.Multiply, x, integer.Constant(0))), func(row []int64) int64 { return row[1] }, describe(0, "replaced bits"))
}

func TestWhatCostsNothing(t *testing.T) {
	s := newRig(0)
	s.edgyColumn(cohort.Range{Least: 17167, Most: 20818})
	later := s.c.Eval(cohort.Apply(cohort.Subtract, cohort.Apply(cohort.Add, cohort.At(0), cohort.Number(30)), cohort.Number(7)), s.columns)
	if !later.Bits.Same(s.columns[0].Bits) || later.Least != 17190 || later.Nullable() {
		t.Errorf("adding constants gave %+v", later)
	}
	numbers := s.b.Input(9, rigRows, 17)
	if key := s.c.SortKey(s.c.Read(integer.Stored(numbers, 99_901, 99_901)), false, false); !key.Same(numbers) {
		t.Error("a stored column is not its own key")
	}
	if passes := s.c.Test(cohort.Apply(cohort.Less, cohort.Number(17166), cohort.At(0)), s.columns); !passes.Same(circuit.Yes) {
		t.Error("a test that the range settles has gates")
	}
}
