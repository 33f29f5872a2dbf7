package circuit

import (
	"cmp"
	"math"
	"slices"
)

// A buffer is some vectors of scratch memory, which are its own from one stage to another.
type buffer struct {
	vectors     int
	first, last int32
	offset      int // in vectors; set by layOut
}

func (s *schedule) newBuffer(vectors int) int32 {
	s.buffers = append(s.buffers, buffer{vectors: vectors, first: math.MaxInt32})
	return int32(len(s.buffers) - 1)
}

func (s *schedule) newColumn(rows int) place { return place{buffer: s.newBuffer(rows), step: 1} }

func (s *schedule) touch(id, stage int32) {
	b := &s.buffers[id]
	b.first, b.last = min(b.first, stage), max(b.last, stage)
}

// layOut gives each buffer the lowest place that is free throughout its life, and returns the vectors in all.
func layOut(buffers []buffer) (size int) {
	starting := make([]*buffer, 0, len(buffers))
	for i := range buffers {
		if b := &buffers[i]; b.vectors > 0 && b.first <= b.last {
			starting = append(starting, b)
		}
	}
	ending := slices.Clone(starting)
	slices.SortStableFunc(starting, func(a, b *buffer) int { return cmp.Compare(a.first, b.first) })
	slices.SortStableFunc(ending, func(a, b *buffer) int { return cmp.Compare(a.last, b.last) })
	free := gaps{{0, math.MaxInt}}
	for _, b := range starting {
		for ; ending[0].last < b.first; ending = ending[1:] {
			free.give(gap{ending[0].offset, ending[0].offset + ending[0].vectors})
		}
		b.offset = free.take(b.vectors)
		size = max(size, b.offset+b.vectors)
	}
	return size
}

type gap struct{ from, to int }

// gaps are in order, and don't touch. The last has no end.
type gaps []gap

func (g *gaps) take(vectors int) (offset int) {
	at := slices.IndexFunc(*g, func(free gap) bool { return free.to-free.from >= vectors })
	free := &(*g)[at]
	if offset, free.from = free.from, free.from+vectors; free.from == free.to {
		*g = slices.Delete(*g, at, at+1)
	}
	return offset
}

func (g *gaps) give(freed gap) {
	from, _ := slices.BinarySearchFunc(*g, freed.from, func(free gap, offset int) int { return cmp.Compare(free.to, offset) })
	to := from
	for ; to < len(*g) && (*g)[to].from <= freed.to; to++ {
		freed = gap{min(freed.from, (*g)[to].from), max(freed.to, (*g)[to].to)}
	}
	*g = slices.Replace(*g, from, to, freed)
}
