package segmentstore

import (
	"errors"

	"ration/internal/catalog"
	"ration/internal/day"
)

var errOtherHistory = errors.New("the node's catalog does not have the loads that were named")

// A point is a place in a dataset's order of loads: a checkpoint, and the later loads up to a version.
type point struct {
	base    *catalog.Checkpoint
	version uint64
}

func (p point) isDerived() bool { return p.version > p.base.Version }

// loads returns the loads between the checkpoint and the point.
func (p point) loads(dataset *catalog.Dataset) []catalog.Load {
	loads := dataset.LoadsAfter(p.base.Version)
	return loads[:len(loads)-len(dataset.LoadsAfter(p.version))]
}

// headOf returns the point after all of a dataset's loads.
func headOf(dataset *catalog.Dataset) point {
	head := point{dataset.Storage.Newest, dataset.Storage.Newest.Version}
	if count := len(dataset.Loads); count > 0 {
		head.version = dataset.Loads[count-1].Version
	}
	return head
}

// lastLoadUpTo returns the version of the last load of some days, among the loads up to a version.
func lastLoadUpTo(dataset *catalog.Dataset, days day.Range, version uint64) uint64 {
	last, _ := dataset.Version(days)
	if last > version {
		last, _ = dataset.AsOf(version).Version(days)
	}
	return last
}

// pointFor returns a point at which some days have the rows that they had after the load with a
// version. A load changes only its own days, so any point will do that is before their next load.
func pointFor(dataset *catalog.Dataset, days day.Range, version uint64) (point, error) {
	for _, base := range [...]*catalog.Checkpoint{dataset.Storage.Newest, dataset.Storage.Oldest} {
		if version >= base.Version {
			return point{base, version}, nil
		}
		if lastLoadUpTo(dataset, days, base.Version) == version {
			return point{base, base.Version}, nil
		}
	}
	return point{}, errors.New("the rows were replaced, and the ledger had said that no job needs them")
}
