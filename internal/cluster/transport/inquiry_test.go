package transport_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

// forgotten is a connection that breaks at a large read, and whose other end never hears of that.
type forgotten struct {
	net.Conn
	breaks func() bool
	broken atomic.Bool
}

func (c *forgotten) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 1000 && c.breaks() {
		c.broken.Store(true)
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *forgotten) Close() error {
	if c.broken.Load() {
		return nil
	}
	return c.Conn.Close()
}

func TestACallEndsIfItsReplyTakesAConnectionThatTheCallerHasHungUp(t *testing.T) {
	t.Parallel()
	network := transporttest.New(t, 2)
	var breaking atomic.Bool
	network.Wrap(func(conn net.Conn) net.Conn {
		t.Cleanup(func() { conn.Close() })
		return &forgotten{Conn: conn, breaks: func() bool { return breaking.Swap(false) }}
	})
	network.Node(2).Serve(transport.Block, func(context.Context, transport.NodeID, []byte) ([]byte, error) { return nil, nil })
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	network.Node(2).Serve(transport.Answer, func(context.Context, transport.NodeID, []byte) ([]byte, error) { return make([]byte, 80<<10), nil })
	untilAnswered := func(kind transport.Kind, request []byte) {
		t.Helper()
		for {
			_, err := network.Node(1).Call(ctx, 2, kind, request)
			if err == nil {
				return
			}
			if !errors.Is(err, transport.ErrUnreachable) {
				t.Fatal(err)
			}
		}
	}
	untilAnswered(transport.Block, make([]byte, 80<<10)) // so that node 1 dials the bulk lane
	breaking.Store(true)
	if _, err := network.Node(1).Call(ctx, 2, transport.Answer, nil); !errors.Is(err, transport.ErrUnreachable) {
		t.Fatalf("the call on the broken connection ended with %v", err)
	}
	time.Sleep(time.Second) // the break ends every call that is under way
	untilAnswered(transport.Answer, nil)
}
