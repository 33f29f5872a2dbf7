package pipeline

import (
	"slices"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/tables"
)

func TestLoadsThatGoBackEachNightAreCountedAndOneCorrectionIsNot(t *testing.T) {
	for want, backs := range map[int][]day.Day{0: {0, 0, 60, 0, 0}, 2: {2, 2, 0, 2, 2}} {
		dataset := &catalog.Dataset{Loads: []catalog.Load{{Days: day.Range{Last: 99}}}}
		for night, back := range backs {
			newest := day.Day(100 + night)
			dataset.Loads = append(dataset.Loads,
				catalog.Load{Days: day.Range{First: newest - back, Last: newest}}, catalog.Load{Days: day.Range{Last: newest}, Rewrites: true})
		}
		if got := settlingOf(dataset); int(got) != want {
			t.Errorf("%v gives %d", backs, got)
		}
	}
}

func TestAnIncrementStartsOnlyFromTheRowsThatItsChainHas(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	kinds := map[rune]catalog.Load{
		'r': {}, 'a': {Appends: true}, 'w': {Appends: true, Rewrites: true}, 'x': {Days: day.Range{First: 5, Last: 5}},
	}
	// Each letter is a version from 1 on: a replacement, an append, a rewrite, a load of other days,
	// an append of long ago, or an erasure. The chain is of version 1.
	for loads, want := range map[string]uint64{
		"ra": 1, "raa": 1, "rxa": 1, "rewa": 3, "r": 0, "rew": 0, "rr": 0, "rra": 0, "rar": 0, "rea": 0, "raew": 0, "raewa": 0, "rewea": 0, "roa": 0,
	} {
		dataset := &catalog.Dataset{}
		for i, kind := range loads {
			load := kinds[kind]
			load.Version, load.Millis = uint64(i+1), now.UnixMilli()
			switch kind {
			case 'e':
				dataset.Revised = load.Version
				continue
			case 'o':
				load.Appends, load.Millis = true, now.Add(-catalog.AppendedKept).UnixMilli()
			}
			dataset.Loads = append(dataset.Loads, load)
		}
		bought := chain{{data: client.Pin{Version: 1}}}
		if got := bought.since(dataset, now); got != want {
			t.Errorf("%s: got %d, want %d", loads, got, want)
		}
		if slices.Repeat(bought, tables.MaxIncrements+1).since(dataset, now) != 0 {
			t.Errorf("%s: a full chain goes on", loads)
		}
	}
}
