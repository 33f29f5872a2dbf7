package restore

import (
	"context"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// A Plan says what restoring one group would bring back, and cost, if it were ordered now.
type Plan struct {
	Group     string     `json:"group"`
	ShippedAt time.Time  `json:"shipped_at"`
	WriteOffs []WriteOff `json:"write_offs"`
	// FoldsSlicesOf names the datasets in which a day's largest spend on any slice would then count against all of them.
	FoldsSlicesOf []string `json:"folds_slices_of,omitempty"`
}

// A WriteOff is budget of one day that the old group may have spent without telling the vault.
type WriteOff struct {
	Dataset    string      `json:"dataset"`
	Day        day.Day     `json:"day"`
	Cap        privacy.Rho `json:"cap"`
	Spent      privacy.Rho `json:"spent"`
	WrittenOff privacy.Rho `json:"written_off"`
}

// Plan replays the groups, and so checks their logs. It changes nothing.
// It also returns the catalog that the vault has.
func (r Restorer) Plan(ctx context.Context, groups []replica.GroupID) (view *catalog.View, plans []Plan, err error) {
	return r.planAll(ctx, groups, func(client.Replayer) {})
}

// planAll is Plan, and shows each replayed shard to inspect.
func (r Restorer) planAll(ctx context.Context, groups []replica.GroupID, inspect func(client.Replayer)) (view *catalog.View, plans []Plan, err error) {
	catalogPlan, err := r.plan(ctx, catalog.Group, func(record shipping.Reading, _ *Plan) error {
		replayed, err := r.Catalog(ctx, record)
		if err == nil {
			view = replayed.View()
		}
		return err
	})
	for i := 0; i < len(groups) && err == nil; i++ {
		plan := catalogPlan
		if groups[i] != catalog.Group {
			plan, err = r.plan(ctx, groups[i], func(record shipping.Reading, plan *Plan) error { return r.addCosts(ctx, plan, view, record, inspect) })
		}
		plans = append(plans, plan)
	}
	return view, plans, err
}

// plan starts again if a living leader has replaced the snapshot, and deleted files, during the replay.
func (r Restorer) plan(ctx context.Context, group replica.GroupID, replay func(shipping.Reading, *Plan) error) (Plan, error) {
	r.Store = vault.Patient(r.Store)
	record, err := r.Read(ctx, group)
	for err == nil {
		plan := Plan{Group: catalog.GroupName(group), ShippedAt: time.UnixMilli(record.GetUnixMillis()).UTC(), WriteOffs: []WriteOff{}}
		if err = replay(record, &plan); err == nil {
			return plan, nil
		}
		if newer, _ := r.Read(ctx, group); newer.GetSnapshot() != nil && newer.Snapshot.Id != record.GetSnapshot().GetId() {
			record, err = newer, nil
		}
	}
	return Plan{}, fmt.Errorf("%s cannot be restored: %w", catalog.GroupName(group), err)
}

// sizeOf returns the bytes of a record's files.
func sizeOf(record shipping.Reading) uint64 {
	return record.GetSnapshot().GetBytes() + record.GetChunkBytes()
}

func (r Restorer) addCosts(ctx context.Context, plan *Plan, view *catalog.View, record shipping.Reading, inspect func(client.Replayer)) error {
	open := func(store kv.Store) client.Replayer {
		return client.NewReplayer(catalog.ShardOf(replica.GroupID(record.Group)), view.Shards, store)
	}
	return replica.Rehearse(ctx, sizeOf(record), func(store kv.Store, flush func()) error {
		shard, err := shipping.Replay(Files(ctx, vault.Patient(r.Store)), record, store, open, flush)
		if err != nil {
			return err
		}
		for _, lost := range shard.WriteOffs(record.Ceilings) {
			if dataset := view.DatasetByID(lost.Dataset); dataset == nil || !dataset.IsDeleted() { // another may have its name by now
				plan.WriteOffs = append(plan.WriteOffs, WriteOff{nameOf(view, lost.Dataset), lost.Day, lost.Cap, lost.Spent, lost.Lost})
			}
		}
		for _, dataset := range shard.FoldedByRestore(record.Ceilings) {
			plan.FoldsSlicesOf = append(plan.FoldsSlicesOf, nameOf(view, dataset))
		}
		inspect(shard)
		return nil
	})
}

func nameOf(view *catalog.View, id uint32) string {
	if dataset := view.DatasetByID(id); dataset != nil {
		return dataset.Schema.Name
	}
	return fmt.Sprint("number ", id) // a living cluster may have created it since the catalog was read
}
