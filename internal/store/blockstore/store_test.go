package blockstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/admission/admissiontest"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/store/scanning"
)

var (
	// allDays covers four stripes, on both sides of 1970.
	allDays    = day.Range{First: -40, Last: 299}
	testLimits = limits{round: 100 * time.Millisecond, scrubAge: time.Hour, lease: time.Hour, stuck: time.Hour, stalled: time.Hour, learning: time.Minute, entriesPerPortion: entriesPerPortion}
)

// cluster is a set of stores over real sockets and disks, with one dataset.
// Node 1 decides the catalog, so tests leave it running.
type cluster struct {
	*catalogtest.Cluster
	t           testing.TB
	limits      limits
	memoryBytes int64
	cores       int
	spared      func(transport.NodeID) bool
	stores      map[transport.NodeID]*Store

	pin       atomic.Pointer[func(day.Range) (uint64, error)] // nil keeps every superseded block
	pinsAsked atomic.Int64
}

func testSchema(t testing.TB) *schema.Schema {
	parsed, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1},
  day: {column: date, zone: UTC}, columns: {load: {type: integer, min: 0, max: 100}}}`))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func newCluster(t *testing.T, nodes, replicas int, options ...func(*cluster)) *cluster {
	t.Parallel()
	return startCluster(t, nodes, replicas, options...)
}

func startCluster(t testing.TB, nodes, replicas int, options ...func(*cluster)) *cluster {
	c := &cluster{Cluster: catalogtest.New(t, nodes, 1, replicas), t: t, limits: testLimits, stores: map[transport.NodeID]*Store{}}
	for _, option := range options {
		option(c)
	}
	if _, err := c.Catalog(1).CreateOnBlocks(t.Context(), "admin", schema.Of(testSchema(t)), budget.DefaultSettings()); err != nil {
		t.Fatal(err)
	}
	for node := range transport.NodeID(nodes) {
		c.open(node + 1)
	}
	return c
}

// open starts a node's store, or restarts it on the same folder.
func (c *cluster) open(node transport.NodeID) {
	if old := c.stores[node]; old != nil {
		old.Close()
	}
	store, err := open(Config{
		Dir: filepath.Join(c.Dir(node), "blocks"), Transport: c.Transport(node), Catalog: c.Catalog(node),
		Logger: slog.New(slog.DiscardHandler), Memory: scanning.NewMemory(cmp.Or(c.memoryBytes, 8<<30)), OldestPin: c.oldestPin, Spared: c.spared,
		Admission: admissiontest.New(cmp.Or(c.cores, runtime.GOMAXPROCS(0))),
	}, c.limits)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(store.Close)
	c.stores[node] = store
}

func (c *cluster) oldestPin(_ context.Context, _ *catalog.Dataset, days day.Range) (uint64, error) {
	c.pinsAsked.Add(1)
	if pin := c.pin.Load(); pin != nil {
		return (*pin)(days)
	}
	return 0, nil
}

func (c *cluster) setPin(pin func(day.Range) (uint64, error)) { c.pin.Store(&pin) }

func (c *cluster) dataset() *catalog.Dataset { return c.Catalog(1).View().Dataset("visits") }

func (c *cluster) placement() *placement { return c.stores[1].placementOf(c.Catalog(1).View()) }

func (c *cluster) key(load uint64, d day.Day) key { return key{c.dataset().ID, d, load} }

// holders returns the nodes that should hold a day's stripe.
func (c *cluster) holders(d day.Day) []transport.NodeID {
	return c.placement().Rankings[c.key(0, d).stripe()][:c.placement().holders]
}

// awayFromNode1 returns an old day of which node 1 holds no copy.
func (c *cluster) awayFromNode1() day.Day {
	for d := allDays.First; ; d++ {
		if !c.placement().wants(1, &catalog.Dataset{Newest: allDays.Last}, c.key(0, d)) {
			return d
		}
	}
}

func rowsOn(d day.Day) int { return 1 + int(d-allDays.First)%7 }

// testBlock has rowsOn(d) rows, each holding the load's number.
func testBlock(t testing.TB, s *schema.Schema, load uint64, rowCount int) []byte {
	rows := column.Rows{Codes: make([][]uint32, 1)}
	for patient := range rowCount {
		rows.Patients, rows.Codes[0] = append(rows.Patients, uint64(patient)), append(rows.Codes[0], uint32(load))
	}
	block, err := column.Build(s, rows)
	if err != nil {
		t.Fatal(err)
	}
	return block
}

func (c *cluster) put(load uint64, days day.Range) error {
	blocks := map[day.Day][]byte{}
	for d := days.First; d <= days.Last; d++ {
		blocks[d] = testBlock(c.t, c.dataset().Schema.Tables[0], load, rowsOn(d))
	}
	return c.stores[1].Put(c.t.Context(), c.dataset(), Draft{ID: load, Days: days}, blocks)
}

func (c *cluster) commit(load uint64, days day.Range) {
	c.t.Helper()
	digests, err := c.stores[1].Confirm(c.t.Context(), c.dataset(), Draft{ID: load, Days: days})
	c.must(err)
	_, err = c.Catalog(1).CommitLoad(c.t.Context(), "admin", "visits", catalog.Load{ID: load, Days: days, Digests: digests}, catalog.LoadBase{})
	c.must(err)
}

func (c *cluster) load(load uint64, days day.Range) {
	c.t.Helper()
	c.must(c.put(load, days))
	c.commit(load, days)
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) setState(state catalog.NodeState, nodes ...transport.NodeID) {
	_, err := c.Catalog(1).Arrange(c.t.Context(), "admin", func(all []catalog.Node) ([]catalog.Node, error) {
		for _, node := range nodes {
			all[node-1].State = state
		}
		return all, nil
	})
	c.must(err)
}

// sumByDay shows how often each day's block was counted, and from which load.
func sumByDay(days day.Range) *column.Scan {
	return &column.Scan{
		Days: days, Keys: []column.Key{{Column: column.DayColumn, Groups: days.Len()}},
		Measures: []column.Measure{{Kind: column.Sum}},
	}
}

// scan scans through a node, and fails the test if it gets a wrong result.
func (c *cluster) scan(node transport.NodeID, dataset *catalog.Dataset, days day.Range) error {
	partial, err := c.stores[node].Scan(c.t.Context(), dataset, sumByDay(days))
	if err != nil {
		return fmt.Errorf("through node %d: %w", node, err)
	}
	keys, _ := currentKeys(dataset, days)
	for i, cell := range partial.Cells(0) {
		if want := keys[i].load * uint64(rowsOn(keys[i].day)); cell.Low != want {
			c.t.Errorf("through node %d, %s sums to %d, want %d", node, keys[i].day, cell.Low, want)
		}
	}
	return nil
}

// eventually gives up once no node has gained or dropped a block for 40 seconds. How fast thousands of files move depends on the disk.
func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	blocks := map[transport.NodeID]int{}
	for moved := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		for node, store := range c.stores {
			if now := store.Status().Blocks; now != blocks[node] {
				blocks[node], moved = now, time.Now()
			}
		}
		if time.Since(moved) > 40*time.Second {
			for node, store := range c.stores {
				down := slices.DeleteFunc(slices.Sorted(maps.Keys(c.stores)), store.transport.Up)
				c.t.Logf("node %d: catalog %d, down %v, %+v", node, store.catalog.View().Version, down, store.Status())
			}
			c.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// settle waits until each node but the excepted one has just the current blocks
// that placement wants there.
func (c *cluster) settle(except transport.NodeID) {
	c.t.Helper()
	keys, _ := currentKeys(c.dataset(), c.dataset().Loads[0].Days)
	for node, store := range c.stores {
		c.eventually(fmt.Sprint("node ", node, " has the right blocks"), func() bool {
			for _, k := range keys {
				if _, absent := store.shelf.find([]key{k}); node != except && c.placement().wants(node, c.dataset(), k) != (len(absent) == 0) {
					return false
				}
			}
			return true
		})
	}
}

func (c *cluster) path(node transport.NodeID, k key) string {
	return filepath.Join(c.stores[node].shelf.dir, k.fileName())
}

func (c *cluster) intact(node transport.NodeID, k key) bool {
	file, _ := os.ReadFile(c.path(node, k))
	_, err := unseal(k, file)
	return err == nil
}

func (c *cluster) corrupt(node transport.NodeID, k key) {
	file, err := os.ReadFile(c.path(node, k))
	c.must(err)
	file[len(file)/2] ^= 1
	c.must(os.WriteFile(c.path(node, k), file, 0o600))
}

func TestRestartFindsEverythingWithoutPeers(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.load(1, allDays)
	leftover := filepath.Join(c.stores[1].shelf.dir, temporaryPrefix+"1")
	c.must(os.WriteFile(leftover, []byte("half a block"), 0o600))
	c.open(1)
	c.must(c.scan(1, c.dataset(), allDays))
	if _, err := os.Stat(leftover); err == nil || c.stores[1].Status().Blocks != allDays.Len() {
		t.Errorf("leftover: %v; status %+v", err, c.stores[1].Status())
	}
}

func TestDrainedOnlyOnceBlocksAreSafe(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.load(1, allDays)
	c.settle(0)
	c.Network.Isolate(3, true)
	c.setState(catalog.Draining, 4)
	c.eventually("node 4 has tried to hand over", func() bool { return c.stores[4].Status().Surplus > 0 })
	if c.stores[4].Drained() || c.stores[2].Drained() {
		t.Fatal("drained while a keeper is away, or while active")
	}
	c.Network.Isolate(3, false)
	c.eventually("node 4 is drained", c.stores[4].Drained)
	c.settle(0)
}

// Drained reports whether this node is out of service and every block that it
// held, and that a job may read, is on all the nodes that now keep it.
func (s *Store) Drained() bool {
	view, last := s.catalog.View(), s.report.Load()
	return !s.placementOf(view).IsActive(s.self) && last.Version >= view.Arranged && last.Surplus == 0
}
