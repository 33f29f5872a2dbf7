package admission

import "runtime"

// A TLS handshake computes for a good part of a millisecond, before anybody knows whose it is.
// Hundreds at once would fill Go's run queues, and Raft would not hear the network until
// they were done. So they take turns, as many at once as there are cores for scans.

// BeginHandshake waits for the turn to answer a client's hello. The turn ends when the
// connection is next used, so it never waits for a client.
func (c *Connection) BeginHandshake() {
	c.all.handshakes <- struct{}{}
	c.shaking.Store(true)
	runtime.Gosched() // see Turn.await
}

func (c *Connection) endHandshake() {
	if c.shaking.CompareAndSwap(true, false) {
		<-c.all.handshakes
	}
}

func (c *Connection) Read(data []byte) (int, error) {
	c.endHandshake()
	return c.Conn.Read(data)
}
