package integer_test

import (
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A rig has the columns of a few lanes and rows, as plain numbers and as the inputs of a circuit.
type rig struct {
	*cohorttest.Maker
	b       *circuit.Builder
	c       *integer.Calculator
	planes  []circuit.Plane
	columns []integer.Int
	slots   [rigLanes * rigRows][]int64 // by lane and then row. The other lanes hold random bits.
}

const rigLanes, rigRows = 32, 2

func newRig(seed uint64) *rig {
	b := circuit.NewBuilder()
	return &rig{Maker: cohorttest.NewMaker(seed), b: b, c: integer.New(b, &integer.Shared{})}
}

// input adds a plane of random bits, in which at then sets the slots that it wants to.
func (s *rig) input(rows, width int, at func(slot int) (number uint64, wanted bool)) circuit.Value {
	plane := circuit.NewPlane(rows, width)
	for i := range plane.Vectors {
		for word := range plane.Vectors[i] {
			plane.Vectors[i][word] = s.Uint64()
		}
	}
	for slot := range s.slots {
		if number, wanted := at(slot); wanted {
			plane.Set(slot/rigRows, slot%rows, number)
		}
	}
	s.planes = append(s.planes, plane)
	return s.b.Input(len(s.planes)-1, rows, width)
}

// column adds one of one row or of all, whose numbers are drawn from a range.
func (s *rig) column(rows int, r cohort.Range, draw func(slot int) int64) {
	position := len(s.columns)
	for slot := range s.slots {
		number := draw(slot)
		if rows == 1 && slot%rigRows > 0 {
			number = s.slots[slot-1][position]
		}
		s.slots[slot] = append(s.slots[slot], number)
	}
	x := integer.FromBits(s.input(rows, integer.Width(r.Least, r.Most), func(slot int) (uint64, bool) {
		return uint64(s.slots[slot][position] - r.Least), s.slots[slot][position] != cohort.Null
	}), r.Least, r.Most)
	if s.IntN(2) == 0 && -cohort.MaxValue < r.Least { // so that it has an origin, as a stored column has
		x = s.c.Fit(integer.FromBits(s.input(rows, integer.Width(r.Least-1, r.Most), func(slot int) (uint64, bool) {
			return uint64(s.slots[slot][position] - r.Least + 1), s.slots[slot][position] != cohort.Null
		}), r.Least-1, r.Most), r.Least, r.Most)
	}
	if r.Nullable {
		x.Null = s.input(rows, 1, func(slot int) (uint64, bool) { return uint64(truth(s.slots[slot][position] == cohort.Null)), true })
	}
	s.columns = append(s.columns, x)
}

// edgyColumn favours the ends of a range, and the numbers around 0.
func (s *rig) edgyColumn(r cohort.Range) {
	s.column(cohorttest.OneOf(s.Maker, 1, rigRows, rigRows), r, func(int) int64 {
		if r.Nullable && s.IntN(6) == 0 {
			return cohort.Null
		}
		anywhere := r.Least + s.Int64N(r.Most-r.Least+1)
		near := cohorttest.OneOf(s.Maker, r.Least, r.Most, 0, anywhere, anywhere, anywhere>>s.IntN(60))
		return min(max(near+cohorttest.OneOf[int64](s.Maker, 0, 0, -1, 1, s.Int64N(9)-4), r.Least), r.Most)
	})
}

// storedColumn adds one that is read from value numbers, plus a constant.
func (s *rig) storedColumn(size, plus int64) {
	s.edgyColumn(cohort.Range{Most: size})
	last := len(s.columns) - 1
	s.columns[last] = s.c.Read(integer.Stored(s.columns[last].Bits, size, size)).Plus(plus)
	for _, row := range s.slots {
		if row[last] += plus - 1; row[last] < plus {
			row[last] = cohort.Null
		}
	}
}

// edge draws a number of at most so many bits, often beside a power of two.
func (s *rig) edge(mostBits int) int64 {
	power := int64(1) << s.IntN(mostBits+1)
	return cohorttest.OneOf(s.Maker, 0, power, power-1, power/2+1, s.Int64N(power), s.Int64N(power)) * cohorttest.OneOf[int64](s.Maker, 1, 1, -1)
}

func (s *rig) edgyRange(mostBits int) cohort.Range {
	x := s.edge(mostBits)
	y := cohorttest.OneOf(s.Maker, s.edge(mostBits), s.edge(mostBits), x-x%2*s.Int64N(2), x-min(max(x, -40), 40))
	return cohort.Range{Least: min(x, y), Most: max(x, y), Nullable: s.IntN(3) == 0}
}

// read runs the circuit, and returns each value's number in each slot.
func (s *rig) read(t *testing.T, values ...circuit.Value) [][]uint64 {
	t.Helper()
	marks := circuit.NewPlane(rigRows, len(s.slots))
	for slot := range s.slots {
		marks.At(slot%rigRows, slot)[0] = 1 << (slot / rigRows)
	}
	for total, x := range values {
		s.b.Count(total, s.b.Input(len(s.planes), rigRows, len(s.slots)), x)
	}
	var totals circuit.Totals
	if err := machine.Run(s.b.Build(), append(s.planes, marks), &totals); err != nil {
		t.Fatal(err)
	}
	numbers := make([][]uint64, len(values))
	for total, x := range values {
		numbers[total] = make([]uint64, len(s.slots))
		for i, count := range totals.Counts(total) {
			numbers[total][i/x.Width()] |= count << (i % x.Width())
		}
	}
	return numbers
}

var machine = circuit.NewMachine(circuit.Available()[0])

// expect checks an Int's invariants, and its number in each slot.
func (s *rig) expect(t *testing.T, x integer.Int, want func(row []int64) int64, about func() string) {
	t.Helper()
	if x.Least > x.Most || x.Bits.Width() != integer.Width(x.Least, x.Most) || x.Null.Width() != 1 {
		t.Fatalf("%s: %d bits for %d to %d", about(), x.Bits.Width(), x.Least, x.Most)
	}
	numbers := s.read(t, x.Bits, x.Null)
	for slot, row := range s.slots {
		got := x.Least + int64(numbers[0][slot])
		if numbers[1][slot] == 1 {
			got = cohort.Null
		}
		if got != want(row) || got > x.Most {
			t.Fatalf("%s of %v is %d, of %d to %d, and should be %d", about(), row, got, x.Least, x.Most, want(row))
		}
	}
}

func truth(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}
