package vault

import (
	"context"
	"slices"
	"sync"
)

// A writeOrder keeps one process's writes of a file from overtaking each other on their way to one store. Only a
// deletion and a Put can differ in their outcome, so two of one kind never wait for each other.
type writeOrder struct {
	mutex   sync.Mutex
	pending map[string][]*pendingWrite // by name
}

type pendingWrite struct {
	operation Operation
	after     []*pendingWrite
	ended     chan struct{}
}

// begin must be followed by end.
func (o *writeOrder) begin(operation Operation, name string) *pendingWrite {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pending == nil {
		o.pending = map[string][]*pendingWrite{}
	}
	isAlike := func(earlier *pendingWrite) bool { return earlier.operation == operation }
	w := &pendingWrite{operation, slices.DeleteFunc(slices.Clone(o.pending[name]), isAlike), make(chan struct{})}
	o.pending[name] = append(o.pending[name], w)
	return w
}

func (w *pendingWrite) awaitTurn(ctx context.Context) error {
	for _, earlier := range w.after {
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (o *writeOrder) end(name string, w *pendingWrite) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	close(w.ended)
	w.after = nil
	if o.pending[name] = slices.DeleteFunc(o.pending[name], func(each *pendingWrite) bool { return each == w }); len(o.pending[name]) == 0 {
		delete(o.pending, name)
	}
}

func (o *writeOrder) isIdle() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.pending) == 0
}
