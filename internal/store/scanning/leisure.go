package scanning

import (
	"context"
	"sync/atomic"
	"time"

	"ration/internal/admission"
)

const (
	// A seat at leisure works for a stint, and then rests for up to longestRest, so that it takes a 32nd of a core from a full node.
	leisureStint, longestRest = 4 * time.Millisecond, 124 * time.Millisecond
	// It rests while other work wants one of so many parts of the cores.
	busyParts = 4
	// Crews hurry for so long after their work was last wanted.
	hurryTime = 10 * time.Minute
)

// Leisure lets a node's crews rest while its cores are busy with jobs, unless their work is wanted. Whether they rest follows
// from requests alone. It is safe for concurrent use, and a nil one never rests.
type Leisure struct {
	Cores *admission.Cores

	wantedAt atomic.Pointer[time.Time]
	seated   atomic.Int64 // the seats that have a core, or wait for one
}

// Hurry says that somebody wants the crews' work.
func (l *Leisure) Hurry() { l.wantedAt.Store(new(time.Now())) }

// Hurries reports whether anybody has lately.
func (l *Leisure) Hurries() bool {
	at := l.wantedAt.Load()
	return at != nil && time.Since(*at) < hurryTime
}

func (l *Leisure) mayRest() bool {
	if l.Hurries() {
		return false
	}
	usage := l.Cores.Usage()
	return busyParts*(usage.Used+int64(usage.Waiting)-l.seated.Load()) >= usage.Capacity
}

// sit counts a seat until leave is called.
func (l *Leisure) sit() (leave func()) {
	if l == nil {
		return func() {}
	}
	l.seated.Add(1)
	return func() { l.seated.Add(-1) }
}

// without gives up a seat's core, and waits.
func (l *Leisure) without(turn *admission.Turn, wait func()) {
	if turn.End(); l != nil {
		l.seated.Add(-1)
		defer l.seated.Add(1)
	}
	wait()
}

// rest is called after each of a seat's stints.
func (l *Leisure) rest(ctx context.Context, turn *admission.Turn) {
	if l == nil || !l.mayRest() {
		return
	}
	l.without(turn, func() {
		for until := time.Now().Add(longestRest); admission.Sleep(ctx, 2*leisureStint) == nil && time.Now().Before(until) && l.mayRest(); {
		}
	})
}
