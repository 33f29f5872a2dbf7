package slab

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
)

var driftHeights = []int{200, 130, 90, 60, 40, 27, 18, 12, 8, 5, 3, 2, 1}

// roomyShape has 100 spare lanes down to each tier. It also returns each lane's tier.
func roomyShape(rows []int) (tiers shape.Shape, tierOf []int) {
	for tier, height := range driftHeights {
		need := 100
		for _, n := range rows {
			if n > 0 && (tier+1 == len(driftHeights) || n > driftHeights[tier+1]) {
				need++
			}
		}
		slabs := max(0, (need-len(tierOf)+511)/512)
		tiers = append(tiers, shape.Tier{Heights: []int{height}, Slabs: slabs})
		tierOf = append(tierOf, slices.Repeat([]int{tier}, 512*slabs)...)
	}
	return tiers, tierOf
}

// mostMoved returns the most patients that any one tier has in the second seating and not in the first.
func mostMoved(seats [2][]uint32, tierOf []int) int {
	before, moved := map[uint32]int{}, make([]int, len(driftHeights))
	for lane, patient := range seats[0] {
		before[patient] = tierOf[lane]
	}
	for lane, patient := range seats[1] {
		if tier, was := before[patient]; patient != nobody && (!was || tier != tierOf[lane]) {
			moved[tierOf[lane]]++
		}
	}
	return slices.Max(moved)
}

// A job's jitter allows for one lane of each tier. See journal/bugs/lanes-moved.md.
func TestOnePatientMovesOneLaneOfATierAfterAnyNumberOfLoads(t *testing.T) {
	var err error
	layout, goOn := &Layout{Tables: oneTable(t)}, func() bool { return true }
	random, rows, rates := rand.New(rand.NewPCG(0, 1)), make([]int, 60000), make([]float64, 60000)
	for patient := range rows {
		rates[patient] = min(.3, math.Exp(-5+1.1*random.NormFloat64()))
		rows[patient] = min(150, int(rates[patient]*600*random.Float64()))
	}
	rows[0], rates[0] = 190, 0
	var seats [2][]uint32 // without patient 0, and with
	for load := range 61 {
		tiers, tierOf := roomyShape(rows)
		for copies, earlier := range seats {
			counts := Counts{tables: 1, rows: slices.Clone(rows)}
			if counts.rows[0] *= copies; load == 0 {
				seats[copies], err = seat(layout, counts, tiers, goOn)
			} else {
				seats[copies], err = (&Earlier{Seats: earlier, kept: make([]slots, len(rows))}).reseat(layout, counts, tiers, goOn)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if moved := mostMoved(seats, tierOf); moved > 1 {
			t.Fatalf("after %d loads, one patient moves %d lanes of one tier", load, moved)
		}
		for patient, rate := range rates {
			if random.Float64() < rate {
				rows[patient] = min(200, rows[patient]+1)
			}
		}
	}
}

func oneTable(t testing.TB) []*schema.Schema {
	table, err := schema.Parse([]byte("{name: v, cap: {rho: 1}, unit: {column: p, rows_per_day: 1, protect: day}, day: {column: d}, columns: {a: {type: boolean}}}"))
	if err != nil {
		t.Fatal(err)
	}
	return []*schema.Schema{table}
}

func TestADerivedLanesDaysRecallNoEarlierTier(t *testing.T) {
	l := NewLayout(oneTable(t), day.Range{First: someDay, Last: someDay + 60})
	rows := cohort.Memory{{{Patient: 0, Day: someDay + 40, Codes: []uint32{1}}}}
	derivedFrom := func(height int) []circuit.Vector {
		earlier, err := FromMemory(l, rows, []int{height}, [32]byte{})
		if err != nil {
			t.Fatal(err)
		}
		tiers, source := shape.Shape{{Heights: []int{20}, Slabs: 1}}, withPatients{Memory(l, cohort.Memory{nil}), 1}
		slabs := newSlabs(l, tiers)
		_, words := Words(l, tiers)
		b := Builder{
			Layout: l, Shape: tiers, Sources: []Source{source}, Cores: 1, Do: unpaused, Words: make([]uint64, words),
			Earlier: &Earlier{Slabs: earlier, Seats: []uint32{0}, KeptDays: []int{50}},
			Place:   func(_, _ int, fill Fill) error { return fill(slabs[0].Planes) },
		}
		counts, err := Count(l, source)
		if err == nil {
			err = b.Build(counts)
		}
		if err != nil {
			t.Fatal(err)
		}
		checkSlabs(t, l, slabs, rows)
		return slabs[0].Planes[l.Day(0).Position].Vectors
	}
	if !slices.Equal(derivedFrom(3), derivedFrom(30)) {
		t.Error("the days of the empty slots show how tall the lane was before")
	}
}

func TestKnownASlabsBitsFollowAPatientWithNoDayInAJobsRange(t *testing.T) {
	l := NewLayout(oneTable(t), day.Range{First: someDay, Last: someDay + 60})
	bitsWith := func(rows ...cohort.Row) []circuit.Vector {
		slabs, err := FromMemory(l, cohort.Memory{append([]cohort.Row{{Patient: 0, Day: someDay, Codes: []uint32{1}}}, rows...)}, []int{1}, [32]byte{})
		if err != nil {
			t.Fatal(err)
		}
		return slabs[0].Planes[l.Real(0).Position].Vectors // the only slot, which a job of the first day reads
	}
	if slices.Equal(bitsWith(), bitsWith(cohort.Row{Patient: 1, Day: someDay + 60, Codes: []uint32{1}})) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: set bits slow a processor, and no day of that patient's pays for it")
}
