package restore

import (
	"context"

	"ration/internal/kv"
	"ration/internal/tally"
)

// answerList is an answerstore.List of the answers of all replayed shards, in a store of its own. It is for one goroutine.
type answerList struct {
	store kv.Store
	flush func()
}

func (l answerList) add(key tally.Key) {
	l.store.Set(key[:], []byte{1})
	l.flush()
}

func (l answerList) each(within tally.Period, use func(tally.Key)) {
	first, last := within.Millis()
	start, end := tally.NewKey(int64(first), nil, 0), tally.NewKey(int64(min(last, 1<<63-2)+1), nil, 0)
	for key := range l.store.Range(start[:], end[:]) {
		use(tally.Key(key))
	}
}

func (l answerList) Tallies(ctx context.Context, within tally.Period) (map[tally.Period]tally.Tally, error) {
	tallies := map[tally.Period]tally.Tally{}
	l.each(within, func(key tally.Key) {
		p := tally.PeriodOf(within.Level-1, key.Millis())
		tallies[p] = tallies[p].Plus(key.Tally())
	})
	return tallies, ctx.Err()
}

func (l answerList) Keys(ctx context.Context, within tally.Period) (keys []tally.Key, _ error) {
	l.each(within, func(key tally.Key) { keys = append(keys, key) })
	return keys, ctx.Err()
}
