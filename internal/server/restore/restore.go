// Package restore is an operator's side of a restore. It needs no token, and no catalog on any node.
// It leaves its order in the vault, where the nodes find it.
package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
	"ration/internal/shipping"
	"ration/internal/vault"
)

const (
	// orderPatience is how long an order competes with a living leader that swaps the same record all the time.
	orderPatience = 30 * time.Second
	awaitInterval = 200 * time.Millisecond
	// mostOrderWrites is how often an order may fail in any other way, as by a broken connection.
	mostOrderWrites = 3
)

// Restorer plans and orders restores from a cluster's vault.
type Restorer struct {
	Store    vault.Store
	Founding *catalogpb.Entry
	// Claimant names one node on one machine. Only that node may carry out the orders that this Restorer gives.
	Claimant []byte
	// WithoutStore is the number, from 1, of the one of three stores that the operator has given up, or 0.
	WithoutStore int
	// Stores, if set, is the vault's Survey.
	Stores func(context.Context) []vault.StoreState
}

// Groups lists the catalog, and then every shard.
func (r Restorer) Groups() []replica.GroupID {
	groups := []replica.GroupID{catalog.Group}
	for shard := range int(r.Founding.GetFound().Shards) {
		groups = append(groups, catalog.ShardGroup(shard))
	}
	return groups
}

// Read fetches a group's record.
func (r Restorer) Read(ctx context.Context, group replica.GroupID) (shipping.Reading, error) {
	return shipping.Read(Files(ctx, r.Store), shipping.Group(group))
}

// Catalog replays the catalog of a record, in memory.
func (r Restorer) Catalog(ctx context.Context, record shipping.Reading) (_ catalog.Replayer, err error) {
	defer core.CatchFailure(func(cause error) { err = cause })
	open := func(store kv.Store) catalog.Replayer { return catalog.NewReplayer(r.Founding, store) }
	return shipping.Replay(Files(ctx, vault.Patient(r.Store)), record, kv.Memory{}, open, func() {})
}

// An Order names the epoch that was ordered for a group.
type Order struct {
	Group replica.GroupID
	Epoch shipping.Epoch
}

// Order starts a new epoch of each group. From then on the old ones can ship nothing.
func (r Restorer) Order(ctx context.Context, groups []replica.GroupID) (orders []Order, _ error) {
	for _, group := range groups {
		epoch, err := r.order(vault.Unanimous(ctx, r.WithoutStore), group)
		if err != nil {
			return nil, fmt.Errorf("ordering the restore of %s: %w", catalog.GroupName(group), withStoreAdvice(err))
		}
		orders = append(orders, Order{group, epoch})
	}
	return orders, nil
}

func (r Restorer) order(ctx context.Context, group replica.GroupID) (ordered shipping.Epoch, _ error) {
	random, writes := rand.Uint64(), 0 // every try names the same epoch
	for began := time.Now(); time.Since(began) < orderPatience; {
		record, err := r.Read(ctx, group)
		if err != nil || record.Record == nil {
			return 0, cmp.Or(err, shipping.ErrNoLog)
		}
		if ordered != 0 && shipping.Epoch(record.Epoch) == ordered {
			return ordered, nil // the last try's reply was lost, and a node may have claimed the order since
		}
		record.Claimant, record.WithoutStore = r.Claimant, uint32(r.WithoutStore) // the order copies the record
		ordered, _ = shipping.Epoch(record.Epoch).Next(random)                    // Order fails too
		if _, err = shipping.Order(Files(ctx, r.Store), record, func() uint64 { return random }); errors.Is(err, vault.ErrChanged) {
			continue
		}
		if writes++; err == nil || writes == mostOrderWrites {
			return ordered, err
		}
	}
	return 0, errors.New("its old leader is alive, and keeps changing the record: stop the old nodes or their jobs, or take their access to the vault away, and repeat this command")
}

// Refuse takes back each of the claimant's orders that is still unanswered. The catalog's
// goes last, since a shard's is carried out only while the catalog has none.
func (r Restorer) Refuse(ctx context.Context, reason string) error {
	for _, group := range slices.Backward(r.Groups()) {
		record, err := r.Read(ctx, group)
		if record.GetStage() == shipping.Stage_STAGE_ORDERED && bytes.Equal(record.Claimant, r.Claimant) {
			err = shipping.Refuse(Files(ctx, r.Store), record, reason, rand.Uint64())
		}
		if err != nil && !errors.Is(err, vault.ErrChanged) {
			return err
		}
	}
	return nil
}

// OldVaultAdvice follows the name of whatever shows that a vault is old.
const OldVaultAdvice = ", so this vault is a copy or was rolled back, and restoring from it would give spent budget back. " +
	`Put the true vault back. If that is gone and the nodes' disks are sound, empty this one, and run "ration vault rebuild --lost --config DIR"`

// Await returns once the new leader of each group that was ordered has written to the vault.
func (r Restorer) Await(ctx context.Context, orders []Order) error {
	for len(orders) > 0 {
		record, err := r.Read(ctx, orders[0].Group)
		name := catalog.GroupName(orders[0].Group)
		switch {
		case record.GetStage() == shipping.Stage_STAGE_REFUSED, record.Record != nil && shipping.Epoch(record.Epoch).Restores() < orders[0].Epoch.Restores():
			// The old leader may have replaced the refusal by now. And the node may have missed the orders that were given last.
			reason := cmp.Or(record.Refusal, "a node has seen more than the vault has"+OldVaultAdvice)
			return errors.Join(fmt.Errorf("the nodes refuse to restore %s: %s", name, reason), r.Refuse(ctx, reason))
		case record.Record != nil && record.Stage == shipping.Stage_STAGE_RUNNING:
			orders = orders[1:]
			continue
		}
		select {
		case <-time.After(awaitInterval):
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("the restore of %s is ordered, and no node has finished it: start the nodes, give any new disks to them, and read their logs. "+
				`It goes on without this command, so wait for it with "ration status --wait 1h". Repeating this command starts it over: `+
				"do that only if a node stopped in the middle of it, or one of three stores did, and only for the groups that have no leader", name), err)
		}
	}
	return nil
}
