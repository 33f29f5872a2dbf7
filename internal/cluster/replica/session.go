package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/replica/store"
)

const (
	// Each savepoint rewrites the machine's hot keys, which favours few, and takes
	// a core while it commits, which a small machine cannot spare for long.
	savepointBytesPerCore = 5 << 20
	mostSavepointBytes    = 16 << 20
	keptLogFiles          = 8
	// flushInterval bounds how long a quiet node goes without trimming its log. The first flushes
	// come sooner, or a node that is restarted again and again would replay a longer log each time.
	firstFlushInterval, flushInterval = 5 * time.Second, time.Minute
	// A restart applies again all that the last flush did not cover. So a savepoint
	// is flushed at once if the groups have together worked for mostReplay since then.
	mostReplay = 500 * time.Millisecond
)

var errClosed = errors.New("the node is shutting down")

// A session runs a core.Node from when its disk is opened until it fails or is
// closed: one goroutine syncs the log, one trims it, and each group has one.
type session struct {
	host *Host
	log  *raftlog.Log
	db   *store.DB
	node *core.Node

	worked   atomic.Int64 // nanoseconds, by the groups since the last flush
	scrubbed atomic.Bool
	losses   uint64 // of time, by the machine, before the session began

	ctx    context.Context // its cause is why the session ended
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	mutex sync.RWMutex // held to start a task from outside another
	wakes map[GroupID]chan struct{}

	syncDue, trimDue chan struct{}
	largeSnapshots   chan struct{} // a semaphore
	arrivals         arrivals

	shippers   sync.Map // from a Raft group to its replica's *shippingEnv
	vaultHeads sync.Map // from a Raft group to its *shipping.Position, which is nil until it has been read
	// vaultAnswers has each Raft group whose record was read for vaultHeads, even if that has no head of its epoch.
	vaultAnswers sync.Map
}

// random is never 0, which means "none" in every ID.
func random() uint64 { return max(1, rand.Uint64()) }

func (h *Host) openSession() (*session, error) {
	s := &session{
		host:           h,
		losses:         h.memory.losses.Load(),
		wakes:          map[GroupID]chan struct{}{},
		syncDue:        make(chan struct{}, 1),
		trimDue:        make(chan struct{}, 1),
		largeSnapshots: make(chan struct{}, maxLargeSnapshots),
		arrivals:       arrivals{byStore: map[uint64]arrival{}},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	if err := s.open(); err != nil {
		s.cancel(err)
		return nil, errors.Join(err, s.closeFiles())
	}
	s.noteBoot()
	s.tasks.Go(s.syncLog)
	s.tasks.Go(func() { timeWakings(s.ctx, s.node.NoteWaking, h.config.Transport.NoteWaking) })
	s.tasks.Go(s.trimLog)
	s.tasks.Go(s.scrub)
	if h.config.Salvage != nil {
		s.tasks.Go(s.salvageKept)
	}
	return s, nil
}

func (h *Host) openLog(wake func()) (*raftlog.Log, error) {
	folder, err := raftlog.MakeFolder(h.config.FS, h.config.FS.PathJoin(h.config.Dir, currentName, logName))
	if err != nil {
		return nil, err
	}
	return raftlog.Open(raftlog.Config{
		Folder: folder, MarkFile: h.markFile, Memory: h.config.Memory,
		LogFileBytes: h.config.LogFileBytes, KeptLogFiles: keptLogFiles, Random: random, Wake: wake,
	})
}

func (s *session) open() (err error) {
	config := s.host.config
	current := config.FS.PathJoin(config.Dir, currentName)
	if s.log, err = s.host.openLog(func() { nudge(s.syncDue) }); err != nil {
		return err
	}
	if count := s.log.MendedFrames(); count > 0 {
		config.Logger.Warn("put flipped bits right in the Raft log; the disk may be failing", "frames", count)
	}
	if s.db, err = store.Open(config.FS, config.FS.PathJoin(current, stateName), config.Logger, s.Fail); err != nil {
		return err
	}
	s.host.mutex.Lock()
	placement := s.host.placement
	s.host.mutex.Unlock()
	s.node, err = core.NewNode(core.Config{
		Self: config.Transport.Self(), Log: s.log, Stores: s.db, Network: config.Transport, Runner: s, Router: s.host.router,
		Machine: s.newMachine, Nodes: config.Nodes, Zone: config.Zone, VaultHead: s.vaultHead, AwaitsVault: s.awaitsVault, LacksVault: config.LacksVault,
		Random: random, Logger: config.Logger, ConfirmWait: config.ConfirmWait,
		FirstNodes: config.FirstNodes, Founding: config.Founding, MayFound: config.MayFound, Placement: placement, NoProbation: config.NoProbation,
		Stalled:        config.Stalled,
		SavepointBytes: int(min(savepointBytesPerCore*int64(runtime.GOMAXPROCS(0)), mostSavepointBytes, config.LogFileBytes)),
	})
	return err
}

// Fail ends the session. Nothing more is acknowledged, as the log is not synced again.
func (s *session) Fail(err error) { s.cancel(err) }

// Wake starts the group's goroutine if this is its first work.
func (s *session) Wake(group GroupID) {
	s.mutex.RLock()
	wake := s.wakes[group]
	s.mutex.RUnlock()
	if wake == nil {
		s.mutex.Lock()
		if wake = s.wakes[group]; wake == nil && s.ctx.Err() == nil {
			wake = make(chan struct{}, 1)
			s.wakes[group] = wake
			s.tasks.Go(func() {
				for s.await(wake) {
					began := time.Now()
					s.node.Run(group, began)
					s.worked.Add(int64(time.Since(began)))
				}
			})
		}
		s.mutex.Unlock()
	}
	nudge(wake)
}

// enter reports whether the session is still running, and if so keeps its files
// open until tasks.Done.
func (s *session) enter() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.tasks.Add(1)
	return true
}

func (s *session) await(wake chan struct{}) bool {
	select {
	case <-wake:
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

func nudge(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// scrub checks the stored state at the start, and then daily.
func (s *session) scrub() {
	for s.ctx.Err() == nil {
		if err := s.db.Scrub(s.ctx); err != nil {
			s.Fail(err)
			return
		}
		s.scrubbed.Store(true)
		select {
		case <-time.After(24 * time.Hour):
		case <-s.ctx.Done():
		}
	}
}

func (s *session) syncLog() {
	for s.await(s.syncDue) {
		watch, mark := startStopwatch(), s.log.Mark()
		rotated, err := s.log.Sync()
		if s.log.Mark() != mark { // or else there may have been nothing to write
			s.node.NoteSync(watch.lostBeyond(0))
		}
		if err != nil {
			s.Fail(err)
		} else if rotated {
			nudge(s.trimDue)
		}
	}
}

// awaitFlush returns true when the stores should be flushed, which is after a pause at the latest, or false when the session ends.
func (s *session) awaitFlush(pause time.Duration) bool {
	for late := time.After(pause); ; {
		select {
		case <-s.db.Commits():
			if time.Duration(s.worked.Load()) < mostReplay {
				continue
			}
		case <-s.trimDue:
		case <-late:
		case <-s.ctx.Done():
			return false
		}
		return true
	}
}

func (s *session) trimLog() {
	for pause := firstFlushInterval; s.awaitFlush(pause); pause = min(2*pause, flushInterval) {
		s.dropAbandoned()
		s.worked.Store(0)
		durable, err := s.db.Flush(s.ctx.Done())
		if err == nil {
			err = s.log.Trim(durable)
		}
		if err != nil {
			s.Fail(err)
		}
	}
}

// finish follows the end of the session's context.
func (s *session) finish() error {
	s.mutex.Lock() // whoever saw the session running has now started its task
	orderly := context.Cause(s.ctx) == errClosed
	s.mutex.Unlock()
	s.tasks.Wait()
	s.node.Stop(orderly)
	var err error
	if orderly {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		s.db.Quiesce()
		_, err = s.db.Flush(ctx.Done())
	}
	return errors.Join(err, s.closeFiles())
}

func (s *session) closeFiles() error {
	var errs []error
	if s.db != nil {
		errs = append(errs, s.db.Close())
	}
	if s.log != nil {
		errs = append(errs, s.log.Close())
	}
	return errors.Join(errs...)
}
