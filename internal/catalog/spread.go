package catalog

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
	"ration/internal/transport"
)

// A change reaches nodes in two ways. Its proposer announces it to every node
// that is up before confirming it. And each node polls one peer a second, which
// repairs whatever announcements missed, over any path that is left.
//
// Every reply also says how long ago the sender's copy was known to be the
// newest. Only the group's leader knows that at first hand. Passing on ages,
// not times, needs no agreement between clocks.
const (
	pollInterval    = time.Second
	pollTimeout     = 500 * time.Millisecond // for one request by a node that has a copy to go on with
	catchUpTimeout  = 10 * time.Second       // for one request by a node that has none
	announceTimeout = 5 * time.Second
	hurryAfter      = 20 * time.Millisecond
	// recentAge is the age up to which a peer is worth polling again.
	recentAge = 3 * time.Second
	// strangers is how many random peers are asked when the group's members fail.
	strangers       = 8
	entriesPerReply = 2048
)

// Authenticate returns the user whose token this is. Unlike View.Authenticate
// it bounds how long a revoked token lives: see Config.StaleAfter.
func (c *Catalog) Authenticate(token string) (*User, error) {
	c.refreshIfOlder(recentAge) // only after a pause of the whole process
	if err := c.Current(); err != nil {
		return nil, err
	}
	user, err := c.View().Authenticate(token, time.Now())
	if err == ErrUnknownToken && c.Age() > recentAge {
		// The node was cut off lately, and the token may be newer than its copy.
		c.refreshIfOlder(pollInterval / 4)
		return c.View().Authenticate(token, time.Now())
	}
	return user, err
}

// Age returns how long ago View was last known to be the newest. It is the
// largest duration if that has never been so.
func (c *Catalog) Age() time.Duration { return time.Since(*c.confirmedAt.Load()) }

// Current returns why the node must not answer from its copy, or nil.
func (c *Catalog) Current() error {
	if c.confirmedAt.Load().IsZero() || c.comparedAt.Load().IsZero() {
		return refuse(CodeStale, "this node is still catching up on the catalog: retry, or use another node")
	}
	if age := c.Age(); age > c.config.StaleAfter {
		return refuse(CodeStale, "this node has had no word from the catalog for %s, so it cannot know which tokens are revoked: use another node", age.Round(time.Second))
	}
	return nil
}

func (c *Catalog) confirm(at time.Time) {
	for {
		old := c.confirmedAt.Load()
		if !at.After(*old) || c.confirmedAt.CompareAndSwap(old, &at) {
			return
		}
	}
}

// Refresh catches up from whichever peers answer promptly.
func (c *Catalog) Refresh(ctx context.Context) { c.search(ctx) }

// refreshIfOlder refreshes unless that was done lately. Callers share one refresh.
func (c *Catalog) refreshIfOlder(age time.Duration) {
	due := func() bool {
		at := *c.comparedAt.Load()
		return !at.IsZero() && time.Since(at) > age // the first one is left to follow
	}
	if !due() {
		return
	}
	c.refreshing.Lock()
	defer c.refreshing.Unlock()
	if due() {
		c.search(c.ctx)
	}
}

// follow polls one peer for as long as its copy is recent, then finds another.
func (c *Catalog) follow() {
	var source transport.NodeID
	for {
		if source != 0 && c.pull(c.ctx, source) <= recentAge {
			c.comparedAt.Store(new(time.Now()))
		} else {
			source = c.search(c.ctx)
		}
		interval := pollInterval
		if c.confirmedAt.Load().IsZero() {
			interval /= 10
		}
		if !c.sleep(interval) {
			return
		}
	}
}

// search pulls from the group's members, and failing them from random peers.
// It returns the peer with the most recent copy, or 0 if none is recent.
func (c *Catalog) search(ctx context.Context) transport.NodeID {
	defer func() { c.comparedAt.Store(new(time.Now())) }()
	if source := c.pullFromAll(ctx, c.View().Placement[Group]); source != 0 {
		return source
	}
	peers := slices.AppendSeq(slices.Clone(c.config.Seeds), maps.Keys(c.View().Peers()))
	peers = slices.DeleteFunc(peers, func(id transport.NodeID) bool { return !c.config.Network.Up(id) })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return c.pullFromAll(ctx, peers[:min(len(peers), strangers)])
}

func (c *Catalog) pullFromAll(ctx context.Context, peers []transport.NodeID) (source transport.NodeID) {
	ages := make([]time.Duration, len(peers))
	var pulls sync.WaitGroup
	for i, peer := range peers {
		pulls.Go(func() { ages[i] = c.pull(ctx, peer) })
	}
	pulls.Wait()
	if len(peers) == 0 || slices.Min(ages) > recentAge {
		return 0
	}
	return peers[slices.Index(ages, slices.Min(ages))]
}

const unknownAge = time.Duration(1<<63 - 1)

// pull copies whatever a peer has beyond this node, and returns the peer's age.
func (c *Catalog) pull(ctx context.Context, peer transport.NodeID) time.Duration {
	for peer != c.config.Self {
		timeout := pollTimeout
		if c.confirmedAt.Load().IsZero() && c.config.Network.Up(peer) {
			timeout = catchUpTimeout
		}
		asked := time.Now()
		reply, err := c.exchange(ctx, peer, timeout, &catalogpb.Exchange{Version: c.View().Version})
		if err != nil {
			break
		}
		c.accept(reply.Entries)
		if c.View().Version < reply.Version {
			continue
		}
		if reply.AgeMillis == nil {
			break
		}
		// Counting from the request, and rounding up, keeps two nodes that poll
		// each other from making their copies younger.
		age := time.Duration(*reply.AgeMillis+1) * time.Millisecond
		c.confirm(asked.Add(-age))
		return age
	}
	return unknownAge
}

func (c *Catalog) exchange(ctx context.Context, peer transport.NodeID, timeout time.Duration, request *catalogpb.Exchange) (*catalogpb.Exchange, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	payload, err := c.config.Network.Call(ctx, peer, transport.Catalog, encode(request))
	if err != nil {
		return nil, err
	}
	reply := new(catalogpb.Exchange)
	return reply, proto.Unmarshal(payload, reply)
}

// serve answers a poll, or takes an announcement, which is a poll with entries.
func (c *Catalog) serve(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
	request := new(catalogpb.Exchange)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if len(request.Entries) > 0 {
		c.accept(request.Entries)
		if c.View().Version < request.Version {
			c.pull(ctx, from)
		}
		return nil, nil
	}
	reply := new(catalogpb.Exchange)
	if at := *c.confirmedAt.Load(); !at.IsZero() { // read first: the version only grows
		reply.AgeMillis = new(time.Since(at).Milliseconds())
	}
	reply.Version = c.View().Version
	entries := c.entriesAfter(request.Version)
	reply.Entries = entries[:min(len(entries), entriesPerReply)]
	return encode(reply), nil
}

// announce returns once every node that is up has a version, or has timed out.
func (c *Catalog) announce(ctx context.Context, version uint64) {
	announcement := &catalogpb.Exchange{Version: version, Entries: c.entriesAfter(version - 1)[:1]}
	var calls sync.WaitGroup
	for peer := range c.View().Peers() {
		if peer != c.config.Self && c.config.Network.Up(peer) {
			// A node that misses this polls within a second of being reachable.
			calls.Go(func() { _, _ = c.exchange(ctx, peer, announceTimeout, announcement) })
		}
	}
	calls.Wait()
}
