package budget

// stepBytes is about what one step of any tally takes in memory, with its part of the tree.
const stepBytes = 110

// CounterBytes estimates the memory of the book's counters.
func (b *Book) CounterBytes() (bytes int64) {
	for _, column := range b.byKey {
		bytes += stepBytes * column.Steps()
	}
	return bytes
}

// SetCrowding tells the book how full its shard's memory for counters is. The book does not store that.
func (b *Book) SetCrowding(crowding Crowding) { b.crowding = crowding }

// growthParts returns into how many parts a run divides the growth that it has left, of which
// an analyst may add one. It returns 0 for a slice that may add none.
func (c Crowding) growthParts(isSmall bool) int64 {
	switch {
	case c == Crowding_CROWDING_NONE && isSmall:
		return smallParts
	case c == Crowding_CROWDING_NONE, c == Crowding_CROWDING_HALF && isSmall:
		return growthParts
	}
	return 0
}

// exported is a run as a copy of the book is to have it.
func (b *Book) exported(r *run) *RunState {
	state := b.shown(r)
	state.Crowding = max(b.crowding, r.crowding)
	return state
}
