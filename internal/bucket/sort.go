package bucket

import (
	"cmp"
	"iter"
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
			if fineEnd-fineStart > 1 {
				slices.SortFunc(group[fineStart:fineEnd], func(a, b entry) int { return cmp.Compare(a.patient, b.patient) })
			}
			fineStart = fineEnd
		}
		start = end
	}
}

// distribute copies entries in order of some bits of their patients' distance from first, which come after the
// top skip. It returns where each value of those bits ends, in the memory of room if that is enough.
func distribute(to, from []entry, first uint64, skip, width int, room []int32) []int32 {
	next := slices.Grow(room[:0], 1<<width)[:1<<width]
	clear(next)
	for _, e := range from {
		next[(e.patient-first)<<skip>>(64-width)]++
	}
	countsToStarts(next)
	for _, e := range from {
		group := (e.patient - first) << skip >> (64 - width)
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

// byPatient yields each patient's part of sorted entries.
func byPatient(sorted []entry) iter.Seq[[]entry] {
	return func(yield func([]entry) bool) {
		for start, end := 0, 0; start < len(sorted); start = end {
			for end < len(sorted) && sorted[end].patient == sorted[start].patient {
				end++
			}
			if !yield(sorted[start:end]) {
				return
			}
		}
	}
}

func countPatients(sorted []entry) (patients int) {
	for range byPatient(sorted) {
		patients++
	}
	return patients
}

// A placed is a patient's number, and a position in a list of the caller's.
type placed struct {
	number   uint32
	position int32
}

// sortByNumber returns a list in order of number. Ties keep their order. It overwrites the list.
func sortByNumber(list []placed) []placed {
	const digitBits, fewItems = 11, 96
	if len(list) < fewItems {
		slices.SortStableFunc(list, func(a, b placed) int { return cmp.Compare(a.number, b.number) })
		return list
	}
	var union uint32
	for _, one := range list {
		union |= one.number
	}
	spare := make([]placed, len(list))
	for shift := 0; union>>shift != 0; shift += digitBits {
		var next [1 << digitBits]int32
		for _, one := range list {
			next[one.number>>(shift&31)%(1<<digitBits)]++
		}
		countsToStarts(next[:])
		for _, one := range list {
			digit := one.number >> (shift & 31) % (1 << digitBits)
			spare[next[digit]] = one
			next[digit]++
		}
		list, spare = spare, list
	}
	return list
}
