package admission

import (
	"net"

	"golang.org/x/sys/unix"
)

// deferAccept leaves a connection in the kernel until its client has sent something, or for a
// second. Otherwise thousands can be accepted and then become readable at once, and Go's
// poller takes them all before a job's socket or Raft's.
func deferAccept(listener *net.TCPListener) { setOption(listener, unix.TCP_DEFER_ACCEPT, 1) }
