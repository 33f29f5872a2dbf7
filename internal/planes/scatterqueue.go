package planes

// A scatter under a filter packs the rows that pass into a queue, and adds them in batches of
// fetchRows. journal/failing-rows.md argues why a row then costs no more than its price.

// queueRows is the room for the entries that wait for their batch to fill.
const queueRows = 2 * fetchRows

// addQueued adds the tile's whole batches. The rest waits for the next tile, or for drain.
func (s *scatterCounter) addQueued(w *worker, t *totals) {
	if !t.used { // so the words are zeros, which are empty entries
		t.queued = w.dither(fetchRows) + w.dither(fetchRows)
	}
	// Each queue is followed by the room that its next lanes are dealt into. The last has the values.
	queues := [][]uint32{w.lanes[:queueRows+stepRows], w.lanes[queueRows+stepRows:]}
	if s.values == nil {
		queues = queues[:1]
	}
	slots, values := queues[0], queues[len(queues)-1]
	for i, queue := range queues {
		copy(queue, waiting(t, i))
	}
	if t.used && s.kernels.isBunched { // so that how this tile's rows fall into bunches is independent of all other tiles
		clear(slots[t.queued:][:bunchRows])
		clear(values[t.queued:][:bunchRows])
		t.queued += w.dither(bunchRows)
	}
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		rows, ahead, kept := min(stepRows, w.chunks*chunkRows-first), w.takeShare(first), 0
		for i, queue := range queues {
			w.kernels.deal(&w.dealt[i], first/chunkRows, queue[queueRows:][:rows])
		}
		for _, queue := range queues {
			kept, ahead = w.kernels.keep(queue[t.queued:], queue[queueRows:][:rows], values[queueRows:], s.packing.codeBits, ahead), nil
		}
		whole := (t.queued + kept) &^ (fetchRows - 1)
		s.scatter(t, slots[:whole], values, nil)
		t.queued += kept - whole
		for _, queue := range queues {
			copy(queue, queue[whole:][:fetchRows])
		}
		t.workedStep(8 * len(t.words))
	}
	for i, queue := range queues {
		copy(waiting(t, i), queue[:fetchRows])
	}
}

// waiting returns the place of a queue between tiles, which is after the table.
func waiting(t *totals, queue int) []uint32 {
	return halfWords(t.words[len(t.words)-queueRows:])[queue*queueRows:][:queueRows]
}

// drain fills the last batch up with empty entries, and adds it.
func (s *scatterCounter) drain(t *totals) {
	slots, values := waiting(t, 0)[:fetchRows], waiting(t, min(1, len(s.values)))
	for i := range slots {
		isEntry := uint32((i - t.queued) >> 31)
		slots[i] &= isEntry
		values[i] &= isEntry
	}
	s.scatter(t, slots, values, nil)
}
