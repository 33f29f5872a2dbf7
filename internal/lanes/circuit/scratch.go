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

// A layout of over leastRepacked vectors is worth a second try, in which the mostRepacked largest buffers are placed first.
const (
	leastRepacked = 1 << 20
	mostRepacked  = 1024
)

// layOut gives each buffer a place that is free throughout its life, and returns the vectors in all.
func layOut(buffers []buffer) (size int) {
	used := make([]*buffer, 0, len(buffers))
	for i := range buffers {
		if b := &buffers[i]; b.vectors > 0 && b.first <= b.last {
			used = append(used, b)
		}
	}
	if size = layOutByStart(used, 0); size <= leastRepacked {
		return size
	}
	// Small buffers that live long leave gaps that are too short for the large ones.
	bySize := slices.SortedStableFunc(slices.Values(used), func(a, b *buffer) int { return cmp.Compare(b.vectors, a.vectors) })
	large := min(len(used), mostRepacked)
	if repacked := layOutByStart(bySize[large:], layOutInTurn(bySize[:large])); repacked <= size {
		return repacked
	}
	return layOutByStart(used, 0)
}

// layOutInTurn gives each buffer the lowest place that those before it in the list leave free.
func layOutInTurn(buffers []*buffer) (size int) {
	var placed []*buffer // by offset
	for _, b := range buffers {
		b.offset = 0
		for _, other := range placed {
			if other.first <= b.last && b.first <= other.last && other.offset < b.offset+b.vectors {
				b.offset = max(b.offset, other.offset+other.vectors)
			}
		}
		at, _ := slices.BinarySearchFunc(placed, b.offset, func(other *buffer, offset int) int { return cmp.Compare(other.offset, offset) })
		placed, size = slices.Insert(placed, at, b), max(size, b.offset+b.vectors)
	}
	return size
}

// layOutByStart gives each buffer, when its life starts, the lowest free place from some offset on. It returns the end of all places.
func layOutByStart(buffers []*buffer, from int) (size int) {
	starting, size := slices.Clone(buffers), from
	ending := slices.Clone(starting)
	slices.SortStableFunc(starting, func(a, b *buffer) int { return cmp.Compare(a.first, b.first) })
	slices.SortStableFunc(ending, func(a, b *buffer) int { return cmp.Compare(a.last, b.last) })
	free := gaps{{from, math.MaxInt}}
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
