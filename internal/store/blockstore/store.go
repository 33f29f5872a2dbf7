// Package blockstore keeps and scans the day blocks of release 0.3.0 and earlier. It serves a dataset only during
// an upgrade: until every node has this release, and package migration has moved the rows to segments.
//
// A block is immutable and named by its dataset, day and load. The catalog says
// which load is current for a day, and where copies belong follows from the
// catalog too, so the store has no replicated state of its own. Any copy may be
// read, and every node repairs its own.
//
// Exact results and blocks travel only between nodes. No error, log line or
// figure from this package depends on a block's rows.
package blockstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/scanning"
)

// MaxBlockBytes bounds one day's block, so that it fits one call.
const MaxBlockBytes = transport.MaxPayloadBytes - 1<<20

var (
	// ErrUnavailable means that too few of the nodes that are needed can be reached.
	ErrUnavailable = errors.New("too few data nodes are reachable")
	// ErrAltered means that a day of a load was put twice, with different bytes.
	ErrAltered = errors.New("this load already has other rows for one of these days, so start a new one")
)

func unavailable(k key) error {
	return fmt.Errorf("%w: none has a copy of %s; retry, or use another node", ErrUnavailable, k.day)
}

// Config is what a Store needs.
type Config struct {
	Dir       string // holds nothing but blocks
	Transport *transport.Transport
	Catalog   *catalog.Catalog
	Logger    *slog.Logger
	// OldestPin returns a catalog version such that every charge on these days that
	// has no stored answer, now or in future, is made under it or a later one. It only
	// rises. A superseded block is kept, repaired and moved like a current one, until
	// the pin reaches the load that superseded it. Calls may overlap, and begin
	// before Open returns.
	OldestPin func(ctx context.Context, dataset *catalog.Dataset, days day.Range) (catalogVersion uint64, err error)
	// Admission shares the cores and the memory of scans among users.
	Admission *admission.Controller
	// Memory holds the newest blocks.
	Memory *scanning.Memory
	// Spared, unless it is nil, names the nodes that should scan only what no other holder
	// can. This node may be one. It is called for every scan, so it must be quick.
	Spared func(transport.NodeID) bool
}

// limits are the same on every node. Only tests shorten them.
type limits struct {
	round    time.Duration // between rounds of maintenance
	scrubAge time.Duration // before a file is read again
	lease    time.Duration // for which a load that shows no sign of life may still commit
	stuck    time.Duration // before the first call for a block is taken to be stuck
	stalled  time.Duration // before a read that makes no progress is given up
	learning time.Duration // for which a node that starts waits to hear what is out of reach

	entriesPerPortion uint64
}

var standardLimits = limits{
	round: 5 * time.Second, scrubAge: 6 * time.Hour, lease: 6 * time.Hour, stuck: 30 * time.Second, learning: time.Second,
	stalled: 4 * time.Second, entriesPerPortion: entriesPerPortion,
}

// Store is one node's part of the block store. It is safe for concurrent use.
type Store struct {
	self      transport.NodeID
	transport *transport.Transport
	catalog   *catalog.Catalog
	limits    limits
	shelf     *shelf
	memory    *scanning.Memory
	admission *admission.Controller
	peers     scanning.Peers
	progress  scanning.Progress
	isSpared  func(transport.NodeID) bool
	placement atomic.Pointer[placement] // the last one computed

	oldestPin  func(context.Context, *catalog.Dataset, day.Range) (uint64, error)
	superseded superseded
	sightings  sightings

	// Only maintenance uses these.
	soughtAt    time.Time // when it last looked for doubtful blocks
	cannotStore bool      // its last write failed, which is logged once

	steering atomic.Pointer[catalog.View] // of the latest round of maintenance to begin
	report   atomic.Pointer[Status]       // what maintenance last counted
	rebuilt  atomic.Uint64
	wake     chan struct{}
	ctx      context.Context // ends at Close
	stop     context.CancelFunc
	loops    sync.WaitGroup
}

// Open lists the node's blocks and starts to serve and maintain them. It reads
// them into memory in the background, newest first.
func Open(config Config) (*Store, error) { return open(config, standardLimits) }

func open(config Config, limits limits) (*Store, error) {
	s := &Store{
		self: config.Transport.Self(), transport: config.Transport, catalog: config.Catalog, limits: limits,
		memory:    config.Memory,
		admission: config.Admission,
		isSpared:  config.Spared,
		wake:      make(chan struct{}, 1),

		oldestPin:  config.OldestPin,
		superseded: superseded{blocks: map[key]retirement{}, histories: map[uint32]*history{}, wake: make(chan struct{}, 1)},
		sightings:  sightings{blocks: map[key]sighting{}, wake: make(chan struct{}, 1)},
	}
	var err error
	if s.shelf, err = openShelf(config.Dir, config.Logger, s.nudge, s.catalog.View); err != nil {
		return nil, fmt.Errorf("opening the block store: %w", err)
	}
	s.shelf.reader.Patience = limits.stalled
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.steering.Store(s.catalog.View())
	s.report.Store(new(Status))
	s.transport.Serve(transport.Scan, s.serveScan)
	s.transport.Serve(transport.Block, s.serveBlock)
	seen := s.catalog.View()
	s.catalog.Watch(func(view *catalog.View) {
		if view.Arranged != seen.Arranged || !slices.Equal(view.Datasets(), seen.Datasets()) {
			s.nudge()
		}
		seen = view
	})
	s.transport.OnChange(func(transport.NodeID, bool) { s.noteStripesDown() })
	s.learnUnfound(s.catalog.View())
	s.loops.Go(s.followPins)
	s.loops.Go(s.searchForever)
	s.loops.Go(s.maintain)
	return s, nil
}

// Close stops maintenance and all writing. Other calls from other nodes end with the transport.
func (s *Store) Close() {
	s.stopLoops()
	s.shelf.close()
}

func (s *Store) stopLoops() {
	s.stop()
	s.loops.Wait()
}

// Status is the state of one node's copies.
type Status struct {
	// Version is that of the catalog by which Missing and Surplus were counted.
	Version uint64 `json:"version"`

	Blocks  int `json:"blocks"`  // copies held
	Missing int `json:"missing"` // wanted here, and neither here nor lost
	Surplus int `json:"surplus"` // not wanted here, but not yet safe elsewhere
	Damaged int `json:"damaged"` // found unreadable by the last round of maintenance
	Waiting int `json:"waiting"` // scans queued for a core

	Lost []LostDays `json:"lost"` // of the current blocks that are wanted here

	// Since the node started:
	Fetched uint64 `json:"fetched"` // copies fetched or rebuilt
	Calls   uint64 `json:"calls"`   // scan calls to other nodes
	Hedges  uint64 `json:"hedges"`  // failed calls whose blocks were asked for elsewhere
}

// LostDays are consecutive days of which no node has a sound copy.
type LostDays struct {
	Dataset string
	Days    day.Range
}

// Status returns figures for operators.
func (s *Store) Status() Status {
	status := *s.report.Load()
	status.Blocks, status.Waiting, status.Fetched = len(s.shelf.list()), s.admission.Cores.Usage().Waiting, s.rebuilt.Load()
	status.Calls, status.Hedges = s.peers.Counts()
	return status
}

// MemoryBytes returns roughly the size of the blocks in memory. It sets the
// heap's limit, which is a metric, so it moves in large steps at places that are secret.
func (s *Store) MemoryBytes() int64 {
	return s.memory.RoughUse()
}

func (s *Store) spared(node transport.NodeID) bool { return s.isSpared != nil && s.isSpared(node) }

func (s *Store) placementOf(view *catalog.View) *placement {
	p := s.placement.Load()
	if p == nil || p.Arranged != view.Arranged {
		p = newPlacement(view)
		s.placement.Store(p)
	}
	return p
}

// datasetsOf returns the datasets that have yet to move to segments.
func datasetsOf(view *catalog.View) []*catalog.Dataset {
	return slices.DeleteFunc(slices.Clone(view.Datasets()), func(dataset *catalog.Dataset) bool { return !dataset.KeepsBlocks() })
}

// hasMigrated reports whether a block's dataset is wholly on segments, so that no job will read the block again.
func hasMigrated(view *catalog.View, k key) bool {
	dataset := view.DatasetByID(k.dataset)
	return dataset != nil && !dataset.KeepsBlocks()
}
