package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// A job must run while its shards have majorities. So if some live file has long been on no node within reach, a stand-in fetches it
// from the vault. It keeps the file like any that belongs elsewhere, until all keepers vouch for theirs. See journal/stand-ins-for-rows.md.

// standIns returns the active nodes that are up, in the order in which they step in for a bucket.
func (c *common) standIns(p *placement, b bucketID) []transport.NodeID {
	return those(p.ranking(b), func(node transport.NodeID) bool { return p.IsActive(node) && c.config.Network.Up(node) })
}

// stoodInCopies returns, for one round of maintenance, a test of whether this node wants a file as a stand-in.
// Each gives those before it some time, since they may lack the room, the vault or this release.
func (a *availability) stoodInCopies(view *catalog.View) func(*survey, liveFile) bool {
	usage := sync.OnceValues(a.localDisk.diskUsage)
	var toFetch atomic.Uint64
	return func(v *survey, file liveFile) bool {
		if view.Vault == nil || a.doubts.count.Load() == 0 {
			return false
		}
		d := a.doubts.of(bucketKey{v.dataset.ID, v.bucket})
		if !d.unfound[file.key] || d.denied[file.key] || d.via != 0 || !a.reachesShardOf(view, file) {
			return false
		}
		turn := slices.Index(a.standIns(v.placement, v.bucket), a.self) + 1
		if turn == 0 || time.Since(d.unfoundSince) < time.Duration(turn)*a.limits.standIn {
			return false
		}
		disk, err := usage()
		return err != nil || disk.AvailBytes >= reservesToKeep*reserveOf(disk)+toFetch.Add(uint64(file.sizeBytes)) // a write meets any fault
	}
}

// reachesShardOf reports whether some job that reads a file could be charged. A node that is cut off would otherwise fetch every bucket.
func (c *common) reachesShardOf(view *catalog.View, file liveFile) bool {
	return anyShardOf(view, file.days, func(members []transport.NodeID) bool {
		return 2*len(those(members, c.config.Network.Up)) > len(members)
	})
}

// lastResortFor returns the node that is to scan a bucket whose keepers have failed, though it may have to fetch the files.
// If they are all down that is the first stand-in, so that not every job's node makes copies and slabs of its own.
func (c *common) lastResortFor(p *placement, b bucketID, tried []transport.NodeID) transport.NodeID {
	nodes := []transport.NodeID{c.self}
	if standIns := c.standIns(p, b); len(standIns) > 0 && !slices.ContainsFunc(p.keepers(b), c.config.Network.Up) {
		nodes = []transport.NodeID{standIns[0], c.self}
	}
	for _, node := range nodes {
		if !slices.Contains(tried, node) {
			return node
		}
	}
	return 0
}
