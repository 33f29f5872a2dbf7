package admission

import "golang.org/x/sys/unix"

// yieldProcessor lets the kernel run any other thread that waits for this one's processor.
func yieldProcessor() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // it cannot fail
