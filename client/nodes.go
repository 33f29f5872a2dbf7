package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
)

// A node that didn't answer is passed over for shunFor, and one that says it is busy for spareFor.
const shunFor, spareFor = 2 * time.Second, 3 * time.Second

// nodes hands out the cluster's nodes in turn.
type nodes struct {
	all  []*node
	turn atomic.Uint32
	// first, if set, gets a request's first attempt.
	first *node
}

type node struct {
	url  *url.URL
	pool pool
	// shunned is set while the node is not well, and spared while it is busy.
	shunned, spared avoidance
	servedAt        atomic.Int64 // in Unix nanoseconds
	open            atomic.Int64 // requests under way
	wasReady        atomic.Bool  // it has said so since it was shunned
	isProbed        atomic.Bool  // see Client.probe
}

// avoidance is until when a node is passed over, in Unix nanoseconds, or 0.
type avoidance struct{ until atomic.Int64 }

func (a *avoidance) begin(period time.Duration) { a.until.Store(time.Now().Add(period).UnixNano()) }
func (a *avoidance) isOn() bool                 { return a.until.Load() != 0 }
func (a *avoidance) end()                       { a.until.Store(0) }

// allows lets one request through in each period, to find out whether the cause has gone.
func (a *avoidance) allows(period time.Duration) bool {
	until := a.until.Load()
	if until == 0 {
		return true
	}
	now := time.Now().UnixNano()
	return now >= until && a.until.CompareAndSwap(until, now+int64(period))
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

// pick returns the next node that is well and not busy, or else one that is well, or else simply the next.
// If that has requests open it takes the better of two, since machines differ twofold in speed.
func (n *nodes) pick() *node {
	first := n.nextFit()
	if first.open.Load() == 0 {
		return first
	}
	other := n.all[rand.N(len(n.all))]
	if other.open.Load() < first.open.Load() && !other.shunned.isOn() && !other.spared.isOn() {
		return other
	}
	return first
}

// pickUntried is pick, but repeats none of some nodes while there are others.
func (n *nodes) pickUntried(tried []*node) *node {
	if n.first != nil && len(tried) == 0 {
		return n.first
	}
	picked := n.pick()
	for len(tried) < len(n.all) && slices.Contains(tried, picked) {
		picked = n.all[(slices.Index(n.all, picked)+1)%len(n.all)]
	}
	return picked
}

func (n *nodes) nextFit() *node {
	var busy []*node
	for range n.all {
		candidate := n.next()
		if !candidate.shunned.allows(shunFor) {
			continue
		}
		if candidate.spared.allows(spareFor) {
			return candidate
		}
		busy = append(busy, candidate)
	}
	if len(busy) > 0 {
		return busy[rand.N(len(busy))]
	}
	return n.next()
}

// besides returns the nodes other than one, unless there are none. The first to be asked is one that serves,
// and of those the least loaded, since all the jobs of a lost zone move at once. Among equals it is the last to have served.
func (n *nodes) besides(one *node) *nodes {
	if len(n.all) == 1 {
		return n
	}
	others := &nodes{all: slices.DeleteFunc(slices.Clone(n.all), func(candidate *node) bool { return candidate == one })}
	others.turn.Store(rand.Uint32())
	candidates := others.serving()
	if len(candidates) == 0 {
		candidates = others.all
	}
	others.first = slices.MinFunc(candidates, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.open.Load(), b.open.Load()), cmp.Compare(b.servedAt.Load(), a.servedAt.Load()))
	})
	return others
}

func (n *nodes) serving() []*node { return slices.DeleteFunc(slices.Clone(n.all), (*node).isSilent) }

func (n *nodes) next() *node { return n.all[n.turn.Add(1)%uint32(len(n.all))] }

func (n *node) failed() { n.shunned.begin(shunFor) }

func (n *node) served() {
	n.shunned.end()
	n.servedAt.Store(time.Now().UnixNano())
}

// heed notes whether a reply says that the node is busy.
func (n *node) heed(reply http.Header) {
	if reply[apitypes.BusyHeader] == nil {
		n.spared.end()
	} else {
		n.spared.begin(spareFor)
	}
}

func (n *node) quietFor() time.Duration { return time.Since(time.Unix(0, n.servedAt.Load())) }

func (n *node) isSilent() bool { return n.quietFor() >= silentAfter }
