package state

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

func TestTheLoadsThatAreKeptGiveEveryRangeItsVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		days := func() (int32, int32) {
			first := rapid.Int32Range(-40, 40).Draw(t, "first")
			return first, first + rapid.Int32Range(0, 40).Draw(t, "more")
		}
		first, last := days()
		var running, reopened loadVersions
		var kept []*pb.DayChange
		var wantLoad, wantFold, wantChange uint64
		reads := &pb.Tables{Positions: []uint32{0, 2}}
		for version := range rapid.Uint64Range(1, 30).Draw(t, "loads") {
			load := &pb.DayChange{Version: version + 1, Appends: rapid.Bool().Draw(t, "appends")}
			load.First, load.Last = days()
			load.Changes = rapid.SampledFrom([]*pb.Tables{nil, {}, {Positions: []uint32{0}}, {Positions: []uint32{1}}, {Positions: []uint32{2}}}).Draw(t, "changes")
			unused := running.add(load)
			kept = slices.DeleteFunc(append(kept, load), func(l *pb.DayChange) bool { return slices.Contains(unused, l.Version) })
			if load.First <= last && first <= load.Last {
				if wantLoad = load.Version; !load.Appends {
					wantFold = load.Version
				}
				if load.Changes == nil || len(load.Changes.Positions) > 0 && load.Changes.Positions[0] != 1 {
					wantChange = load.Version
				}
			}
		}
		for _, load := range kept {
			if unused := reopened.add(load); len(unused) > 0 {
				t.Fatalf("versions %v were kept needlessly", unused)
			}
		}
		for _, versions := range []loadVersions{running, reopened} {
			days := ledger.Days(first, last)
			got, want := [...]uint64{versions.lastChange(nil, days), versions.folds.newest(days), versions.lastChange(reads, days)}, [...]uint64{wantLoad, wantFold, wantChange}
			if got != want {
				t.Fatalf("got %d, want %d", got, want)
			}
		}
	})
}
