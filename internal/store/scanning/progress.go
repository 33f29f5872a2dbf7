package scanning

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A charge pays for the time of one scan, and an analyst can make a scan long or keep it queued. So
// neither its age nor its own progress is a reason to repeat it elsewhere. The reason is that its
// node has stopped finishing work for any scan at all.

var processStart = time.Now()

// Progress records when any scan on this node last finished a quantum of work, and how fast scans run.
type Progress struct {
	at       atomic.Int64 // nanoseconds from processStart
	reported atomic.Int64 // at, as Advanced last saw it

	mutex             sync.Mutex
	estimated, worked time.Duration // sums in which each scan counts for less than the next
}

// Slowness returns how many times their estimates the latest scans have taken, among those that measure speed. It is 0 before the first.
func (p *Progress) Slowness() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(p.worked) / float64(max(1, p.estimated))
}

// NoteSpeed counts one such scan.
func (p *Progress) NoteSpeed(estimated, worked time.Duration) {
	const remembered = 32 // scans, roughly
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimated += estimated - p.estimated/remembered
	p.worked += worked - p.worked/remembered
}

// Note records that a quantum of work has just ended.
func (p *Progress) Note() { p.at.Store(int64(time.Since(processStart))) }

// Idle returns the time since the last Note.
func (p *Progress) Idle() time.Duration { return time.Since(processStart) - time.Duration(p.at.Load()) }

// Advanced reports whether there has been a Note since the last call.
func (p *Progress) Advanced() bool {
	at := p.at.Load()
	return p.reported.Swap(at) != at
}

// WhileAdvancing returns a context for a call to another node. After each period it asks whether
// that node's work advances, and it ends at the first no.
func WhileAdvancing(ctx context.Context, period time.Duration, isAdvancing func(context.Context) bool) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	watch := time.AfterFunc(period, func() {
		defer cancel()
		for isAdvancing(ctx) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(period):
			}
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel()
	}
}
