package bucket

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
)

// Slabs and delays rely on the limits on rows. Other loads take the room of lost rows, which must then not all come back.
func TestLimitsOnRowsHoldWhenLostDaysAreLoadedAgain(t *testing.T) {
	t.Parallel()
	all, refused := day.Range{First: 0, Last: 30*day.RunDays - 1}, 0
	for seed := range uint64(20) {
		random, files, s := rand.New(rand.NewPCG(seed, 0)), newFiles(), Empty(allHashes)
		dataset := newDataset([]int{0, 120}[seed%2], 8)
		dataset.Tables = dataset.Tables[:1]
		table := dataset.Tables[0]
		table.RowLimits = someRowLimits(seed)
		randomLoad := func(kind Kind, days day.Range) Load {
			rows := make([]DayRows, days.Len())
			for i := range rows {
				rows[i] = visitsOf(days.First+day.Day(i), slices.Repeat([]uint64{hashOf(random.IntN(3))}, max(0, random.IntN(30)-27))...)
			}
			load := loadOf(table, kind, files, rows...)
			load.Rules, load.Stamp = UsualRules, random.Uint64()
			return load
		}
		first := randomLoad(ReplaceAll, all)
		s = restarted(must(s.Apply(first, files)), files)
		for range 3 {
			for _, file := range s.Files() {
				if file.Kind == SegmentFile && random.IntN(4) == 0 || file.Kind == KeptDaysFile && seed%4 == 3 && random.IntN(20) == 0 {
					delete(files.files, file.Name)
				}
			}
			s = must(s.Lose(dataset, []day.Range{all}, nil, func(name Name) bool { return files.files[name] == nil }, files))
			for run := range all.Runs() {
				if next, err := s.Apply(randomLoad(AppendRepeats, run.Days()), files); !errors.Is(err, ErrLostDays) {
					s = must(next, err)
				}
			}
			for _, lost := range slices.Concat(spanOf(rangesOf(s.unrecorded)), s.LostDays()) {
				again := first
				again.Days, again.Restore = lost, RestoreAll
				next, tallies := try(t, s, again, files)
				for s = next; len(tallies) > 0; tallies = tallies[1:] {
					refused += tallies[0].BeyondRows.Len()
				}
			}
			h := &history{dataset: dataset, twin: twin{rows: storedRows(s, files, all)}}
			if err := h.checkMostRows(); err != nil || len(h.twin.rows) == 0 {
				t.Fatalf("seed %d has %d rows: %v", seed, len(h.twin.rows), err)
			}
			s = restarted(s, files)
		}
	}
	if refused == 0 {
		t.Error("no restored row met a limit")
	}
}

// spanOf returns one range that has all of some, or none.
func spanOf(ranges []day.Range) []day.Range {
	if len(ranges) == 0 {
		return nil
	}
	return []day.Range{{First: ranges[0].First, Last: ranges[len(ranges)-1].Last}}
}
