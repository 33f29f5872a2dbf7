// Package timeline logs the steps of each job's work at the level DEBUG, so that bench/timeline can tell where its time went.
// A step that reads rows must be logged together with the delay that hides their time.
package timeline

import (
	"context"
	"log/slog"
	"time"
)

// IsOn reports whether steps are logged. Callers ask first if their attributes take work.
func IsOn() bool { return slog.Default().Enabled(context.Background(), slog.LevelDebug) }

// Log notes a step that has just ended, and returns the time, at which the next one begins.
func Log(step string, began time.Time, attributes ...slog.Attr) time.Time {
	now := time.Now()
	if IsOn() {
		slog.LogAttrs(context.Background(), slog.LevelDebug, "timeline", append([]slog.Attr{
			slog.String("step", step), slog.Int64("began_us", began.UnixMicro()), slog.Int64("took_us", now.Sub(began).Microseconds()),
		}, attributes...)...)
	}
	return now
}

// Job names a step's job.
func Job(id string) slog.Attr { return slog.String("job", id) }
