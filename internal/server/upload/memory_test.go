package upload_test

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"math"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/server/httpapi"
	"ration/internal/server/upload"
	"ration/internal/store/segmentstore"
)

// A memoryStore keeps one dataset in one bucket. It spares a model the real store's copies, and its waits for a tick.
type memoryStore struct {
	files sync.Map
	state atomic.Pointer[bucket.State]
	// applied is the version of the last load in state.
	applied uint64
}

// newMemoryCluster returns one node with a real catalog and HTTP server, and the dataset members.
func newMemoryCluster(t *testing.T, declared string) (*cluster, *memoryStore) {
	c, store := &cluster{T: t, catalogs: catalogtest.New(t, 1, 1, 1)}, new(memoryStore)
	store.state.Store(bucket.Empty(bucket.Range{Last: math.MaxUint64}))
	own := c.catalogs.Catalog(1)
	server := httptest.NewServer(httpapi.New(httpapi.Config{
		Admission: admissiontest.New(2), Catalog: own, Segments: store, LoadQueue: upload.NewQueue(1, c.catalogs.Transport(1), own),
		Accounts: openLedger{}, Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(server.Close)
	parsed, err := schema.ParseDataset([]byte(declared))
	c.check(err)
	_, err = own.CreateDataset(t.Context(), "admin", parsed, budget.DefaultSettings())
	c.check(err)
	c.shareIDs(parsed.Name)
	c.client, err = client.New(client.Config{URLs: []string{server.URL}, Token: c.catalogs.AdminToken})
	c.check(err)
	return c, store
}

func (m *memoryStore) Read(name bucket.Name) ([]byte, error) {
	data, _ := m.files.Load(name)
	return data.([]byte), nil
}

func (m *memoryStore) Write(data []byte) (bucket.Name, error) {
	name := sha256.Sum256(data)
	m.files.Store(name, data)
	return name, nil
}

func (m *memoryStore) Put(_ context.Context, _ *catalog.Dataset, _ catalog.Load, parcel catalog.Parcel, data []byte) (_ catalog.Parcel, err error) {
	parcel.SizeBytes = int64(len(data))
	parcel.Name, err = m.Write(data)
	return parcel, err
}

func (m *memoryStore) ReadParcel(_ context.Context, _ *catalog.Dataset, _ catalog.Load, parcel catalog.Parcel) ([]byte, error) {
	return m.Read(parcel.Name)
}

func forBucket(dataset *catalog.Dataset, load catalog.Load) bucket.Load {
	applied := bucket.Load{
		Table: dataset.Schema.Tables[load.Table], Days: load.Days, Source: load.Source, Kind: load.Kind, Rules: load.Rules, Seed: load.Seed, Stamp: load.ID,
		Revisions: dataset.RevisionsUpTo(dataset.Revision), Reread: func(of day.Day) []int { return dataset.RereadColumns(load.Table, of) },
	}
	if dataset.Aliases != nil {
		applied.WasMerged, applied.Ranks = dataset.Aliases.IsKept, dataset.Aliases.Ranks()
	}
	for _, parcel := range load.Parcels {
		applied.Parcels = append(applied.Parcels, bucket.Parcel{Name: parcel.Name, Days: parcel.Days})
	}
	return applied
}

func (m *memoryStore) Try(_ context.Context, dataset *catalog.Dataset, load catalog.Load) (_ []segmentstore.Trial, err error) {
	state, applied := m.state.Load(), forBucket(dataset, load)
	trial := segmentstore.Trial{Hashes: state.Hashes()}
	if _, trial.Tallies, err = state.Try(applied, m); err == nil {
		trial.Unreached, err = state.FindUnreached(applied, trial.Tallies, m)
	}
	if err == nil {
		trial.KeyTwice, err = state.FindKeyTwice(applied, m)
	}
	return []segmentstore.Trial{trial}, err
}

func (m *memoryStore) LookUp(_ context.Context, dataset *catalog.Dataset, asked bucket.Lookup) ([]bucket.Findings, error) {
	found, err := m.state.Load().LookUp(dataset.Schema, asked, m)
	return []bucket.Findings{found}, err
}

// catchUp applies the loads that were committed since the last call. No update may have come after them.
func (m *memoryStore) catchUp(dataset *catalog.Dataset, merges bool) (err error) {
	state := m.state.Load()
	for _, load := range dataset.Loads {
		if load.Version > m.applied && err == nil {
			state, err = state.Apply(forBucket(dataset, load), m)
			m.applied = load.Version
		}
	}
	if merges && err == nil {
		state, err = state.Merge(m)
	}
	m.state.Store(state)
	return err
}

// rows returns those of the first table on a day.
func (m *memoryStore) rows(c *cluster, of day.Day) segment.Rows {
	parts, err := m.state.Load().Segments(0, day.Range{First: of, Last: of})
	if c.check(err); len(parts) == 0 {
		return segment.Rows{}
	}
	built, err := parts[0].Build(m)
	c.check(err)
	rows, err := built.Rows(of)
	c.check(err)
	return rows
}

func (*memoryStore) BeginStep(uint32, uint64) func()                               { return func() {} }
func (*memoryStore) Confirm(context.Context, *catalog.Dataset, catalog.Load) error { return nil }
func (*memoryStore) GiveUpLostFiles(context.Context, uint32, catalog.Load) error   { return nil }
func (*memoryStore) ConfirmFiles(context.Context, uint32) error                    { return nil }
func (*memoryStore) Purge(context.Context, uint32) apitypes.Erasure                { return apitypes.Erasure{} }
func (*memoryStore) Discard(*catalog.Dataset, catalog.Load)                        {}
