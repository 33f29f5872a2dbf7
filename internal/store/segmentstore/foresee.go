package segmentstore

import (
	"context"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/store/slabstore"
)

// An erasure's trial writes every segment. Before it replies, it also does what jobs would wait for after the commit.
// journal/foreseen-erasures.md has the argument.

// A merge of more pairs would need too many spare lanes.
const mostForeseenPairs = 4 * circuit.Lanes

// foresee follows a trial that came after the state at a point, and merged so many pairs. It begins at a tick, since jobs can see both of its steps.
func (k slabKeeper) foresee(files *bucketFiles, at point, before *bucket.State, tried *attempt, pairs int) {
	ctx, dataset, b := files.ctx, files.dataset, files.bucket
	if k.awaitTick(ctx, longTick) != nil {
		return
	}
	k.states.mutex.Lock()
	tried.isShown = true
	after := tried.after.value
	k.states.mutex.Unlock()
	if dataset.Lanes() == nil || pairs > mostForeseenPairs {
		return
	}
	// No job may feel the noisy counts of a load that is not committed. So the sizes are the earlier ones, and each pair gets one of the tallest lanes.
	ladder, days := shape.NewLadder(dataset.Schema), dataset.UnretiredDays()
	tiers, err := k.shapeAt(ctx, dataset, b, at, ladder, days)
	if err != nil {
		return
	}
	state := slabstore.State{
		Bucket:  slabstore.Bucket{Dataset: dataset.ID, Bucket: uint32(b)},
		Version: at.version, History: dataset.History(at.version), Trial: tried.loadID,
	}
	k.slabs.Foresee(ctx, slabstore.Order{State: state, Open: func(ctx context.Context) (*slabstore.Rows, func(), error) {
		end, layout := k.localFiles.beginTask(), slab.NewLayout(dataset.Schema.Tables, days)
		rows := rowsOf(&scannable{state: after, isWritten: true}, k.filesOf(ctx, dataset, b, files.base), layout, tiers.With(pairs, ladder.Heights(shape.Top, days)), nil)
		rows.Patients, rows.MorePatients = int(before.Numbers()), rows.Patients-int(before.Numbers())
		return rows, end, nil
	}})
}

// follows reports whether a trial's load was committed just as it was tried, by a version.
func follows(dataset *catalog.Dataset, version uint64, tried slabstore.State) bool {
	later := dataset.LoadsAfter(tried.Version)
	return len(later) > 0 && later[0].ID == tried.Trial && later[0].Version <= version && dataset.History(tried.Version) == tried.History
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
