package state

import (
	"slices"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// loadVersions has the versions of the last load and the last fold of each day. It covers every shard's days, since a home pins them all.
// The store keeps a load only while some day has its version, so neither grows with the number of loads.
type loadVersions struct {
	runs    map[day.Run]*runVersions
	uses    map[uint64]int // how many places in runs have each version
	retired *day.Day       // the last day that is retired
}

type runVersions struct {
	loads, folds       [day.RunDays]uint64
	lastLoad, lastFold uint64 // the largest of those
}

// add notes a load, and returns the versions that no day has any longer.
func (l *loadVersions) add(load *pb.DayChange) (unused []uint64) {
	if l.runs == nil {
		l.runs, l.uses = map[day.Run]*runVersions{}, map[uint64]int{}
	}
	if load.Retires {
		l.retired = new(day.Day(load.Last))
	}
	set := func(version *uint64) {
		l.uses[load.Version]++
		if l.uses[*version]--; l.uses[*version] <= 0 {
			delete(l.uses, *version)
			if *version != 0 {
				unused = append(unused, *version)
			}
		}
		*version = load.Version
	}
	for number, part := range ledger.Days(load.First, load.Last).Runs() {
		if l.runs[number] == nil {
			l.runs[number] = new(runVersions)
		}
		run, first := l.runs[number], number.Days().First
		for of := part.First; of <= part.Last; of++ {
			set(&run.loads[of-first])
			if !load.Appends {
				set(&run.folds[of-first])
			}
		}
		run.lastLoad, run.lastFold = slices.Max(run.loads[:]), slices.Max(run.folds[:])
	}
	return unused
}

// newest returns the versions of the last load and the last fold of any of some days.
func (l *loadVersions) newest(days day.Range) (load, fold uint64) {
	for number, part := range days.Runs() {
		run, first := l.runs[number], number.Days().First
		switch from, to := part.First-first, part.Last-first+1; {
		case run == nil:
		case to-from == day.RunDays:
			load, fold = max(load, run.lastLoad), max(fold, run.lastFold)
		default:
			load, fold = max(load, slices.Max(run.loads[from:to])), max(fold, slices.Max(run.folds[from:to]))
		}
	}
	return load, fold
}

func openLoads(store kv.Store, dataset uint32) (loads loadVersions) {
	for _, value := range store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		loads.add(pb.Decode[pb.DayChange](value))
	}
	return loads
}

func (s *Shard) addLoad(dataset uint32, load *pb.DayChange) {
	s.store.Set(numberedKey(prefixLoad, dataset, load.Version), pb.Encode(load))
	for _, version := range s.datasets[dataset].loads.add(load) {
		s.store.Delete(numberedKey(prefixLoad, dataset, version))
	}
}

func (s *Shard) forgetLoads(dataset uint32) {
	var keys [][]byte
	for key := range s.store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		s.store.Delete(key)
	}
	s.datasets[dataset].loads = loadVersions{}
}

// DataVersion returns the version of the newest load of any of a claim's days,
// which determines the version of every one of them.
func (s *Shard) DataVersion(claim *pb.Claim) uint64 {
	version, _ := s.datasets[claim.Dataset].loads.newest(claim.Days())
	return version
}

// IsRetired reports whether one of a claim's days is retired. All count as such while their dataset is closed.
func (s *Shard) IsRetired(claim *pb.Claim) bool {
	d := s.datasets[claim.Dataset]
	return d != nil && (d.isClosed || d.loads.retired != nil && claim.Days().First <= *d.loads.retired)
}
