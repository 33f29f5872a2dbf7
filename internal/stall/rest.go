package stall

import (
	"context"
	"time"
)

// longestRest keeps a stall of the disk or of the process from being multiplied too.
const longestRest = 2 * time.Second

// Rest paces work in the background. It waits some times as long as a step of that has taken, or until ctx ends.
func Rest(ctx context.Context, times int, stepBegan time.Time) {
	select {
	case <-time.After(min(time.Duration(times)*time.Since(stepBegan), longestRest)):
	case <-ctx.Done():
	}
}
