package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Each lane has its own TCP connection, so that a heartbeat never waits behind
// jobs, nor a job behind a block, in a queue or a socket's buffer. The numbers are on the wire.
const (
	consensus = iota
	urgent
	bulk
	laneCount
)

const (
	maxQueuedBytes = 32 << 20 // for one lane of one peer; an empty queue takes any frame
	redialPause    = 50 * time.Millisecond
)

// A lane queues frames for a peer and writes them to a connection. It uses one
// that the peer opened if there is one, which halves the connections.
type lane struct {
	peer  *peer
	index int
	wake  chan struct{} // frames were queued

	laneLiveness
	patience time.Duration // with the next handshake; only the writer uses it

	mutex       sync.Mutex
	queue       []frame
	queuedBytes int
	drained     chan struct{} // if not nil, closed when the queue is next taken
	links       []*link       // open connections, oldest first
	writing     bool          // the writer has been started
	endDial     func()        // of the writer's last, which it ends only until the peer's machine has answered
}

// offer queues a frame. If there is no room it returns a channel that closes
// when there may be.
func (l *lane) offer(f frame) (retry <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes > 0 && l.queuedBytes+f.size() > maxQueuedBytes {
		if l.drained == nil {
			l.drained = make(chan struct{})
		}
		return l.drained
	}
	l.queue = append(l.queue, f)
	l.queuedBytes += f.size()
	if !l.writing {
		l.writing = l.peer.transport.spawn(l.write)
	}
	l.noteQueued(f)
	nudge(l.wake)
	return nil
}

// put waits for room for a frame.
func (l *lane) put(ctx context.Context, f frame) error {
	for retry := l.offer(f); retry != nil; retry = l.offer(f) {
		select {
		case <-retry:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// take empties the queue, and gives it spare to fill next.
func (l *lane) take(spare []frame) []frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames := l.queue
	l.queue, l.queuedBytes = spare, 0
	if l.drained != nil {
		close(l.drained)
		l.drained = nil
	}
	return frames
}

func (l *lane) write() {
	ctx := l.peer.transport.ctx
	var frames []frame
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		link, err := l.connect()
		frames = l.take(frames[:0])
		if err == nil {
			l.peer.transport.counts.noteWrite(frames)
			frames = l.peer.withLateness(frames)
			err = writeFrames(meter{link, l}, frames)
		} else if l.divert(frames) {
			err = nil
		}
		clear(frames)
		if err != nil {
			if link != nil {
				link.close()
			}
			l.broke(err)
			l.peer.transport.sleep(redialPause)
		}
	}
}

// divert gives frames to another lane, for a peer that cannot be dialled but has itself
// dialled. It reports whether that lane took them all.
func (l *lane) divert(frames []frame) bool {
	for _, other := range []*lane{l.peer.lanes[urgent], l.peer.lanes[consensus]} {
		if other != l && other.newest() != nil {
			return !slices.ContainsFunc(frames, func(f frame) bool { return other.offer(f) != nil })
		}
	}
	return false
}

// connect dials if there is no open connection. It prefers the newest, since a peer
// that dials again has given up on the older ones, perhaps without our knowing.
func (l *lane) connect() (*link, error) {
	if link := l.newest(); link != nil {
		return link, nil
	}
	for {
		ctx, cancel := context.WithCancel(l.peer.transport.ctx)
		l.mutex.Lock()
		if l.endDial = cancel; len(l.links) > 0 {
			cancel()
		}
		l.mutex.Unlock()
		link, err := l.dial(ctx)
		isInterrupted := ctx.Err() != nil && l.peer.transport.ctx.Err() == nil
		cancel()
		if newest := l.newest(); newest != nil {
			return newest, nil
		}
		if err == nil || !isInterrupted {
			return link, err
		}
	}
}

// interruptDials follows each new connection. A dial from before a cut was healed waits up
// to two seconds to try again, and meanwhile its lane would send nothing to a peer that is up.
func (p *peer) interruptDials() {
	for _, l := range p.lanes {
		l.mutex.Lock()
		if l.endDial != nil {
			l.endDial()
		}
		l.mutex.Unlock()
	}
}

func (l *lane) newest() *link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.links) == 0 {
		return nil
	}
	return l.links[len(l.links)-1]
}

// broke records that frames may have been lost in either direction.
func (l *lane) broke(cause error) {
	p := l.peer
	isCutOff := l.index != bulk && p.lanes[consensus].newest() == nil && p.lanes[urgent].newest() == nil
	if isCutOff && p.setDown(true) && p.transport.ctx.Err() == nil {
		p.transport.config.Logger.Info("lost the connection to a node", "peer", p.node, "error", cause)
	}
	if l.index != consensus {
		p.failCalls()
	}
}

// hangUp ends the lane's connections.
func (l *lane) hangUp() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, link := range l.links {
		link.close()
	}
}
