package vault

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ration/internal/vault/register"
)

// Two stores can agree on an old record: one because it was away, and the other because it was rolled back. A process that has
// seen the record later can tell, but a restore has seen nothing. So it needs the word of the third store too, and
// leaves its order in all three, where no single store's loss can free an old leader from it. See journal/three-stores.md.

type unanimityKey struct{}

// Unanimous returns a Thorough context in which a record is read or swapped only if all three stores count, and come to hold it.
// Without is the number, from 1, of a store that an operator has given up, or 0. It changes nothing for a vault of one.
func Unanimous(ctx context.Context, without int) context.Context {
	return context.WithValue(Thorough(ctx), unanimityKey{}, without)
}

func isUnanimous(ctx context.Context) bool { return ctx.Value(unanimityKey{}) != nil }

// isNeeded reports whether a call fails without one store's reply.
func isNeeded(ctx context.Context, store int) bool {
	return isUnanimous(ctx) && ctx.Value(unanimityKey{}) != store+1
}

// A NeededStoreError ends a Unanimous call that the other two stores have answered.
type NeededStoreError struct {
	Number int // from 1
	Cause  error
}

func (e NeededStoreError) Error() string {
	return fmt.Sprintf("a restore needs the vault's store %d: %v", e.Number, e.Cause)
}

// checkNeeded takes the outcomes of a call that has succeeded.
func checkNeeded[T any](ctx context.Context, now standing, come []outcome[T]) error {
	for store := range register.Stores {
		switch at := slices.IndexFunc(come, func(o outcome[T]) bool { return o.store == store }); {
		case !isNeeded(ctx, store):
		case at < 0:
			return NeededStoreError{store + 1, cmp.Or(now.unusable(store), errUnread)}
		case come[at].hasFailed():
			return NeededStoreError{store + 1, come[at].err}
		}
	}
	return nil
}
