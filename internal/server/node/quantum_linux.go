package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// threadSlice is the shortest that Linux allows. Its own is about 3 ms.
const threadSlice = 100 * time.Microsecond

// ShortenQuantum asks the kernel to switch often between this process's threads, and those that
// they start. A job's entry passes through a dozen threads, and on a full machine each would
// otherwise wait out a scan's quantum (journal/neighbours.md). It is only advice, which kernels
// before 6.12 ignore.
func ShortenQuantum() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil {
			attributes.Runtime = uint64(threadSlice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
