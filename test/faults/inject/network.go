package inject

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A link carries bytes one way between two nodes. While it is cut they wait, as
// they would in TCP, so they arrive late once it heals unless a node has hung up.
type link struct {
	cuts  atomic.Int32
	delay atomic.Int64 // a time.Duration
	// resets rises to end the link's connections, and lose what waits in them.
	resets atomic.Int32
}

// network is the links between nodes, by ID: network[from][to].
type network [][]link

func newNetwork(nodes int) network {
	links := make(network, nodes+1)
	for from := range links {
		links[from] = make([]link, nodes+1)
	}
	return links
}

// proxy returns the address at which one node must dial another's.
func (n network) proxy(ctx context.Context, from, to int, address string) (string, error) {
	listener, err := net.Listen("tcp", loopback+":0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				n[from][to].await(ctx)
				far, err := net.Dial("tcp", address)
				if err != nil {
					return
				}
				var both sync.WaitGroup
				both.Go(func() { n[from][to].carry(ctx, near, far) })
				both.Go(func() { n[to][from].carry(ctx, far, near) })
				both.Wait()
			}()
		}
	}()
	return listener.Addr().String(), nil
}

func (l *link) await(ctx context.Context) {
	time.Sleep(time.Duration(l.delay.Load()))
	for l.cuts.Load() > 0 && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

// carry passes on the source's bytes, and at last its end, when the link lets it.
func (l *link) carry(ctx context.Context, source, sink net.Conn) {
	defer sink.Close()
	buffer, resets := make([]byte, 128<<10), l.resets.Load()
	for {
		size, err := source.Read(buffer)
		l.await(ctx)
		if err != nil || l.resets.Load() != resets {
			return
		}
		if _, err := sink.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// each visits the links from some nodes to others.
func (n network) each(senders, receivers []int, visit func(*link)) {
	for _, from := range senders {
		for _, to := range receivers {
			visit(&n[from][to])
		}
	}
}
