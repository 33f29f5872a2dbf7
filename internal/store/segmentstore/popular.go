package segmentstore

import (
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

// Most jobs read only this many of the newest days.
const popularDays = 35

// popular says which nodes have further copies of the newest days' segments. Those only save calls.
type popular struct {
	days day.Range // noDays if there are no such copies
	// near, if set, places the copies in a few large groups, so that a job makes a few calls. Otherwise every node has them all.
	near *placement
}

// popularOf gives each node as large a part of the newest days as limits.popularRows allows: all, a fifth, or none.
func (c *common) popularOf(view *catalog.View, dataset *catalog.Dataset) popular {
	class, loaded := newestOf(dataset).SizeClass, dataset.LoadedDays()
	days := day.Range{First: loaded.Last - popularDays + 1, Last: loaded.Last}
	rows := c.limits.classRows(dataset.Schema, class) * popularDays / float64(loaded.Len())
	if class == 0 || rows <= c.limits.popularRows {
		return popular{days: days}
	}
	near := c.placementIn(view, catalog.FirstBuckets)
	if rows <= c.limits.popularRows*catalog.FirstBuckets && near.Holders > c.placementOf(view, dataset).Holders {
		return popular{days, near}
	}
	return popular{days: noDays}
}

// daysOn returns the days of a bucket that an active node copies.
func (p popular) daysOn(node transport.NodeID, b bucketID) day.Range {
	if p.near != nil && !slices.Contains(p.near.holders(b), node) {
		return noDays
	}
	return p.days
}

// isNear reports whether the large groups have all the segments of some days.
func (p popular) isNear(days day.Range) bool {
	return p.near != nil && days.First.Run() >= p.days.First.Run()
}
