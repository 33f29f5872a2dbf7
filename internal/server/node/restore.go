package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/server/health"
	"ration/internal/server/repair"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// An operator orders a restore in the vault. While a group has no leader, or a fenced one, the nodes
// look there for such an order. The one that it names claims it, and founds the group's next epoch.

const (
	restoreInterval = 500 * time.Millisecond
	// survivorWait is how long an order waits for silent nodes, which might know the vault to be out of date.
	survivorWait = 10 * time.Second
	// A node orders a restore again once it has lacked the group that it claimed for lostClaimWait, up to mostTries in all.
	lostClaimWait, mostTries = 3 * time.Second, 4
)

// siteRestoreIsOrdered reports whether an operator has just ordered a restore of every group, and so said that empty disks are lost ones.
func (n *node) siteRestoreIsOrdered(ctx context.Context) bool {
	return !slices.ContainsFunc(n.restores.Groups(), func(group replica.GroupID) bool {
		ctx, cancel := context.WithTimeout(ctx, vaultCheckTimeout)
		defer cancel()
		record, _ := n.restores.Read(ctx, group) // it is asked again
		return record.GetStage() != shipping.Stage_STAGE_ORDERED
	})
}

// followRestores runs a restorer for each group. It stops the node if a restore has left its machine behind.
func (n *node) followRestores(ctx context.Context, stop context.CancelCauseFunc) {
	var restorers sync.WaitGroup
	defer restorers.Wait()
	var hinted atomic.Pointer[time.Time]
	hinted.Store(new(time.Time))
	n.transport.Handle(transport.Vault, func(transport.NodeID, []byte) { hinted.Store(new(time.Now())) })
	start := sync.OnceFunc(func() {
		for _, group := range n.restores.Groups() {
			r := &restorer{node: n, group: group, hinted: &hinted}
			restorers.Go(func() { repair.Repeat(ctx, restoreInterval, func() { r.step(ctx) }) })
		}
	})
	repair.Repeat(ctx, restoreInterval/5, func() {
		if n.vault.Named() {
			start()
		}
		if err := n.host.Err(); errors.Is(err, replica.ErrReplaced) {
			stop(err)
		}
	})
}

// A restorer does this node's part in the restores of one group.
type restorer struct {
	*node
	group replica.GroupID
	// hinted is when a peer last said that some restore is ordered. Only a fenced leader's own node sees that its group is stuck.
	hinted *atomic.Pointer[time.Time]

	nextLook time.Time

	ordered        uint64    // the epoch of the last order that it has seen
	orderedAt      time.Time // when it first saw that
	catalogVersion uint64    // that the vault had before that order, if the group is the catalog
	// laterRestores are the versions after that one. Each is an order for the catalog, which a node has if it was carried out.
	laterRestores map[shipping.Epoch]uint64

	nonce   uint64            // of this node's claim to that order, until it is known to have won
	claimed *shipping.Reading // set from when this node wins the claim until it has founded the group
	lostAt  time.Time         // since when it has had nothing to show for its claim
}

func (r *restorer) step(ctx context.Context) {
	var err error
	mayBeOrdered := !r.host.Reachable(r.group) || time.Since(*r.hinted.Load()) < survivorWait
	if r.claimed == nil && (r.isStopped() || mayBeOrdered && !time.Now().Before(r.nextLook)) {
		err = r.look(ctx)
	}
	if r.claimed != nil {
		err = r.found(ctx)
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("a restore is held up", "group", r.group, "error", err)
	}
}

// isStopped reports whether this node leads the group, and an order may be what keeps it from shipping.
func (r *restorer) isStopped() bool {
	return slices.ContainsFunc(r.host.Shipping(), func(status shipping.Status) bool {
		return (status.Fenced || status.SeesOrder) && status.Group == shipping.Group(r.group)
	})
}

// shardIsFenced can tell only of a shard that this node has a replica of.
func (n *node) shardIsFenced(shard int) bool {
	return slices.ContainsFunc(n.host.Shipping(), func(status shipping.Status) bool {
		return status.FenceLogged && status.Group == shipping.Group(catalog.ShardGroup(shard))
	})
}

func (r *restorer) look(ctx context.Context) (err error) {
	record, _ := r.restores.Read(ctx, r.group)                   // the status reports an outage
	if !bytes.Equal(record.GetClaimant(), r.restores.Claimant) { // so a group without a leader costs the vault about 20 calls a second
		r.nextLook = time.Now().Add(time.Duration(len(r.catalog.View().Nodes)) * vaultCheckSpacing * time.Duration(50+rand.N(100)) / 100)
	}
	if stage := record.GetStage(); r.isStopped() && (stage == shipping.Stage_STAGE_ORDERED || stage == shipping.Stage_STAGE_CLAIMED) {
		for _, peer := range r.transport.Peers() {
			r.transport.Send(peer, transport.Vault, []byte("restore"))
		}
	}
	if !r.hasLostClaim(record) {
		r.lostAt = time.Time{}
	} else if r.lostAt.IsZero() {
		r.lostAt = time.Now()
	}
	switch epoch := shipping.Epoch(record.GetEpoch()); {
	case record.GetStage() == shipping.Stage_STAGE_ORDERED:
		return r.considerOrder(ctx, record)
	case record.GetStage() == shipping.Stage_STAGE_CLAIMED && record.Nonce == r.nonce: // the claim's reply was lost, and a store may lack it
		if record, err = r.restores.Read(restore.ForOrder(ctx, record), r.group); record.GetNonce() == r.nonce && err == nil {
			r.claimed, r.nonce = &record, 0
		}
	case !r.lostAt.IsZero() && time.Since(r.lostAt) > lostClaimWait && record.Tries() < mostTries:
		r.logger.Warn("a restore was interrupted, so it begins again", "group", r.group)
		_, err = shipping.Order(restore.Files(restore.ForOrder(ctx, record), r.vault), record, rand.Uint64)
	case record.GetStage() == shipping.Stage_STAGE_RUNNING && r.group != catalog.Group && epoch > r.catalog.View().EpochOf(r.group):
		// The new group runs, so the nodes can turn to it and delete what is left of the old one.
		_, err = r.catalog.RecordRestore(ctx, catalog.ClusterActor, catalog.ShardOf(r.group), epoch, false)
	}
	return err
}

// hasLostClaim reports whether this node claimed an epoch, and then restarted or set its replicas aside before the epoch ran.
// It must not found that epoch again. A new order is as safe as a repeat of the command, and writes off nothing more.
func (r *restorer) hasLostClaim(record shipping.Reading) bool {
	return record.GetStage() == shipping.Stage_STAGE_CLAIMED && record.Refusal == "" && bytes.Equal(record.Claimant, r.restores.Claimant) &&
		r.host.Lacks(r.group, shipping.Epoch(record.Epoch))
}

// considerOrder claims an order or refuses it, once the other nodes have had their say.
func (r *restorer) considerOrder(ctx context.Context, record shipping.Reading) error {
	if record.Epoch != r.ordered {
		if r.group == catalog.Group { // a node with an empty disk learns here who the other nodes are
			replayed, err := r.restores.Catalog(ctx, record)
			if err != nil {
				return err
			}
			r.catalogVersion, r.laterRestores = r.catalog.Learn(replayed)
		}
		r.ordered, r.orderedAt, r.nonce = record.Epoch, time.Now(), max(1, rand.Uint64())
	}
	if !bytes.Equal(record.Claimant, r.restores.Claimant) {
		return nil
	}
	if r.group != catalog.Group {
		// A shard waits for the catalog, which may be being restored too, and then gives the node its lineage.
		if r.host.Lineage() == 0 || !r.host.Reachable(catalog.Group) {
			return nil
		}
		// This reads the record and does not wait for a write, which a slow vault would never confirm in time.
		running, err := r.restores.Read(ctx, catalog.Group)
		if running.Record == nil || running.Stage != shipping.Stage_STAGE_RUNNING || shipping.Epoch(running.Epoch) != r.catalog.View().EpochOf(catalog.Group) {
			return err
		}
		if err := r.catalog.Confirm(ctx); err != nil {
			return err
		}
	}
	view := r.catalog.View()
	reports := r.survey.Gather(ctx, view)
	// A node that has no lineage must first get any that a peer has, or it would start a rival one.
	if peer := slices.IndexFunc(reports, func(said health.Report) bool { return said.Lineage != 0 && said.Disk != 0 }); peer >= 0 && r.host.Lineage() == 0 {
		r.host.AskForCharter(transport.NodeID(peer + 1))
		return nil
	}
	if r.host.Err() != nil || time.Since(r.orderedAt) < r.waitBeforeClaim(view, reports) {
		return r.host.Err()
	}
	if r.host.Lineage() == 0 {
		if err := r.checkNewLineage(ctx, view, reports); err != nil {
			return err
		}
	}
	refusal, err := r.findRefusal(ctx, view, reports)
	switch files := restore.Files(restore.ForOrder(ctx, record), r.vault); {
	case err != nil:
	case refusal != "":
		r.logger.Warn("refusing a restore", "group", r.group, "why", refusal)
		err = r.restores.Refuse(ctx, refusal+restore.OldVaultAdvice)
	default:
		if record, err = shipping.Claim(files, record, r.nonce); err == nil {
			r.claimed, r.nonce = &record, 0
		}
	}
	if errors.Is(err, vault.ErrChanged) {
		return nil // another node has answered the order
	}
	return err
}

func (r *restorer) waitBeforeClaim(view *catalog.View, reports []health.Report) (wait time.Duration) {
	for id := range view.Peers() {
		if reports[id-1].Disk == 0 {
			wait = survivorWait
		}
	}
	return wait
}

// checkNewLineage fails if a new lineage might shut out a shard that is not restored, and that other nodes still have.
func (r *restorer) checkNewLineage(ctx context.Context, view *catalog.View, reports []health.Report) error {
	var others []transport.NodeID // which are silent
	for id := range view.Peers() {
		if said := reports[id-1]; !said.Node.Up || said.Disk == 0 {
			others = append(others, id)
		}
	}
	if len(others) == 0 {
		return nil
	}
	slices.Sort(others)
	for _, group := range r.restores.Groups() {
		record, err := r.restores.Read(ctx, group)
		if record.GetStage() == shipping.Stage_STAGE_ORDERED {
			continue
		}
		// A shard that cannot be ordered is lost anyway, if those nodes are too few to be its majority.
		if 2*len(others) < view.Replicas {
			var restorable bool
			if restorable, err = shipping.CanRestore(restore.Files(ctx, r.vault), shipping.Group(group)); err == nil && !restorable {
				continue
			}
		}
		return errors.Join(fmt.Errorf("nodes %v may still have %s: start them, with new disks if theirs are lost, or restore that too", others, catalog.GroupName(group)), err)
	}
	return nil
}

// findRefusal names a node that has seen more of any group than the vault has now.
func (r *restorer) findRefusal(ctx context.Context, view *catalog.View, reports []health.Report) (string, error) {
	if known := view.EpochOf(r.group); known != shipping.Epoch(r.ordered) && known.Restores() >= shipping.Epoch(r.ordered).Restores() {
		return "the catalog knows of a later restore of " + catalog.GroupName(r.group), nil
	}
	for i, said := range reports {
		if r.group == catalog.Group && said.Node.CatalogVersion > max(r.catalogVersion, r.laterRestores[said.CatalogEpoch]) {
			return fmt.Sprintf("node %d has a later catalog", i+1), nil
		}
	}
	return findLaterRecord(ctx, r.restores, reports)
}

// found replays the claimed record on this node's disk. Only a failure to read the vault is tried again: after any
// other the group may exist, and it must never be founded twice.
func (r *restorer) found(ctx context.Context) error {
	record := *r.claimed
	r.claimed = nil
	r.logger.Warn("restoring a group from the vault", "group", r.group, "entries", record.Head.Index)
	return r.host.Found(replica.Restoration{
		Group: r.group, Epoch: shipping.Epoch(record.Epoch), Index: record.Head.Index, Term: record.Head.Term,
		Fill: func(store kv.Store, flush func()) error {
			_, err := shipping.Replay(restore.Files(ctx, vault.Patient(r.vault)), record, store, r.newReplayer, flush)
			if err != nil {
				if now, _ := r.restores.Read(ctx, r.group); now.Record == nil || now.Epoch == record.Epoch {
					r.claimed = &record
				}
			}
			return err
		},
	})
}

func (r *restorer) newReplayer(store kv.Store) shipping.Machine {
	if r.group == catalog.Group {
		return catalog.NewReplayer(r.restores.Founding, store)
	}
	return client.NewReplayer(catalog.ShardOf(r.group), r.catalog.View().Shards, store)
}
