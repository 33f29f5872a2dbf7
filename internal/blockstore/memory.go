package blockstore

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// smallBytes is the size below which whole pages would waste too much.
const smallBytes = 64 << 10

// memory holds blocks outside Go's heap, where they would let as much garbage
// again pile up between collections.
type memory struct {
	limit int64
	used  atomic.Int64
}

func (m *memory) hasRoom(size int) bool { return m.used.Load()+int64(size) <= m.limit }

// allocate returns bytes that are freed once owner is unreachable.
func (m *memory) allocate(owner *image, size int) ([]byte, error) {
	m.used.Add(int64(size))
	runtime.AddCleanup(owner, func(size int64) { m.used.Add(-size) }, int64(size))
	if size < smallBytes {
		return onHeap(size)
	}
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		runtime.AddCleanup(owner, func(data []byte) { _ = unix.Munmap(data) }, data)
	}
	return data, err
}
