// Package repair runs the chores that keep a cluster whole, and changes its nodes.
package repair

import (
	"context"
	"time"
)

// ChoreInterval is the pause between two turns of most chores.
const ChoreInterval = 500 * time.Millisecond

// Repeat calls step, with a pause after each call, until ctx ends.
func Repeat(ctx context.Context, pause time.Duration, step func()) {
	for ctx.Err() == nil {
		step()
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}
