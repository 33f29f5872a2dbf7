package vault

import (
	"context"
	"time"
)

type progressKey struct{}

// UntilSilent returns a context for a listing, which may rightly take long. It ends once no store has given a name for some time.
func UntilSilent(ctx context.Context, patience time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(patience, cancel)
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(patience) }), func() {
		timer.Stop()
		cancel()
	}
}

// progressOf returns what a store calls for each name that it finds.
func progressOf(ctx context.Context) func() {
	if note, isWatched := ctx.Value(progressKey{}).(func()); isWatched {
		return note
	}
	return func() {}
}
