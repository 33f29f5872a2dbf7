package state

import (
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// shardUnder returns a restarted shard that has logged all that a cluster of release 0.6.0 does, and a release number.
func shardUnder(release uint32) *Shard {
	s := newTwinShard(new(budget.Sharing)).steady
	s.configure(&pb.Configure{CatalogVersion: s.catalogVersion + 1, Meanings: 1, ReadableFormat: FormatV5, Release: release})
	return restarted(s, s.store)
}

func TestAccountsAreCompactOnlyUnderRelease7(t *testing.T) {
	days := day.Range{First: 0, Last: 3*day.RunDays - 1}
	for _, release := range []uint32{0, releaseOf070} {
		s := shardUnder(release)
		book := s.datasets[1].book
		book.Open(days, s.catalogVersion, days.Last)
		book.UnlockEarly(days, 1_000_000)
		if verdict := book.Grant(budget.Claim{Analyst: 1, Days: days, Cost: 1}); verdict != nil {
			t.Fatal(verdict)
		}
		s.Savepoint()
		if isCompact := len(book.Export(days, []budget.Analyst{1}).Analysts) == 1; isCompact != (release != 0) {
			t.Errorf("under release %d, the accounts are compact: %v", release, isCompact)
		}
	}
}

func TestASecondDrawIsAppendedOnlyUnderRelease7(t *testing.T) {
	for _, release := range []uint32{0, releaseOf070} {
		s, better := shardUnder(release), countJob(2, 1)
		s.offerForReuse(countJob(1, 2), 0, false)
		s = restarted(s, s.store)
		s.offerForReuse(better, 0, false)
		key, _ := s.originalKeys(better, better.Fingerprint)
		if isAppended := len(slices.Collect(s.records.archive.All(key))) > 1; isAppended != (release != 0) {
			t.Errorf("under release %d, the draw is appended: %v", release, isAppended)
		}
	}
}
