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

// forgotten is a connection that breaks at a large write, and whose other end never hears of that.
type forgotten struct {
	net.Conn
	breaks func() bool
	broken atomic.Bool
}

func (c *forgotten) Write(data []byte) (int, error) {
	if c.broken.Load() || len(data) > 1000 && c.breaks() {
		c.broken.Store(true)
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *forgotten) Close() error {
	if c.broken.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestACallEndsIfItsReplyTakesAConnectionThatTheCallerHasHungUp(t *testing.T) {
	t.Parallel()
	network := transporttest.New(t, 2)
	var breaking atomic.Bool
	network.Wrap(func(conn net.Conn) net.Conn {
		return &forgotten{Conn: conn, breaks: func() bool { return breaking.Swap(false) }}
	})
	network.Node(2).Serve(transport.Block, echo)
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
	untilAnswered(transport.Block, make([]byte, 80<<10))
	untilAnswered(transport.Block, nil)
	breaking.Store(true)
	if _, err := network.Node(1).Call(ctx, 2, transport.Block, make([]byte, 80<<10)); !errors.Is(err, transport.ErrUnreachable) {
		t.Fatalf("the call on the broken connection ended with %v", err)
	}
	time.Sleep(time.Second) // the break ends every call that is under way
	untilAnswered(transport.Answer, nil)
}
