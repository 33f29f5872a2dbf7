package state

import (
	"cmp"
	"slices"

	"ration/internal/ledger/internal/pb"
)

// A vintage says which draws are of the rows that a job would read now. journal/paid-totals.md has the argument.
type vintage struct {
	// filed is the version that their question names: that of the last load which may have changed the job's tables.
	// An erasure that spares totals is none. fork, unless it is 0, keeps them apart from the draws of a lost history.
	filed, fork uint64
	// A draw is in use if it read a version from oldest to now, which is the DataVersion of the job's days.
	oldest, now uint64
	// erased is the version of the last erasure of those days, or 0.
	erased uint64
}

func vintageOf(job *pb.Job, d *Dataset, fork *pb.Fork) vintage {
	days := job.Claim.Days()
	v := vintage{filed: d.loads.lastChange(job.Reads, days), now: d.loads.lasts.newest(days)}
	v.erased = min(v.now, d.erasures.GetLast())
	v.oldest = min(v.now, d.book.Settings().OldestTotals(d.erasures.GetLast(), d.erasures.GetHorizon()))
	// A lost load may have had such a version. Only a job of that very version can tell the two apart, by its history.
	isAmbiguous := func(version uint64) bool { return fork.GetAfter() < version && version <= fork.GetThrough() }
	if isAmbiguous(v.filed) || isAmbiguous(v.now) {
		v.filed = v.now
	}
	if isAmbiguous(v.filed) || v.filed < v.now && v.filed <= fork.GetAfter() {
		v.fork = fork.GetThrough()
	}
	return v
}

// versionOf returns the version of the data that one of the question's draws read.
func (v vintage) versionOf(original *pb.Original) uint64 {
	return cmp.Or(original.DataVersion, v.filed)
}

// inUse returns those of the question's draws that no erasure or veto has ended. One of a later version than now is from a lost history.
func (v vintage) inUse(originals []*pb.Original) []*pb.Original {
	return slices.DeleteFunc(originals, func(original *pb.Original) bool {
		return original.IsVoid || v.versionOf(original) < v.oldest || v.versionOf(original) > v.now
	})
}

// outdates reports whether a new draw must be filed though this one is as accurate. Its outcome for a draw changes only with erased or a fork.
func (v vintage) outdates(original *pb.Original) bool {
	return v.versionOf(original) < v.erased || v.versionOf(original) > v.now
}
