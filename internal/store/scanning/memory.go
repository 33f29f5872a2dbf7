package scanning

import (
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"ration/internal/admission"
	"ration/internal/scan"
)

const (
	// smallBytes is the size below which whole pages would waste too much.
	smallBytes = 64 << 10
	// regionBytes is mapped at a time, so that allocations can share huge pages. Only
	// the part that is used takes memory.
	regionBytes = 256 << 20
	// memoryStep is the unit in which the memory in use is reported: over three million rows.
	memoryStep = 64 << 20
)

// Memory holds rows outside Go's heap, where they would let as much garbage
// again pile up between collections. Each allocation is unmapped by itself.
type Memory struct {
	limit  int64
	offset int64 // random, and added before the use is rounded down to a memoryStep
	used   atomic.Int64

	mutex sync.Mutex
	free  []byte // the rest of the last region
}

// NewMemory returns a Memory that has room for this many bytes.
func NewMemory(limit int64) *Memory { return &Memory{limit: limit, offset: rand.Int64N(memoryStep)} }

// Limit returns the size that it was given.
func (m *Memory) Limit() int64 { return m.limit }

// RoughUse returns the bytes in use, in large steps at places that are secret. So a metric may follow from it.
func (m *Memory) RoughUse() int64 { return (m.used.Load() + m.offset) / memoryStep * memoryStep }

// HasRoom reports whether this many more bytes stay within the limit.
func (m *Memory) HasRoom(size int) bool { return m.used.Load()+int64(size) <= m.limit }

// Count takes some bytes to be in use until owner is unreachable.
func Count[Owner any](m *Memory, owner *Owner, size int) {
	m.used.Add(int64(size))
	runtime.AddCleanup(owner, func(size int64) { m.used.Add(-size) }, int64(size))
}

// Allocate returns bytes that are freed once owner is unreachable.
func Allocate[Owner any](m *Memory, owner *Owner, size int) ([]byte, error) {
	Count(m, owner, size)
	if size < smallBytes {
		return make([]byte, size), nil
	}
	page := os.Getpagesize()
	pages, err := m.carve((size + page - 1) / page * page)
	if err != nil {
		return nil, err
	}
	runtime.AddCleanup(owner, unmap, pages)
	return pages[:size], nil
}

// Take returns zeros that start at a page, whether or not there is room. They must not be used after release.
func (m *Memory) Take(size int) (_ []byte, release func(), _ error) {
	page := os.Getpagesize()
	pages, err := m.carve((size/page + 1) * page)
	if err != nil {
		return nil, nil, err
	}
	m.used.Add(int64(size))
	return pages[:size], func() {
		unmap(pages)
		m.used.Add(-int64(size))
	}, nil
}

// Excess returns the bytes in use beyond the limit.
func (m *Memory) Excess() int64 { return max(0, m.used.Load()-m.limit) }

func (m *Memory) carve(size int) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.free) < size {
		length := max(regionBytes, size)
		region, err := unix.MmapPtr(-1, 0, nil, uintptr(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil, err
		}
		unmap(m.free)
		m.free = unsafe.Slice((*byte)(region), length)
		adviseHugePages(m.free)
	}
	pages := m.free[:size:size]
	m.free = m.free[size:]
	return pages, nil
}

func unmap(pages []byte) {
	if len(pages) > 0 {
		_ = unix.MunmapPtr(unsafe.Pointer(&pages[0]), uintptr(len(pages))) // a failure only leaks them
	}
}

// MostCells returns the size of the largest result that a node may work on, for a job of its own or for another node's.
func MostCells(node *admission.Controller) int { return max(scan.MaxCells030, node.MostCells()) }
