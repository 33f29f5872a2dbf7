package cohort

import (
	"math/bits"

	"ration/internal/schema"
)

// What one row can take, in nanoseconds. BenchmarkWorstPatient compares the sums of these with real times.
const (
	// loopTime is one step of a loop that has no branch on the row, and that may fill a vector.
	loopTime = 1
	// branchTime is a branch that the processor did not foresee.
	branchTime   = 5
	divideTime   = 10
	calendarTime = 25
	// searchTime is one halving in a binary search.
	searchTime = 3
	// digitTime is one byte of a radix sort.
	digitTime = 3
)

// marginPercent is what jobs pay for each 100 ns of those, since a busy machine is slower.
const marginPercent = 150

// accessTime returns the time to reach any one place in a table that the job has just written. Up to some size the
// table is still in the core's own cache, and then in the cache that the cores share.
func accessTime(tableBytes int64) int64 {
	const ownCacheBytes, sharedCacheBytes = 256 << 10, 8 << 20
	switch {
	case tableBytes <= ownCacheBytes:
		return 3
	case tableBytes <= sharedCacheBytes:
		return sharedCacheTime
	default:
		return 160
	}
}

const sharedCacheTime = 15

// MostNumbers returns how many patients' numbers a bucket may have before it is cut in two. Small buckets keep a patient's state
// in the cache, and make plain scans slower. So they are for datasets of several tables, whose questions mostly follow patients.
func MostNumbers(tables []*schema.Schema) uint32 {
	if len(tables) == 1 {
		return 4_500_000
	}
	return 750_000
}

// stateTime returns the time to reach one patient's place in an array of a bucket's patients.
func stateTime(tables []*schema.Schema) int64 { return accessTime(4 * int64(MostNumbers(tables))) }

// halvings returns the steps of a binary search among so many items.
func halvings(items int64) int64 { return int64(bits.Len64(uint64(items))) }

// price is the most that one patient can make a program take.
type price struct {
	nanoseconds amount
	words       amount // of 8 bytes, in a batch
	// vectors counts the loops themselves, which take a little time and memory even in a batch with no rows.
	vectors int64
}

// loops adds loops over rows, each of which may fill a vector.
func (p *price) loops(rows amount, count int) {
	p.time(rows, int64(count)*loopTime)
	p.words, p.vectors = p.words.plus(rows.times(int64(count))), p.vectors+int64(count)
}

// time adds so many nanoseconds for each of the rows.
func (p *price) time(rows amount, nanoseconds int64) {
	p.nanoseconds = p.nanoseconds.plus(rows.times(nanoseconds))
}
