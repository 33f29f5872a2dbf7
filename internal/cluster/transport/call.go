package transport

import (
	"context"
	"fmt"
	"time"
)

// A request or reply over this size takes the bulk lane.
const maxUrgentCallBytes = 64 << 10

// RemoteError is an error that a call's server returned. Only its text travels.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// ErrExcluded ends a call to or from a node that has been removed from the cluster.
const ErrExcluded = RemoteError("the node has been removed from the cluster")

type awaitedCall struct {
	kind     Kind
	replies  chan frame // has room for the one reply, and is closed if none will come
	lane     *lane      // of the request, once that is queued
	beats    int        // since it was made, or disowned
	disowned bool       // the server is not working on it
}

// Serve sets what answers the calls of a kind. Each call has its own goroutine,
// and its context ends when the caller gives up.
func (t *Transport) Serve(kind Kind, server func(ctx context.Context, from NodeID, payload []byte) ([]byte, error)) {
	t.servers[kind].Store(&server)
}

// Call sends a request once and waits for the reply. It fails with a
// RemoteError, ErrUnreachable, ErrTooLarge or the context's error.
func (t *Transport) Call(ctx context.Context, to NodeID, kind Kind, payload []byte) ([]byte, error) {
	if len(payload) > MaxPayloadBytes {
		return nil, ErrTooLarge
	}
	if t.excludes(to) {
		return nil, ErrExcluded
	}
	request := frame{verb: verbCall, kind: kind, payload: payload}
	if to == t.self {
		reply := t.answer(ctx, to, request)
		if reply.verb == verbFailure && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return reply.result()
	}
	p := t.peer(to)
	request.call = p.lastCall.Add(1)
	replies := make(chan frame, 1)
	call := &awaitedCall{kind: kind, replies: replies}
	p.mutex.Lock()
	p.awaited[request.call] = call
	p.mutex.Unlock()

	lane := p.laneFor(request)
	if err := lane.put(ctx, request); err != nil {
		p.stopAwaiting(request.call)
		return nil, err
	}
	p.mutex.Lock()
	call.lane = lane
	p.mutex.Unlock()
	select {
	case reply, ok := <-replies:
		if ok {
			return reply.result()
		}
		lane.offer(frame{verb: verbCancel, call: request.call}) // the peer may be only slow
	case <-t.ctx.Done():
	case <-ctx.Done():
		p.stopAwaiting(request.call)
		lane.offer(frame{verb: verbCancel, call: request.call})
		return nil, ctx.Err()
	}
	return nil, fmt.Errorf("node %d: %w", to, ErrUnreachable)
}

// CallWithin is Call with a limit on silence, for a call that may move much. It fails with
// context.DeadlineExceeded after a whole period in which nothing large went to or from the node.
func (t *Transport) CallWithin(ctx context.Context, period time.Duration, to NodeID, kind Kind, payload []byte) ([]byte, error) {
	// Once more than this has moved, it is other calls' traffic.
	const mostBytes = 4 * MaxPayloadBytes
	moved := func() int64 { return 0 }
	if to != t.self {
		moved = t.peer(to).lanes[bulk].movedBytes.Load
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	first := moved()
	timer := time.AfterFunc(period, func() {
		for last, now := first, moved(); now-last >= recordBytes && now-first < mostBytes; last, now = now, moved() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(period):
			}
		}
		cancel(context.DeadlineExceeded)
	})
	defer timer.Stop()
	reply, err := t.Call(ctx, to, kind, payload)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply, err
}

func (f frame) result() ([]byte, error) {
	if f.verb == verbFailure {
		return nil, RemoteError(f.payload)
	}
	return f.payload, nil
}

// NotServed returns the error of a call to a node that is still starting. Every release gives this very text.
func NotServed(node NodeID, kind Kind) RemoteError {
	return RemoteError(fmt.Sprintf("node %d does not serve calls of kind %d yet", node, kind))
}

func (t *Transport) answer(ctx context.Context, from NodeID, request frame) frame {
	reply := frame{verb: verbReply, kind: request.kind, call: request.call}
	var err error
	if t.excludes(from) {
		err = ErrExcluded
	} else if server := t.servers[request.kind].Load(); server == nil {
		err = NotServed(t.self, request.kind)
	} else if reply.payload, err = (*server)(ctx, from, request.payload); len(reply.payload) > MaxPayloadBytes {
		err = ErrTooLarge
	}
	if err != nil {
		reply.verb, reply.payload = verbFailure, []byte(err.Error())
	}
	return reply
}

func (p *peer) serve(request frame) {
	ctx, cancel := context.WithCancel(p.transport.ctx)
	p.mutex.Lock()
	p.serving[request.call] = cancel
	p.mutex.Unlock()
	p.transport.spawn(func() {
		defer p.stopServing(request.call)
		reply := p.transport.answer(ctx, p.node, request)
		// put fails only if the call was cancelled, and then nobody waits for it.
		_ = p.laneFor(reply).put(ctx, reply)
	})
}

func (p *peer) stopServing(call uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cancel := p.serving[call]; cancel != nil {
		cancel()
		delete(p.serving, call)
	}
}

func (p *peer) stopAwaiting(call uint64) chan frame {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	awaited := p.awaited[call]
	if awaited == nil {
		return nil
	}
	delete(p.awaited, call)
	return awaited.replies
}

// failCalls ends the calls in both directions, as any may have lost a frame.
func (p *peer) failCalls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, call := range p.awaited {
		close(call.replies)
	}
	clear(p.awaited)
	for _, cancel := range p.serving {
		cancel()
	}
}

// giveUpJobs ends the calls that a job is waiting for, and that another node can serve.
// Any other call is dearer to repeat, and lasts as long as its connection.
func (p *peer) giveUpJobs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for number, call := range p.awaited {
		if call.kind == Scan || call.kind == BucketScan || call.kind == Job || call.kind == Place {
			close(call.replies)
			delete(p.awaited, number)
		}
	}
}
