package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/catalog"
	"ration/internal/day"
)

// A job must run while its shards have majorities, though all keepers of some bucket may then be down. So each replica of a shard
// also copies the segments of that shard's days, unless the dataset is large. journal/bugs/job-waits-for-absent-day.md has the limits.
const (
	// A node fetches such copies if they leave so many times the reserve free, and drops them at fewer.
	reservesToFetch, reservesToKeep = 4, 2
)

// isOnShardOf reports whether this node should copy a dataset's segments on any of some days.
func (c *common) isOnShardOf(view *catalog.View, dataset *catalog.Dataset, days day.Range) bool {
	if newestOf(dataset).SizeClass >= c.limits.classesOnShards {
		return false
	}
	if days.Contains(day.Undated) { // a job on any day may read a table of patients
		days = day.Range{Last: day.Day(view.Shards*day.RunDays - 1)}
	}
	for run := range days.Runs() {
		if slices.Contains(view.Placement[catalog.ShardGroup(run.Shard(view.Shards))], c.self) {
			return true
		}
	}
	return false
}

// shardCopies returns, for one round of maintenance, a test of whether this node wants a segment for that reason.
func (d *localDisk) shardCopies(view *catalog.View) func(*catalog.Dataset, liveFile) bool {
	usage := sync.OnceValues(d.diskUsage)
	var toFetch atomic.Uint64
	return func(dataset *catalog.Dataset, file liveFile) bool {
		if !d.isOnShardOf(view, dataset, file.days) {
			return false
		}
		switch disk, err := usage(); {
		case err != nil: // any write will meet that fault
			return true
		case d.localFiles.has(file.key):
			return disk.AvailBytes >= reservesToKeep*reserveOf(disk)
		default:
			return disk.AvailBytes >= reservesToFetch*reserveOf(disk)+toFetch.Add(uint64(file.sizeBytes))
		}
	}
}

// isOnlyShardCopy reports whether this node has a bucket's days for no other reason. It then leaves
// them to the holders while those answer, or else a shard's few nodes would need memory for all rows.
func (g *gather) isOnlyShardCopy(dataset *catalog.Dataset, p *placement, b bucketID) bool {
	s, view := g.store, g.store.view()
	if slices.Contains(p.holders(b), s.self) || !s.isOnShardOf(view, dataset, g.days) {
		return false
	}
	copied := s.popularOf(view, dataset).daysOn(s.self, b)
	return copied.Len() == 0 || g.days.First.Run() < copied.First.Run()
}
