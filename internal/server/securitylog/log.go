// Package securitylog records who signed in to a node, what they read, and what was refused, for auditors.
//
// A request only adds its event to a queue, which one goroutine writes to the node's own disk.
// journal/security-log.md says what an event may hold, and how floods are bounded.
package securitylog

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ration/internal/apitypes"
)

// The doors that an Event can come by.
const (
	HTTP     = "http"
	Postgres = "postgres"
)

// An Event is given to Note without its time and its node.
type Event = apitypes.SecurityEvent

const (
	// DefaultBytes and DefaultAge bound a node's log.
	DefaultBytes, DefaultAge = 1 << 30, 400 * 24 * time.Hour

	writePause = 20 * time.Millisecond // so that a busy node writes in batches
	syncPause  = time.Second
	// One caller may have mostCallerQueued of the queue's bytes, which wait for the disk.
	mostQueued, mostCallerQueued = 32 << 20, 4 << 20
	// HTTP has no sessions, so a user's first request from an address in this time counts as a sign-in.
	signInLifetime = time.Hour
	mostSignIns    = 1 << 14
	closeTimeout   = 2 * time.Second // for a disk that hangs
)

// Config is what a Log needs.
type Config struct {
	Disk   vfs.FS
	Dir    string
	Node   uint32
	Bytes  int64         // that its files may take; 0 is DefaultBytes
	Age    time.Duration // at which events are deleted; 0 is DefaultAge
	Logger *slog.Logger
}

// Log is one node's. It is safe for concurrent use, and Note does nothing on nil.
type Log struct {
	config  Config
	streams [streamCount]*stream // only the writer changes them
	wake    chan struct{}
	flushes chan chan struct{}
	stop    context.CancelFunc
	stopped chan struct{}

	mutex    sync.Mutex
	queue    []queued
	queued   int64 // bytes
	callers  map[callerKey]*caller
	signedIn map[[2]string]time.Time // by user and host
	flooded  int64
}

type queued struct {
	event  Event
	at     time.Time
	caller *caller // nil for the log's own events
}

// Open starts a log. It doesn't wait for the disk, whose faults stop no request.
func Open(config Config) *Log {
	config.Bytes, config.Age = cmp.Or(config.Bytes, DefaultBytes), cmp.Or(config.Age, DefaultAge)
	l := &Log{
		config: config, wake: make(chan struct{}, 1), flushes: make(chan chan struct{}), stopped: make(chan struct{}),
		callers: map[callerKey]*caller{}, signedIn: map[[2]string]time.Time{},
	}
	for id := range streamCount {
		l.streams[id] = newStream(config, id)
	}
	l.queue = []queued{{event: Event{Kind: apitypes.EventStart}, at: time.Now()}}
	var ctx context.Context
	ctx, l.stop = context.WithCancel(context.Background())
	go l.run(ctx)
	return l
}

// Close writes and syncs what has been noted.
func (l *Log) Close() {
	l.stop()
	select {
	case <-l.stopped:
	case <-time.After(closeTimeout):
	}
}

// Note records a request that has ended. It never waits for the disk.
func (l *Log) Note(event Event) {
	if l == nil {
		return
	}
	event.Request, event.ForwardedFor = clip(event.Request), clip(event.ForwardedFor)
	size := mostBytesOf(event)
	host, _, _ := net.SplitHostPort(event.Address)
	l.mutex.Lock()
	now := time.Now()
	if event.Door == HTTP && event.User != "" && !event.DeadToken && l.signsIn(event.User, host, now) {
		signIn := Event{Kind: apitypes.EventSignIn, User: event.User, Address: event.Address, ForwardedFor: event.ForwardedFor, Door: HTTP}
		l.add(signIn, mostBytesOf(signIn), now)
	}
	l.add(event, size, now)
	l.mutex.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Flooded returns how many events have come too fast to be written, since the node started.
func (l *Log) Flooded() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.flooded
}

func (l *Log) signsIn(user, host string, now time.Time) bool {
	key := [2]string{user, host}
	if now.Sub(l.signedIn[key]) < signInLifetime {
		return false
	}
	if len(l.signedIn) >= mostSignIns {
		clear(l.signedIn)
	}
	l.signedIn[key] = now
	return true
}

func (l *Log) add(event Event, size int64, now time.Time) {
	key := callerKey{streamOf(event.Kind), event.User, event.DeadToken}
	c := l.callers[key]
	if c == nil {
		c = newCaller(key, l.streams[key.stream].room)
		l.callers[key] = c
	}
	if l.queued+size > mostQueued || c.queued+size > mostCallerQueued || !c.budget.AllowN(now, int(size)) {
		c.count(event, now)
		l.flooded++
		return
	}
	l.queue, l.queued, c.queued = append(l.queue, queued{event, now, c}), l.queued+size, c.queued+size
}

// flush returns once all that was noted is in the files, or has failed to get there.
func (l *Log) flush(ctx context.Context) error {
	done := make(chan struct{})
	select {
	case l.flushes <- done:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Log) run(ctx context.Context) {
	defer close(l.stopped)
	warning := rate.Sometimes{Interval: time.Minute}
	warn := func(err error) {
		if err != nil {
			warning.Do(func() { l.config.Logger.Warn("cannot write the security log", "error", err) })
		}
	}
	ticker := time.NewTicker(syncPause)
	defer ticker.Stop()
	warn(l.write(l.take(countsNone)))
	for {
		select {
		case <-l.wake:
			warn(l.write(l.take(countsNone)))
			time.Sleep(writePause)
		case done := <-l.flushes:
			warn(l.write(l.take(countsAll)))
			close(done)
		case now := <-ticker.C:
			warn(l.write(l.take(countsDue)))
			for _, s := range l.streams {
				warn(s.tend(now))
			}
		case <-ctx.Done():
			warn(l.write(append(l.take(countsAll), queued{event: Event{Kind: apitypes.EventStop}, at: time.Now()})))
			for _, s := range l.streams {
				warn(s.close())
			}
			return
		}
	}
}

// Which counts of omitted events a batch includes.
type counts int

const (
	countsNone counts = iota
	countsDue
	countsAll
)

// take empties the queue.
func (l *Log) take(wanted counts) []queued {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch, now := l.queue, time.Now()
	for _, each := range batch {
		if each.caller != nil {
			each.caller.queued = 0
		}
	}
	l.queue, l.queued = make([]queued, 0, min(len(batch), 256)), 0
	if wanted == countsNone {
		return batch
	}
	for _, c := range l.callers {
		if c.tally.Omitted != nil && (wanted == countsAll || now.Sub(c.reportedAt) >= reportPause) {
			batch = append(batch, queued{c.tally, now, c})
			c.tally, c.reportedAt = Event{}, now
		}
	}
	return batch
}

// write counts whatever the disk refuses as omitted.
func (l *Log) write(batch []queued) (fault error) {
	for id, s := range l.streams {
		var lines encoder
		var included []queued
		for _, each := range batch {
			if streamOf(each.event.Kind) == streamID(id) {
				each.event.Time, each.event.Node = each.at.UTC().Format(apitypes.EventTime), l.config.Node
				lines.add(each.event)
				included = append(included, each)
			}
		}
		if len(included) == 0 {
			continue
		}
		if err := s.append(lines.Bytes(), included[0].at); err != nil {
			fault = err
			l.putBack(included)
		}
	}
	return fault
}

func (l *Log) putBack(unwritten []queued) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, each := range unwritten {
		switch {
		case each.event.Kind == apitypes.EventOmitted:
			each.caller.recount(each.event)
		case each.caller != nil:
			each.caller.count(each.event, each.at)
		}
	}
}
