package budget

import (
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A book adds up what the jobs that wait at its shard need, so that it can tell a job how much
// is ahead of it. Budget goes to a job as soon as it fits, so the jobs ahead are those that cost
// no more. Like proposals, these sums are no part of the replicated state.

// queue has what the waiting jobs need of each of a run's days, by their costClass.
// The sums may pass any cap, so they are not amounts.
type queue []*waitingClass

type waitingClass struct {
	class uint32
	jobs  int
	needs [day.RunDays]float64
}

// costClass is the same for costs that have the same power of two below them.
func costClass(cost privacy.Rho) uint32 { return uint32(bits.Len64(uint64(cost))) }

// Enqueue counts a claim as waiting, until leave is called.
func (b *Book) Enqueue(claim Claim) (leave func()) {
	runs, days := slices.Clone(b.overlapping(claim.Days)), claim.Days
	class, need := costClass(claim.Cost), float64(claim.Cost)*b.UsualBurden(claim)
	count := func(jobs int) {
		for _, r := range runs {
			waiting := r.ensureWaiting(class)
			for i, end := offsets(r.number, days); i < end; i++ {
				waiting.needs[i] += float64(jobs) * need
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

// ahead returns what a block must give to waiting jobs before one of some cost has its turn, up to the cap.
func (q queue) ahead(i int, cost, cap privacy.Rho) (sum privacy.Rho) {
	for _, waiting := range q {
		if waiting.class <= costClass(cost) {
			sum = min(cap, sum+privacy.Rho(max(0, min(waiting.needs[i], float64(cap)))))
		}
	}
	return sum
}

// ExportQueue adds what waits for some days to a snapshot, so that a scratch book can estimate a wait.
func (b *Book) ExportQueue(snapshot *Snapshot, days day.Range) {
	for _, r := range b.overlapping(days) {
		for _, waiting := range r.queue {
			snapshot.Queue = append(snapshot.Queue, &Waiting{Run: int32(r.number), Class: waiting.class, Needs: slices.Clone(waiting.needs[:])})
		}
	}
}

func (b *Book) absorbQueue(s *Snapshot) {
	for _, waiting := range s.Queue {
		copy(b.ensureRun(day.Run(waiting.Run)).ensureWaiting(waiting.Class).needs[:], waiting.Needs)
	}
}
