// Package vault is a store outside the cluster, which outlives its disks and cannot be rolled
// back with them. It holds opaque files, and knows nothing of what they mean.
package vault

import (
	"context"
	"errors"
	"iter"
	"time"

	"ration/internal/vault/register"
)

// Drafts is the prefix of the files that a store has yet to name, or that a crash has left so. Only a listing of this
// very prefix has them. Each has the last part of its future name in its own. Deleting one only slows its writer.
const Drafts = draftsFolder + "/"

var (
	// ErrNotFound means that the store answered, and has no such file.
	ErrNotFound = errors.New("the vault has no such file")
	// ErrChanged means that a file's Tag is not the one that a Swap named. That very Swap may have changed it.
	ErrChanged = register.ErrChanged
)

// Store is safe for concurrent use. Names are paths with slashes.
//
// A write that returns nil is durable, and every later read sees it or a later write. A write
// that returns any error may have happened, or may yet, and never in part.
type Store interface {
	// Put writes a file whose name is never given another meaning, so repeating it does no harm.
	Put(ctx context.Context, name string, data []byte) error
	// Swap writes a file only if its Tag is still old. Only Absent creates a file. In a vault of three, see isRegister.
	Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error)
	Get(ctx context.Context, name string) ([]byte, Tag, error)
	// List yields the names that start with prefix, in any order. An error ends it.
	// Neither it nor Get shows that a file is safely stored: see Confirmed and Scrubbing.
	List(ctx context.Context, prefix string) iter.Seq2[string, error]
	// Stamps is List with each file's Stamp, for a prefix that is not empty. What it shows may not be durable yet.
	Stamps(ctx context.Context, prefix string) (map[string]Stamp, error)
	// Delete succeeds if there is no such file.
	Delete(ctx context.Context, name string) error
}

// Link is a node's Store, which the node keeps checking.
type Link interface {
	Store
	// Outage returns why the last check failed, or nil. With it, work that can do without the vault need not wait for it.
	Outage() error
	// ConfirmDeleted fails unless the files that were deleted under a prefix are known to be gone.
	ConfirmDeleted(ctx context.Context, prefix string) error
	// MayStillWrite reports whether a call that began before a moment, and has returned, is still on its way to a third store.
	MayStillWrite(before time.Time) bool
}

func listAll(ctx context.Context, store Store, prefix string) (names []string, _ error) {
	for name, err := range store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}
