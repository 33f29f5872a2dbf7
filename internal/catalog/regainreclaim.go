package catalog

import (
	"context"
	"errors"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A reclaim forgets the days of removed rows, since no job had read them. A rollback brings those rows back,
// so the ledger is asked again before a lost reclaim is repeated. journal/regaining-loads.md has the argument.

var errReclaimedDayRead = errors.New("since the rollback, a job may have read rows whose days a lost reclaim had given back")

// A Reading says which rows a job was charged for.
type Reading struct {
	Days day.Range
	// History is that of the last load of those days, or 0 if it is not known.
	History uint64
}

// lostLoads has all of a dataset's loads in a lost history.
type lostLoads struct {
	common uint64 // the last version that the catalog shares with that history
	all    []lostLoad
}

type lostLoad struct {
	history uint64
	days    day.Range
	// isReclaim is true only of one that the catalog has lost.
	mayRemoveRows, isReclaim bool
}

func isReclaim(entry *catalogpb.Entry) bool {
	return bucket.Kind(entry.GetCommitLoad().GetDelivery().GetKind()) == bucket.Reclaim
}

func (l *lostLoads) add(loads []Load) {
	for _, load := range loads {
		l.all = append(l.all, lostLoad{load.History, load.Days, load.Kind.Folds(), load.Kind == bucket.Reclaim && load.Version > l.common})
	}
}

// after returns the loads that follow the one with a history, or all of them if none has it.
func (l *lostLoads) after(history uint64) []lostLoad {
	first := len(l.all)
	for first > 0 && l.all[first-1].history != history {
		first--
	}
	return l.all[first:]
}

// checkReclaims returns nil if the reclaims that are yet to be repeated forget nothing that a job has read, up to a view.
func (l *lostLoads) checkReclaims(ctx context.Context, view *View, dataset *Dataset, evidence Evidence) error {
	for _, load := range l.after(dataset.History(view.Version)) {
		if !load.isReclaim {
			continue
		}
		if view.Restored > l.common { // so a shard has forgotten its jobs
			return errReclaimedDayRead
		}
		readings, err := evidence.Readings(ctx, dataset, load.days, view.Version)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(readings, l.forget) {
			return errReclaimedDayRead
		}
	}
	return nil
}

// forget reports whether the loads after a reading may remove a row of it, and then reclaim that row's day.
func (l *lostLoads) forget(read Reading) bool {
	var reclaimed []day.Range
	for _, load := range slices.Backward(l.after(read.History)) {
		switch {
		case load.isReclaim:
			reclaimed = append(reclaimed, load.days.Intersect(read.Days))
		case load.mayRemoveRows && slices.ContainsFunc(reclaimed, func(days day.Range) bool { return days.Intersect(load.days).Len() > 0 }):
			return true
		}
	}
	return false
}
