package answerstore

import (
	"context"
	"fmt"
	"time"

	"ration/internal/cluster/transport"
	pb "ration/internal/server/answerstore/answerstorepb"
	"ration/internal/server/layout"
)

// stragglerTime is how long a write lacks its majority before one more node is asked.
const stragglerTime = 250 * time.Millisecond

// What compressing an answer takes for each byte, and what expanding and checking it takes.
const packTime, unpackTime = 4 * time.Nanosecond, 2 * time.Nanosecond

// A write is one answer on its way to its keepers.
type write struct {
	record record
	result chan error // has room for the one result

	// Only its batch uses these.
	untried []transport.NodeID // the rest of its stripe's ranking
	synced  []transport.NodeID
	flying  int
	ended   bool
}

// Put stores an answer, whose hash must be the key's. It returns the size of one
// stored copy once a majority of View.Replicas nodes have synced theirs. It may be
// repeated, through any node, and should be after ErrUnavailable.
func (s *Store) Put(ctx context.Context, key Key, answer []byte) (storedBytes int, err error) {
	w := &write{result: make(chan error, 1)}
	err = s.config.Cores.Compute(ctx, time.Duration(len(answer))*packTime, func() { w.record = newRecord(key, answer) })
	if err != nil {
		return 0, err
	}
	if s.ctx.Err() == nil {
		s.outgoing.add(w)
	}
	select {
	case err := <-w.result:
		return len(w.record), err
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-s.ctx.Done():
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, errClosed)
	}
}

func (s *Store) send(writes []*write) {
	b := &batch{
		store: s, layout: s.layoutOf(s.config.Catalog.View()), writes: writes,
		unsent: map[transport.NodeID][]*write{}, outcomes: make(chan outcome), cause: transport.ErrUnreachable,
	}
	s.sending.Add(1)
	s.tasks.Go(func() {
		defer s.sending.Add(-1)
		b.run()
	})
}

// A batch replicates some writes, with one call for each node that any goes to.
// A write moves down its stripe's ranking for each node that is down, fails or is
// slow. Maintenance moves such copies home.
type batch struct {
	store    *Store
	layout   *layout.Layout
	writes   []*write
	unsent   map[transport.NodeID][]*write
	flying   int
	outcomes chan outcome
	cause    error // of the last failure
}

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
		if b.layout.IsActive(node) && b.store.config.Transport.Up(node) {
			b.unsent[node] = append(b.unsent[node], w)
			w.flying++
			return
		}
	}
}

// call starts the calls for what is unsent.
func (b *batch) call() {
	for node, writes := range b.unsent {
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
				_, err := b.store.call(b.store.ctx, node, &pb.Request{Verb: pb.Request_STORE, Records: records})
				b.outcomes <- outcome{node, sent, err}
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
		if o.err == nil {
			w.synced = append(w.synced, o.node)
		} else {
			b.addNode(w)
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
		w.result <- nil
		return
	}
	if w.flying == 0 {
		b.addNode(w)
	}
	if w.flying == 0 {
		w.ended = true
		w.result <- fmt.Errorf("%w: %d stored the answer, and %d in %d or more zones must: %w",
			ErrUnavailable, len(w.synced), b.layout.Quorum, b.layout.QuorumZones, b.cause)
	}
}
