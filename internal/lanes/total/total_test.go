package total_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/lanes/total"
	"ration/internal/scan"
	"ration/internal/schema"
)

var seeds = flag.Uint64("seeds", 1500, "how many random programs to try")

var machine = circuit.NewMachine(circuit.Available()[0])

// A trial is a program whose root reads the day and three columns of one table. The last column never changes within a patient.
type trial struct {
	*cohorttest.Maker
	program  *cohort.Program
	patients [][]cohort.Row // each in order of days
}

const width, steady = 4, 3

func newTrial(seed uint64) *trial {
	m := cohorttest.NewMaker(seed)
	m.Tables = m.Tables[:1]
	s := &trial{Maker: m}
	days, perDay := cohorttest.OneOf(m, 1, 1, 2, 4, 9), cohorttest.OneOf(m, 1, min(4, m.Tables[0].Unit.RowsPerDay))
	for patient := range uint32(10) {
		var rows []cohort.Row
		own := s.code(2)
		for _, d := range slices.Sorted(slices.Values(m.Perm(cohorttest.Days.Len())[:m.IntN(days+1)])) {
			for range 1 + m.IntN(perDay) {
				rows = append(rows, cohort.Row{Patient: patient, Day: cohorttest.Days.First + day.Day(d), Codes: []uint32{s.code(0), s.code(1), own}})
			}
		}
		s.patients = append(s.patients, rows)
	}
	s.drawProgram()
	return s
}

func (s *trial) code(column int) uint32 {
	size := s.Tables[0].Columns[column].Size()
	return cohorttest.OneOf(s.Maker, size, size-1, s.Uint32N(size), s.Uint32N(min(size, 3)), s.Uint32N(min(size, 8)))
}

func (s *trial) drawProgram() {
	m := s.Maker
	value := func() *cohort.Expr {
		return cohorttest.OneOf(m, cohort.At(m.IntN(width)), cohort.At(m.IntN(width)), m.Expr(0, width, 2))
	}
	p := &cohort.Program{
		Root: &cohort.Node{Days: cohorttest.Days, Columns: []int{scan.DayColumn, 0, 1, 2}},
		Day:  cohorttest.OneOf(m, nil, cohort.At(0), cohort.At(0), value()),
		Columns: cohorttest.Several(1+m.IntN(3), func() cohort.Column {
			return cohort.Column{Value: value(), Size: cohorttest.OneOf[uint32](m, 1, 5, 9, 70_001, schema.MaxSize-1), Listed: m.IntN(2) == 0}
		}),
		Scan: &scan.Scan{Days: cohorttest.OneOf(m, cohorttest.Days, cohorttest.Days, day.Range{First: 2, Last: 12})},
	}
	columns := len(p.Columns)
	p.Scan.Where, p.Scan.Keys = cohorttest.OneOf(m, nil, nil, m.Filter(columns, 1)), cohorttest.Several(m.IntN(3), func() scan.Key { return m.Key(columns) })
	if m.IntN(8) == 0 {
		p.Columns[0] = cohort.Column{Value: cohort.Apply(cohort.Multiply, cohort.At(m.IntN(width)), cohort.Number(997)), Size: 70_001, Listed: m.IntN(2) == 0}
		p.Scan.Keys = []scan.Key{{Groups: cohorttest.OneOf(m, 100, 300, 1000, 3000)}}
	}
	p.Scan.Measures = cohorttest.Several(1+m.IntN(4), func() scan.Measure {
		measure := scan.Measure{Kind: scan.Kind(m.IntN(int(scan.Distinct) + 1)), Column: m.IntN(columns), Where: cohorttest.OneOf(m, nil, nil, m.Filter(columns, 1))}
		if key := m.Key(columns); measure.Kind == scan.Histogram || measure.Kind != scan.Count && measure.Kind != scan.Distinct && m.IntN(3) == 0 {
			measure.Bins = &key
		}
		return measure
	})
	for _, limit := range []*int{&p.Limits.RowsPerDay, &p.Limits.Days, &p.Limits.Groups, &p.Limits.RowsPerGroup, &p.Limits.Rows} {
		*limit = cohorttest.OneOf(m, 1, 1, 2, 3, 4, 7) * (m.IntN(4) / 3)
	}
	s.program = p
}

// row returns what the root yields for a stored row.
func (s *trial) row(r cohort.Row) []int64 {
	row := []int64{int64(r.Day)}
	for column, code := range r.Codes {
		if row = append(row, int64(code)); code == s.Tables[0].Columns[column].Null() {
			row[1+column] = cohort.Null
		}
	}
	return row
}

// lay puts some patients in lanes, with random bits in the slots between their rows, and gives hints that are as tight as can be.
func (s *trial) lay(b *circuit.Builder, patients [][]cohort.Row) (rows total.Rows, planes []circuit.Plane) {
	most := len(slices.MaxFunc(patients, func(x, y []cohort.Row) int { return len(x) - len(y) }))
	slots, ascending := most+cohorttest.OneOf(s.Maker, 0, 1, 6, 40), s.IntN(3) > 0
	asStored := ascending && s.IntN(2) == 0
	input := func(rows, width int) circuit.Value {
		planes = append(planes, circuit.NewPlane(rows, width))
		for i := range planes[len(planes)-1].Vectors {
			planes[len(planes)-1].Vectors[i] = circuit.Vector{s.Uint64(), s.Uint64()}
		}
		return b.Input(len(planes)-1, rows, width)
	}
	for position := range width {
		least, greatest, height := int64(cohorttest.Days.First), int64(cohorttest.Days.Last), slots
		if position > 0 {
			least, greatest = 0, int64(s.Tables[0].Columns[position-1].Size())-1
		}
		if position == steady {
			height = 1
		}
		x := integer.FromBits(input(height, integer.Width(least, greatest)), least, greatest)
		if null := input(height, 1); position > 0 {
			x.Null = null
		}
		rows.Columns = append(rows.Columns, x)
	}
	rows.Mask = input(slots, 1)
	clear(planes[2*width].Vectors)
	for lane, own := range patients {
		places := s.Perm(slots)[:len(own)]
		if ascending {
			slices.Sort(places)
		}
		if asStored {
			places = s.storedPlaces(planes[0], lane, own)
		}
		for i, r := range own {
			planes[2*width].Set(lane, places[i], 1)
			for position, number := range s.row(r) {
				if slot := places[i] % planes[2*position].Rows; number == cohort.Null {
					planes[2*position+1].Set(lane, slot, 1)
				} else {
					planes[2*position].Set(lane, slot, uint64(number-rows.Columns[position].Least))
					planes[2*position+1].Set(lane, slot, 0)
				}
			}
		}
	}
	if s.IntN(4) > 0 {
		rows.Most, rows.Alike = most, func(list ...*cohort.Expr) int { return s.mostAlike(patients, list) }
		rows.Ascending = func(e *cohort.Expr) bool { return ascending && e.Kind == cohort.Field && e.Value == 0 }
		rows.Ties = func(e *cohort.Expr) int {
			if asStored && rows.Ascending(e) {
				return s.mostAlike(patients, []*cohort.Expr{e})
			}
			return 0
		}
	}
	return rows, planes
}

// storedPlaces puts a lane's empty slots first, with days that ascend, as a slab does.
func (s *trial) storedPlaces(days circuit.Plane, lane int, own []cohort.Row) (places []int) {
	for slot := range days.Rows {
		if slot >= days.Rows-len(own) {
			places = append(places, slot)
		} else if len(own) > 0 {
			days.Set(lane, slot, uint64(min(slot, int(own[0].Day-cohorttest.Days.First))))
		} else {
			days.Set(lane, slot, 0)
		}
	}
	return places
}

func (s *trial) mostAlike(patients [][]cohort.Row, list []*cohort.Expr) (most int) {
	counts := map[string]int{}
	for _, r := range slices.Concat(patients...) {
		name := fmt.Sprint(r.Patient)
		for _, e := range list {
			name += fmt.Sprint(" ", cohorttest.Value(e, s.row(r)))
		}
		counts[name]++
		most = max(most, counts[name])
	}
	return most
}

// run takes two circuits, whose heights and hints differ.
func (s *trial) run() (*scan.Partial, error) {
	plan, err := total.New(s.program)
	if err != nil {
		return nil, err
	}
	var shared integer.Shared
	var totals [2]circuit.Totals
	for patients := range slices.Chunk(s.patients, 6) {
		b := circuit.NewBuilder()
		c := integer.New(b, &shared)
		rows, planes := s.lay(b, patients)
		plan.Add(c, rows)
		if err := errors.Join(c.Err(), machine.Run(b.Build(), planes, &totals[s.IntN(2)])); err != nil {
			return nil, err
		}
	}
	partial := plan.Result().NewPartial()
	plan.Finish(&totals[0], partial)
	plan.Finish(&totals[1], partial)
	return partial, nil
}

// check compares the two executors, and reports whether the first measure counted anything.
func (s *trial) check(t *testing.T, seed uint64) bool {
	t.Helper()
	want, err := cohort.Run(s.Tables, s.program, cohort.Memory{slices.Concat(s.patients...)})
	if errors.Is(err, cohort.ErrTooLarge) {
		return false
	}
	got, ours := s.run()
	if err = errors.Join(err, ours); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	for m := range s.program.Scan.Measures {
		if !slices.Equal(got.Cells(m), want.Cells(m)) {
			text, _ := json.Marshal(s.program)
			t.Fatalf("seed %d: measure %d is %.200s, and should be %.200s, in %s", seed, m, fmt.Sprint(got.Cells(m)), fmt.Sprint(want.Cells(m)), text)
		}
	}
	return slices.ContainsFunc(want.Cells(0), func(c scan.Cell) bool { return c.Low != 0 })
}

func TestAMillionCells(t *testing.T) {
	var counted int
	for seed, kind := range []scan.Kind{scan.Count, scan.Sum, scan.Distinct, scan.Distinct} {
		s := newTrial(uint64(seed))
		scattered := cohort.Apply(cohort.Multiply, cohort.Apply(cohort.Add, cohort.At(0), cohort.Number(3)), cohort.Number(45_589))
		s.program.Columns = []cohort.Column{{Value: scattered, Size: 1 << 20}, {Value: cohort.At(0), Size: 3}}
		s.program.Day, s.program.Limits = nil, cohort.Limits{Groups: seed / 3}
		s.program.Scan = &scan.Scan{Days: cohorttest.Days, Keys: []scan.Key{{Groups: 1 << 20}}, Measures: []scan.Measure{{Kind: kind, Column: 1}}}
		if s.check(t, uint64(seed)) {
			counted++
		}
	}
	if counted < 4 {
		t.Errorf("only %d programs counted anything", counted)
	}
}

// These programs take the methods that random ones seldom reach.
func TestRareMethods(t *testing.T) {
	column := func(position int) cohort.Column { return cohort.Column{Value: cohort.At(position), Size: 9000} }
	for name, p := range map[string]cohort.Program{
		"a sort within days": {
			Day: cohort.At(0), Columns: []cohort.Column{column(1), column(2)}, Limits: cohort.Limits{RowsPerDay: 1},
			Scan: &scan.Scan{Days: cohorttest.Days, Measures: []scan.Measure{{Kind: scan.Sum}, {Kind: scan.Sum, Column: 1}}},
		},
		"patients in too many groups to mark": {
			Columns: []cohort.Column{{Value: cohort.Apply(cohort.Multiply, cohort.At(0), cohort.Number(449)), Size: 9000}},
			Scan:    &scan.Scan{Days: cohorttest.Days, Keys: []scan.Key{{Groups: 9000}}, Measures: []scan.Measure{{Kind: scan.Distinct}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 8 {
				s := newTrial(seed)
				p.Root, s.program = s.program.Root, &p
				s.check(t, seed)
			}
		})
	}
}

func TestTotalsMatchTheOtherExecutor(t *testing.T) {
	var counted uint64
	for seed := range *seeds {
		if newTrial(seed).check(t, seed) {
			counted++
		}
	}
	if counted < *seeds/3 {
		t.Errorf("only %d of %d programs counted anything", counted, *seeds)
	}
}
