package answerstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/store/layout"
)

// stragglerTime is how long a write lacks its majority before one more node is asked.
// It is well above what a busy node adds by gathering writes for a sync.
const stragglerTime = 250 * time.Millisecond

// What compressing an answer takes for each byte, and what expanding and checking it takes.
const packTime, unpackTime = 4 * time.Nanosecond, 2 * time.Nanosecond

// A write is one answer on its way to its keepers.
type write struct {
	record  record
	end     func(error) // is called once, and must not block
	inVault bool

	// Only its batch uses these.
	untried   []transport.NodeID // the rest of its stripe's ranking
	unreached []transport.NodeID // that were passed over because they seem down
	synced    []transport.NodeID
	flying    int
	ended     bool
}

// Put stores an answer, given the time of its charge and its hash. It returns the key
// and the size of one stored copy once a majority of View.Replicas nodes have synced
// theirs. It may be repeated, through any node, and should be after ErrUnavailable.
// A repeat may return another key, and every key that was returned stays valid.
func (s *Store) Put(ctx context.Context, millis int64, sha256 [32]byte, answer []byte) (_ Key, storedBytes int, err error) {
	stored, err := s.putUnder(ctx, Key{Millis: millis, SHA256: sha256, Stripe: 1 + s.nextStripe()}, answer)
	return stored.Key, stored.Bytes, err
}

// Stored describes an answer that has its copies.
type Stored struct {
	Key
	Bytes   int  // of one copy
	InVault bool // as well
}

// PutThen is Put for a caller who does not wait. It calls then once, unless the store closes first.
// then must not block, since one goroutine reports on many answers.
func (s *Store) PutThen(ctx context.Context, millis int64, sha256 [32]byte, answer []byte, then func(Stored, error)) {
	s.beginPut(ctx, Key{Millis: millis, SHA256: sha256, Stripe: 1 + s.nextStripe()}, answer, then)
}

func (s *Store) beginPut(ctx context.Context, key Key, answer []byte, then func(Stored, error)) {
	w := new(write)
	w.end = func(err error) { then(Stored{key, len(w.record), w.inVault}, err) }
	err := s.config.Cores.Compute(ctx, time.Duration(len(answer))*packTime, func() { w.record = newRecord(key.recordKey(), answer) })
	if err != nil {
		w.end(err)
	} else {
		s.enqueue(w)
	}
}

func (s *Store) enqueue(w *write) {
	if s.ctx.Err() == nil {
		s.outgoing.add(w)
	}
}

func (s *Store) putUnder(ctx context.Context, key Key, answer []byte) (Stored, error) {
	var outcome Stored
	result := make(chan error, 1)
	s.beginPut(ctx, key, answer, func(stored Stored, err error) {
		outcome = stored
		result <- err
	})
	if err := s.await(ctx, result); err != nil {
		return Stored{}, err
	}
	return outcome, nil
}

// await returns the result of a write.
func (s *Store) await(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, errClosed)
	}
}

// Hurry has the Puts of the next moments stored at once, here and by their keepers, since a
// client waits for one of them. One that is with its keepers already still waits for their next sync.
func (s *Store) Hurry() { s.outgoing.hurry() }

// nextStripe gives a run of this node's answers the same stripe, so that they share
// calls and syncs. The runs take all stripes in turn, so disks fill evenly even if one
// node writes everything.
func (s *Store) nextStripe() uint16 {
	return uint16((s.firstStripe + (s.puts.Add(1)-1)/s.limits.stripeRun) % stripes)
}

func (s *Store) send(writes []*write) {
	b := s.newBatch(s.config.Catalog.View(), writes)
	s.sending.Add(1)
	s.tasks.Go(func() {
		defer s.sending.Add(-1)
		s.pack(writes)
		b.run()
	})
}

// A batch replicates some writes, with one call for each node that any goes to.
// A write moves down its stripe's ranking for each node that is down, fails or is
// slow. Maintenance moves such copies home.
type batch struct {
	store    *Store
	layout   *layout.Layout
	version  uint64 // of the catalog, as the batch began
	writes   []*write
	hurried  bool
	unsent   map[route][]*write
	flying   int
	outcomes chan outcome
	cause    error // of the last failure
}

func (s *Store) newBatch(view *catalog.View, writes []*write) *batch {
	return &batch{
		store: s, layout: s.layoutOf(view), version: view.Version, writes: writes, hurried: s.outgoing.isHurried(),
		unsent: map[route][]*write{}, outcomes: make(chan outcome), cause: transport.ErrUnreachable,
	}
}

// A route leads to a node, through a third one unless via is 0.
type route struct{ node, via transport.NodeID }

type outcome struct {
	node   transport.NodeID
	writes []*write
	err    error
}

func (b *batch) run() {
	for _, w := range b.writes {
		w.untried = b.layout.Rankings[w.record.key().stripe()]
		w.synced = make([]transport.NodeID, 0, b.layout.Durable)
		for range b.layout.Durable {
			b.addNode(w)
		}
		b.judge(w)
	}
	stragglers := time.NewTicker(stragglerTime)
	defer stragglers.Stop()
	for b.call(); b.flying > 0; b.call() {
		select {
		case o := <-b.outcomes:
			b.receive(o)
		case <-stragglers.C:
			for _, w := range b.writes {
				if !w.ended {
					b.addNode(w)
				}
			}
		}
	}
}

// addNode sends a write to the next usable node, if there is one.
func (b *batch) addNode(w *write) {
	for len(w.untried) > 0 && b.store.ctx.Err() == nil {
		node := w.untried[0]
		w.untried = w.untried[1:]
		if !b.layout.IsActive(node) && !slices.Contains(b.layout.Draining, node) {
			continue
		}
		if b.store.config.Transport.Up(node) {
			b.add(w, route{node: node})
			return
		}
		w.unreached = append(w.unreached, node)
	}
}

// addDetours sends a write to the nodes that seem down, through each other node that has taken it. The fault may be only in this node's links.
func (b *batch) addDetours(w *write) {
	for _, node := range w.unreached[:min(len(w.unreached), b.layout.Durable)] {
		for _, via := range w.synced {
			if via != b.store.self {
				b.add(w, route{node, via})
			}
		}
	}
	w.unreached = nil
}

func (b *batch) add(w *write, r route) {
	b.unsent[r] = append(b.unsent[r], w)
	w.flying++
}

// call starts the calls for what is unsent.
func (b *batch) call() {
	for r, writes := range b.unsent {
		for len(writes) > 0 {
			count, size := 0, 0
			for count < len(writes) && hasRoom(size, writes[count].record) {
				count, size = count+1, size+len(writes[count].record)
			}
			sent := writes[:count]
			writes = writes[count:]
			b.flying++
			go func() {
				records := make([]byte, 0, size)
				for _, w := range sent {
					records = append(records, w.record...)
				}
				request := &pb.Request{Verb: pb.Request_STORE, Records: records, Hurried: b.hurried, CatalogVersion: b.version}
				if r.via != 0 {
					request = &pb.Request{Verb: pb.Request_PASS_ON, Node: uint32(r.node), Request: request}
				}
				_, err := b.store.call(b.store.ctx, cmp.Or(r.via, r.node), request)
				b.outcomes <- outcome{r.node, sent, err}
			}()
		}
	}
	clear(b.unsent)
}

func (b *batch) receive(o outcome) {
	b.flying--
	if o.err != nil {
		b.cause = o.err
	}
	for _, w := range o.writes {
		w.flying--
		if o.err != nil {
			b.addNode(w)
		} else if !slices.Contains(w.synced, o.node) { // which two detours may have reached
			w.synced = append(w.synced, o.node)
		}
		b.judge(w)
	}
}

// judge ends a write that has enough copies, or no node left to ask.
func (b *batch) judge(w *write) {
	if w.ended {
		return
	}
	if b.layout.Survives(w.synced) {
		w.ended = true
		w.end(nil)
		return
	}
	if w.flying == 0 {
		b.addNode(w)
	}
	if w.flying == 0 {
		b.addDetours(w)
	}
	if w.flying == 0 {
		w.ended = true
		w.end(fmt.Errorf("%w: %d stored the answer, and %d in %d or more zones must: %w",
			ErrUnavailable, len(w.synced), b.layout.Quorum, b.layout.QuorumZones, b.cause))
	}
}
