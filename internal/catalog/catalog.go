// Package catalog keeps a cluster's users, datasets, loads and nodes.
//
// The catalog is an append-only log of changes. One Raft group decides it, and
// every node copies it from any peer, keeps it on disk and folds it into a
// View. So jobs need only the node's own copy, and run while the group is down.
// The log is also the audit's record of who changed what.
package catalog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// ClusterActor stands in the catalog for the cluster itself. No user can have this name.
const ClusterActor = "(cluster)"

// Network is the part of the transport that the catalog uses.
type Network interface {
	Send(to transport.NodeID, kind transport.Kind, payload []byte)
	Handle(kind transport.Kind, handler func(from transport.NodeID, payload []byte))
	Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
	Serve(kind transport.Kind, server func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error))
	Up(node transport.NodeID) bool
	Acquaintances() []transport.NodeID
	Exclude(nodes []transport.NodeID)
}

// Config is what a node's catalog needs.
type Config struct {
	// MostSchemaBytes bounds the memory of all schemas, unless it is 0.
	MostSchemaBytes int64

	Dir string
	// MarkFile records the newest version that Dir ever had. It must be outside the node's
	// data folder, so that it shows when that is restored.
	MarkFile string
	Self     transport.NodeID
	Founding *catalogpb.Entry   // from Found; the same on every node
	Seeds    []transport.NodeID // more peers to ask, for when the founders are gone
	Network  Network
	// FirstReceiptKey is in force until the first rotation.
	FirstReceiptKey ed25519.PrivateKey
	// StaleAfter is how long the node goes on accepting tokens without word,
	// even at second hand, that its copy is the newest. Zero is for ever.
	StaleAfter time.Duration
	// CheckNotRestored, if set, fails if the copy may have come from a backup, and lack changes that only a vault has.
	CheckNotRestored func() error
	// Patience, if set, lengthens each wait for the group. Tests set it, as their machine may stall.
	Patience func() time.Duration
	// Release is the program's, ThisRelease. Stop is given an OutdatedError if the cluster
	// turns out to have a later one, or ErrForked, and must end the node.
	Release Release
	Stop    func(cause error)
	Logger  *slog.Logger
}

// Catalog is one node's copy of the catalog, and the changes that the node can propose. It is safe for concurrent use.
type Catalog struct {
	follower
	healer
}

// localCopy is the log as this node has it, on disk and folded into a View. It asks no peer for anything.
type localCopy struct {
	config Config
	view   atomic.Pointer[View]
	forked atomic.Bool // the copy has entries that the group has lost to a rollback

	// accepting is held to change the copy, and until the disk has the change. A disk may hang, so no reader takes it.
	accepting sync.Mutex
	whole     fileLists // of the entries that are not thin
	file      *file

	mutex   sync.Mutex // taken after accepting, and never held while the disk is used
	entries entryLog
	changed chan struct{} // closed and replaced when view changes

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	closing sync.Mutex // orders stop and spawn
	loops   sync.WaitGroup
}

func newCatalog(config Config, entries entryLog) *Catalog {
	c := &Catalog{}
	c.config, c.entries, c.healer.follower = config, entries, &c.follower
	return c
}

// Open reads the node's copy from disk and offers it to peers.
func Open(config Config) (*Catalog, error) {
	founding := encode(config.Founding)
	view, entries := new(View).replay(config.Founding), entryLog{founding: founding}.with(founding)
	var whole fileLists
	file, err := openFile(config, func(encoded []byte, entry *catalogpb.Entry) {
		view, entries = view.replay(entry), entries.with(encoded).trimmed()
		whole.note(view, entry, len(encoded))
	})
	if err != nil {
		return nil, fmt.Errorf("opening the catalog: %w", err)
	}
	c := newCatalog(config, entries)
	c.file, c.whole = file, whole
	c.changed, c.unannounced = make(chan struct{}), make(chan struct{}, 1)
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.entries.file = file
	c.show(view)
	c.confirmedAt.Store(new(file.confirmed(view.Version)))
	c.heardAt.Store(new(time.Time))
	c.searches = newSharedCall(&c.localCopy, 0, func() transport.NodeID { return c.search(c.ctx) })
	c.barriers = newSharedCall(&c.localCopy, barrierInterval, func() bool { return c.submitBarrier() == nil })
	config.Network.Handle(transport.Catalog, c.decided)
	config.Network.Serve(transport.Catalog, c.serve)
	return c, nil
}

// Start begins to follow the peers' copies, and must come before Authenticate.
// Changes and barriers wait for it. propose passes a message to the leader of Group, at best effort.
func (c *Catalog) Start(propose func(proposal []byte)) {
	c.propose.Store(&propose)
	c.wokeAt.Store(new(time.Now()))
	c.pulsedAt.Store(c.wokeAt.Load())
	c.inTouchAt.Store(c.wokeAt.Load())
	c.loops.Go(c.pulse)
	c.loops.Go(c.follow)
	c.loops.Go(c.announceUsers)
	c.loops.Go(c.persist)
	c.loops.Go(c.keepThin)
	c.loops.Go(c.salvageSetAside)
}

// Close stops the watchers and syncs the copy.
func (c *localCopy) Close() error {
	c.closing.Lock()
	c.stop()
	c.closing.Unlock()
	c.loops.Wait()
	c.accepting.Lock() // a peer's announcement may be in accept
	defer c.accepting.Unlock()
	return c.file.close()
}

// View returns the newest version that this node has.
func (c *localCopy) View() *View { return c.view.Load() }

// FirstView returns the catalog as the cluster began.
func (c *localCopy) FirstView() *View { return new(View).replay(c.config.Founding) }

// Watch calls watcher with the current View before it returns, and then with
// newer ones from a goroutine of its own. A slow watcher skips versions.
func (c *localCopy) Watch(watcher func(*View)) {
	view := c.View()
	watcher(view)
	c.loops.Go(func() {
		for c.awaitLocal(c.ctx, view.Version+1) == nil {
			view = c.View()
			watcher(view)
		}
	})
}

// Await returns once View has reached a version that is known to be committed.
func (c *follower) Await(ctx context.Context, version uint64) error {
	if c.View().Version >= version {
		return nil
	}
	// The version is most likely on its way already.
	hurry := time.AfterFunc(hurryAfter, func() { c.Refresh(ctx) })
	defer hurry.Stop()
	return c.awaitLocal(ctx, version)
}

func (c *localCopy) awaitLocal(ctx context.Context, version uint64) error {
	for {
		c.mutex.Lock()
		reached, changed := c.View().Version >= version, c.changed
		c.mutex.Unlock()
		if reached {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// accept adds those of some committed entries that continue this node's copy. They take
// effect at once, and are synced before it, or any other call of it, returns.
// It reports whether they are of another history than the copy, and then adds none.
func (c *localCopy) accept(entries [][]byte) (differs bool) {
	c.accepting.Lock()
	defer c.accepting.Unlock()
	view, log := c.View(), c.log()
	var added [][]byte
	for i, encoded := range entries {
		entry := decodeEntry(encoded)
		// Two histories that differ do so up to their ends, so old entries need not all be read from the disk.
		if entry.Version <= view.Version && (!log.isOld(entry.Version) || i == len(entries)-1) {
			if id, err := log.idAt(entry.Version); err == nil && !bytes.Equal(entry.Id, id) {
				return true
			}
		}
		if entry.Version != view.Version+1 || c.forked.Load() || c.ctx.Err() != nil {
			continue
		}
		if err := c.config.Release.understands(entry); err != nil {
			c.config.Stop(err)
			break
		}
		view = view.replay(entry)
		c.whole.note(view, entry, len(encoded))
		log, added = log.with(encoded), append(added, encoded)
	}
	if len(added) == 0 {
		return false
	}
	c.mutex.Lock()
	c.entries = log
	c.show(view)
	close(c.changed)
	c.changed = make(chan struct{})
	c.mutex.Unlock()
	if err := c.file.append(added, view.Version); err != nil {
		c.config.Logger.Error("cannot store the catalog; trying again with the next change", "error", err)
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = log.trimmed()
	return false
}

// show makes a view the node's own, and shuts out the nodes that it has removed.
func (c *localCopy) show(view *View) {
	if before := c.view.Swap(view); before != nil && before.Arranged == view.Arranged {
		return
	}
	var removed []transport.NodeID
	for _, node := range view.NodesIn(Removed) {
		removed = append(removed, node.ID)
	}
	if removed != nil { // no view takes a removal back
		c.config.Network.Exclude(removed)
	}
}

// persist notes the copy's date soon after it changes, and renews it now and then.
func (c *follower) persist() {
	var savedVersion uint64
	var savedAt time.Time
	for running := true; running; {
		running = c.sleep(pollInterval)
		at, version := *c.confirmedAt.Load(), c.View().Version
		if at.IsZero() || version == savedVersion && at.Sub(savedAt) < time.Minute {
			continue
		}
		savedVersion, savedAt = version, at
		c.save(version, at)
	}
}

func (c *localCopy) save(version uint64, at time.Time) {
	if err := c.file.confirm(version, at); err != nil {
		c.config.Logger.Error("cannot sync the catalog", "error", err)
	}
}

// sleep waits, and reports whether the catalog is still open.
func (c *localCopy) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-c.ctx.Done():
		return false
	}
}
