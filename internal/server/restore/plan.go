package restore

import (
	"context"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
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
	catalogPlan, err := r.plan(ctx, catalog.Group, func(record shipping.Reading) ([]WriteOff, error) {
		replayed, err := r.Catalog(ctx, record)
		if err == nil {
			view = replayed.View()
		}
		return nil, err
	})
	for i := 0; i < len(groups) && err == nil; i++ {
		plan := catalogPlan
		if groups[i] != catalog.Group {
			plan, err = r.plan(ctx, groups[i], func(record shipping.Reading) ([]WriteOff, error) { return r.writeOffs(ctx, view, record, inspect) })
		}
		plans = append(plans, plan)
	}
	return view, plans, err
}

// plan starts again if a living leader has replaced the snapshot, and deleted files, during the replay.
func (r Restorer) plan(ctx context.Context, group replica.GroupID, replay func(shipping.Reading) ([]WriteOff, error)) (Plan, error) {
	r.Store = vault.Patient(r.Store)
	record, err := r.Read(ctx, group)
	for err == nil {
		var writeOffs []WriteOff
		if writeOffs, err = replay(record); err == nil {
			return Plan{catalog.GroupName(group), time.UnixMilli(record.UnixMillis).UTC(), append([]WriteOff{}, writeOffs...)}, nil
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

func (r Restorer) writeOffs(ctx context.Context, view *catalog.View, record shipping.Reading, inspect func(client.Replayer)) (writeOffs []WriteOff, err error) {
	open := func(store kv.Store) client.Replayer {
		return client.NewReplayer(catalog.ShardOf(replica.GroupID(record.Group)), view.Shards, store)
	}
	var days []ledger.WriteOff
	err = replica.Rehearse(ctx, sizeOf(record), func(store kv.Store, flush func()) error {
		shard, err := shipping.Replay(Files(ctx, vault.Patient(r.Store)), record, store, open, flush)
		if err == nil {
			days = shard.WriteOffs(record.Ceilings)
			inspect(shard)
		}
		return err
	})
	for _, lost := range days {
		name := fmt.Sprint("number ", lost.Dataset) // a living cluster may have created it since the catalog was read
		if dataset := view.DatasetByID(lost.Dataset); dataset != nil {
			name = dataset.Schema.Name
		}
		writeOffs = append(writeOffs, WriteOff{name, lost.Day, lost.Cap, lost.Spent, lost.Lost})
	}
	return writeOffs, err
}
