package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/server/health"
	"ration/internal/server/restore"
	"ration/internal/shipping"
)

// RestartShard gives a frozen shard a new epoch without a vault. The shard starts with the jobs that
// its best survivor has, and with each day that is loaded by then spent to its cap.
func (n *node) RestartShard(ctx context.Context, actor string, shard int, dryRun bool) (apitypes.Restart, error) {
	view := n.catalog.View()
	reports := n.survey.Gather(ctx, view)
	err := n.checkRestart(ctx, view, shard, reports)
	if err == nil && !dryRun {
		err = n.restartShard(ctx, actor, view, shard, reports)
	}
	return apitypes.Restart{Restarted: !dryRun, Forfeits: forfeits(n.catalog.View(), shard)}, err
}

func forfeits(view *catalog.View, shard int) []apitypes.Forfeit {
	forfeits := []apitypes.Forfeit{}
	for _, dataset := range view.Datasets() {
		var days []day.Day
		for _, span := range dataset.Loaded() {
			for each := span.From; each <= span.To; each++ {
				if each.Run().Shard(view.Shards) == shard {
					days = append(days, each)
				}
			}
		}
		lost := apitypes.Forfeit{Dataset: dataset.Schema.Name, Days: len(days)}
		if len(days) > 0 {
			lost.From, lost.To = days[0], days[len(days)-1]
		}
		if reach := dataset.ChargeableBy(dataset.LoadedDays()); reach != dataset.LoadedDays() {
			lost.ShareThrough = &reach.Last
		}
		if lost.Days > 0 || lost.ShareThrough != nil {
			forfeits = append(forfeits, lost)
		}
	}
	return forfeits
}

func (n *node) restartShard(ctx context.Context, actor string, view *catalog.View, shard int, reports []health.Report) error {
	group := catalog.ShardGroup(shard)
	epoch, err := view.Epoch(shard).Next(rand.Uint64())
	if err != nil {
		return err
	}
	if view.Vault != nil { // or what is left of its log there would fence the new group
		if err := shipping.GiveUpRecord(restore.Files(ctx, n.vault), shipping.Group(group), view.Epoch(shard), rand.Uint64()); err != nil {
			return err
		}
	}
	survivor, remains := bestSurvivor(group.In(view.Epoch(shard)), reports)
	return n.host.Found(replica.Restoration{Group: group, Epoch: epoch, Index: 1, Term: 1, Fill: func(store kv.Store, flush func()) error {
		if survivor != 0 { // it deletes its replica once the new epoch has a leader
			if err := n.host.Survivor(ctx, survivor, remains)(store, flush); err != nil {
				return apitypes.Errorf(http.StatusServiceUnavailable, "survivor_unavailable", "nothing was changed, since node %d did not give what it has of shard %d: %v", survivor, shard, err)
			}
		}
		// The old group copies nothing from a catalog that has this change. So every day that it can charge is in the view that follows.
		if _, err := n.catalog.RecordRestore(ctx, actor, shard, epoch, true); err != nil {
			return err
		}
		client.Forfeit(shard, n.catalog.View(), epoch, store)
		return nil
	}})
}

// bestSurvivor returns the node whose replica has got furthest in the latest epoch that is left of a group, or 0.
func bestSurvivor(present replica.GroupID, reports []health.Report) (node transport.NodeID, best replica.Status) {
	for i, report := range reports {
		consider := func(r replica.Status) {
			if r.Group.Base() == present.Base() && r.Applied > 0 && cmp.Or(cmp.Compare(r.Group, best.Group), cmp.Compare(r.Committed, best.Committed)) > 0 {
				node, best = transport.NodeID(i+1), r
			}
		}
		for _, r := range report.Ended {
			consider(r)
		}
		for _, r := range report.Replicas {
			if r.Group == present.Base() {
				r.Group = present
				consider(r)
			}
		}
	}
	return node, best
}

// checkRestart keeps an operator from giving up budget or jobs for nothing. No cap rests on it, even if the old group lives.
func (n *node) checkRestart(ctx context.Context, view *catalog.View, shard int, reports []health.Report) error {
	group := catalog.ShardGroup(shard)
	switch {
	case shard < 0 || shard >= view.Shards:
		return apitypes.Errorf(http.StatusNotFound, "unknown_shard", "the shards are 0 to %d", view.Shards-1)
	case n.host.Err() != nil:
		return replicasStopped(n.host.Err())
	case n.host.Lineage() == 0:
		return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale, "this node is still joining the cluster: use another")
	case n.host.Leader(group) != 0 || !health.Frozen(view, group, reports):
		return apitypes.Errorf(http.StatusConflict, "shard_not_frozen",
			"shard %d is not known to have lost most of its disks: start the nodes that are down, with empty disks if theirs are lost", shard)
	case view.Vault != nil:
		if restorable, err := shipping.CanRestore(restore.Files(ctx, n.vault), shipping.Group(group)); err != nil || restorable {
			return apitypes.Errorf(http.StatusConflict, catalog.CodeVaultExists, `the vault may have shard %d: use "ration restore", which keeps its jobs`, shard)
		}
	}
	if silent := health.Unready(view, reports); len(silent) > 0 {
		return apitypes.Errorf(http.StatusServiceUnavailable, "survivor_unavailable",
			"nothing was changed, since nodes %v are not ready, and may have the last copy of shard %d: start them, or remove them if they are gone for good", silent, shard)
	}
	return nil
}
