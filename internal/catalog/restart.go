package catalog

import (
	"context"
	"maps"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/ledger"
)

// A dead shard is restarted as a new Raft group, which forfeits every day that was loaded
// before. journal/dead-shards.md argues that this is safe even if the old group lives.

// ShardGroup returns the Raft group that a shard has now.
func (v *View) ShardGroup(shard int) replica.GroupID { return v.Current(replica.GroupID(shard + 1)) }

// ShardOf returns the shard that a group, other than the catalog's, serves or once served.
func ShardOf(group replica.GroupID) int { return int(group.First()) - 1 }

// Current returns the group that has a first group's place.
func (v *View) Current(first replica.GroupID) replica.GroupID {
	return max(first, v.Restarts[first].Group)
}

// IsForfeit reports whether a shard counts the days of a load as spent.
func (v *View) IsForfeit(shard int, load Load) bool { return load.Version < v.restartedAt[shard] }

// HasForfeited reports whether a shard counts any of some days as spent.
func (v *View) HasForfeited(shard int, datasetID uint32, days day.Range) bool {
	dataset := v.DatasetByID(datasetID)
	return v.restartedAt[shard] != 0 && dataset != nil && slices.ContainsFunc(dataset.Loads, func(load Load) bool {
		both := load.Days.Intersect(days)
		return v.IsForfeit(shard, load) && both.Len() > 0 && slices.Contains(ledger.ShardsOf(both, v.Shards), shard)
	})
}

// RestartShard fails with CodeConflict if the nodes or the groups have changed since view.
// disks names the disk of each node on which the shard is placed.
func (c *Catalog) RestartShard(ctx context.Context, actor string, view *View, shard int, disks map[uint32]uint64) error {
	change := &catalogpb.RestartShard{Shard: uint32(shard), BaseVersion: view.Arranged, Disks: disks}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_RestartShard{RestartShard: change}})
	return err
}

func (v *View) restartShard(unixMillis int64, change *catalogpb.RestartShard) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	shard := int(change.Shard)
	old := v.ShardGroup(shard)
	// Terms are times in microseconds, so the new group's attempts have names of their own.
	restart := replica.Restart{Group: old.Next(), Disks: map[transport.NodeID]uint64{}, Term: uint64(max(1, unixMillis*1000))}
	for _, id := range v.Placement[old] {
		restart.Disks[id] = change.Disks[uint32(id)]
	}
	v.Arranged, v.Restarted = v.Version, v.Version
	v.Restarts, v.restartedAt = with(v.Restarts, old.First(), restart), with(v.restartedAt, shard, v.Version)
	v.Placement = with(v.Placement, restart.Group, v.Placement[old])
	delete(v.Placement, old)
	return nil
}

// with returns a copy of a map that has one more pair.
func with[M ~map[K]V, K comparable, V any](old M, key K, value V) M {
	copied := M{}
	maps.Copy(copied, old)
	copied[key] = value
	return copied
}
