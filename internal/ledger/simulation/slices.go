package simulation

import (
	"io"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

// RunWithSlices plays a seed in which most jobs have slices, some loads append, and the other
// loads race with jobs. One seed in four also has a vault.
func RunWithSlices(seed uint64, trace io.Writer) Report {
	return play(seed, trace, (*world).withSlices)
}

func (w *world) withSlices() {
	w.sliced = true
	if w.chance(0.25) {
		w.withVault()
	} else {
		w.withoutVault()
	}
}

// drawSlice puts most of a claim's cost on one or two values of a column.
func (l *workload) drawSlice(claim *pb.Claim) {
	if !l.cluster.sliced || claim.Cost < 2 || l.chance(0.2) {
		return
	}
	var values []slicing.Range
	for range pick(l.random, 1, 1, 2) {
		value := l.random.Uint32N(sliceValues)
		values = append(values, slicing.Range{First: value, Last: value})
	}
	claim.Slice = []byte(slicing.New(pick[uint32](l.random, 1, 1, sliceColumns), values...))
	claim.SlicedCost = claim.Cost - 1 - claim.Cost/100
}

// makeCheap gives a job the least cost, which leaves nothing for a slice, and makes it pay.
func (j *job) makeCheap() {
	j.claim.Cost, j.claim.Slice, j.claim.SlicedCost, j.reuse = 1, nil, 0, false
	if j.claim.IsWide() {
		j.claim.Cost, j.claim.WideCost = 2, 1
	}
}

// plotFoldBehindHold replaces a wide job's days while one shard's yes is on its way to the home. The job may be
// cancelled meanwhile. Others follow it, and meet shards that have heard of the load and shards that have not.
func (w *world) plotFoldBehindHold() {
	w.count("fault: aimed at a fold behind a hold")
	wide := w.newJob(w.newID(), 0, w.newestDay())
	w.stall(w.leader(0), w.leader(wide.home), w.between(time.Second, 2*time.Second))
	w.submit(wide)
	w.undoAfter(w.between(0, 300*time.Millisecond), func() {
		w.load(0, pick(w.random, 3, w.newestDay()))
		if w.chance(0.3) {
			w.cancel(wide.id)
		}
	})
	for range 2 {
		w.undoAfter(w.between(0, 2*time.Second), func() { w.submit(w.newJob(w.newID(), 0, w.newestDay())) })
	}
}
