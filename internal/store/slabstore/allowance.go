package slabstore

import (
	"time"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
)

// A build's allowance is made of these, in time of one core. It is 1.25 to 2 times what the work took on a very busy machine.
const (
	leastAllowance = 10 * time.Millisecond
	// For each word of each slot, as if it held a row.
	allowedPerWord = 50 * time.Nanosecond
	// For each slot and column, in each pass over its table.
	allowedPerValue   = 5 * time.Nanosecond
	allowedPerSegment = time.Millisecond
	// For each slot in each pass, if there are four times as many patients as have their counts in a core's cache.
	allowedPerMiss, cachedPatients = 100 * time.Nanosecond, 1 << 19
	// For each of the bucket's patient numbers, in each pass. The seats can't divide this. A derivation with one source needs less.
	allowedPerPatient, allowedPerKeptPatient = 40 * time.Nanosecond, 25 * time.Nanosecond
	// For each lane of each table, and of one that is derived.
	allowedPerLane, allowedPerKeptLane = 500 * time.Nanosecond, 300 * time.Nanosecond
	// For each vector of a table that is derived. Its segments that are read count rereadWeight times.
	allowedPerDerived = 80 * time.Nanosecond
	rereadWeight      = 2
	// For each vector that goes to a file.
	allowedPerWritten = 100 * time.Nanosecond
)

// allowance returns each seat's. It follows from the shape, the layout, the numbers of segments that are kept and read, and the
// bound on the patients' numbers.
func (b *site) allowance(seats, words int) time.Duration {
	divided, undivided, perPatient := time.Duration(0), leastAllowance, allowedPerPatient
	if b.base != nil && b.sources(seats) == 1 {
		perPatient = allowedPerKeptPatient
	}
	for table, declared := range b.Layout.Tables {
		passes, read := len(slab.Passes(b.Layout, b.Shape, table, words)), len(b.Segments[table])-b.kept[table]
		all, slots := b.slots(table)
		perLane := allowedPerLane
		if b.kept[table] > 0 {
			perLane = allowedPerKeptLane
			for _, place := range b.Layout.Places(table) {
				divided += time.Duration(all/circuit.Lanes*place.Bits) * allowedPerDerived
			}
		}
		divided += time.Duration(len(b.set.heights)*circuit.Lanes)*perLane + time.Duration(slots*b.Layout.RowWords(table))*allowedPerWord
		decoding := time.Duration(slots*passes*(1+len(declared.Columns)))*allowedPerValue + time.Duration((1+passes)*read)*allowedPerSegment
		if b.Patients > cachedPatients {
			decoding += time.Duration(slots*passes) * allowedPerMiss * time.Duration(min(b.Patients, 4*cachedPatients)-cachedPatients) / (3 * cachedPatients)
		}
		if read > 0 { // one seat decodes a whole segment
			undivided += decoding * time.Duration((read+seats-1)/seats) / time.Duration(read)
		}
		undivided += time.Duration((1+passes)*b.Patients) * perPatient
	}
	if b.set.file != nil {
		divided += time.Duration(b.set.sizeBytes()/circuit.VectorBytes) * allowedPerWritten
	}
	return divided/time.Duration(seats) + undivided
}

// slots returns those of a table, and how many of them are taken to get a row from a segment.
func (b *site) slots(table int) (all, read int) {
	for _, tier := range b.Shape {
		all += tier.Slabs * circuit.Lanes * tier.Heights[table]
	}
	if b.kept[table] == 0 {
		return all, all
	}
	return all, all * rereadWeight * (len(b.Segments[table]) - b.kept[table]) / len(b.Segments[table])
}

// likelyWords returns the working memory that the allowance expects to be used.
func (b *site) likelyWords() (most int) {
	for table := range b.Layout.Tables {
		if _, read := b.slots(table); len(b.Segments[table]) > 0 {
			most = max(most, read*b.Layout.RowWords(table))
		}
	}
	return most
}
