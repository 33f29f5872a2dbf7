package blockstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
)

var threeDays = day.Range{First: -1, Last: 1}

// A cluster has three stores, and a dataset with one load of threeDays. No node has a file yet.
type cluster struct {
	*catalogtest.Cluster
	t       *testing.T
	stores  map[transport.NodeID]*Store
	dataset *catalog.Dataset
}

func fileOf(of day.Day, rows int) []byte {
	file := appendLabel(storedBlock("unsorted", rows), key{1, of, 7})
	return binary.LittleEndian.AppendUint32(file, crc32.Checksum(file, castagnoli))
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	c, table := &cluster{Cluster: catalogtest.New(t, 3, 1, 3), t: t, stores: map[transport.NodeID]*Store{}}, *tables["unsorted"]
	table.Name = "visits"
	must(c.Catalog(1).CreateOnBlocks(t.Context(), "admin", schema.Of(&table), budget.DefaultSettings()))
	load := catalog.Load{ID: 7, Days: threeDays}
	for of := threeDays.First; of <= threeDays.Last; of++ {
		sum := sha256.Sum256(fileOf(of, 100))
		load.Digests += string(sum[:catalog.DigestBytes])
	}
	version := must(c.Catalog(1).CommitLoad(t.Context(), "admin", "visits", load, catalog.LoadBase{}))
	for node := transport.NodeID(1); node <= 3; node++ {
		must(0, c.Catalog(node).Await(t.Context(), version))
		c.stores[node] = New(t.TempDir(), c.Transport(node), c.Catalog(node).View, slog.New(slog.DiscardHandler))
	}
	c.dataset = c.Catalog(1).View().Dataset("visits")
	return c
}

func (c *cluster) put(node transport.NodeID, of day.Day, file []byte) {
	must(0, os.WriteFile(filepath.Join(c.stores[node].folder.dir, key{1, of, 7}.fileName()), file, 0o600))
}

func (c *cluster) wantAbsent(wantLost bool, want ...day.Range) {
	c.t.Helper()
	if absent, areLost := c.stores[1].Absent(c.t.Context(), c.dataset, threeDays); fmt.Sprint(absent) != fmt.Sprint(want) || areLost != wantLost {
		c.t.Fatalf("%v is absent, and lost is %t", absent, areLost)
	}
}

func TestOnlyASoundCopyOfTheCommittedRowsCounts(t *testing.T) {
	c := newCluster(t)
	flipped := fileOf(0, 100)
	flipped[70]++
	for name, file := range map[string][]byte{"a changed bit": flipped, "another day": fileOf(1, 100), "other rows": fileOf(0, 1), "nothing": nil} {
		c.put(1, 0, file)
		c.put(2, 0, file)
		if _, err := c.stores[1].Get(t.Context(), c.dataset, 0); err == nil {
			t.Errorf("a file with %s was taken", name)
		}
		c.wantAbsent(true, threeDays)
	}
	c.put(3, 0, fileOf(0, 100))
	c.wantAbsent(true, day.Range{First: -1, Last: -1}, day.Range{First: 1, Last: 1})
	if rows, err := c.stores[1].Get(t.Context(), c.dataset, 0); err != nil || spell(rows) != spell(rowsOf(tables["unsorted"], 100)) {
		t.Errorf("the third copy gives other rows, or %v", err)
	}
	if must(0, c.stores[2].Sweep()); len(must(os.ReadDir(c.stores[2].folder.dir))) != 1 {
		t.Error("a damaged copy was deleted before the migration")
	}
}

func TestAQuestionToTheNodesOwnHungDiskEnds(t *testing.T) {
	c := newCluster(t)
	path := filepath.Join(c.stores[1].folder.dir, key{1, 0, 7}.fileName())
	must(0, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		_, err := c.stores[1].Get(ctx, c.dataset, 0)
		ended <- err
	}()
	hung := must(os.OpenFile(path, os.O_WRONLY, 0)) // which returns once the read has begun
	defer hung.Close()
	if cancel(); !errors.Is(<-ended, context.Canceled) {
		t.Error("the question has not ended with its context")
	}
}

func TestASilentNodeMayHaveTheLastCopy(t *testing.T) {
	c := newCluster(t)
	c.put(1, -1, fileOf(-1, 100))
	c.put(2, -1, fileOf(-1, 100))
	c.put(1, 0, fileOf(0, 100))
	c.put(3, 1, fileOf(1, 100))
	c.wantAbsent(false)
	needs := func(node transport.NodeID) bool { return c.stores[1].NeedsNode(t.Context(), c.dataset, node) }
	if !needs(1) || needs(2) || !needs(3) {
		t.Error("exactly nodes 1 and 3 have an only copy")
	}
	c.Network.Isolate(3, true)
	if c.wantAbsent(false, day.Range{First: 1, Last: 1}); !needs(3) {
		t.Error("a silent node may go, though no other has one of the days")
	}
	c.put(2, 1, fileOf(1, 100))
	if c.wantAbsent(false); needs(3) {
		t.Error("a silent node may not go, though others have all days")
	}
}
