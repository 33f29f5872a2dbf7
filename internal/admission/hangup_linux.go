package admission

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasHungUp asks the kernel whether the client has closed or reset the connection, even behind bytes that are yet to be
// read. It may be called while another goroutine reads. It is false for a nil connection, and for one that is no socket.
func (c *Connection) HasHungUp() (hasHungUp bool) {
	if c == nil {
		return false
	}
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
			for _, err := unix.Poll(polled, 0); errors.Is(err, unix.EINTR); {
				_, err = unix.Poll(polled, 0)
			}
			hasHungUp = polled[0].Revents != 0
		})
	}
	return hasHungUp || err != nil
}
