package segmentstore

import (
	"context"
	"hash/crc32"
	"log/slog"
	"time"

	"ration/internal/admission"
	"ration/internal/timeline"
)

// logScan notes this node's own part of a scan. Other nodes don't know the job's ID, so the user and the question name it.
func (g *gather) logScan(ctx context.Context, own batch, began time.Time) {
	if !timeline.IsOn() {
		return
	}
	request, err := g.request(nil)
	if err != nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	timeline.Log("scan", began, slog.Uint64("user", uint64(admission.UserOf(ctx))), slog.Any("buckets", own.buckets),
		slog.Uint64("question", uint64(crc32.ChecksumIEEE(append(request.Program, request.Scan...)))), slog.Int64("worked_us", g.workedHere.Microseconds()))
}
