package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener whose connections are in memory, so that a test's clock can be false.
type pipes struct {
	net.Listener
	dialled chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.dialled; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error {
	close(p.dialled)
	return nil
}

// connectByPipes returns a client of one node for each handler, on the ports from 1.
func connectByPipes(t *testing.T, config Config, nodes ...http.HandlerFunc) *Client {
	listeners := map[string]pipes{}
	for i, handler := range nodes {
		listener, server := pipes{dialled: make(chan net.Conn, 100)}, &http.Server{Handler: handler, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			synctest.Wait()
			server.Close()
		})
		address := fmt.Sprint("localhost:", i+1)
		listeners[address], config.URLs = listener, append(config.URLs, "http://"+address)
	}
	c := connect(t, config)
	c.sender.transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		listeners[address].dialled <- theirs
		return ours, nil
	}
	return c
}
