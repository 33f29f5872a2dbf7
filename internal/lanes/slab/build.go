package slab

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
)

// Build returns slabs of a shape, in its order, with all of a source's rows. The counts are that source's.
// The seed decides the bits of the empty slots. It is a Builder that has one core, and all the memory that it wants.
func Build(l *Layout, source Source, counts Counts, tiers shape.Shape, seed [32]byte) ([]Slab, error) {
	slabs := newSlabs(l, tiers)
	b := Builder{Layout: l, Shape: tiers, Seed: seed, Sources: []Source{source}, Cores: 1, Do: unpaused, Words: make([]uint64, counts.mostWords(l))}
	b.Place = func(table, slab int, fill Fill) error {
		first, end := l.PlanesOf(table)
		return fill(slabs[slab].Planes[first:end])
	}
	if err := b.Build(counts); err != nil {
		return nil, err
	}
	return slabs, nil
}

func unpaused(task Task) error { return task(func() bool { return true }) }

// FromMemory returns the fewest slabs of some heights that hold a few plain rows, and at least one. Nil heights are the least
// that fit. Such a shape hides nobody, so this is for made-up rows.
func FromMemory(l *Layout, rows cohort.Memory, heights []int, seed [32]byte) ([]Slab, error) {
	source := Memory(l, rows)
	counts, err := Count(l, source)
	if err != nil {
		return nil, err
	}
	tier, patients := shape.Tier{Heights: slices.Repeat([]int{1}, len(l.Tables))}, 0
	for patient := range counts.Patients() {
		if l.needsLane(counts.Of(patient)) {
			patients++
		}
		for table, count := range counts.Of(patient) {
			tier.Heights[table] = max(tier.Heights[table], count)
		}
	}
	copy(tier.Heights, heights)
	tier.Slabs = max((patients+circuit.Lanes-1)/circuit.Lanes, 1)
	return Build(l, source, counts, shape.Shape{tier}, seed)
}

// newSlabs returns slabs of zeros. Each column of all of them is one stretch of memory, which a job reads in order.
func newSlabs(l *Layout, tiers shape.Shape) (slabs []Slab) {
	for _, tier := range tiers {
		for range tier.Slabs {
			slabs = append(slabs, Slab{Heights: tier.Heights})
		}
	}
	for table := range l.Tables {
		height := 0
		for _, slab := range slabs {
			height += slab.Heights[table]
		}
		for _, place := range l.Places(table) {
			vectors := circuit.NewVectors(height * place.Bits)
			for i := range slabs {
				rows := slabs[i].Heights[table]
				slabs[i].Planes = append(slabs[i].Planes, circuit.Plane{Rows: rows, Bits: place.Bits, Vectors: slices.Clip(vectors[:rows*place.Bits])})
				vectors = vectors[rows*place.Bits:]
			}
		}
	}
	return slabs
}
