package cohort

import (
	"math"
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
	searchTime = 4
	// digitTime is one byte of a radix sort. In each of its two loops, a row may wait for the counter that the last one changed.
	digitTime = 6
)

// What a patient can add once, by being the only one whose rows get past the filters. Other patients have then left
// nothing in the caches, and have taught the processor that every loop is empty.
const (
	// coldTime is one read of memory, with the reads of the page tables that find it.
	coldTime = 500
	// firstLoopTime is for each loop: a branch that was not foreseen, and a vector's first line of the cache.
	firstLoopTime = 40
	// firstRunTime is for fetching the code of the loops.
	firstRunTime = 3000
)

// What a patient can add on each of their days, if another job has just emptied the caches.
const (
	// coldRowTime is for shelving a row.
	coldRowTime = 120
	// coldFlagTime is for setting their flags, since nothing waits for such a write.
	coldFlagTime = 120
)

// marginPercent is what jobs pay for each 100 ns of those, since a busy machine is slower.
const marginPercent = 150

// accessTime returns the time to reach any one place in a table. A tiny one is soon in the core's own cache. A larger one
// is in the cache that the cores share, or else several rows wait for memory at once.
func accessTime(tableBytes int64) int64 {
	const ownCacheBytes, sharedCacheBytes = 16 << 10, 8 << 20
	switch {
	case tableBytes <= ownCacheBytes:
		return 3
	case tableBytes <= sharedCacheBytes:
		return sharedCacheTime
	default:
		return 160
	}
}

// ownCacheTime is for a line that a loop over the same rows has just fetched.
const sharedCacheTime, ownCacheTime = 15, 5

// MostNumbers returns how many patients' numbers a bucket may have before it is cut in two. Small buckets keep a patient's state
// in the cache, and make plain scans slower. So they are for datasets of several tables, whose questions mostly follow patients.
func MostNumbers(tables []*schema.Schema) uint32 {
	if len(tables) == 1 {
		return 4_500_000
	}
	const scalesInBucket = 128 // twice what an empty bucket has, which is many under a small cap
	return max(750_000, scalesInBucket*uint32(tables[0].Sizing().PatientScale()))
}

// stateTime returns the time to reach one patient's place in so many arrays of a bucket's patients.
func (c *compiler) stateTime(arrays int64) int64 {
	return c.accesses(arrays, 4*int64(MostNumbers(c.tables)))
}

// halvings returns the steps of a binary search among so many items.
func halvings(items int64) int64 { return int64(bits.Len64(uint64(items))) }

// price is the most that one patient can make a program take.
type price struct {
	nanoseconds amount
	words       amount // of 8 bytes, in a batch
	// vectors counts the loops themselves, which take a little time and memory even in a batch with no rows.
	vectors int64
	// coldReads counts the reads of tables that a patient's first row may have to make from memory.
	coldReads int64
	coldDays  amount // further nanoseconds: see priceColdDays
}

// accesses returns a row's time to reach so many places in a table.
func (p *price) accesses(count, tableBytes int64) int64 {
	p.coldReads += count
	return count * accessTime(tableBytes)
}

// coldLoopsTime returns what the loops so far add when their vectors and tables are in no cache.
func (p *price) coldLoopsTime() int64 { return p.vectors*firstLoopTime + p.coldReads*coldTime }

// shift returns the nanoseconds that a job pays for on each day, if a patient can have n days in it.
//
// With a shift of d, each day is charged for n·d², so a patient with k days has paid for a time of √(n·k)·d.
// They take at most first + k·perDay. If that is paid for at k = 1 and at k = n, it is at every k between.
// They also take at most first + total, and the lesser of k·perDay and total is at most √(k·perDay·total). That is far less for spans.
func (p *price) shift(n int) int64 {
	first := float64(firstRunTime + p.coldLoopsTime())
	work := p.nanoseconds.plus(p.coldDays)
	perDay, days := float64(work.perDay), float64(max(1, n))
	byDay, byTotal := max((first+perDay)/math.Sqrt(days), first/days+perDay), (first+math.Sqrt(perDay*float64(work.total)))/math.Sqrt(days)
	return int64(math.Ceil(min(byDay, byTotal) * marginPercent / 100))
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
