package client

import (
	"context"
	"crypto/rand"
	"time"
)

// Runtime is the part of a real Host that Go provides: time, goroutines and randomness.
type Runtime struct {
	started time.Time
	stopped chan struct{}
}

// NewRuntime returns one whose clock starts now.
func NewRuntime() *Runtime { return &Runtime{time.Now(), make(chan struct{})} }

// Stop ends every wait, and every chain of timers.
func (r *Runtime) Stop() { close(r.stopped) }

func (r *Runtime) Elapsed() time.Duration { return time.Since(r.started) }
func (*Runtime) Random(secret []byte)     { rand.Read(secret) }
func (*Runtime) Go(work func())           { go work() }

func (r *Runtime) After(delay time.Duration, action func()) {
	select {
	case <-r.stopped:
	default:
		time.AfterFunc(delay, action)
	}
}

func (r *Runtime) NewSignal() Signal { return signal{make(chan struct{}), r.stopped} }

type signal struct{ raised, stopped chan struct{} }

func (s signal) Raise() { close(s.raised) }

func (s signal) Wait(ctx context.Context, limit time.Duration) bool {
	select {
	case <-s.raised:
		return true
	default:
	}
	var expired <-chan time.Time
	if limit > 0 {
		timer := time.NewTimer(limit)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-s.raised:
		return true
	case <-expired:
	case <-s.stopped:
	case <-ctx.Done():
	}
	return false
}
