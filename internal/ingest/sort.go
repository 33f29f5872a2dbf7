package ingest

import (
	"cmp"
	"context"
	"iter"
	"math/bits"
	"runtime"
	"slices"

	"ration/internal/day"
)

// An entry is a patient, and a number that the caller keeps with them.
type entry struct {
	patient uint64
	number  int64
}

func compareEntries(a, b entry) int {
	if a.patient != b.patient {
		return cmp.Compare(a.patient, b.patient)
	}
	return cmp.Compare(a.number, b.number)
}

// coarseBits keeps the first pass's places to write within a core's cache, and for a million
// entries each of its groups too. A single pass misses the cache at every entry of a large day.
const coarseBits = 8

// sortByPatient puts entries in order of patient and then of number, and returns them.
// Hashes are uniform, so two counting sorts on their top bits leave only tiny groups to compare.
func sortByPatient(entries []entry) []entry {
	firstBits := min(coarseBits, bits.Len(uint(len(entries)))/2)
	coarse := make([]entry, len(entries))
	var start int32
	var fineEnds []int32
	for _, end := range distribute(coarse, entries, 0, firstBits, nil) {
		group := entries[start:end]
		fineEnds = distribute(group, coarse[start:end], firstBits, bits.Len(uint(len(group))), fineEnds)
		var fineStart int32
		for _, fineEnd := range fineEnds {
			if fineEnd-fineStart > 1 {
				slices.SortFunc(group[fineStart:fineEnd], compareEntries)
			}
			fineStart = fineEnd
		}
		start = end
	}
	return entries
}

// distribute copies entries in order of some bits of their patients, which come after the top
// skip. It returns where each value of those bits ends, in the memory of room if that is enough.
func distribute(to, from []entry, skip, width int, room []int32) []int32 {
	next := slices.Grow(room[:0], 1<<width)[:1<<width]
	clear(next)
	for _, e := range from {
		next[e.patient<<skip>>(64-width)]++
	}
	var start int32
	for group, count := range next {
		next[group], start = start, start+count
	}
	for _, e := range from {
		group := e.patient << skip >> (64 - width)
		to[next[group]] = e
		next[group]++
	}
	return next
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

// sortedParts keeps a part of 600 million entries within 100 MB.
const sortedParts = 512

// sortAcrossDays brings together the entries of all days that have the same hash. read gives a day's hashes and their numbers,
// which must fit a line's place in a spill. visit is called for several sorted parts at once.
//
// It sorts through a temporary file, so that memory doesn't grow with the rows. In that spill a "day" is a part.
func sortAcrossDays(ctx context.Context, days day.Range, read func(day.Day) ([]uint64, []int64, error), visit func(sorted []entry) error) error {
	byPart, err := newSpill(nil, day.Range{First: 0, Last: sortedParts - 1})
	if err != nil {
		return err
	}
	defer byPart.file.Close()
	writers := make(chan *spillWriter, runtime.GOMAXPROCS(0))
	for range cap(writers) {
		writers <- byPart.newWriter()
	}
	err = inParallel(ctx, days, func(of day.Day) error {
		hashes, numbers, err := read(of)
		if err != nil {
			return err
		}
		parts := make([]uint32, len(hashes))
		for i, hash := range hashes {
			parts[i] = uint32(hash % sortedParts) // sortByPatient needs the top bits to differ within a part
		}
		writer := <-writers
		defer func() { writers <- writer }()
		return writer.add(parts, numbers, hashes, nil)
	})
	for range cap(writers) {
		err = cmp.Or(err, (<-writers).flush())
	}
	if err != nil {
		return err
	}
	return visitSorted(ctx, byPart, visit)
}

// visitSorted sorts each "day" of a spill, for several at once.
func visitSorted(ctx context.Context, byPart *spill, visit func(sorted []entry) error) error {
	return inParallel(ctx, byPart.days, func(part day.Day) error {
		rows, numbers, err := byPart.read(part)
		if err != nil {
			return err
		}
		entries := make([]entry, len(numbers))
		for i, number := range numbers {
			entries[i] = entry{rows.Patients[i], number}
		}
		return visit(sortByPatient(entries))
	})
}
