package admission

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A client must send or take ProgressBytes, or all that is left, in each ProgressTimeout.
const (
	ProgressBytes   = 128 << 10
	ProgressTimeout = 10 * time.Second
)

// mostDismissed bounds the connections that stay open only so that a client can
// finish sending, and then read its refusal.
const mostDismissed = 128

// connections bounds the clients' sockets. When they are too many, whoever has
// the most idle ones loses the one that has been idle longest. A connection
// belongs to the user of its last request, and is idle unless a request with a
// valid token is open on it.
type connections struct {
	handshakes chan struct{} // has an element for each that has its turn

	mutex       sync.Mutex
	limit, open int
	idle        map[uint32]*list.List // of *Connection, oldest first
	dismissed   list.List             // likewise
}

func newConnections(limit, cores int) *connections {
	return &connections{handshakes: make(chan struct{}, cores), limit: limit, idle: map[uint32]*list.List{}}
}

// Connection is a client's socket. Its writes fail if the client takes them too slowly.
type Connection struct {
	net.Conn
	all     *connections
	shaking atomic.Bool // see BeginHandshake

	// Guarded by the mutex of all.
	user      uint32
	idle      *list.Element // nil while it is busy, and once it is closed
	dismissed *list.Element
	closed    bool
}

type listener struct {
	net.Listener
	all *connections
}

// Listen bounds the connections of a TCP listener, together with those of all
// the others. Accept returns a *Connection.
func (c *Controller) Listen(inner net.Listener) net.Listener {
	if tcp, ok := inner.(*net.TCPListener); ok {
		deferAccept(tcp)
	}
	return listener{inner, c.connections}
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsent(socket)
	accepted := &Connection{Conn: socket, all: l.all}
	if surplus := l.all.add(accepted); surplus != nil {
		_ = surplus.Close() // its client may have closed it already
	}
	return accepted, nil
}

// limitUnsent keeps the kernel from holding megabytes for a client that does not read.
func limitUnsent(socket net.Conn) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		setOption(tcp, unix.TCP_NOTSENT_LOWAT, ProgressBytes)
	}
}

// setOption can fail only on a socket that is closed, which its next use will show.
func setOption(socket syscall.Conn, option, value int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
	}
}

// add returns the connection that must make way, or nil.
func (all *connections) add(c *Connection) *Connection {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.open++
	c.markIdle()
	if all.open <= all.limit {
		return nil
	}
	longest := all.idle[Strangers]
	for _, idle := range all.idle {
		if idle.Len() > longest.Len() || longest.Front().Value == c && idle.Len() > 0 {
			longest = idle
		}
	}
	return longest.Front().Value.(*Connection)
}

func (all *connections) usage() Usage {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return Usage{Used: int64(all.open), Capacity: int64(all.limit)}
}

// Write gives the client ProgressTimeout for each ProgressBytes.
func (c *Connection) Write(data []byte) (written int, err error) {
	c.endHandshake()
	for written < len(data) && err == nil {
		if err = c.SetWriteDeadline(time.Now().Add(ProgressTimeout)); err != nil {
			break
		}
		var count int
		count, err = c.Conn.Write(data[written:min(written+ProgressBytes, len(data))])
		written += count
	}
	return written, err
}

// CloseWrite lets a server finish its reply to a client that is still sending.
func (c *Connection) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// Close may be called again.
func (c *Connection) Close() error {
	c.endHandshake()
	c.all.mutex.Lock()
	if !c.closed {
		c.markBusy()
		c.forgetDismissal()
		c.closed = true
		c.all.open--
	}
	c.all.mutex.Unlock()
	return c.Conn.Close()
}

// Dismiss notes that the connection has had its last reply. It is closed once
// mostDismissed others have followed, whatever its client has yet to send. c may be nil.
func (c *Connection) Dismiss() {
	if c == nil {
		return
	}
	var oldest *Connection
	c.all.mutex.Lock()
	if !c.closed && c.dismissed == nil {
		c.dismissed = c.all.dismissed.PushBack(c)
	}
	if c.all.dismissed.Len() > mostDismissed {
		oldest = c.all.dismissed.Front().Value.(*Connection)
		oldest.forgetDismissal()
	}
	c.all.mutex.Unlock()
	if oldest != nil {
		_ = oldest.Close() // its client may have closed it already
	}
}

func (c *Connection) forgetDismissal() {
	if c.dismissed != nil {
		c.all.dismissed.Remove(c.dismissed)
		c.dismissed = nil
	}
}

func (c *Connection) begin(user uint32) {
	if c == nil || user == Strangers {
		return
	}
	c.all.mutex.Lock()
	defer c.all.mutex.Unlock()
	c.markBusy()
	c.user = user
}

func (c *Connection) end() {
	if c == nil {
		return
	}
	c.all.mutex.Lock()
	defer c.all.mutex.Unlock()
	c.markBusy()
	if !c.closed {
		c.markIdle()
	}
}

func (c *Connection) markBusy() {
	if c.idle != nil {
		c.all.idle[c.user].Remove(c.idle)
		c.idle = nil
	}
}

func (c *Connection) markIdle() {
	if c.all.idle[c.user] == nil {
		c.all.idle[c.user] = list.New()
	}
	c.idle = c.all.idle[c.user].PushBack(c)
}
