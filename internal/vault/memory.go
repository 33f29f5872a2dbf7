package vault

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"
)

// An Operation names a method of Store.
type Operation string

// The operations that a Fault is asked about.
const (
	Put    Operation = "put"
	Swap   Operation = "swap"
	Get    Operation = "get"
	List   Operation = "list"
	Delete Operation = "delete"
)

// A Fault decides the fate of one call to a Memory. If it returns an error, so does the call,
// and applied says whether a write happens all the same, as when a reply is lost.
type Fault func(operation Operation, name string) (applied bool, err error)

// Memory is a Store for tests.
type Memory struct {
	mutex sync.Mutex
	files map[string][]byte
	fault Fault
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return &Memory{files: map[string][]byte{}} }

// SetFault subjects all later calls to a fault, or to none if it is nil. The fault must not call the store.
func (m *Memory) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

func (m *Memory) call(ctx context.Context, operation Operation, name string, apply func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.fault != nil {
		if applied, err := m.fault(operation, name); err != nil {
			if applied {
				_ = apply() // the caller never hears the outcome
			}
			return err
		}
	}
	return apply()
}

// Put implements Store.
func (m *Memory) Put(ctx context.Context, name string, data []byte) error {
	return m.call(ctx, Put, name, func() error {
		m.files[name] = slices.Clone(data)
		return nil
	})
}

// Swap implements Store.
func (m *Memory) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	err := m.call(ctx, Swap, name, func() error {
		if m.tag(name) != old {
			return ErrChanged
		}
		m.files[name] = slices.Clone(data)
		return nil
	})
	if err != nil {
		return Absent, err
	}
	return tagOf(data), nil
}

func (m *Memory) tag(name string) Tag {
	if data, found := m.files[name]; found {
		return tagOf(data)
	}
	return Absent
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, name string) (data []byte, tag Tag, err error) {
	err = m.call(ctx, Get, name, func() error {
		if data, tag = slices.Clone(m.files[name]), m.tag(name); tag == Absent {
			return ErrNotFound
		}
		return nil
	})
	if err != nil {
		return nil, Absent, err
	}
	return data, tag, nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() (names []string, err error) {
		err = m.call(ctx, List, prefix, func() error {
			for name := range m.files {
				if strings.HasPrefix(name, prefix) {
					names = append(names, name)
				}
			}
			return nil
		})
		return names, err
	})
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, name string) error {
	return m.call(ctx, Delete, name, func() error {
		delete(m.files, name)
		return nil
	})
}

// inOrder is Store.List for a store that finds all of the names at once.
func inOrder(find func() ([]string, error)) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		names, err := find()
		if err != nil {
			yield("", err)
			return
		}
		slices.Sort(names)
		for _, name := range names {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// Outage implements Link. Nothing checks a Memory, so its callers meet every fault themselves.
func (*Memory) Outage() error { return nil }

// ConfirmDeleted implements Link.
func (*Memory) ConfirmDeleted(context.Context, string) error { return nil }

// MayStillWrite implements Link.
func (*Memory) MayStillWrite(time.Time) bool { return false }
