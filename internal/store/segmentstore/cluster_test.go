package segmentstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/admission"
	"ration/internal/admission/admissiontest"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/store/scanning"
	"ration/internal/vault"
)

// A cluster runs real stores in virtual time, on a simulated network and simulated disks.
// Its catalog is a list of real views, which each node hears of after a delay.
type cluster struct {
	statedSize schema.Size
	dayLimit   string // ends the schema's unit
	hasLanes   bool   // and so its programs run in them
	// isCompact gives the dataset a second table, and so one bucket, and has its loads pack their segments.
	isCompact        bool
	t                *testing.T
	release          catalog.Release // if not the present one
	limits           limits
	memoryBytes      int64
	mostTravelMillis int              // of a message, if not the usual
	onlyLarge        transport.NodeID // if set, all other nodes have 1 GiB
	vault            *vault.Memory
	vaultIsAway      atomic.Bool // as the nodes' checks of it say
	logger           *slog.Logger
	isFenced         atomic.Bool // as by a restore, so that nothing is shipped
	spared           atomic.Uint32
	lagging          atomic.Uint32 // a node that hears of no change to the catalog
	regaining        atomic.Uint32 // a node that has a lost history with all of its files
	scanCalls        atomic.Int64
	slow             atomic.Uint32 // a node's ID
	running          sync.WaitGroup
	cutLinks         sync.Map // has pairs of nodes, the lower first

	mutex   sync.Mutex
	random  *rand.Rand
	views   []*catalog.View    // by version
	entries []*catalogpb.Entry // that led to each view but the first
	nodes   map[transport.NodeID]*simulatedNode
	refused map[uint64]error // by load
	pins    map[*uint64]bool // the version under which each unfinished job was charged
	// beforeScan, if set, is called on a node before it serves another's scan.
	beforeScan func(context.Context, transport.NodeID)

	model model
}

// A simulatedNode is one run of a node's process. It is its store's Network, Catalog and disk.
type simulatedNode struct {
	*vfs.MemFS
	cluster *cluster
	id      transport.NodeID
	store   *Store
	ctx     context.Context // ends when the process does
	kill    context.CancelFunc
	view    atomic.Pointer[catalog.View]
	servers sync.Map // by kind

	isCutOff, diskHangs, standsBy            atomic.Bool
	writesHang, diskIsFull, diskIsNearlyFull atomic.Bool
	readBytes                                atomic.Int64
	roomBytes                                atomic.Int64 // if set, for all of its files, with no reserve
	readNanoseconds                          atomic.Int64 // that each read takes
	folderHangs                              atomic.Bool
	systemCalls                              atomic.Int64 // under way
	prefetchedBytes                          atomic.Int64
	watcher                                  func(*catalog.View)
	onChange                                 atomic.Pointer[func(transport.NodeID, bool)]
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// simulate runs a test on a cluster with one dataset.
func simulate(t *testing.T, nodes, replicas int, test func(*cluster), options ...func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{
			t: t, limits: standardLimits, memoryBytes: 1 << 30, vault: vault.NewMemory(), random: rand.New(rand.NewPCG(1, 1)),
			views: []*catalog.View{{}}, nodes: map[transport.NodeID]*simulatedNode{}, refused: map[uint64]error{}, pins: map[*uint64]bool{},
		}
		c.limits.showsBuildTime = true
		for _, option := range options {
			option(c)
		}
		var founders []catalog.Node
		for id := range transport.NodeID(nodes) {
			founders = append(founders, catalog.Node{ID: id + 1, PeerAddress: fmt.Sprint(id)})
		}
		founding, _, err := catalog.Found(founders, 1, replicas)
		c.must(err)
		founding.Release = cmp.Or(uint32(c.release), founding.Release)
		c.must(c.commit(founding))
		limits := `cap: {rho: 1}, unit: {column: patient, rows_per_day: 64` + c.dayLimit + `}`
		if c.hasLanes { // under which slabs are small, and no row is dropped
			limits = `cap: {rho: 1000}, unit: {column: patient, rows_per_day: 16, days_per_year: 365}`
		}
		declared := must(schema.Parse([]byte(`{name: visits, ` + limits + `,
  day: {column: date, zone: UTC}, columns: {value: {type: integer, min: 0, max: 6}}}`)))
		packed := schema.Of(declared).Pack()
		if packed.Size = c.statedSize; c.isCompact {
			packed.Tables = []schema.PackedTable{{Name: "calls", RowsPerDay: 1, Day: declared.Day}}
		}
		c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: &catalogpb.CreateDataset{
			SchemaJson: must(json.Marshal(packed)), OnSegments: true, HasShapes: true,
		}}}))
		for _, founder := range founders {
			c.start(founder.ID, vfs.NewCrashableMem(), c.view())
		}
		defer func() {
			for _, id := range c.ids() {
				c.stop(id)
			}
			c.running.Wait()
			time.Sleep(time.Minute) // for the calls that were given up
		}()
		test(c)
	})
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) draw(below int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.IntN(below)
}

func (c *cluster) view() *catalog.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.views[len(c.views)-1]
}

func (c *cluster) dataset() *catalog.Dataset { return c.view().DatasetByID(1) }

func (c *cluster) placement() *placement {
	return newPlacement(c.view(), groupsOf(c.view(), c.dataset()))
}

func (c *cluster) node(id transport.NodeID) *simulatedNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[id]
}

func (c *cluster) ids() (ids []transport.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id := range transport.NodeID(len(c.nodes)) {
		ids = append(ids, id+1)
	}
	return ids
}

func (c *cluster) commit(entry *catalogpb.Entry) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.refused[entry.GetCommitLoad().GetLoadId()]; err != nil {
		return err
	}
	next, err := c.views[len(c.views)-1].Apply(entry)
	if err == nil {
		c.views, c.entries = append(c.views, next), append(c.entries, entry)
	}
	return err
}

// arrange adds a node or changes its state, and may raise the replicas.
func (c *cluster) arrange(id transport.NodeID, state catalog.NodeState, replicas uint32) {
	c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: &catalogpb.Arrange{
		BaseVersion: c.view().Arranged, Nodes: []*catalogpb.Node{{Id: uint32(id), State: uint32(state)}}, Replicas: replicas,
	}}}))
	if c.node(id) == nil {
		c.start(id, vfs.NewCrashableMem(), c.view())
	}
}

func (c *cluster) attachVault() {
	c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AttachVault{AttachVault: catalog.Attachment("memory:", "id", catalog.Allowance{})}}))
}

// start runs a node on a disk, whose copy of the catalog may be old.
func (c *cluster) start(id transport.NodeID, disk *vfs.MemFS, view *catalog.View) {
	n := &simulatedNode{MemFS: disk, cluster: c, id: id}
	n.ctx, n.kill = context.WithCancel(context.Background())
	n.view.Store(view)
	shared := admissiontest.New(2)
	if c.onlyLarge != 0 && id != c.onlyLarge {
		shared = admission.New(admission.Config{Cores: 2, Processors: 2, MemoryBytes: 1 << 30, Descriptors: 1 << 16})
	}
	n.store = must(open(Config{
		Disk: n, Dir: "/blocks", Network: n, Catalog: n, Vault: vaultLink{c.vault, &c.vaultIsAway}, Logger: cmp.Or(c.logger, slog.New(slog.DiscardHandler)), OldestPin: c.oldestPin,
		Leads:     func() bool { return slices.IndexFunc(c.ids(), n.Up) == int(id)-1 },
		Spared:    func(node transport.NodeID) bool { return uint32(node) == c.spared.Load() },
		Admission: shared, Memory: scanning.NewMemory(c.memoryBytes),
	}, c.limits))
	c.mutex.Lock()
	c.nodes[id] = n
	c.mutex.Unlock()
	c.running.Go(n.followCatalog)
	c.announce(id)
}

// stop cuts a node's power, and returns what is left on its disk.
func (c *cluster) stop(id transport.NodeID) *vfs.MemFS {
	n := c.node(id)
	n.kill()
	disk := n.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.draw(2), RNG: rand.New(rand.NewPCG(uint64(c.draw(1000)), 0))})
	c.announce(id)
	n.store.Close()
	return disk
}

func (c *cluster) cutOff(id transport.NodeID, isCutOff bool) {
	c.node(id).isCutOff.Store(isCutOff)
	c.announce(id)
}

func (c *cluster) announce(changed transport.NodeID) {
	for _, id := range c.ids() {
		n := c.node(id)
		(*n.onChange.Load())(changed, n.Up(changed))
	}
}

func (c *cluster) oldestPin(context.Context, *catalog.Dataset, day.Range) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := uint64(len(c.views) - 1)
	for pin := range c.pins {
		oldest = min(oldest, *pin)
	}
	return oldest, nil
}

// charge returns the newest loads, whose rows stay until the job has finished.
func (c *cluster) charge() (pinned *catalog.View, finish func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pinned = c.views[len(c.views)-1]
	pin := new(pinned.Version)
	c.pins[pin] = true
	return pinned, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.pins, pin)
	}
}

func (c *cluster) eventually(what string, isSo func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !isSo(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("it never happened that " + what)
		}
	}
}

// settle waits until all loads are merged, and each node has just the files that belong on it.
func (c *cluster) settle() {
	c.t.Helper()
	c.eventually("the cluster settled", func() bool {
		view, dataset := c.view(), c.dataset()
		return dataset.Storage.Oldest.Version == headOf(dataset).version && !slices.ContainsFunc(c.ids(), func(id transport.NodeID) bool {
			s := c.node(id).store
			status, wanted := s.Status(), s.steering.Load().wanted
			isWrong := func(held *fileCopy) bool {
				mayCommit := held.key.kind == parcelFile && !slices.ContainsFunc(dataset.Loads, func(load catalog.Load) bool { return load.ID == held.key.owner })
				return !mayCommit && (!wanted[held.key] || !s.localFiles.isSound(held))
			}
			copies := s.localFiles.list()
			return status.Version < max(view.Arranged, dataset.Storage.Changed) || status.Missing+status.Surplus > 0 || s.doubts.count.Load() > 0 ||
				len(those(copies, func(held *fileCopy) bool { return wanted[held.key] })) != len(wanted) ||
				len(must(c.node(id).List("/blocks"))) != len(copies) || slices.ContainsFunc(copies, isWrong)
		})
	})
}

func (n *simulatedNode) isConnected() bool {
	return n != nil && n.ctx.Err() == nil && !n.isCutOff.Load()
}

func (n *simulatedNode) Self() transport.NodeID { return n.id }

func (n *simulatedNode) Slow(id transport.NodeID) bool { return n.cluster.slow.Load() == uint32(id) }

func (n *simulatedNode) Up(other transport.NodeID) bool {
	return other == n.id || n.reaches(n.cluster.node(other))
}

func (n *simulatedNode) reaches(peer *simulatedNode) bool {
	if !n.isConnected() || !peer.isConnected() {
		return false
	}
	_, isCut := n.cluster.cutLinks.Load([2]transport.NodeID{min(n.id, peer.id), max(n.id, peer.id)})
	return !isCut
}

func (n *simulatedNode) OnChange(watcher func(transport.NodeID, bool)) { n.onChange.Store(&watcher) }

type server = func(context.Context, transport.NodeID, []byte) ([]byte, error)

func (n *simulatedNode) Serve(kind transport.Kind, serve server) { n.servers.Store(kind, serve) }

func (n *simulatedNode) CallWithin(ctx context.Context, limit time.Duration, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return n.Call(ctx, to, kind, payload)
}

// Call loses the reply if either end has failed meanwhile, though the call was carried out.
func (n *simulatedNode) Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) (reply []byte, err error) {
	c, peer := n.cluster, n
	if to != n.id {
		peer = c.node(to)
	}
	travels := func() bool {
		return sleep(ctx, time.Duration(1+c.draw(cmp.Or(c.mostTravelMillis, 20)))*time.Millisecond) == nil && n.ctx.Err() == nil && (peer == n || n.reaches(peer))
	}
	if kind == transport.BucketScan {
		c.scanCalls.Add(1)
	}
	if !travels() {
		return nil, transport.ErrUnreachable
	}
	serving, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(peer.ctx, cancel)()
	if kind == transport.BucketScan && c.beforeScan != nil && len(payload) > len("only progress") {
		c.beforeScan(serving, to)
	}
	if peer.standsBy.Load() && peer != n {
		return nil, transport.RemoteError("the node serves nothing yet")
	}
	serve, _ := peer.servers.Load(kind)
	var served []byte
	ended := make(chan error, 1)
	go func() {
		var failure error
		served, failure = serve.(server)(serving, n.id, payload)
		ended <- failure
	}()
	select {
	case <-ctx.Done(): // the caller leaves a server whose disk hangs
		return nil, transport.ErrUnreachable
	case err = <-ended:
	}
	if kind == transport.BucketFile && int64(len(served)) > 2*c.limits.pieceBytes {
		err = errors.New("the reply is too large")
	}
	if reply = served; err != nil {
		err = transport.RemoteError(err.Error())
	}
	if !travels() {
		return nil, transport.ErrUnreachable
	}
	return reply, err
}

func (n *simulatedNode) followCatalog() {
	for sleep(n.ctx, time.Duration(20+n.cluster.draw(300))*time.Millisecond) == nil {
		if newest := n.cluster.view(); n.isConnected() && uint32(n.id) != n.cluster.lagging.Load() && n.view.Swap(newest) != newest {
			n.watcher(newest)
		}
	}
}

func (n *simulatedNode) View() *catalog.View               { return n.view.Load() }
func (n *simulatedNode) Watch(watcher func(*catalog.View)) { n.watcher = watcher }

func (n *simulatedNode) Await(ctx context.Context, version uint64) (err error) {
	for n.View().Version < version && err == nil {
		if err = sleep(ctx, 20*time.Millisecond); !n.isConnected() {
			return transport.ErrUnreachable
		}
	}
	return err
}

func (n *simulatedNode) Age() time.Duration {
	if n.View() != n.cluster.view() {
		return standardLimits.lease
	}
	return 0
}

func (n *simulatedNode) MayRegain(context.Context, uint32, func(context.Context, *catalog.Dataset) bool) bool {
	return uint32(n.id) == n.cluster.regaining.Load()
}

func (n *simulatedNode) ConfirmShipped(context.Context) (uint64, error) {
	if n.cluster.isFenced.Load() {
		return 0, errors.New("fenced")
	}
	return n.View().Version, nil
}

// CommitStorage is slow, and goes on if its proposer dies. So faults can come between a checkpoint's files and its commit.
func (n *simulatedNode) CommitStorage(ctx context.Context, dataset *catalog.Dataset, next catalog.Storage, counted uint64) error {
	if !n.isConnected() {
		return transport.ErrUnreachable
	}
	outcome := make(chan error, 1)
	n.cluster.running.Go(func() {
		time.Sleep(commitTime)
		outcome <- n.cluster.commit(catalog.StorageEntry(dataset, next, counted))
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-outcome:
		return errors.Join(err, n.Await(ctx, n.cluster.view().Version))
	}
}

const commitTime = 2 * time.Second

func (n *simulatedNode) RefuseLoad(_ context.Context, _, _ string, load catalog.Load, why *catalog.Error) (uint64, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if committed := c.views[len(c.views)-1].DatasetByID(1).LoadOf(load.ID, load.Days.First); committed != nil {
		return committed.Version, nil
	}
	c.refused[load.ID] = why
	return 0, why
}

func (n *simulatedNode) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	n.awaitFolder()
	file, err := n.MemFS.Open(name, options...)
	return simulatedFile{file, n}, err
}

type simulatedFile struct {
	vfs.File
	node *simulatedNode
}

func (f simulatedFile) ReadAt(data []byte, offset int64) (int, error) {
	for f.node.diskHangs.Load() && sleep(f.node.ctx, time.Second) == nil {
	}
	time.Sleep(time.Duration(f.node.readNanoseconds.Load()))
	f.node.readBytes.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}

func (f simulatedFile) Prefetch(_, length int64) error {
	f.node.prefetchedBytes.Add(length)
	return nil
}

// damage inverts every 64th byte in the second half of a file.
func (n *simulatedNode) damage(held *fileCopy) {
	path := n.store.localFiles.path(held.key)
	if _, err := n.Stat(path); err != nil {
		return // it has just been deleted
	}
	file := must(n.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	data := must(io.ReadAll(file))
	for i := len(data) / 2; i < len(data); i += 64 {
		data[i] ^= 0xff
	}
	must(file.WriteAt(data, 0))
}
