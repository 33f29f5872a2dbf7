package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// shunFor is how long a node that didn't answer is passed over.
const shunFor = 2 * time.Second

// nodes hands out the cluster's nodes in turn.
type nodes struct {
	all  []*node
	turn atomic.Uint32
}

type node struct {
	url  *url.URL
	pool pool
	// shunnedUntil is in Unix nanoseconds, and 0 while the node is well.
	shunnedUntil atomic.Int64
	servedAt     atomic.Int64 // in Unix nanoseconds
}

func newNodes(urls []string) (*nodes, error) {
	n := &nodes{}
	for _, text := range urls {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		parsed, err := url.Parse(strings.TrimRight(text, "/"))
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL, such as http://127.0.0.1:7400", text)
		}
		if parsed.Scheme == "http" && !isLoopback(parsed.Hostname()) {
			return nil, fmt.Errorf("%s would send the token unencrypted; use https", text)
		}
		n.all = append(n.all, &node{url: parsed})
	}
	if len(n.all) == 0 {
		return nil, errors.New("no node's URL was given")
	}
	n.turn.Store(rand.Uint32())
	return n, nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func (n *nodes) count() int { return len(n.all) }

// pick returns the next node that is well, or if none is, simply the next.
// A shunned node is given to one request every shunFor, so that a node that
// hangs delays few.
func (n *nodes) pick() *node {
	for range n.all {
		candidate := n.next()
		until := candidate.shunnedUntil.Load()
		if until == 0 {
			return candidate
		}
		if now := time.Now().UnixNano(); now >= until && candidate.shunnedUntil.CompareAndSwap(until, now+int64(shunFor)) {
			return candidate
		}
	}
	return n.next()
}

// pickOther returns the node, other than one, that served most recently. There
// must be at least two.
func (n *nodes) pickOther(one *node) *node {
	others := slices.DeleteFunc(slices.Clone(n.all), func(candidate *node) bool { return candidate == one })
	return slices.MaxFunc(others, func(a, b *node) int { return cmp.Compare(a.servedAt.Load(), b.servedAt.Load()) })
}

func (n *nodes) next() *node { return n.all[n.turn.Add(1)%uint32(len(n.all))] }

func (n *node) failed() { n.shunnedUntil.Store(time.Now().Add(shunFor).UnixNano()) }

func (n *node) served() {
	n.shunnedUntil.Store(0)
	n.servedAt.Store(time.Now().UnixNano())
}

func (n *node) silentFor() time.Duration { return time.Since(time.Unix(0, n.servedAt.Load())) }
