package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"ration/internal/admission"
	"ration/internal/store/scanning"
)

const (
	idleInterval = 10 * time.Second
	// idleBytes is more than heartbeats and polls allocate in an idleInterval.
	idleBytes = 8 << 20
	// garbageBytes is how much garbage is worth a collection.
	garbageBytes = 16 << 20

	limitInterval = 2 * time.Second
	// An eighth of memory is left to the kernel, its cache of files and the program's code. The heap has a quarter at least.
	headroomParts, leastHeapParts = 8, 4
	// Those need no less on a small machine, which leaves them this much, or a quarter if that is less.
	leastHeadroomBytes, smallHeadroomParts = 768 << 20, 4
)

// sizeOf returns what the node has to share among its callers.
func sizeOf(config Config, scanCores int) (admission.Config, error) {
	size := admission.Config{
		// One processor is left to Raft and the network poller.
		Cores: cmp.Or(scanCores, max(1, runtime.GOMAXPROCS(0)-1)), Processors: runtime.GOMAXPROCS(0),
		MemoryBytes:       int64(config.MemoryMiB) << 20,
		StoredBytesPerDay: cmp.Or(int64(config.UserStorageMiBPerDay)<<20, admission.DefaultStoredBytesPerDay),
	}
	size.FillsMachine = size.Cores >= runtime.NumCPU()
	if size.MemoryBytes == 0 {
		total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return size, fmt.Errorf("finding the size of memory: %w; set memory_mib", err)
		}
		size.MemoryBytes = int64(total)
	}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return size, fmt.Errorf("finding the limit on open files: %w", err)
	}
	size.Descriptors = int(min(descriptors.Cur, math.MaxInt32))
	return size, nil
}

// Ballast returns a size of untouched memory to keep, so that the collector runs seldom. A
// node's live heap is small and its garbage plenty, and by default it would collect many times
// a second. As much garbage as this can then pile up, so a node that shares its machine gets little.
func Ballast(dir string, sharesMachine bool) int64 {
	const bytesPerCore, mostCores, memoryParts, mostBytes = 12 << 20, 12, 16, 256 << 20
	least := int64(min(runtime.GOMAXPROCS(0), mostCores)) * bytesPerCore
	config, _ := ReadConfig(dir) // Run reports the errors of both
	size, _ := sizeOf(config, 0)
	if sharesMachine {
		return least
	}
	return max(least, min(size.MemoryBytes/memoryParts, mostBytes))
}

func blockMemory(config Config, size admission.Config) int64 {
	return cmp.Or(int64(config.BlockMemoryMiB)<<20, size.MemoryBytes/2)
}

// limitHeap makes the collector keep garbage within the memory that blocks leave.
// Admission bounds only what is in use. An operator's GOMEMLIMIT can lower the limit.
func limitHeap(ctx context.Context, memoryBytes int64, rows *scanning.Memory) {
	given := debug.SetMemoryLimit(-1)
	headroom := max(memoryBytes/headroomParts, min(memoryBytes/smallHeadroomParts, leastHeadroomBytes))
	for {
		left := memoryBytes - headroom - rows.RoughUse()
		debug.SetMemoryLimit(min(given, max(left, memoryBytes/leastHeapParts)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(limitInterval):
		}
	}
}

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
