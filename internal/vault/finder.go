package vault

import (
	"context"
	"iter"
)

// A Finder is a Store that passes each call to the Store that it returns, or fails the call with its error.
type Finder func(context.Context) (Store, error)

// Put implements Store.
func (find Finder) Put(ctx context.Context, name string, data []byte) error {
	store, err := find(ctx)
	if err != nil {
		return err
	}
	return store.Put(ctx, name, data)
}

// Swap implements Store.
func (find Finder) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	store, err := find(ctx)
	if err != nil {
		return Absent, err
	}
	return store.Swap(ctx, name, old, data)
}

// Get implements Store.
func (find Finder) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	store, err := find(ctx)
	if err != nil {
		return nil, Absent, err
	}
	return store.Get(ctx, name)
}

// List implements Store.
func (find Finder) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	store, err := find(ctx)
	if err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return store.List(ctx, prefix)
}

// Delete implements Store.
func (find Finder) Delete(ctx context.Context, name string) error {
	store, err := find(ctx)
	if err != nil {
		return err
	}
	return store.Delete(ctx, name)
}
