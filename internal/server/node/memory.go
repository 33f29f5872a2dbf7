package node

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	idleInterval = 10 * time.Second
	// idleBytes is more than heartbeats and polls allocate in an idleInterval.
	idleBytes = 8 << 20
	// garbageBytes is how much garbage is worth a collection.
	garbageBytes = 16 << 20
)

// returnMemoryWhenIdle gives the system the memory that a busy spell left
// behind. The runtime would keep it for the next one.
func returnMemoryWhenIdle(ctx context.Context) {
	allocated := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var atLastLook, atLastReturn uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(idleInterval):
		}
		runtimemetrics.Read(allocated)
		total := allocated[0].Value.Uint64()
		if total-atLastLook < idleBytes && total-atLastReturn > garbageBytes {
			debug.FreeOSMemory()
			atLastReturn = total
		}
		atLastLook = total
	}
}
