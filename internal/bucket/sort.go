package bucket

import (
	"cmp"
	"math/bits"
	"slices"
)

// coarseBits keeps the first pass's places to write within a core's cache, and for a million
// entries each of its groups too. A single pass misses the cache at every entry of a large run.
const coarseBits = 8

// sortByPatient puts entries in order of patient, using a spare list of the same length. Hashes are
// uniform within their range, so two counting sorts on their top bits leave only tiny groups to compare.
func sortByPatient(entries, spare []entry, hashes Range) {
	skip := bits.LeadingZeros64(hashes.Last - hashes.First)
	firstBits := min(coarseBits, bits.Len(uint(len(entries)))/2)
	var start int32
	var fineEnds []int32
	for _, end := range distribute(spare, entries, hashes.First, skip, firstBits, nil) {
		group := entries[start:end]
		fineEnds = distribute(group, spare[start:end], hashes.First, skip+firstBits, bits.Len(uint(len(group))), fineEnds)
		var fineStart int32
		for _, fineEnd := range fineEnds {
			if fineEnd-fineStart > mostInserted {
				slices.SortFunc(group[fineStart:fineEnd], func(a, b entry) int { return cmp.Compare(a.patient, b.patient) })
			}
			fineStart = fineEnd
		}
		insertInOrder(group)
		start = end
	}
}

// mostInserted bounds the places that insertInOrder moves an entry.
const mostInserted = 32

// insertInOrder sorts entries that are nearly in order.
func insertInOrder(entries []entry) {
	for i := 1; i < len(entries); i++ {
		e, at := entries[i], i
		for ; at > 0 && e.patient < entries[at-1].patient; at-- {
			entries[at] = entries[at-1]
		}
		entries[at] = e
	}
}

// distribute copies entries in order of some bits of their patients' distance from first, which come after the
// top skip. It returns where each value of those bits ends, in the memory of room if that is enough.
func distribute(to, from []entry, first uint64, skip, width int, room []int32) []int32 {
	next := slices.Grow(room[:0], 1<<width)[:1<<width]
	clear(next)
	if width == 0 || skip >= 64 {
		return append(next[:0], int32(copy(to, from)))
	}
	left, right := uint(skip)&63, uint(64-width)&63
	for _, e := range from {
		next[(e.patient-first)<<left>>right]++
	}
	countsToStarts(next)
	for _, e := range from {
		group := (e.patient - first) << left >> right
		to[next[group]] = e
		next[group]++
	}
	return next
}

func countsToStarts(counts []int32) {
	var start int32
	for group, count := range counts {
		counts[group], start = start, start+count
	}
}

// A placed is a patient's number, and a position in a list of the caller's.
type placed struct {
	number   uint32
	position int32
}

// A numberSorter has room that it uses for one list after another.
type numberSorter struct{ list, spare []placed }

// empty returns a list to fill, with room for so many items. It overwrites the last one.
func (s *numberSorter) empty(items int) []placed {
	s.list = slices.Grow(s.list[:0], items)
	return s.list
}

// sort returns a list in order of number. Ties keep their order. It overwrites the list.
func (s *numberSorter) sort(list []placed) []placed {
	const mostDigitBits, fewItems = 12, 48
	if len(list) < fewItems {
		slices.SortStableFunc(list, func(a, b placed) int { return cmp.Compare(a.number, b.number) })
		return list
	}
	union := uint32(1)
	for _, one := range list {
		union |= one.number
	}
	// A short list takes more passes, with fewer counts to add up in each.
	widest, numberBits := min(mostDigitBits, bits.Len(uint(len(list)))+1), bits.Len32(union)
	passes := (numberBits + widest - 1) / widest
	digitBits := (numberBits + passes - 1) / passes
	s.spare = slices.Grow(s.spare[:0], len(list))
	spare, mask := s.spare[:len(list)], (uint32(1)<<digitBits-1)%(1<<mostDigitBits)
	var next [1 << mostDigitBits]int32
	for shift := 0; shift < numberBits; shift += digitBits {
		clear(next[:mask+1])
		for _, one := range list {
			next[one.number>>(shift&31)&mask]++
		}
		countsToStarts(next[:mask+1])
		for _, one := range list {
			digit := one.number >> (shift & 31) & mask
			spare[next[digit]] = one
			next[digit]++
		}
		list, spare = spare, list
	}
	return list
}

// isBelow returns 1 if a is less than b, and otherwise 0. No branch could predict that of hashes.
func isBelow(a, b uint64) int {
	_, borrow := bits.Sub64(a, b, 0)
	return int(borrow)
}
