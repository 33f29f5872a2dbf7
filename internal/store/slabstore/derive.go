package slabstore

import (
	"slices"

	"ration/internal/day"
	"ration/internal/lanes/slab"
)

// A table is derived only if at most one of so many parts of its segments must be read.
const rereadParts = 3

// A part is one of the segments that a set was built from.
type part struct {
	days day.Range
	name Name
}

// findBase picks the set in memory that spares a build the most segments, if any does. That stays until release is called.
func (b *site) findBase() (release func()) {
	s, most := b.store, 0
	b.kept = make([]int, len(b.Segments))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, set := range append(slices.Clone(s.sets[b.set.state.Bucket]), s.foreseenFor(b.set.state.Bucket, b.Rows)) {
		if set == nil || set.file != nil || !b.Layout.Extends(set.layout) {
			continue
		}
		kept, all := make([]int, len(b.Segments)), 0
		for table := range kept {
			kept[table] = b.keptOf(set, table)
			all += kept[table]
		}
		if all > 0 && all >= most {
			b.base, b.kept, most = set, kept, all
		}
	}
	if b.base == nil || b.readsMost() {
		b.base = nil
		clear(b.kept)
		return func() {}
	}
	b.base.users++
	return func() { s.Release(b.base) }
}

// readsMost reports whether most slots are taken to get their rows from segments. Most patients may then change their lanes, which is slower than a whole build.
func (b *site) readsMost() bool {
	balance := 0
	for table, segments := range b.Segments {
		if all, read := b.slots(table); len(segments) > 0 {
			balance += 2*read - all
		}
	}
	return balance > 0
}

// keptOf returns how many of a table's first segments can be taken from a set.
func (b *site) keptOf(set *Set, table int) (count int) {
	segments, parts, last := b.Segments[table], set.parts[table], min(b.Layout.Days.Last, set.layout.Days.Last)
	for ; count < min(len(segments), len(parts)); count++ {
		if one := segments[count]; one.Name == (Name{}) || parts[count] != (part{one.Days, one.Name}) || one.Days.Last > last {
			break
		}
	}
	if b.Layout.Tables[table].IsUndated() || (len(segments)-count)*rereadParts > len(segments) {
		return 0
	}
	return count
}

// earlier returns nil if the build has no base.
func (b *site) earlier() *slab.Earlier {
	if b.base == nil {
		return nil
	}
	e := &slab.Earlier{Seats: b.base.seats, KeptDays: make([]int, len(b.kept))}
	for table, count := range b.kept {
		if count > 0 {
			e.KeptDays[table] = int(b.Segments[table][count-1].Days.Last-b.Layout.Days.First) + 1
		}
	}
	for index, heights := range b.base.heights {
		one := slab.Slab{Heights: heights}
		for _, c := range b.base.columns {
			one.Planes = append(one.Planes, b.base.plane(c, index, c.vectors[c.starts[index]:]))
		}
		e.Slabs = append(e.Slabs, one)
	}
	return e
}

// noteSegments records what the set has of each table, and what it lacks.
func (b *site) noteSegments() {
	for table, segments := range b.Segments {
		lacks, parts := slices.Clone(b.Lost[table]), make([]part, len(segments))
		for i, one := range segments {
			if b.unreadable[&segments[i]] {
				lacks = append(lacks, one.Days)
			} else {
				parts[i] = part{one.Days, one.Name}
			}
		}
		b.set.lacks, b.set.parts = append(b.set.lacks, lacks), append(b.set.parts, parts)
	}
}
