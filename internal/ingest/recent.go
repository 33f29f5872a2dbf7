package ingest

// recentCodes remembers the codes of a category's short values, in front of the
// map of all its values. Hashing text for that map is otherwise among the
// largest costs of reading a row. Each goroutine has its own for each field.
type recentCodes [1 << recentBits]struct {
	key  [2]uint64 // zero if the entry is free
	code uint32
}

const (
	recentBits     = 10
	maxRecentBytes = 15 // so that a key has room for a leading 1, which gives the length
)

// category is f.category, for most values without the map.
func (r *recentCodes) category(f *field, text []byte) (uint32, Problem) {
	if len(text) > maxRecentBytes {
		return f.category(text)
	}
	high, low := uint64(0), uint64(1)
	for _, b := range text {
		high, low = high<<8|low>>56, low<<8|uint64(b)
	}
	const goldenRatio = 0x9e3779b97f4a7c15 // spreads keys over the top bits
	key, entry := [2]uint64{high, low}, &r[(high*goldenRatio+low)*goldenRatio>>(64-recentBits)]
	if entry.key == key {
		return entry.code, 0
	}
	code, problem := f.category(text)
	if problem == 0 {
		entry.key, entry.code = key, code
	}
	return code, problem
}
