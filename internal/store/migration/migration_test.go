package migration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/catalog/catalogtest"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/store/segmentstore"
)

var table = &schema.Schema{Name: "visits", Unit: schema.Unit{RowsPerDay: 1}, Columns: []schema.Column{{Name: "cost", Type: schema.Integer, Max: 999}}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type blockKey struct {
	version uint64
	day     day.Day
}

// A world stands in for the catalog and both stores.
type world struct {
	view      *catalog.View
	blocks    map[blockKey]*column.Rows
	files     sync.Map
	committed map[uint64][]catalog.Parcel
}

// newWorld has a dataset with random loads, which replace some of each other's days.
func newWorld(t *testing.T) *world {
	w, random := &world{view: catalogtest.New(t, 1, 1, 1).Catalog(1).View(), blocks: map[blockKey]*column.Rows{}}, rand.New(rand.NewPCG(1, 1))
	creation := &catalogpb.CreateDataset{SchemaJson: must(json.Marshal(table))}
	w.view = must(w.view.Apply(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: creation}}))
	for id := range uint64(12) {
		load := &catalogpb.CommitLoad{Dataset: table.Name, LoadId: id + 1, FirstDay: 20 + random.Int32N(10), Appends: id%2 == 1}
		load.LastDay = 29 + random.Int32N(10)
		w.view = must(w.view.Apply(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: load}}))
		for of := load.FirstDay; of <= load.LastDay; of++ {
			rows := column.Rows{Codes: make([][]uint32, 1)}
			for range random.IntN(8) {
				rows.Patients, rows.Codes[0] = append(rows.Patients, random.Uint64()), append(rows.Codes[0], random.Uint32N(1000))
			}
			w.blocks[blockKey{w.view.Version, day.Day(of)}] = &rows
		}
	}
	return w
}

func (w *world) dataset() *catalog.Dataset { return w.view.Dataset(table.Name) }
func (w *world) View() *catalog.View       { return w.view }

func (w *world) migrator(pin uint64) *Migrator {
	return New(Config{w, w, parcelStore{w}, func(context.Context, *catalog.Dataset, day.Range) (uint64, error) { return pin, nil }})
}

func (w *world) CommitMigration(_ context.Context, _ *catalog.Dataset, parcels map[uint64][]catalog.Parcel, _ uint64) error {
	w.committed = parcels
	return nil
}

func (w *world) Get(_ context.Context, dataset *catalog.Dataset, of day.Day) (column.Rows, error) {
	version, _ := dataset.Version(day.Range{First: of, Last: of})
	if block := w.blocks[blockKey{version, of}]; block != nil {
		return *block, nil
	}
	return column.Rows{}, errors.New("no node has the block")
}

// Absent takes a nil block for one on a node that is down.
func (w *world) Absent(_ context.Context, dataset *catalog.Dataset, days day.Range) (absent []day.Range, areLost bool) {
	allAnswered := true
	for of := days.First; of <= days.Last; of++ {
		version, _ := dataset.Version(day.Range{First: of, Last: of})
		if block, isListed := w.blocks[blockKey{version, of}]; block == nil {
			absent, allAnswered = append(absent, day.Range{First: of, Last: of}), allAnswered && !isListed
		}
	}
	return absent, absent != nil && allAnswered
}

func migrateAll(t *testing.T, m *Migrator) error {
	_, err := m.MigrateAll(t.Context())
	return err
}

type parcelStore struct{ *world }

func (s parcelStore) Lost(dataset *catalog.Dataset, _ day.Range) bool {
	return slices.ContainsFunc(dataset.Loads, func(load catalog.Load) bool { return s.Confirm(context.Background(), dataset, load) != nil })
}

func (w *world) Put(_ context.Context, _ *catalog.Dataset, _ catalog.Load, parcel catalog.Parcel, data []byte) (_ catalog.Parcel, err error) {
	parcel.Name, err = w.Write(data)
	return parcel, err
}

func (w *world) Confirm(_ context.Context, _ *catalog.Dataset, load catalog.Load) (err error) {
	for i := 0; i < len(load.Parcels) && err == nil; i++ {
		_, err = w.Read(load.Parcels[i].Name)
	}
	return err
}

func (w *world) Write(data []byte) (bucket.Name, error) {
	w.files.Store(sha256.Sum256(data), data)
	return sha256.Sum256(data), nil
}

func (w *world) Read(name bucket.Name) ([]byte, error) {
	if data, found := w.files.Load(name); found {
		return data.([]byte), nil
	}
	return nil, errors.New("no node has the file")
}

// check applies the committed parcels. After each load, a day must have its block's rows, or else be lost if that may be.
func (w *world) check(t *testing.T, mayBeLost func(version uint64, of day.Day) bool) {
	t.Helper()
	var states []*bucket.State
	for _, hashes := range segmentstore.Buckets(w.dataset().WithEmptyStorage()) {
		states = append(states, bucket.Empty(hashes))
	}
	for _, load := range w.dataset().Loads {
		for i, state := range states {
			adoption := bucket.Load{Table: table, Days: load.Days, Kind: bucket.Adopt}
			for _, parcel := range w.committed[load.Version] {
				if state.Hashes().Contains(parcel.FirstHash) {
					adoption.Parcels = append(adoption.Parcels, bucket.Parcel{Name: parcel.Name, Days: parcel.Days})
				}
			}
			states[i] = must(must(state.Apply(adoption, w)).Merge(w))
		}
		asLoaded := w.dataset().AsOf(load.Version)
		for of := asLoaded.Oldest; of <= asLoaded.Newest; of++ {
			costs, err := w.costsOn(states, of)
			if err != nil && mayBeLost(load.Version, of) {
				continue
			}
			if want := must(w.Get(t.Context(), asLoaded, of)).Codes[0]; err != nil || !slices.Equal(costs, slices.Sorted(slices.Values(want))) {
				t.Fatalf("at version %d, %s held %v, and now holds %v, %v", load.Version, of, want, costs, err)
			}
		}
	}
}

func (w *world) costsOn(states []*bucket.State, of day.Day) (costs []uint32, err error) {
	for _, state := range states {
		parts, err := state.Segments(0, day.Range{First: of, Last: of})
		if err != nil {
			return nil, err
		}
		for _, value := range slices.Concat(must(must(parts[0].Build(w)).Rows(of)).Values...) {
			costs = append(costs, value-1)
		}
	}
	slices.Sort(costs)
	return costs, nil
}

func TestEveryVersionThatAJobMayPinKeepsItsRows(t *testing.T) {
	w := newWorld(t)
	loads, copiedLoads := w.dataset().Loads, []int{}
	for _, pin := range []uint64{0, loads[5].Version, loads[11].Version} {
		must(0, migrateAll(t, w.migrator(pin)))
		w.check(t, func(version uint64, _ day.Day) bool { return version < pin })
		copiedLoads = append(copiedLoads, len(w.committed))
	}
	if copiedLoads[2] >= copiedLoads[0] {
		t.Errorf("blocks that no job needs were copied: %v loads", copiedLoads)
	}
}

func TestAMigrationWaitsForEachBlockAndCopiesLostParcelsAgain(t *testing.T) {
	w := newWorld(t)
	m, replaced := w.migrator(0), blockKey{w.dataset().Loads[3].Version, 29}
	block := w.blocks[replaced]
	w.blocks[replaced] = nil
	if migrateAll(t, m) == nil || w.committed != nil {
		t.Fatal("a pinned block was passed over while its node was down")
	}
	w.blocks[replaced] = block
	w.files.Clear()
	if migrateAll(t, m) == nil || w.committed != nil {
		t.Fatal("parcels without copies were committed")
	}
	must(0, migrateAll(t, m))
	w.check(t, func(uint64, day.Day) bool { return false })
}

func TestOnlyALoadThatReplacesALostDayGivesItUp(t *testing.T) {
	w := newWorld(t)
	m, lost := w.migrator(0), blockKey{w.view.Version, 29}
	delete(w.blocks, lost)
	lostDay, otherDay := day.Range{First: 29, Last: 29}, day.Range{First: 30, Last: 30}
	errs := []error{migrateAll(t, m), m.BeforeLoad(t.Context(), w.dataset(), lostDay, false), m.BeforeLoad(t.Context(), w.dataset(), otherDay, true)}
	if slices.Contains(errs, nil) || w.committed != nil {
		t.Fatalf("the dataset migrated without its lost day: %v", errs)
	}
	must(0, m.BeforeLoad(t.Context(), w.dataset(), lostDay, true))
	w.check(t, func(version uint64, of day.Day) bool { return blockKey{version, of} == lost })
}

// applyCommitted puts the committed parcels in the catalog.
func (w *world) applyCommitted() {
	w.view = must(w.view.Apply(catalog.MigrationEntry(w.dataset(), w.committed, w.view.Version)))
}

func TestParcelsThatAreLostBeforeTheirCheckpointAreMadeAgain(t *testing.T) {
	w := newWorld(t)
	m, lost := w.migrator(0), blockKey{w.view.Version, 29}
	must(0, migrateAll(t, m))
	w.applyCommitted()
	w.files.Clear()
	must(0, migrateAll(t, m))
	w.check(t, func(uint64, day.Day) bool { return false })

	w.files.Clear()
	delete(w.blocks, lost)
	if migrateAll(t, m) == nil {
		t.Fatal("the dataset migrated without its lost day")
	}
	must(0, m.BeforeLoad(t.Context(), w.dataset(), day.Range{First: 29, Last: 29}, true))
	w.applyCommitted()
	w.check(t, func(version uint64, of day.Day) bool { return blockKey{version, of} == lost })
}
