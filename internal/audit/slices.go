package audit

import (
	"slices"
	"sort"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// folds are the changes that may have given stored rows other values, in order. Sliced
// charges on two sides of a day's fold share no counter on that day.
type folds struct {
	list   []fold
	byDay  map[day.Day][]uint64 // their versions
	spared map[uint64][]uint32  // by version: the columns whose counters outlast it
}

type fold struct {
	version uint64
	days    day.Range
}

func (f *folds) add(version uint64, days day.Range, spared ...uint32) {
	if len(spared) > 0 {
		f.spared[version] = spared
	}
	f.list = append(f.list, fold{version, days})
	for d := days.First; d <= days.Last; d++ {
		f.byDay[d] = append(f.byDay[d], version)
	}
}

// termsOf returns the terms of a charge or a receipt. Each shard logs a sliced job at a version of
// its own, so the terms have the version of the last fold of any of its days, on which all must agree.
func (f *folds) termsOf(days day.Range, cost privacy.Rho, sliced slicing.Part, wide budget.Wide) terms {
	if sliced.Slice != "" {
		sliced.Version = f.last(days, sliced.Version)
	}
	return terms{days, cost, sliced, wide}
}

// last returns the newest fold of any of some days, up to a version, or 0.
func (f *folds) last(days day.Range, version uint64) uint64 {
	for _, earlier := range slices.Backward(f.list[:sort.Search(len(f.list), func(i int) bool { return f.list[i].version > version })]) {
		if earlier.days.Intersect(days).Len() > 0 {
			return earlier.version
		}
	}
	return 0
}

// next returns a day's first fold of a slice's column after its version, or 0.
func (f *folds) next(d day.Day, sliced slicing.Part) uint64 {
	at, _ := slices.BinarySearch(f.byDay[d], sliced.Version+1)
	for _, version := range f.byDay[d][at:] {
		if !slices.Contains(f.spared[version], sliced.Slice.Column()) {
			return version
		}
	}
	return 0
}

// A meter works out by how much each job raises its days' spend. The sum of those rises
// is the same in any order of the jobs.
type meter map[generationOfColumn]*slicing.Counters

type generationOfColumn struct {
	endedBy uint64 // see folds.next
	column  uint32
}

// add adds what a job raises each day's spend by to some totals.
func (m meter) add(f *folds, job terms, into ...totals) {
	raise := func(days day.Range, by privacy.Rho) {
		for _, t := range into {
			t.add(days, max(0, by)) // a forged counter is far over the cap before it wraps around
		}
	}
	for _, t := range into {
		t.addBase(job)
	}
	for first := job.days.First; job.sliced.Slice != "" && first <= job.days.Last; {
		key, days := generationOfColumn{f.next(first, job.sliced), job.sliced.Slice.Column()}, day.Range{First: first, Last: first}
		for days.Last < job.days.Last && f.next(days.Last+1, job.sliced) == key.endedBy {
			days.Last++
		}
		if m[key] == nil {
			m[key] = new(slicing.Counters)
		}
		for days, rise := range m[key].Add(job.sliced.Slice, days, job.sliced.Cost).Stretches() {
			raise(days, rise)
		}
		first = days.Last + 1
	}
}
