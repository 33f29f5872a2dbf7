package transport_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func watch(t *testing.T, network *transporttest.Network) <-chan bool {
	changes := make(chan bool, 100)
	network.Node(1).OnChange(func(_ transport.NodeID, up bool) { changes <- up })
	connect(t, network, 1, 2)
	return changes
}

// connect makes two calls. A note of lateness follows a connection's first reply, and unless
// it has been read it could count as a sign of life during a later silence.
func connect(t *testing.T, network *transporttest.Network, from, to transport.NodeID) {
	network.Node(to).Serve(transport.Status, echo)
	for range 2 {
		if _, err := network.Node(from).Call(t.Context(), to, transport.Status, nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRestartOnAnotherAddressIsNoticedWithoutTraffic(t *testing.T) {
	network := transporttest.New(t, 2)
	changes := watch(t, network)
	network.Node(2).Close()
	if receive(t, changes) || network.Node(1).Up(2) {
		t.Fatal("a closed node is up")
	}
	network.Start(2)
	if !receive(t, changes) || !network.Node(1).Up(2) {
		t.Fatal("a restarted node is down")
	}
}

func TestSilentNodeIsDownUntilItAnswers(t *testing.T) {
	network := transporttest.New(t, 2)
	changes := watch(t, network)
	network.Silence(2, true)
	network.Node(1).Send(2, transport.Route, nil)
	if receive(t, changes) {
		t.Fatal("a silent node is up")
	}
	network.Silence(2, false)
	if !receive(t, changes) {
		t.Fatal("a node that answers again is down")
	}
}

func TestANodeThatIsAlwaysSlowToShakeHandsIsReached(t *testing.T) {
	t.Parallel()
	network := transporttest.New(t, 2)
	network.DelayGreetings(3500 * time.Millisecond)
	changes := make(chan bool, 100)
	network.Node(1).OnChange(func(_ transport.NodeID, up bool) { changes <- up })
	network.Node(1).Send(2, transport.Route, nil)
	if receive(t, changes) || !receive(t, changes) {
		t.Fatal("it was not down, and then up")
	}
}

func TestAScanIsGivenUpWhenItsNodeGoesQuietAndNotWhileItWorks(t *testing.T) {
	network := transporttest.New(t, 2)
	quiet := make(chan transport.NodeID, 100)
	network.Node(1).OnQuiet(func(node transport.NodeID) { quiet <- node })
	network.Node(2).Serve(transport.Scan, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		time.Sleep(1500 * time.Millisecond) // past every limit on silence
		return nil, nil
	})
	if _, err := network.Node(1).Call(t.Context(), 2, transport.Scan, nil); err != nil && len(quiet) == 0 {
		t.Fatal("a slow scan gave", err)
	}
	network.Silence(2, true)
	if _, err := network.Node(1).Call(t.Context(), 2, transport.Scan, nil); !errors.Is(err, transport.ErrUnreachable) || receive(t, quiet) != 2 {
		t.Error("a scan on a silent node gave", err)
	}
}

func TestAWarningMakesANodeNoticeASilentOneThatItWasNotUsing(t *testing.T) {
	network := transporttest.New(t, 3)
	changes := watch(t, network)
	silent := make(chan transport.NodeID, 100)
	network.Node(1).OnSilent(func(node transport.NodeID) { silent <- node })
	connect(t, network, 2, 3) // a handshake that times out during a stall would cause no warning
	network.Silence(3, true)
	network.Node(2).Send(3, transport.Route, nil)
	if receive(t, silent) != 3 || !network.Node(1).Silent(3) {
		t.Error("the node is not silent")
	}
	if receive(t, changes) || network.Node(1).Up(3) {
		t.Error("the silent node is up")
	}
}

func TestAnExpectedNodeIsFoundSilentWithoutTraffic(t *testing.T) {
	network := transporttest.New(t, 2)
	silent := make(chan transport.NodeID, 100)
	network.Node(1).OnSilent(func(node transport.NodeID) { silent <- node })
	network.Silence(2, true)
	network.Node(1).Expect(2)
	if node := receive(t, silent); node != 2 {
		t.Errorf("node %d is silent", node)
	}
}

// largeWrites is a connection that does something before it sends a part of a large frame.
type largeWrites struct {
	net.Conn
	dies func() bool
	dead bool
}

func (c *largeWrites) Write(data []byte) (int, error) {
	c.dead = c.dead || len(data) > 12<<10 && c.dies()
	if c.dead {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// callUntilAnswered repeats a large call, since a starved machine may fail one for other reasons.
func callUntilAnswered(t *testing.T, period time.Duration, dies func() bool) {
	network := transporttest.New(t, 2)
	network.Wrap(func(conn net.Conn) net.Conn { return &largeWrites{Conn: conn, dies: dies} })
	network.Node(2).Serve(transport.Block, func(context.Context, transport.NodeID, []byte) ([]byte, error) { return nil, nil })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, err := network.Node(1).CallWithin(ctx, period, 2, transport.Block, make([]byte, 2<<20)); err == nil {
			return
		}
	}
	t.Error("no call was answered")
}

func TestOneSilentConnectionIsReplacedWhileTheOthersLive(t *testing.T) {
	t.Parallel()
	var oneDied atomic.Bool
	callUntilAnswered(t, time.Hour, func() bool { return !oneDied.Swap(true) })
}

func TestASlowReaderKeepsItsConnectionWhereNothingIsLost(t *testing.T) {
	t.Parallel()
	network := transporttest.New(t, 2)
	watch(t, network)
	network.Node(2).Handle(transport.Route, func(transport.NodeID, []byte) {
		time.Sleep(10 * time.Second) // holds up the connection's reader past a lane's limit on silence
	})
	network.Node(1).Send(2, transport.Route, nil)
	if _, err := network.Node(1).Call(t.Context(), 2, transport.Status, nil); err != nil {
		t.Error(err)
	}
}

func TestACallOutlastsItsLimitWhileItsBytesMove(t *testing.T) {
	t.Parallel()
	callUntilAnswered(t, time.Second, func() bool {
		time.Sleep(20 * time.Millisecond)
		return false
	})
}

func TestACallEndsAtItsLimitIfNothingMoves(t *testing.T) {
	network := transporttest.New(t, 2)
	network.Node(2).Serve(transport.Block, func(ctx context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, nil
	})
	if _, err := network.Node(1).CallWithin(t.Context(), 10*time.Millisecond, 2, transport.Block, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

// After a cut, a dial waits for its next try long after the peer could be reached.
func TestADialThatHangsEndsWhenThePeerConnects(t *testing.T) {
	t.Parallel()
	network := transporttest.New(t, 2)
	began, ended := make(chan struct{}), make(chan error, 1)
	var first sync.Once
	network.BeforeDial(func(ctx context.Context, from transport.NodeID) {
		if from == 1 {
			first.Do(func() {
				close(began)
				<-ctx.Done()
				ended <- ctx.Err()
			})
		}
	})
	arrived := make(chan struct{})
	network.Node(2).Handle(transport.Route, func(transport.NodeID, []byte) { close(arrived) })
	network.Node(1).Send(2, transport.Route, []byte("waiting"))
	<-began
	network.Node(2).Send(1, transport.Route, []byte("back"))
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the dial ends with %v", err)
	}
	<-arrived
}
