package transport

import (
	"context"
	"sync"
	"time"
)

// Each lane has its own TCP connection, so that a heartbeat never waits behind
// a block in a socket's buffer.
const (
	urgent = iota
	bulk
	laneCount
)

const (
	maxQueuedBytes = 32 << 20 // for one lane of one peer; an empty queue takes any frame
	maxBatchBytes  = 1 << 20  // unless one frame is larger
	redialPause    = 50 * time.Millisecond
)

// A lane queues frames for a peer and writes them to a stream. It uses a stream
// that the peer opened if there is one, which halves the connections.
type lane struct {
	peer  *peer
	index int
	wake  chan struct{} // frames were queued

	mutex       sync.Mutex
	queue       []frame
	queuedBytes int
	drained     chan struct{} // if not nil, closed when the queue is next taken
	links       []*link       // open streams, oldest first
	writing     bool          // the writer has been started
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
	if f.verb != verbPing && f.verb != verbPong {
		l.peer.owed.Store(true)
	}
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
			err = link.send(frames)
		}
		clear(frames)
		if err != nil {
			l.broke(err)
			select {
			case <-time.After(redialPause):
			case <-ctx.Done():
			}
		}
	}
}

// connect dials if there is no open stream. It prefers the newest, since a peer
// that dials again has given up on the older ones, perhaps without our knowing.
func (l *lane) connect() (*link, error) {
	if link := l.newest(); link != nil {
		return link, nil
	}
	link, err := l.dial()
	if accepted := l.newest(); accepted != nil {
		return accepted, nil
	}
	return link, err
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
	if l.index == urgent && l.newest() == nil && l.peer.setDown(true) && l.peer.transport.ctx.Err() == nil {
		l.peer.transport.config.Logger.Info("lost the connection to a node", "peer", l.peer.node, "error", cause)
	}
	l.peer.failCalls()
}

// hangUp ends the lane's streams.
func (l *lane) hangUp() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, link := range l.links {
		link.close()
	}
}
