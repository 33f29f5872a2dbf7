package planes

import "math/rand/v2"

// A markQueue sets the marks of a table that is too large for the cache. Only the rows that count read that
// table, and they do so in batches. A lone read of memory would take longer than a job pays for a patient's
// day, but those of a batch overlap. journal/scans-at-scale.md has the argument.
type markQueue struct {
	seen []uint64
	// An entry is a mark's number, above a bit that says whether to set it.
	entries       [queueRoom]uint64
	length, limit uint
}

const (
	// A batch has dummyMarks, and then from one to two times leastBatch entries.
	dummyMarks, leastBatch = 32, 256
	queueRoom              = 1024
	_                      = uint(queueRoom - dummyMarks - 2*leastBatch - fetchRows) // a batch may overshoot by one call's rows
)

func newMarkQueue(seen []uint64) *markQueue {
	q := &markQueue{seen: seen}
	clear(q.entries[:]) // see resident
	q.flush()
	return q
}

// reach records that the entries up to a length have been written.
func (q *markQueue) reach(length uint) {
	if q.length = length; length >= q.limit {
		q.flush()
	}
}

// flush sets the marks, and starts the next batch.
func (q *markQueue) flush() {
	seen := q.seen
	for _, entry := range q.entries[:q.length] {
		seen[entry>>7] |= entry & 1 << (entry >> 1 % 64)
	}
	for i := range dummyMarks {
		q.entries[i] = rand.Uint64N(uint64(len(seen))) << 7
	}
	q.length, q.limit = dummyMarks, dummyMarks+leastBatch+rand.UintN(leastBatch)
}
