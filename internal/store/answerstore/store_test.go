package answerstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/durable"
	"ration/internal/format"
	"ration/internal/vault"
)

const testDir = "/data/answers"

var testLimits = limits{round: 100 * time.Millisecond, retry: 20 * time.Millisecond, scrub: time.Hour, hung: time.Hour, segmentBytes: 64 << 10, stripeRun: 1}

// cluster is a set of stores over real sockets, with disks that can lose power.
// Node 1 decides the catalog, so tests leave it connected.
type cluster struct {
	*catalogtest.Cluster
	vault   *vault.Memory
	t       *testing.T
	limits  limits
	stores  map[transport.NodeID]*Store
	disks   map[transport.NodeID]*vfs.MemFS
	full    map[transport.NodeID]*atomic.Bool
	alarms  map[transport.NodeID]*atomic.Int64 // how often a node changed its mind about a peer that was never cut off
	answers map[Key][]byte                     // all that were confirmed
	everCut sync.Map                           // the nodes that the test has isolated or silenced
}

func newCluster(t *testing.T, nodes, replicas int) *cluster {
	t.Parallel()
	c := &cluster{
		Cluster: catalogtest.New(t, nodes, 1, replicas), vault: vault.NewMemory(), t: t, limits: testLimits, answers: map[Key][]byte{},
		stores: map[transport.NodeID]*Store{}, disks: map[transport.NodeID]*vfs.MemFS{}, full: map[transport.NodeID]*atomic.Bool{},
		alarms: map[transport.NodeID]*atomic.Int64{},
	}
	for node := range transport.NodeID(nodes) {
		c.full[node+1], c.alarms[node+1] = new(atomic.Bool), new(atomic.Int64)
		c.Transport(node + 1).OnChange(func(peer transport.NodeID, _ bool) {
			if _, cut := c.everCut.Load(peer); !cut {
				c.alarms[node+1].Add(1)
			}
		})
		c.open(node+1, emptyDisk(t))
	}
	return c
}

func emptyDisk(t testing.TB) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	must(t, errors.Join(disk.MkdirAll("/data", 0o700), durable.SyncFolder(disk, "/")))
	return disk
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open starts a node's store on a disk, in place of any that is running.
func (c *cluster) open(node transport.NodeID, disk *vfs.MemFS) {
	if old := c.stores[node]; old != nil {
		old.Close()
	}
	full := c.full[node]
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
	store, err := open(Config{
		Vault: c.vault,
		Cores: admission.NewCores(4), Dir: testDir, FS: fs, Transport: c.Transport(node), Catalog: c.Catalog(node), Logger: slog.New(slog.DiscardHandler),
	}, c.limits)
	must(c.t, err)
	c.t.Cleanup(store.Close)
	c.stores[node], c.disks[node] = store, disk
	c.eventually("the store is open", func() bool {
		return full.Load() || store.withShelf(func(*shelf) error { return nil }) == nil
	})
}

// synced returns what a power cut would leave of a node's disk.
func (c *cluster) synced(node transport.NodeID) *vfs.MemFS {
	return c.disks[node].CrashClone(vfs.CrashCloneCfg{})
}

// testAnswer is a table of noisy counts of about that size, charged at a time
// that may be the same as its neighbours' or years from it.
func testAnswer(random *rand.Rand, size int) (Key, []byte) {
	answer := []byte(`{"rows":[`)
	for len(answer) < size {
		answer = fmt.Appendf(answer, `["region %d",%d,%.1f],`, len(answer), random.IntN(1e6), random.Float64()*100)
	}
	return Key{Millis: 1_800_000_000_000 + random.Int64N(1<<random.IntN(37)), SHA256: sha256.Sum256(answer)}, answer
}

func (c *cluster) isolate(node transport.NodeID, isolated bool) {
	c.everCut.Store(node, true)
	c.Network.Isolate(node, isolated)
}

func (c *cluster) silence(node transport.NodeID, silenced bool) {
	c.everCut.Store(node, true)
	c.Network.Silence(node, silenced)
}

// despiteFalseAlarms repeats a call only if it was unavailable while its node took a sound
// peer for down, as happens on a starved machine. Any other failure counts at the first try.
func (c *cluster) despiteFalseAlarms(node transport.NodeID, call func() error) error {
	isFalselyDown := func(peer transport.NodeID) bool {
		_, cut := c.everCut.Load(peer)
		return !cut && !c.Transport(node).Up(peer)
	}
	peers := slices.Collect(maps.Keys(c.alarms))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		alarms, alarmed := c.alarms[node].Load(), slices.ContainsFunc(peers, isFalselyDown)
		err := call()
		alarmed = alarmed || slices.ContainsFunc(peers, isFalselyDown) || c.alarms[node].Load() != alarms
		if !errors.Is(err, ErrUnavailable) || !alarmed || time.Now().After(deadline) {
			return err
		}
	}
}

// putOne repeats a write under the same stripe, so that a failed one leaves no spare copy to count.
func (c *cluster) putOne(node transport.NodeID, key Key, answer []byte) (stored Key, size int, err error) {
	key.Stripe = 1 + c.stores[node].nextStripe()
	err = c.despiteFalseAlarms(node, func() error {
		outcome, err := c.stores[node].putUnder(c.t.Context(), key, answer)
		stored, size = outcome.Key, outcome.Bytes
		return err
	})
	return stored, size, err
}

// put stores new answers through a node, many at once.
func (c *cluster) put(node transport.NodeID, count int) {
	c.t.Helper()
	random := rand.New(rand.NewPCG(uint64(len(c.answers)), 1))
	var puts sync.WaitGroup
	var mutex sync.Mutex
	for range count {
		key, answer := testAnswer(random, 100<<random.IntN(5))
		puts.Go(func() {
			stored, _, err := c.putOne(node, key, answer)
			if err != nil {
				c.t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			c.answers[stored] = answer
		})
	}
	puts.Wait()
}

func (c *cluster) getAll(node transport.NodeID) {
	c.t.Helper()
	for key, want := range c.answers {
		var got []byte
		err := c.despiteFalseAlarms(node, func() (err error) {
			got, err = c.stores[node].Get(c.t.Context(), key)
			return err
		})
		if err != nil || !bytes.Equal(got, want) {
			c.t.Fatalf("through node %d, got %d bytes of %d: %v", node, len(got), len(want), err)
		}
	}
}

func (c *cluster) has(node transport.NodeID, key Key) bool {
	return c.stores[node].getFrom(c.t.Context(), node, key, 0).found
}

// intact returns the keys of the confirmed answers that a node can read.
func (c *cluster) intact(node transport.NodeID) map[Key]bool {
	keys := map[Key]bool{}
	must(c.t, c.stores[node].withShelf(func(s *shelf) error {
		v := s.visit()
		defer v.close()
		for _, key := range slices.SortedFunc(maps.Keys(c.answers), func(a, b Key) int { return compareKeys(a.recordKey(), b.recordKey()) }) {
			if r := s.read(v, key.recordKey()); r != nil {
				_, err := r.answer(key)
				keys[key] = err == nil
			}
		}
		return nil
	}))
	return keys
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for node, store := range c.stores {
				c.t.Logf("node %d: %+v", node, store.Status())
			}
			c.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// awaitStragglers waits for the writes that Put did not need. Until they land, a node can gain a copy at any moment.
func (c *cluster) awaitStragglers() {
	c.t.Helper()
	for _, store := range c.stores {
		c.eventually("no write is on its way", func() bool { return store.sending.Load() == 0 })
	}
}

// settle waits until each node but the excepted ones has just the answers that it keeps, and says so.
func (c *cluster) settle(except ...transport.NodeID) {
	c.t.Helper()
	c.awaitStragglers()
	l := Layout(c.Catalog(1).View())
	for node, store := range c.stores {
		if slices.Contains(except, node) {
			continue
		}
		keeps := func(key Key) bool { return slices.Contains(l.Keepers(key.recordKey().stripe()), node) }
		want := Status{}
		for key := range c.answers {
			if keeps(key) {
				want.Answers++
			}
		}
		c.eventually(fmt.Sprintf("node %d has its %d answers", node, want.Answers), func() bool {
			checked, got := store.Scrubbed(), store.Status()
			want.Version = max(got.Version, l.Arranged)
			return checked && got == want
		})
		intact := c.intact(node)
		for key := range c.answers {
			if intact[key] != keeps(key) {
				c.t.Fatalf("node %d reports all well, and has an answer: %v; keeps it: %v", node, intact[key], keeps(key))
			}
		}
	}
}

func (c *cluster) setState(state catalog.NodeState, nodes ...transport.NodeID) {
	_, err := c.Catalog(1).Arrange(c.t.Context(), "admin", func(all []catalog.Node) ([]catalog.Node, error) {
		for _, node := range nodes {
			all[node-1].State = state
		}
		return all, nil
	})
	must(c.t, err)
}

func (c *cluster) segmentBytes(node transport.NodeID) (total int64) {
	files := &segments{fs: c.disks[node], dir: testDir}
	numbers, _ := files.list()
	for _, number := range numbers {
		if info, err := files.fs.Stat(files.path(number)); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestAnswersAreSpreadAndReadThroughAnyNode(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.put(1, 300)
	for node := range c.stores {
		c.getAll(node)
	}
	c.settle()
	if _, err := c.stores[2].Get(t.Context(), Key{Millis: 1}); err == nil {
		t.Error("an answer that was never stored was found")
	}
}

func TestAnAnswerIsLostOnlyWhenEveryNodeDeniesIt(t *testing.T) {
	c := newCluster(t, 5, 3)
	get := func() error {
		_, err := c.stores[2].Get(t.Context(), Key{Millis: 1})
		return err
	}
	c.isolate(5, true)
	if err := get(); !errors.Is(err, ErrUnavailable) {
		t.Errorf("with a node cut off, got %v", err)
	}
	c.isolate(5, false)
	c.eventually("the answer is known to be lost", func() bool { return errors.Is(get(), ErrLost) })
}

func TestARunOfAnswersSharesItsKeepers(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.limits.stripeRun = 100
	c.open(1, c.disks[1])
	c.put(1, 300)
	used := map[uint16]bool{}
	for key := range c.answers {
		used[key.Stripe] = true
	}
	if puts := c.stores[1].puts.Load(); uint64(len(used)) > (puts+99)/100 || len(used) < 2 || used[0] {
		t.Errorf("%d answers went to the stripes %v", puts, used)
	}
	c.getAll(4)
}

func TestAnAnswerThatWasStripedByItsHashIsFoundAndMoved(t *testing.T) {
	c := newCluster(t, 5, 3)
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		key, answer := testAnswer(random, 100)
		c.answers[key] = answer
		must(t, c.stores[1].accept(t.Context(), newRecord(recordKey{key.Millis, key.SHA256}, answer), 0))
	}
	c.getAll(3)
	c.setState(catalog.Draining, 1)
	c.settle()
}

func TestLargeAnswerIsCompressed(t *testing.T) {
	c := newCluster(t, 3, 3)
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 10<<20)
	key, size, err := c.putOne(1, key, answer)
	must(t, err)
	c.answers[key] = answer
	c.getAll(3)
	c.settle()
	if size > len(answer)/2 || c.segmentBytes(2) != int64(size) {
		t.Errorf("%d bytes were reported as %d, and take %d", len(answer), size, c.segmentBytes(2))
	}
}

func TestConfirmedAnswersSurviveAPowerCutAndALostDisk(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(3, true)
	c.put(1, 500)
	survivor := c.synced(2)
	c.open(1, emptyDisk(t))
	c.open(2, survivor)
	c.getAll(1)
	c.isolate(3, false)
	c.settle()
}

func TestPutNeedsAMajority(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(2, true)
	c.full[3].Store(true)
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 100)
	if _, _, err := c.stores[1].Put(t.Context(), key.Millis, key.SHA256, answer); !errors.Is(err, ErrUnavailable) {
		t.Errorf("with one working node, Put gave %v", err)
	}
}

func TestOthersStandInForKeepersThatAreSilentOrFull(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.settle()
	c.silence(2, true)
	c.silence(3, true)
	c.full[4].Store(true)
	c.put(1, 200)
	c.getAll(5)
	c.silence(2, false)
	c.silence(3, false)
	c.eventually("node 4 says why it lacks answers", func() bool { return errors.Is(c.stores[4].Status().Fault, syscall.ENOSPC) })
	c.open(4, c.synced(4))
	c.eventually("node 4 says so after a restart", func() bool { return errors.Is(c.stores[4].Status().Fault, syscall.ENOSPC) })
	c.full[4].Store(false)
	c.settle()
}

func TestALoneNodeSaysThatItsDiskIsFullUntilItIsNot(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 1)
	c.settle()
	c.full[1].Store(true)
	key, answer := testAnswer(rand.New(rand.NewPCG(7, 7)), 100)
	if _, _, err := c.stores[1].Put(t.Context(), key.Millis, key.SHA256, answer); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("on a full disk, Put gave %v", err)
	}
	c.eventually("the node says why", func() bool { return errors.Is(c.stores[1].Status().Fault, syscall.ENOSPC) })
	for range 3 {
		last := c.stores[1].report.Load()
		c.eventually("another round ends", func() bool { return c.stores[1].report.Load() != last })
		if c.stores[1].Status().Fault == nil {
			t.Fatal("the fault was forgotten while the disk was full")
		}
	}
	c.full[1].Store(false)
	c.eventually("the fault ends with no further Put", func() bool { return c.stores[1].Status().Fault == nil })
}

func TestAStandInReportsItsCopyOnceItHasConfirmedIt(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.settle()
	l, random := Layout(c.Catalog(1).View()), rand.New(rand.NewPCG(1, 1))
	key, answer := testAnswer(random, 100)
	for slices.Contains(l.Keepers(key.recordKey().stripe()), 4) {
		key, answer = testAnswer(random, 100)
	}
	c.isolate(4, true) // so that it can hand nothing over
	must(t, c.stores[4].accept(t.Context(), newRecord(key.recordKey(), answer), 0))
	if status := c.stores[4].Status(); status.Surplus == 0 {
		t.Errorf("the node with the only copy reports %+v", status)
	}
	stored := time.Now()
	for range 2 {
		last := c.stores[4].report.Load()
		c.eventually("another round", func() bool { return c.stores[4].report.Load() != last })
	}
	if c.stores[4].HandedOver().After(stored) {
		t.Error("that copy counts as handed over")
	}
	c.isolate(4, false)
	c.eventually("it is handed over", func() bool { return c.stores[4].HandedOver().After(stored) })
}

func TestAReadThatFindsNoCopyIsCountedAndLogged(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 1)
	c.getAll(1)
	var log bytes.Buffer
	config := c.stores[1].config
	config.FS, config.Logger = emptyDisk(t), slog.New(slog.NewTextHandler(&log, nil))
	c.stores[1].Close()
	emptied, err := Open(config)
	must(t, err)
	for key := range c.answers {
		_, err = emptied.Get(t.Context(), key)
	}
	emptied.Close()
	if !errors.Is(err, ErrLost) || emptied.FailedReads() != 1 || c.stores[1].FailedReads() != 0 ||
		!bytes.Contains(log.Bytes(), []byte("no reachable node has a copy")) {
		t.Errorf("got %v, a count of %d and the log %q", err, emptied.FailedReads(), &log)
	}
}

func TestNewerFormatIsLeftAlone(t *testing.T) {
	for _, marker := range []string{"format.2", "index/marker.format-version.000099.099"} {
		t.Run(marker, func(t *testing.T) {
			c := newCluster(t, 1, 1)
			c.put(1, 10)
			c.stores[1].Close()
			disk := c.disks[1]
			file, err := disk.Create(testDir+"/"+marker, vfs.WriteCategoryUnspecified)
			must(t, errors.Join(err, file.Close()))
			before := disk.String()
			_, err = Open(Config{Cores: admission.NewCores(4), Dir: testDir, FS: disk, Transport: c.Transport(1), Catalog: c.Catalog(1)})
			if !errors.Is(err, format.ErrNewer) || disk.String() != before {
				t.Fatalf("%v\n%s\n%s", err, before, disk)
			}
			must(t, disk.Remove(testDir+"/"+marker))
			c.open(1, disk)
			c.getAll(1)
		})
	}
}
