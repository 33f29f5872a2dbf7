package bucket

import (
	"math"
	"math/rand/v2"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

type sourcesKey struct {
	source uint32
	key    uint64
}

func countKeys(table *schema.Schema, files Files, buckets []*State) map[sourcesKey]int {
	counts := map[sourcesKey]int{}
	for _, s := range buckets {
		for key, part := range s.parts {
			e := s.edit(table, key.run, files)
			for left := part.withRows; left != 0; left &= left - 1 {
				rows := must(e.day(left.first(key.run))).joined()
				for position, key := range rows.Keys {
					counts[sourcesKey{at(rows.Sources, position), key}]++
				}
			}
		}
	}
	return counts
}

// randomKeyedLoad draws from so few patients, days and keys that many loads meet a stored row.
func randomKeyedLoad(r *rand.Rand, table *schema.Schema, files *memoryFiles) (load Load, keys []uint64) {
	load = Load{Table: table, Kind: Kind(r.IntN(int(Adopt))), Source: 1 + r.Uint32N(2)}
	if load.Kind == ReplaceAll || load.Kind != Replace && r.IntN(3) == 0 {
		load.Source = 0
	}
	days, order := []DayRows{{Day: day.Day(1 + 40*r.IntN(2))}}, r.Perm(8)
	if r.IntN(2) == 0 {
		days = append(days, DayRows{Day: days[0].Day + 40})
	}
	for i := range days {
		days[i] = visitsOf(days[i].Day, hashOf(r.IntN(3)))
		days[i].Keys, days[i].Codes[0][0] = []uint64{hashOf(order[i])}, r.Uint32N(2)
		keys = append(keys, days[i].Keys...)
	}
	load.Days = day.Range{First: days[0].Day, Last: days[len(days)-1].Day}
	return withParcel(load, files, load.Days, days...), keys
}

func TestALoadIsStoppedJustIfAKeyWouldHaveTwoRowsOrOutliveItsDeletion(t *testing.T) {
	t.Parallel()
	table := newDataset(0, 0).Tables[1]
	table.Key, table.Unit.RowsPerDay = "visit", 64
	outcomes := map[bool]int{}
	for seed := range uint64(100) {
		r, files := rand.New(rand.NewPCG(seed, 0)), newFiles()
		buckets := []*State{Empty(Range{0, math.MaxInt64}), Empty(Range{math.MaxInt64 + 1, math.MaxUint64})}
		for step := range 40 {
			load, keys := randomKeyedLoad(r, table, files)
			var found *Unreached
			var after []*State
			for _, s := range buckets {
				found, after = found.Or(must(s.FindUnreached(load, nil, files))), append(after, must(s.Apply(load, files)))
			}
			counts, isWrong := countKeys(table, files, after), false
			for _, key := range keys {
				count := counts[sourcesKey{load.Source, key}]
				isWrong = isWrong || count > 1 || count > 0 && load.Kind == Delete
			}
			if stops := found != nil && found.IsOwn; isWrong && !stops || stops && !isWrong && !repeatsAnothersRow(load, counts, keys) {
				t.Fatalf("seed %d, step %d: a load of kind %d found %+v, and leaves %v", seed, step, load.Kind, found, counts)
			}
			if outcomes[found == nil]++; found == nil {
				buckets = after
			}
			if i := r.IntN(6); i < len(buckets) {
				buckets[i] = restarted(buckets[i], files)
			}
		}
	}
	if min(outcomes[true], outcomes[false]) < 50 {
		t.Errorf("the loads are too much alike: %v", outcomes)
	}
}

// repeatsAnothersRow reports whether one of a load's rows may have been skipped, as a repeat of a row of another name.
func repeatsAnothersRow(load Load, counts map[sourcesKey]int, keys []uint64) bool {
	for stored := range counts {
		if stored.source != load.Source && min(stored.source, load.Source) == 0 && (stored.key == keys[0] || stored.key == keys[len(keys)-1]) {
			return true
		}
	}
	return false
}
