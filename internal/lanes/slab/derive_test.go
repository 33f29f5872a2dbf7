package slab

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
)

// tightShape returns up to three tiers that have few lanes to spare, so that patients must displace others.
func tightShape(t *testing.T, random *rand.Rand, l *Layout, rows cohort.Memory) (tiers shape.Shape) {
	counts, err := Count(l, Memory(l, rows))
	if err != nil {
		t.Fatal(err)
	}
	var needs []int
	for patient := range counts.Patients() {
		if l.needsLane(counts.Of(patient)) {
			needs = append(needs, slices.Max(counts.Of(patient)))
		}
	}
	slices.Sort(needs)
	for len(needs) > 0 || tiers == nil {
		height := slices.Max(append([]int{1}, needs...))
		if tiers == nil {
			height += random.IntN(3) + bandRows*(random.IntN(20)/19)
		}
		tiers = append(tiers, shape.Tier{Heights: slices.Repeat([]int{height}, len(l.Tables)), Slabs: 1 + random.IntN(5)/4})
		needs = needs[:max(0, len(needs)-tiers[len(tiers)-1].Slabs*circuit.Lanes)]
	}
	return tiers
}

func TestDerivedSlabsHoldJustTheRowsThroughManyChanges(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		tables, rows := randomTables(random), make(cohort.Memory, 4)
		var earlier *Earlier
		for range 5 {
			l := NewLayout(tables, day.Range{First: someDay, Last: someDay + 40 + day.Day(random.IntN(20))})
			added := randomRows(random, l, []int{0, 70, 1000, 1500}[random.IntN(4)], []int{1, 5, 20}[random.IntN(3)])
			rows = rows[:len(tables)]
			for i, table := range tables {
				cut := someDay
				if earlier != nil && !table.IsUndated() {
					earlier.KeptDays[i] = []int{0, 1, 30, 41}[random.IntN(4)]
					cut += day.Day(earlier.KeptDays[i])
				}
				added[i] = slices.DeleteFunc(added[i], func(row cohort.Row) bool { return row.Day < cut })
				rows[i] = append(slices.DeleteFunc(rows[i], func(row cohort.Row) bool { return row.Day >= cut }), added[i]...)
			}
			source, tiers := withPatients{Memory(l, added), rows.Patients()}, tightShape(t, random, l, rows)
			slabs := newSlabs(l, tiers)
			_, words := Words(l, tiers)
			b := Builder{Layout: l, Shape: tiers, Sources: []Source{source}, Cores: 2, Do: unpaused, Words: make([]uint64, words), Earlier: earlier}
			if least, _ := Words(l, tiers); seed%2 == 0 {
				b.Words = b.Words[:least]
			}
			b.Place = func(table, slab int, fill Fill) error {
				first, end := l.PlanesOf(table)
				for _, plane := range slabs[slab].Planes[first:end] {
					for i := range plane.Vectors {
						plane.Vectors[i][i%8] = random64 // as a buffer that is used again has
					}
				}
				return fill(slabs[slab].Planes[first:end])
			}
			counts, err := Count(l, source)
			if err == nil {
				err = b.Build(counts)
			}
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			checkSlabs(t, l, slabs, rows)
			earlier = &Earlier{Slabs: slabs, Seats: b.Seats, KeptDays: make([]int, len(tables))}
		}
	}
}

const random64 = 0x9e3779b97f4a7c15

type withPatients struct {
	Source
	patients int
}

func (w withPatients) Patients() int { return w.patients }
