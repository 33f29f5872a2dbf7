package catalog

import (
	"slices"
	"sync"
	"testing"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestAMigrationKeepsEveryPinAndRacesWithNoLoad(t *testing.T) {
	view := &View{Version: 10, lastRemoval: 5, access: access{userIndex: new(sync.Map)}, datasetList: datasetList{datasets: []*Dataset{{ID: 1, schemaHistory: schemaHistory{Schema: schema.Of(&schema.Schema{Name: "visits", OnBlocks: true})}}}}}
	step := func(what string, passes bool, entry *catalogpb.Entry) {
		t.Helper()
		next, err := view.Apply(entry)
		if (err == nil) != passes {
			t.Fatalf("%s gives %v", what, err)
		}
		if passes {
			view = next
		}
	}
	load := func(change *catalogpb.CommitLoad) *catalogpb.Entry {
		change.Begun, change.History, change.Counted = view.Version, view.datasets[0].History(view.Version), view.Version
		return loadEntry("visits", Load{ID: view.Version, Days: day.Range{First: 1, Last: 3}}, change)
	}
	migration := func(loads int, history, counted uint64) *catalogpb.Entry {
		parcels := []*catalogpb.Delivery{encodeDelivery(Delivery{Parcels: []Parcel{{SizeBytes: 7}}})}
		change := &catalogpb.Migrate{Dataset: "visits", History: history, Counted: counted, Loads: slices.Repeat(parcels, loads)}
		return &catalogpb.Entry{Change: &catalogpb.Entry_Migrate{Migrate: change}}
	}
	step("a load", true, load(&catalogpb.CommitLoad{}))
	step("an append", true, load(&catalogpb.CommitLoad{Appends: true}))
	before := view.datasets[0]
	step("a migration that missed a load", false, migration(1, before.History(11), 12))
	step("a migration of another history", false, migration(2, before.History(12)+1, 12))
	step("a migration that counted a removed node", false, migration(2, before.History(12), 4))
	step("a migration", true, migration(2, before.History(12), 12))
	step("a second migration", false, migration(2, before.History(12), 12))
	step("a late load of blocks", false, load(&catalogpb.CommitLoad{}))
	step("a load while jobs read blocks", false, load(&catalogpb.CommitLoad{Delivery: &catalogpb.Delivery{}}))

	after := view.datasets[0]
	for i, old := range before.Loads {
		now := after.Loads[i]
		if now.Version != old.Version || now.History != old.History || now.Appends != old.Appends || len(now.Parcels) != 1 || old.Parcels != nil {
			t.Errorf("the load %+v became %+v", old, now)
		}
	}
	first := &Checkpoint{Number: 1, Version: 12, Manifests: after.Storage.Newest.Manifests}
	step("a checkpoint", true, StorageEntry(after, Storage{Oldest: after.Storage.Oldest, Newest: first}, view.Version))
	if !before.KeepsBlocks() || !after.KeepsBlocks() || view.datasets[0].AsOf(11).KeepsBlocks() {
		t.Error("blocks must be kept exactly until the first checkpoint")
	}
	if last := view.datasets[0]; last.Schema.Tables[0].OnBlocks || !last.SchemaAt(after.Revision).Tables[0].OnBlocks {
		t.Error("only the revision after the migration may have the price of segments")
	}
	step("a load of parcels", true, load(&catalogpb.CommitLoad{Delivery: &catalogpb.Delivery{}}))
}
