package simulation

import (
	"context"
	"iter"
	"runtime/debug"
	"time"
)

// A task stands for one goroutine of a process. It is a coroutine, so it can wait in
// the middle of a function, and yet only one thing in the world runs at a time.
type task struct {
	*process
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

// runEnded is the panic that unwinds the tasks that are left when a run ends.
type runEnded struct{}

// spawn starts a task, which runs no further once its process has ended.
func (p *process) spawn(work func(*task)) {
	p.later(0, func() {
		t := &task{process: p}
		var stop func()
		t.next, stop = iter.Pull(func(yield func(struct{}) bool) {
			defer passOnPanic()
			t.yield = yield
			work(t)
		})
		p.stopTasks = append(p.stopTasks, stop)
		t.resume()
	})
}

// passOnPanic keeps the stack of an unforeseen panic, which would end with the task.
func passOnPanic() {
	switch cause := recover().(type) {
	case nil, runEnded:
	case crash, violation:
		panic(cause)
	default:
		failf("panic: %v\n%s", cause, debug.Stack())
	}
}

// wakeAfter has the task look again at what it waits for.
func (t *task) wakeAfter(delay time.Duration) { t.later(delay, t.resume) }

// waitUntil needs somebody to wake the task once it is ready.
func (t *task) waitUntil(ready func() bool) {
	for !ready() {
		if !t.yield(struct{}{}) {
			panic(runEnded{})
		}
	}
}

// waitAtMost reports whether the task became ready in time.
func (t *task) waitAtMost(limit time.Duration, ready func() bool) bool {
	deadline := t.now + limit
	t.wakeAfter(limit)
	t.waitUntil(func() bool { return ready() || t.now >= deadline })
	return ready()
}

func (t *task) sleep(duration time.Duration) { t.waitAtMost(duration, func() bool { return false }) }

func (t *task) resume() {
	t.running = t
	t.next()
}

// signal is a client.Signal. Whoever waits for it is the task that is running.
type signal struct {
	world   *world
	raised  bool
	waiting []*task
}

func (s *signal) Raise() {
	if s.raised {
		failf("a call or a computation ends twice")
	}
	s.raised = true
	for _, t := range s.waiting {
		t.wakeAfter(0)
	}
}

func (s *signal) Wait(_ context.Context, limit time.Duration) bool {
	t, raised := s.world.running, func() bool { return s.raised }
	s.waiting = append(s.waiting, t)
	if limit > 0 {
		return t.waitAtMost(limit, raised)
	}
	t.waitUntil(raised)
	return true
}
