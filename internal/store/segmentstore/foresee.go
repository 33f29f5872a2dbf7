package segmentstore

import (
	"context"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/store/slabstore"
)

// An erasure's trial writes every segment. Before it replies, it also does what jobs would wait for after the commit.
// journal/foreseen-erasures.md has the argument.

// foresee follows a trial that came after a point. It begins at a tick, since jobs can see both of its steps.
func (k slabKeeper) foresee(files *bucketFiles, before point, tried *attempt) {
	ctx, dataset, b := files.ctx, files.dataset, files.bucket
	if k.awaitTick(ctx, longTick) != nil {
		return
	}
	k.states.mutex.Lock()
	tried.isShown = true
	after := tried.after.value
	k.states.mutex.Unlock()
	if dataset.Lanes() == nil {
		return
	}
	ladder, days := shape.NewLadder(dataset.Schema), dataset.UnretiredDays()
	tiers, err := k.shapeAt(ctx, dataset, b, before, ladder, days) // no job may feel the shape of a load that is not committed
	if err != nil {
		return
	}
	state := slabstore.State{
		Bucket:  slabstore.Bucket{Dataset: dataset.ID, Bucket: uint32(b)},
		Version: before.version, History: dataset.History(before.version), Trial: tried.loadID,
	}
	k.slabs.Foresee(ctx, slabstore.Order{State: state, Open: func(ctx context.Context) (*slabstore.Rows, func(), error) {
		end := k.shelf.beginTask()
		return rowsOf(&scannable{state: after, isWritten: true}, k.filesOf(ctx, dataset, b, files.base), slab.NewLayout(dataset.Schema.Tables, days), tiers, nil), end, nil
	}})
}

// haveForeseen reports whether a load is an erasure whose trials have left nothing to apply or to write in some buckets.
func (x *states) haveForeseen(buckets []*bucketFiles, at point, load catalog.Load) bool {
	return load.Kind == bucket.Erase && !slices.ContainsFunc(buckets, func(files *bucketFiles) bool {
		l := x.line(files.dataset.ID, files.bucket, at.base)
		x.mutex.Lock()
		defer x.mutex.Unlock()
		return l.tried == nil || !l.tried.isShown || l.tried.loadID != load.ID || l.tried.input.history != files.dataset.History(load.Version-1)
	})
}
