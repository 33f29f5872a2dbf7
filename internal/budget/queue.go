package budget

import (
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A book counts the jobs that wait at its shard, so that it can tell a job how many are ahead
// of it. Budget goes to a job as soon as it fits, so the jobs ahead are those that cost
// no more. Like proposals, these counts are no part of the replicated state.

// queue has how many jobs wait for each of a run's days, by their costClass.
type queue []*waitingClass

type waitingClass struct {
	class uint32
	jobs  int32
	byDay [day.RunDays]int32
}

// costClass is the same for costs that have the same power of two below them.
func costClass(cost privacy.Rho) uint32 { return uint32(bits.Len64(uint64(cost))) }

// Enqueue counts a claim as waiting, until leave is called.
func (t *blockTable) Enqueue(claim Claim) (leave func()) {
	if claim.Project != 0 { // it is ahead of nobody
		return func() {}
	}
	runs, days, class := slices.Clone(t.overlapping(claim.Days)), claim.Days, costClass(claim.Cost)
	count := func(jobs int32) {
		for _, r := range runs {
			waiting := r.ensureWaiting(class)
			for i, end := offsets(r.number, days); i < end; i++ {
				waiting.byDay[i] += jobs
			}
			if waiting.jobs += jobs; waiting.jobs == 0 {
				r.queue = slices.DeleteFunc(r.queue, func(other *waitingClass) bool { return other == waiting })
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

func (r *run) ensureWaiting(class uint32) *waitingClass {
	for _, waiting := range r.queue {
		if waiting.class == class {
			return waiting
		}
	}
	r.queue = append(r.queue, &waitingClass{class: class})
	return r.queue[len(r.queue)-1]
}

// ahead returns how many of the jobs that wait for a block cost about as much, or less.
func (q queue) ahead(i int, cost privacy.Rho) (jobs uint32) {
	for _, waiting := range q {
		if waiting.class <= costClass(cost) {
			jobs += uint32(waiting.byDay[i])
		}
	}
	return jobs
}

// ExportQueue adds what waits for some days to a snapshot, so that a scratch book can count the jobs ahead.
func (t *blockTable) ExportQueue(snapshot *Snapshot, days day.Range) {
	for _, r := range t.overlapping(days) {
		for _, waiting := range r.queue {
			snapshot.Queue = append(snapshot.Queue, &Waiting{Run: int32(r.number), Class: waiting.class, Jobs: slices.Clone(waiting.byDay[:])})
		}
	}
}

func (t *blockTable) absorbQueue(s *Snapshot) {
	for _, waiting := range s.Queue {
		copy(t.ensureRun(day.Run(waiting.Run)).ensureWaiting(waiting.Class).byDay[:], waiting.Jobs)
	}
}
