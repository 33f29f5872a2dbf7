// Package segmentstore keeps each dataset's rows on the cluster's nodes, and runs scans on them.
//
// A dataset's patients are divided into buckets by their hashes, and each bucket has a few nodes that hold its files.
// The catalog names every file that matters. Its checkpoints name a manifest for each bucket, which lists that bucket's
// files, and its later loads name their parcels. These are the live files. They never change, and are named by their hashes.
//
// So the store has no replicated state of its own:
//
//   - put.go makes a load's parcels durable before the load is committed.
//   - states.go applies the loads after a checkpoint, in memory, and again after a restart.
//   - unmerged.go gives scans those loads, at moments that tell nothing of their rows.
//   - checkpoint.go turns those loads into a new checkpoint, and cuts buckets that have grown.
//   - maintain.go fetches the live files that belong on this node, and deletes all others.
//   - gather.go sends a scan to one holder of each bucket, and local.go runs it there. dispatch.go and offer.go choose that of a long one.
//   - lanes.go has slabs built of the buckets that this node holds, and runs programs on those.
//   - totals.go keeps sums of many days in memory, which spare scans those rows.
//   - availability.go knows which files can't be found, so that no job on them is charged. standin.go fetches those from the vault.
//
// Exact results travel only between nodes. A file's name and size come from rows, so they
// are in no error, log line or metric. journal/segment-store.md argues why all this is safe.
package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/scanning"
	"ration/internal/store/slabstore"
	"ration/internal/vault"
)

var (
	// ErrUnavailable means that too few of the nodes that are needed can be reached.
	ErrUnavailable = errors.New("too few data nodes are reachable")
	// ErrIncomplete means that a load must not be committed.
	ErrIncomplete = errors.New("the load is incomplete, so run it again")
)

// Network is what the store needs of a *transport.Transport.
type Network interface {
	Self() transport.NodeID
	Up(transport.NodeID) bool
	Slow(transport.NodeID) bool
	OnChange(func(node transport.NodeID, up bool))
	Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
	CallWithin(ctx context.Context, silence time.Duration, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
	Serve(transport.Kind, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error))
}

// Catalog is what the store needs of a *catalog.Catalog.
type Catalog interface {
	View() *catalog.View
	Watch(func(*catalog.View))
	Await(ctx context.Context, version uint64) error
	Age() time.Duration
	MayRegain(ctx context.Context, dataset uint32, findsAllFiles func(context.Context, *catalog.Dataset) bool) bool
	ConfirmShipped(ctx context.Context) (uint64, error)
	CommitStorage(ctx context.Context, dataset *catalog.Dataset, next catalog.Storage, counted uint64) error
	RefuseLoad(ctx context.Context, actor, dataset string, load catalog.Load, why *catalog.Error) (uint64, error)
}

// Config is what a Store needs. Its clock is package time's, which testing/synctest can replace.
type Config struct {
	Disk    vfs.FS
	Dir     string
	Network Network
	Catalog Catalog
	Vault   vault.Link // is used only once the catalog has a vault
	Logger  *slog.Logger
	// SlackFile is that of slabstore.Config.
	SlackFile string
	// OldestPin returns a version of the catalog. Each job on the days whose answer may still have to be computed,
	// also after a restore, reads its days as they were at that version or a later one.
	OldestPin func(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error)
	// Leads is true on the node that should make checkpoints. If it is true on several, they only waste work.
	Leads func() bool
	// Spared names the nodes that should scan only what no other holder can. It is called for every scan.
	Spared func(transport.NodeID) bool
	// Started, if set, is closed once the rest of the node has started. No slabs are built unasked until then, since that would take half of a small node.
	Started   <-chan struct{}
	Admission *admission.Controller
	Memory    *scanning.Memory // for the columns that scans have read
}

// limits are the same on every node. Only tests change them.
type limits struct {
	round    time.Duration // between rounds of maintenance
	scrubAge time.Duration // before a file is read again
	lease    time.Duration // for which a load that shows no sign of life may still commit
	stuck    time.Duration // before a node whose scans make no progress is given up
	stalled  time.Duration // before a read that makes no progress is given up
	standIn  time.Duration // before a node fetches files that no other within reach has
	longScan time.Duration // is so many times a call's cost that offers add little to an overload

	pieceBytes  int64 // of a file, in one call
	coldHolders int   // that may turn one scan away

	firstClassRows  float64 // about where the first size class ends
	popularRows     float64 // the most that a node copies of the newest days, by the size class
	classesOnShards int     // is how many size classes have copies on their shards' nodes

	showsBuildTime bool // see slabstore.Config
	slabsOnDemand  bool // builds slabs only for a job that needs them
	eagerTotals    bool // builds each total at once, whether or not it pays
}

var standardLimits = limits{
	round: 5 * time.Second, scrubAge: 6 * time.Hour, lease: 6 * time.Hour, stuck: 30 * time.Second, stalled: 4 * time.Second, standIn: 30 * time.Second,
	longScan: 10 * time.Millisecond, pieceBytes: 32 << 20, coldHolders: 2, firstClassRows: 128e6, popularRows: 32e6, classesOnShards: 1,
}

// Store is one node's part of the store. It is safe for concurrent use.
type Store struct {
	common
	localDisk
	vaultFiles
	manifestCache
	availability
	fetcher

	states    states
	totals    totalsCache
	slabs     *slabstore.Store
	questions recentQuestions
	leftovers leftovers
	gathers   gathers
	peers     scanning.Peers
	standings scanning.Standings
	progress  scanning.Progress
	// scansUnderWay counts each of this node's scans until its delay is over.
	scansUnderWay  atomic.Int64
	convoys        *scanning.Convoys
	warmings       chan struct{} // has one for each call of warmForLater that is under way
	refusedByVault sync.Map      // from a dataset's ID to whether this node's last try at its checkpoint failed so

	steering    atomic.Pointer[steering]
	report      atomic.Pointer[Status] // what maintenance last counted
	whole       wholeness              // only maintenance uses it
	fetched     atomic.Uint64
	lackedRoom  atomic.Bool    // for the last merge
	cannotStore rate.Sometimes // limits the log lines about a full disk

	maintenance, applying, checkpointing, laying alarm

	stop  context.CancelFunc
	loops sync.WaitGroup
}

// Open lists the node's files, and starts to serve and maintain them.
func Open(config Config) (*Store, error) { return open(config, standardLimits) }

func open(config Config, limits limits) (*Store, error) {
	cores := config.Admission.Cores.Count()
	s := &Store{
		common:       common{config: config, self: config.Network.Self(), limits: limits, opened: time.Now()},
		localDisk:    localDisk{storing: make(chan struct{}, parallelStores)},
		availability: availability{doubts: doubts{buckets: map[bucketKey]doubt{}}, searching: newAlarm()},
		warmings:     make(chan struct{}, mostWarmings),
		cannotStore:  rate.Sometimes{Interval: time.Minute},
		states:       states{lines: map[lineKey]*line{}, quickWork: make(chan struct{}, cores), longWork: make(chan struct{}, cores)},
		totals:       totalsCache{limitBytes: config.Memory.Limit() / totalsParts, mostBuilders: max(1, cores/builderParts), isEager: limits.eagerTotals, kinds: map[kindKey]*totalKind{}},
		maintenance:  newAlarm(), applying: newAlarm(), checkpointing: newAlarm(), laying: newAlarm(),
	}
	s.linkParts()
	var err error
	if s.localFiles, err = openLocalFiles(config, limits.stalled, s.maintenance); err != nil {
		return nil, fmt.Errorf("opening the store of segments: %w", err)
	}
	s.localFiles.mostLentBytes = max(leastLentBytes, config.Memory.Limit()/lentParts)
	s.usage.Patience = limits.stalled
	s.convoys = scanning.NewConvoys(config.Admission.Cores, &s.progress)
	s.slabs = slabstore.New(slabstore.Config{
		Disk: config.Disk, Dir: config.Dir, CheckRoom: func(sizeBytes int) error { return s.checkRoom(sizeBytes, halfReserve) }, Patience: limits.stalled,
		Admission: config.Admission, Memory: config.Memory, Progress: &s.progress, Logger: config.Logger, ShowsBuildTime: limits.showsBuildTime,
		SlackFile: config.SlackFile,
	})
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.steering.Store(new(steering))
	s.report.Store(new(Status))
	config.Network.Serve(transport.BucketScan, s.serveScan)
	config.Network.Serve(transport.BucketFile, s.serveFile)
	seen := s.view()
	s.suspectAll(seen)
	config.Catalog.Watch(func(view *catalog.View) {
		if view.Arranged != seen.Arranged || !slices.Equal(view.Datasets(), seen.Datasets()) {
			s.maintenance.ring()
			s.applying.ring()
			s.checkpointing.ring()
			s.laying.ring()
			s.searching.ring()
		}
		seen = view
	})
	config.Network.OnChange(func(transport.NodeID, bool) {
		s.doubtSilentHolders()
		s.searching.ring()
	})
	s.repeat(s.maintenance, s.maintain)
	s.repeat(s.applying, s.applyLoads)
	s.repeat(s.searching, s.search)
	s.repeat(s.checkpointing, newCheckpointer(s).step)
	s.repeat(s.laying, func() time.Duration {
		if config.Started != nil {
			select {
			case <-config.Started:
			case <-s.ctx.Done():
				return 0
			}
		}
		return slabKeeper{s}.step()
	})
	s.repeat(nil, s.scrub)
	s.repeat(nil, s.endIdleLoads)
	s.repeat(nil, func() time.Duration {
		s.totals.sweep(s.view())
		return sweepInterval
	})
	s.repeat(nil, func() time.Duration {
		s.localFiles.evict()
		return limits.round
	})
	return s, nil
}

// Close stops maintenance and all writing. Calls from other nodes end with the network.
func (s *Store) Close() {
	s.stop()
	s.loops.Wait()
	s.slabs.Close()
	s.localFiles.close()
}

// datasetsOf returns the datasets that are on segments.
func datasetsOf(view *catalog.View) []*catalog.Dataset {
	return slices.DeleteFunc(slices.Clone(view.Datasets()), func(dataset *catalog.Dataset) bool { return !dataset.OnSegments() })
}

// An alarm wakes a loop early, now or when it next waits.
type alarm chan struct{}

func newAlarm() alarm { return make(alarm, 1) }

func (a alarm) ring() {
	select {
	case a <- struct{}{}:
	default:
	}
}

// repeat runs a step until the store closes. The step returns the pause before the next.
func (s *Store) repeat(early alarm, step func() (pause time.Duration)) {
	s.loops.Go(func() {
		for s.ctx.Err() == nil {
			pause := time.NewTimer(step())
			select {
			case <-s.ctx.Done():
			case <-early:
			case <-pause.C:
			}
			pause.Stop()
		}
	})
}

// sleep returns the context's error if that ends first.
func sleep(ctx context.Context, pause time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	return ctx.Err()
}

// Status is the state of one node's files. No figure counts parcels, since their number follows the rows.
type Status struct {
	// Version is that of the catalog by which the rest was counted.
	Version uint64
	// Missing counts the files that the node has yet to fetch or to make. Lost ones are left out.
	Missing int
	// AwaitsMerge says that none of those can be fetched yet, since a large merge or a cut has to make them.
	AwaitsMerge bool
	// VaultRefusesMerge says that this node leads, and that its last try at some dataset's checkpoint failed in a write to the vault.
	VaultRefusesMerge bool
	// Whole is a version of the catalog whose large loads are merged, and whose rows the node has all had. Whatever is Missing came later.
	Whole uint64
	// Fault is why the disk did not take the files that were last fetched, or those of that merge.
	Fault error
	// Surplus counts the files that belong elsewhere, and are not yet safe there.
	Surplus int
	Lost    []LostDays

	Segments int // that belong on this node
	// Since the node started: segments fetched, scan calls to other nodes, and those of them that failed.
	Fetched, Calls, Failures uint64

	TotalsBytes int64 // follows from requests and the schema
	Slabs       slabstore.Status
}

// LostDays are consecutive days of which no node has a sound copy.
type LostDays struct {
	Dataset string
	Days    day.Range
	// Held is the number of the held load whose rows these are, or 0 for stored rows.
	Held uint64
}

// Status returns figures for operators.
func (s *Store) Status() Status {
	status := *s.report.Load()
	status.Lost, status.Fetched = s.lostDays(), s.fetched.Load()
	status.Calls, status.Failures = s.peers.Counts()
	status.TotalsBytes, status.Slabs = s.totals.usedBytes(), s.slabs.Status()
	if status.AwaitsMerge && status.Fault == nil && s.lackedRoom.Load() {
		status.Fault = errNoRoom
	}
	status.VaultRefusesMerge = slices.ContainsFunc(datasetsOf(s.view()), func(dataset *catalog.Dataset) bool {
		isRefused, _ := s.refusedByVault.Load(dataset.ID)
		return isRefused == true && s.config.Leads()
	})
	return status
}

// DiskHangs reports whether a read has stalled, and none has ended since, or another node has overtaken an overdue one, or a write hangs.
func (d *localDisk) DiskHangs() bool {
	return d.localFiles.reader.Hangs() || d.localFiles.overdueReads.Load() > 0 || d.localFiles.hungWrites.Load() > 0
}

// Advanced reports whether any scan has made progress since the last call. A scan that
// waits for another node counts too, since that node is watched in turn.
func (s *Store) Advanced() bool { return s.progress.Advanced() || s.peers.AnyFlying() }

// linkParts gives each part the earlier ones that it uses. None has the Store itself, which must not be copied afterwards.
func (s *Store) linkParts() {
	s.localDisk.common = &s.common
	s.vaultFiles.common = &s.common
	s.manifestCache.common, s.manifestCache.localDisk = &s.common, &s.localDisk
	s.availability.common, s.availability.localDisk, s.availability.manifestCache = &s.common, &s.localDisk, &s.manifestCache
	s.fetcher.common, s.fetcher.localDisk, s.fetcher.vaultFiles, s.fetcher.manifestCache, s.fetcher.availability = &s.common, &s.localDisk, &s.vaultFiles, &s.manifestCache, &s.availability
}
