// Package scheduler decides how fast blocks unlock and which waiting jobs go
// first. It is a pure function of a budget.Book and the jobs, so the cluster
// and the simulator run the same code. It is never trusted: each ledger shard
// checks every step and claim again.
package scheduler

import (
	"cmp"
	"container/heap"
	"slices"

	"ration/internal/ledger/budget"
)

// Job is a claim that waits for budget.
type Job struct {
	budget.Claim
	ArrivalMillis int64
}

// Candidates returns, in order, the analysts whose spend Pass needs. The book
// need hold nobody's spend: a job that does not fit then cannot fit with it.
func Candidates(book *budget.Book, waiting []Job) []budget.Analyst {
	found := map[budget.Analyst]bool{}
	var analysts []budget.Analyst
	for _, job := range waiting {
		if !found[job.Analyst] && book.Fits(job.Claim) {
			found[job.Analyst] = true
			analysts = append(analysts, job.Analyst)
		}
	}
	slices.Sort(analysts)
	return analysts
}

// Pass charges to book every waiting job that fits when its turn comes, and
// returns their indexes in that order. No job that is left would fit.
//
// Granting a job can only raise other jobs' keys and shrink their room. So a
// job that does not fit is dropped for good, and a key is brought up to date
// only when its job reaches the front.
func Pass(book *budget.Book, waiting []Job) (granted []int) {
	key := keyOf(book.Settings().PolicyName())
	var queue turns
	for index, job := range waiting {
		if book.Fits(job.Claim) {
			queue = append(queue, turn{key(book, job.Claim), job.ArrivalMillis, index})
		}
	}
	heap.Init(&queue)
	for len(queue) > 0 {
		front := &queue[0]
		if claim := waiting[front.index].Claim; book.Fits(claim) {
			if current := key(book, claim); current > front.key {
				front.key = current
				heap.Fix(&queue, 0)
				continue
			}
			book.Charge(claim)
			granted = append(granted, front.index)
		}
		heap.Pop(&queue)
	}
	return granted
}

// keyOf returns a policy's ranking of claims that fit. The lowest goes first.
func keyOf(policy string) func(*budget.Book, budget.Claim) float64 {
	switch policy {
	case budget.PolicyFirstCome:
		return func(*budget.Book, budget.Claim) float64 { return 0 }
	case budget.PolicyDPFN, budget.PolicyDPFT:
		// All blocks have one cap, so a job's dominant share follows its cost.
		return func(_ *budget.Book, claim budget.Claim) float64 { return float64(claim.Cost) }
	case budget.PolicyDPack:
		return packedArea
	}
	return dominantShare
}

// dominantShare is the largest part of a block's unlocked budget that the
// claim's analyst would have, over the analyst's weight.
func dominantShare(book *budget.Book, claim budget.Claim) (share float64) {
	for stretch := range book.Stretches(claim) {
		for i, own := range stretch.Own {
			share = max(share, float64(own+claim.Cost)/float64(stretch.Unlocked[i]+1))
		}
	}
	return share / float64(book.Settings().Weight(claim.Analyst))
}

// packedArea is DPack's measure: the sum over blocks of cost over what is free.
func packedArea(book *budget.Book, claim budget.Claim) (area float64) {
	for stretch := range book.Stretches(claim) {
		for i, used := range stretch.Used {
			area += float64(claim.Cost) / float64(stretch.Unlocked[i]-used)
		}
	}
	return area
}

type turn struct {
	key           float64
	arrivalMillis int64
	index         int
}

// turns is a heap. Ties go to the earlier arrival.
type turns []turn

func (t turns) Len() int      { return len(t) }
func (t turns) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t turns) Less(i, j int) bool {
	if t[i].key != t[j].key {
		return t[i].key < t[j].key
	}
	return cmp.Or(cmp.Compare(t[i].arrivalMillis, t[j].arrivalMillis), t[i].index-t[j].index) < 0
}
func (t *turns) Push(item any) { *t = append(*t, item.(turn)) }
func (t *turns) Pop() any {
	*t = (*t)[:len(*t)-1]
	return nil
}
