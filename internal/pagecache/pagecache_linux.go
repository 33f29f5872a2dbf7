package pagecache

import "golang.org/x/sys/unix"

func drop(descriptor int) { _ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) }
