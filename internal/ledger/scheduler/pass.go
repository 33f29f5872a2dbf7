// Package scheduler decides how fast blocks unlock and which waiting jobs go
// first. It is a pure function of a budget.Book and the jobs, so the cluster
// and the simulator run the same code. It is never trusted: each ledger shard
// checks every step and claim again.
package scheduler

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"ration/internal/budget"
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
// yields their indexes in that order. Once it has ended, no job that is left would fit.
//
// Jobs stand in lines, in the order of their keys at the start, and the lowest key
// at the head of a line goes next. Granting a job can only raise other jobs' keys and
// shrink their room. So a job that does not fit is dropped for good, and a key is
// brought up to date only when its line reaches the front.
func Pass(book *budget.Book, waiting []Job) iter.Seq[int] {
	return func(yield func(int) bool) {
		key, queue := keyOf(book.Settings().PolicyName()), lineUp(book, waiting)
		for len(queue) > 0 {
			head := &queue[0][0]
			claim := waiting[head.index].Claim
			head.key = key(book, claim)
			if !queue.frontIsFirst() {
				heap.Fix(&queue, 0)
				continue
			}
			if book.Fits(claim) {
				book.Charge(claim)
				if !yield(head.index) {
					return
				}
			}
			queue.advance()
		}
	}
}

// InAnyOrder returns the first few of the jobs that Pass has charged to a scratch book, such that each would fit even
// if it came last. A job that needs unlocked budget does not, beside one that may draw in advance.
func InAnyOrder(book *budget.Book, waiting []Job, order []int) []int {
	failsLast := func(index int) bool {
		claim := waiting[index].Claim
		book.TakeBack(claim)
		defer book.Charge(claim)
		return !book.Fits(claim)
	}
	for len(order) > 1 {
		// The last one has fitted after all the others.
		first := slices.IndexFunc(order[:len(order)-1], failsLast)
		if first < 0 {
			break
		}
		kept := max(first+1, len(order)/2)
		for _, index := range order[kept:] {
			book.TakeBack(waiting[index].Claim)
		}
		order = order[:kept]
	}
	return order
}

// lineUp returns the jobs that fit. Under the default policy a grant raises the keys of all of an
// analyst's jobs, so each analyst has one line. Under the others, only equal claims share one.
func lineUp(book *budget.Book, waiting []Job) (queue lines) {
	policy := book.Settings().PolicyName()
	key, places := keyOf(policy), map[budget.Claim]int{}
	for index, job := range waiting {
		if !book.Fits(job.Claim) {
			continue
		}
		name := job.Claim
		if policy == budget.PolicyFair {
			name = budget.Claim{Analyst: job.Analyst}
		}
		place, known := places[name]
		if !known {
			place = len(queue)
			places[name], queue = place, append(queue, nil)
		}
		queue[place] = append(queue[place], turn{key(book, job.Claim), job.ArrivalMillis, index})
	}
	for _, line := range queue {
		slices.SortFunc(line, turn.compare)
	}
	heap.Init(&queue)
	return queue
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
	if claim.Project != 0 {
		return 0 // it takes none
	}
	taken := float64(claim.Cost) * book.UsualBurden(claim)
	for stretch := range book.Stretches(claim) {
		for i, own := range stretch.Own {
			if part := (float64(own) + taken) / float64(stretch.Unlocked[i]+1); part > share { // max would also test for NaN
				share = part
			}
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

// compare gives ties to the earlier arrival.
func (t turn) compare(other turn) int {
	return cmp.Or(cmp.Compare(t.key, other.key), cmp.Compare(t.arrivalMillis, other.arrivalMillis), t.index-other.index)
}

// lines is a heap, by the turn at the head of each. None is empty.
type lines [][]turn

func (l lines) Len() int           { return len(l) }
func (l lines) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l lines) Less(i, j int) bool { return l[i][0].compare(l[j][0]) < 0 }
func (l *lines) Push(item any)     { *l = append(*l, item.([]turn)) }
func (l *lines) Pop() any {
	*l = (*l)[:len(*l)-1]
	return nil
}

// frontIsFirst reports whether the front line is still ahead of its two children in the heap.
func (l lines) frontIsFirst() bool {
	return (len(l) < 2 || l.Less(0, 1)) && (len(l) < 3 || l.Less(0, 2))
}

// advance drops the job at the very front.
func (l *lines) advance() {
	if len((*l)[0]) == 1 {
		heap.Pop(l)
		return
	}
	(*l)[0] = (*l)[0][1:]
	heap.Fix(l, 0)
}
