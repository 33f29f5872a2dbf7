package policysim

import (
	"cmp"
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

// watch makes DPF-N affordable to simulate as published, with a pass
// after every arrival. Each waiting job is filed under one block that is short
// for it. Until that block has room for it, leaving it out of a pass changes
// nothing.
type watch struct {
	blocks [][]watcher // by day, the cheapest last
}

type watcher struct {
	cost  privacy.Rho
	index int
}

func (r *replay) arriveUnderDPFN(index int) {
	job := &r.Jobs[index]
	r.book.UnlockForArrival(job.Days)
	r.watch.blocks = append(r.watch.blocks, make([][]watcher, r.newest+1-len(r.watch.blocks))...)

	woken := []int{index}
	for d, free := range r.free(job.Claim) {
		watchers := r.watch.blocks[d]
		for ; len(watchers) > 0 && watchers[len(watchers)-1].cost <= free; watchers = watchers[:len(watchers)-1] {
			if other := watchers[len(watchers)-1].index; r.pending(other, job.At) {
				woken = append(woken, other)
			}
		}
		r.watch.blocks[d] = watchers
	}
	slices.Sort(woken)
	for _, other := range woken {
		r.enqueue(other)
	}
	r.pass(job.At)
	r.waiting, r.indexes = r.waiting[:0], r.indexes[:0]
	for _, other := range woken {
		if r.pending(other, job.At) {
			r.file(other)
		}
	}
}

// file puts a job that does not fit under its block with the least room.
func (r *replay) file(index int) {
	claim := r.Jobs[index].Claim
	tightest, least := claim.Days.First, r.Cap
	for d, free := range r.free(claim) {
		if free < least {
			tightest, least = d, free
		}
	}
	watchers := r.watch.blocks[tightest]
	at, _ := slices.BinarySearchFunc(watchers, claim.Cost, func(w watcher, cost privacy.Rho) int { return cmp.Compare(cost, w.cost) })
	r.watch.blocks[tightest] = slices.Insert(watchers, at, watcher{claim.Cost, index})
}

// free yields what is unlocked and unused on each of a claim's days.
func (r *replay) free(claim budget.Claim) func(func(day.Day, privacy.Rho) bool) {
	return func(yield func(day.Day, privacy.Rho) bool) {
		d := claim.Days.First
		for stretch := range r.book.Stretches(claim) {
			for i, used := range stretch.Used {
				if !yield(d, stretch.Unlocked[i]-used) {
					return
				}
				d++
			}
		}
	}
}
