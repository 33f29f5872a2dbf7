package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestHandshakesTakeTurnsThatNoClientCanKeep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newConnections(100, 1)
		uses := []func(*Connection){
			func(c *Connection) { _, _ = c.Read(make([]byte, 1)) },  // from a client who sends nothing
			func(c *Connection) { _, _ = c.Write(make([]byte, 1)) }, // to one who reads nothing
			func(c *Connection) { _ = c.Close() },
		}
		var begun atomic.Int32
		var connections []*Connection
		for range len(uses) + 1 {
			accepted, _ := listener{pipes{}, all}.Accept()
			defer accepted.Close()
			connections = append(connections, accepted.(*Connection))
			go func() {
				accepted.(*Connection).BeginHandshake()
				begun.Add(1)
			}()
			synctest.Wait()
		}
		for i, use := range uses {
			go use(connections[i])
			if synctest.Wait(); int(begun.Load()) != i+2 {
				t.Errorf("after %d turns, %d handshakes have begun", i+1, begun.Load())
			}
		}
	})
}
