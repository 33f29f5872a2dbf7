package admission

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener whose clients never send or read.
type pipes struct{ net.Listener }

func (pipes) Accept() (net.Conn, error) {
	server, _ := net.Pipe()
	return server, nil
}

func TestWhoeverHasMostIdleConnectionsMakesWay(t *testing.T) {
	const limit, hoarder = 20, 3
	all := newConnections(limit, 1)
	accept := func(user uint32) *Connection {
		accepted, _ := listener{pipes{}, all}.Accept()
		c := accepted.(*Connection)
		c.begin(user)
		return c
	}
	busy, resting := accept(1), accept(2)
	resting.end()
	for range 5 * limit {
		accept(Strangers)
	}
	for range 5 * limit {
		accept(hoarder).end()
	}
	newcomer := accept(Strangers)
	for range limit / 4 {
		accept(hoarder).end()
	}
	if open := all.usage().Used; busy.closed || resting.closed || newcomer.closed || open != limit {
		t.Errorf("closed: busy %v, resting %v, newcomer %v; %d are open", busy.closed, resting.closed, newcomer.closed, open)
	}
}

func TestAClientMustKeepReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := net.Pipe()
		go func() {
			for range 3 {
				time.Sleep(ProgressTimeout - time.Second)
				_, _ = client.Read(make([]byte, ProgressBytes))
			}
		}()
		written, err := (&Connection{Conn: server}).Write(make([]byte, 5*ProgressBytes))
		if written != 3*ProgressBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes and got %v", written, err)
		}
	})
}

func TestOnlyTheNewestDismissedConnectionsStayOpen(t *testing.T) {
	all := newConnections(10*mostDismissed, 1)
	accept := func() *Connection {
		accepted, _ := listener{pipes{}, all}.Accept()
		return accepted.(*Connection)
	}
	silent, last := accept(), (*Connection)(nil)
	for range 5 * mostDismissed {
		last = accept()
		last.Dismiss()
	}
	if open := all.usage().Used; silent.closed || last.closed || open != 1+mostDismissed {
		t.Errorf("closed: silent %v, last %v; %d are open", silent.closed, last.closed, open)
	}
}
