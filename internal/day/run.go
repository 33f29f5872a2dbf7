package day

import "iter"

// RunDays is the length of a run. It is part of the stored format: changing
// it would move days to other ledger shards.
const RunDays = 28

// Run numbers a stretch of RunDays days. Run 0 starts on 1970-01-01.
type Run int32

// Run returns the run that holds d.
func (d Day) Run() Run {
	if d < 0 {
		d -= RunDays - 1
	}
	return Run(d / RunDays)
}

// Days returns all the days of the run.
func (r Run) Days() Range {
	first := Day(r) * RunDays
	return Range{first, first + RunDays - 1}
}

// Shard returns which of a cluster's ledger shards meters the run.
func (r Run) Shard(shards int) int { return (int(r)%shards + shards) % shards }

// Runs yields, in order, each run that r touches and the days of r in it.
func (r Range) Runs() iter.Seq2[Run, Range] {
	return func(yield func(Run, Range) bool) {
		if r.Len() == 0 {
			return
		}
		for run, last := r.First.Run(), r.Last.Run(); run <= last; run++ {
			if !yield(run, r.Intersect(run.Days())) {
				return
			}
		}
	}
}
