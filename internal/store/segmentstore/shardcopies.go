package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

// A job must run while its shards have majorities, though all keepers of some bucket may then be down. So each replica of a shard
// also copies the segments of that shard's days, unless the dataset is large. journal/bugs/job-waits-for-absent-day.md has the limits.
const (
	// A node fetches such copies if they leave so many times the reserve free, beside room to rewrite its own files, and drops them at fewer.
	reservesToFetch, reservesToKeep = 4, 2
)

// isOnShardOf reports whether this node should copy a dataset's segments on any of some days.
func (c *common) isOnShardOf(view *catalog.View, dataset *catalog.Dataset, days day.Range) bool {
	return newestOf(dataset).SizeClass < c.limits.classesOnShards &&
		anyShardOf(view, days, func(members []transport.NodeID) bool { return slices.Contains(members, c.self) })
}

// anyShardOf reports whether the members pass a test, of some shard whose jobs may read a file of some days.
func anyShardOf(view *catalog.View, days day.Range, passes func([]transport.NodeID) bool) bool {
	if days.Contains(day.Undated) || days.Len() == 0 { // a job on any day may read a table of patients, or a bucket's lists
		days = day.Range{Last: day.Day(view.Shards*day.RunDays - 1)}
	}
	for run := range days.Runs() {
		if passes(view.Placement[catalog.ShardGroup(run.Shard(view.Shards))]) {
			return true
		}
	}
	return false
}

// shardCopies returns, for one round of maintenance, a test of whether this node wants a segment for that reason.
func (mc *manifestCache) shardCopies(view *catalog.View) func(*catalog.Dataset, liveFile) bool {
	usage, toRewrite := sync.OnceValues(mc.localDisk.diskUsage), sync.OnceValue(func() uint64 { return mc.keptBytes(view) })
	var toFetch atomic.Uint64
	return func(dataset *catalog.Dataset, file liveFile) bool {
		if !mc.isOnShardOf(view, dataset, file.days) {
			return false
		}
		switch disk, err := usage(); {
		case err != nil: // any write will meet that fault
			return true
		case mc.localDisk.localFiles.has(file.key):
			return disk.AvailBytes >= reservesToKeep*reserveOf(disk)+toRewrite()
		default:
			return disk.AvailBytes >= reservesToFetch*reserveOf(disk)+toRewrite()+toFetch.Add(uint64(file.sizeBytes))
		}
	}
}

// keptBytes returns the most that an erasure has this node write.
func (mc *manifestCache) keptBytes(view *catalog.View) (most uint64) {
	for _, dataset := range datasetsOf(view) {
		p, sum := mc.placementOf(view, dataset), uint64(0)
		for _, b := range bucketsOf(dataset) {
			if m := mc.knownManifest(dataset.ID, dataset.Storage.Newest, b); m != nil && p.isKeeper(mc.self, b) {
				for _, file := range m.files {
					sum += uint64(file.sizeBytes)
				}
			}
		}
		most = max(most, sum)
	}
	return most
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
