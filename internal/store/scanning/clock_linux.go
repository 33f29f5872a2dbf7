package scanning

import (
	"time"

	"golang.org/x/sys/unix"
)

// A threadClock counts the time for which the kernel has run one thread.
type threadClock struct {
	thread int
	start  time.Duration
}

func startThreadClock() threadClock {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // the clock then stands still
	return threadClock{unix.Gettid(), time.Duration(now.Nano())}
}

// sinceStart returns 0 if the goroutine has moved to another thread.
func (c threadClock) sinceStart() time.Duration {
	if now := startThreadClock(); now.thread == c.thread {
		return now.start - c.start
	}
	return 0
}
