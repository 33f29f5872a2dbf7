// Package answerstore keeps copies of answers on the cluster's nodes.
//
// An answer never changes and its key holds its hash, so any copy may be read and
// no leader is needed. The node that writes it picks a stripe, and the catalog's nodes
// give each stripe its keepers. A write goes to them, or to others that stand in. Keepers
// compare tallies and fetch what they lack, and any other node hands its copies over.
package answerstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cluster/database"
	"ration/internal/cluster/transport"
	"ration/internal/stall"
	"ration/internal/store/layout"
	"ration/internal/vault"
)

// DefaultLinger suits a Put that no client waits for.
const DefaultLinger = 100 * time.Millisecond

// lingersPerBatch lets a batch have several answers even on one node of 200.
const lingersPerBatch = 2

var (
	// ErrUnavailable means that too few of the nodes that are needed can be reached.
	ErrUnavailable = errors.New("too few of the nodes that store answers are reachable")
	// ErrLost means that every node that could have an answer has said that it doesn't.
	ErrLost = errors.New("every copy of the answer is lost")
)

var (
	errOpening = errors.New("the node is opening its answers")
	errClosed  = errors.New("the node is shutting down")
)

// Config is what a Store needs.
type Config struct {
	// Cores lends the time to pack and unpack answers, as the user of a call's context.
	Cores *admission.Cores

	Dir       string // holds nothing but answers
	Transport *transport.Transport
	Catalog   *catalog.Catalog
	Logger    *slog.Logger
	// Linger is the least time between two syncs, and half of that between two batches
	// of Puts. A busy Put waits for up to three times that, and an idle node adds no wait.
	Linger time.Duration
	// Vault is used only once the catalog has one.
	Vault vault.Link
	FS    vfs.FS // nil is the real file system
}

// limits are the same on every node. Only tests shorten them.
type limits struct {
	round        time.Duration // between rounds of maintenance that find all well
	retry        time.Duration // between other rounds, and between tries to open the shelf
	scrub        time.Duration // between scrubs
	hung         time.Duration // that a read or a write takes before it is a fault
	segmentBytes uint32
	stripeRun    uint64 // answers that a node writes to one stripe before it takes the next
}

var standardLimits = limits{
	round: 5 * time.Second, retry: time.Second / 2, scrub: 24 * time.Hour, hung: stall.HungAfter,
	segmentBytes: 32 << 20, stripeRun: 1024,
}

// openWait is how long Open waits for the shelf. Only rebuilding the index takes longer.
const openWait = time.Second

// Store is one node's part of the answer store. It is safe for concurrent use.
type Store struct {
	config   Config
	self     transport.NodeID
	limits   limits
	outgoing *batcher[*write]
	incoming *batcher[*arrival]
	layout   atomic.Pointer[layout.Layout] // the last one computed

	firstStripe uint64        // at random, so that nodes write to different ones
	puts        atomic.Uint64 // since the node started
	changed     sync.Map      // has the nodes that went up or down since they were last compared with

	unsyncedBytes atomic.Int64 // of the arrivals
	scrubbed      atomic.Bool  // every record has been read since the node started
	sending       atomic.Int64 // batches of Puts with a call that has not returned
	standIns      atomic.Int64 // copies ever written here of stripes that the node does not keep
	failedReads   atomic.Uint64
	readWarning   rate.Sometimes
	vaultReaders  *semaphore.Weighted // bounds the memory of the packs that Get reads

	handedOver atomic.Pointer[comparison]

	relieving sync.Mutex
	relieved  uint64 // the last View.Arranged under which the node, draining, saw enough others up

	using  sync.RWMutex // read-locked by users of the shelf
	shelf  *shelf       // nil while it is closed
	closed error        // why it is
	// writer is the last shelf's lock, for Status, which must not wait.
	writer  atomic.Pointer[stall.Mutex]
	readers *stall.Gate

	steering atomic.Pointer[catalog.View] // of the latest round of maintenance to begin
	report   atomic.Pointer[report]
	wake     chan struct{}
	ctx      context.Context // ends at Close
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
}

// Open starts to serve and maintain the node's answers. It fails if they are from
// a later release. A disk that is full or failing is tried again in the background.
func Open(config Config) (*Store, error) { return open(config, standardLimits) }

func open(config Config, limits limits) (*Store, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	if err := CheckFormat(config.FS, config.Dir); err != nil {
		return nil, fmt.Errorf("opening the answer store: %w", err)
	}
	s := &Store{
		config: config, self: config.Transport.Self(), limits: limits, closed: errOpening,
		outgoing: newBatcher[*write](), incoming: newBatcher[*arrival](), wake: make(chan struct{}, 1),
		readWarning: rate.Sometimes{Interval: readWarningGap}, firstStripe: rand.Uint64N(stripes),
		vaultReaders: semaphore.NewWeighted(parallelPacks), readers: stall.NewGate(parallelReads),
	}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.steering.Store(config.Catalog.View())
	s.report.Store(new(report))
	config.Transport.Serve(transport.Answer, s.serve)
	config.Transport.OnChange(func(node transport.NodeID, _ bool) {
		s.changed.Store(node, true)
		s.nudge()
	})
	config.Catalog.Watch(func(view *catalog.View) {
		if view.Arranged != s.steering.Load().Arranged {
			s.nudge()
		}
	})
	tried := make(chan struct{})
	s.tasks.Go(func() { s.supervise(sync.OnceFunc(func() { close(tried) })) })
	s.tasks.Go(func() { s.outgoing.run(s.ctx, lingersPerBatch*config.Linger, s.send) })
	s.tasks.Go(func() { s.incoming.run(s.ctx, config.Linger, s.sync) })
	select {
	case <-tried:
	case <-time.After(openWait):
	}
	return s, nil
}

// Close stops the store. Every answer that it acknowledged is already durable.
func (s *Store) Close() {
	s.stop(errClosed)
	s.tasks.Wait()
}

// supervise keeps the shelf open and maintained. It calls tried after each try to open it.
func (s *Store) supervise(tried func()) {
	var reported string
	for s.ctx.Err() == nil {
		shelf, err := openShelf(s.ctx, s.config, s.limits.segmentBytes, s.nudge)
		if err == nil {
			s.writer.Store(&shelf.writing)
			s.setShelf(shelf, nil)
			tried()
			s.maintain(shelf)
			err, reported = context.Cause(shelf.ctx), ""
			s.setShelf(nil, err)
			err = errors.Join(err, shelf.close())
		}
		if s.ctx.Err() != nil {
			return
		}
		if errors.Is(err, database.ErrDamaged) {
			s.config.Logger.Warn("rebuilding the index of answers", "cause", err)
			err = s.config.FS.RemoveAll(s.config.FS.PathJoin(s.config.Dir, indexName))
		}
		if err != nil && err.Error() != reported {
			reported = err.Error()
			s.config.Logger.Error("this node stores no answers until the disk works again", "error", err)
		}
		s.setShelf(nil, cmp.Or(err, errOpening))
		s.report.Store(&report{Status{Fault: err, Closed: err != nil}, s.standIns.Load()})
		tried()
		sleep(s.ctx, s.limits.retry)
	}
}

func (s *Store) setShelf(shelf *shelf, closed error) {
	s.using.Lock()
	defer s.using.Unlock()
	s.shelf, s.closed = shelf, closed
}

// withShelf keeps the shelf open during use, or says why it is closed.
func (s *Store) withShelf(use func(*shelf) error) error {
	s.using.RLock()
	defer s.using.RUnlock()
	if s.shelf == nil {
		return s.closed
	}
	return use(s.shelf)
}

// Status is the state of one node's copies.
type Status struct {
	// Version is that of the catalog by which the node last compared its answers with
	// all who keep the same stripes. It is 0 at first, while one does not answer, and while
	// a draining node still takes writes.
	Version uint64
	Answers int   // copies held
	Missing int   // wanted here, and absent or unreadable, unless every keeper denies it; an estimate while many are being fetched
	Surplus int   // not wanted here, and not yet safe elsewhere
	Fault   error // why the disk took no writes, if it didn't
	Closed  bool  // by that fault, so that it cannot be read either
}

// A report is what a round of maintenance found.
type report struct {
	Status
	standIns int64 // Store.standIns, from before the surplus was counted
}

// Status returns what maintenance last found. Its surplus also has the copies that
// the node has confirmed since, in the place of a keeper.
func (s *Store) Status() Status {
	last := s.report.Load()
	status := last.Status
	status.Surplus += int(s.standIns.Load() - last.standIns)
	if writer := s.writer.Load(); writer != nil && max(writer.HeldFor(), s.readers.HeldFor()) > s.limits.hung {
		status.Fault = stall.ErrHung
	}
	return status
}

// HandedOver returns a moment since the last change of nodes whose whole surplus has reached its keepers, or the zero time.
// Under load there may always be a newer surplus.
func (s *Store) HandedOver() time.Time {
	if last := s.handedOver.Load(); last != nil && last.arranged == s.config.Catalog.View().Arranged {
		return last.at
	}
	return time.Time{}
}

// Scrubbed reports whether every copy has been read since the node started, and Status shows what that found.
func (s *Store) Scrubbed() bool { return s.scrubbed.Load() }

func (s *Store) layoutOf(view *catalog.View) *layout.Layout {
	l := s.layout.Load()
	if l == nil || l.Arranged != view.Arranged {
		l = Layout(view)
		s.layout.Store(l)
	}
	return l
}

// Layout says which nodes keep the answers. It lets each have its mean share of the stripes by hash alone.
func Layout(view *catalog.View) *layout.Layout {
	mean := stripes * view.Replicas / max(1, len(view.NodesIn(catalog.Active)))
	return layout.New(view, layout.Shape{Stripes: stripes, Quota: mean})
}
