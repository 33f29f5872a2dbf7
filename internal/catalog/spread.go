package catalog

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// A change reaches nodes in two ways. Its proposer announces it to every node
// that is up. And each node polls one peer a second, which repairs whatever
// announcements missed, over any path that is left.
//
// Every reply also says how long ago the sender's copy was known to be the
// newest. Only the group's leader knows that at first hand. Passing on ages,
// not times, needs no agreement between clocks.
const (
	pollInterval   = time.Second
	pollTimeout    = 500 * time.Millisecond // the wait for a peer, on a node that has a copy to go on with
	catchUpTimeout = 10 * time.Second       // the same on a node that has none
	// replyTimeout ends a request that may be lost. It doubles whenever it passes, so that an
	// entry of any size gets through a link of any speed.
	replyTimeout    = 2 * time.Second
	announceTimeout = 5 * time.Second
	hurryAfter      = 2 * time.Millisecond
	// A node that has no copy to go on with polls sooner, but waits eagerPollShare for each node
	// of the cluster. Otherwise a large cluster that starts at once asks the group's members so
	// often that they cannot elect the leader that it is waiting for.
	eagerPollShare = 5 * time.Millisecond
	// recentAge is the age up to which a peer is worth polling again.
	recentAge = 3 * time.Second
	// strangers is how many random peers are asked when the group's members fail.
	strangers = 4
	// replyBytes ends a reply, after the entry that reaches it.
	replyBytes = 256 << 10
)

// follower keeps a copy up with the group and the peers, knows how recent it is, and submits entries.
type follower struct {
	localCopy

	propose     atomic.Pointer[func(proposal []byte)] // nil until Start
	unannounced chan struct{}                         // holds a value while announceUsers has work
	proposing   sync.Map                              // from a chan decision to the ID of the proposal that it awaits
	bars        bars

	confirmedAt atomic.Pointer[time.Time] // when view was last known to be the newest; zero if never
	pulsedAt    atomic.Pointer[time.Time] // when the process was last seen to run
	inTouchAt   atomic.Pointer[time.Time] // when it started, or last met every majority
	wokeAt      atomic.Pointer[time.Time] // when it started, or its last pause ended
	heardAt     atomic.Pointer[time.Time] // when it last asked a peer that proved to have a recent copy

	searches *sharedCall[transport.NodeID]
	barriers *sharedCall[bool]
	fetches  sync.Map // from a peer to its *sharedCall[time.Duration]
}

// Refresh catches up from whichever peers answer promptly. It proves nothing: whoever
// finds something missing afterwards may say so only after Confirm or Recheck.
func (c *follower) Refresh(ctx context.Context) { c.searches.await(ctx) }

// CatchUp asks some peers for their copies, and waits a moment at most. A node that is
// starting calls it before it acts on where its own copy says that the groups live.
func (c *follower) CatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	peers := append(c.up(c.View().Placement[Group]), c.strangers()...)
	slices.Sort(peers)
	c.pullFromAll(ctx, slices.Compact(peers))
}

// follow polls one peer for as long as its copy is recent, then finds another.
func (c *follower) follow() {
	var source transport.NodeID
	for {
		if source == 0 || c.pull(c.ctx, source) > recentAge {
			source = c.search(c.ctx)
		}
		interval := pollInterval
		if c.confirmedAt.Load().IsZero() {
			c.doubtMark()
			interval = min(interval, max(interval/10, time.Duration(len(c.everyone()))*eagerPollShare))
		}
		if !c.sleep(interval) {
			return
		}
	}
}

// search pulls from the group's members, and failing them from random peers.
// It returns the peer with the most recent copy, or 0 if none is recent.
func (c *follower) search(ctx context.Context) transport.NodeID {
	if source := c.pullFromAll(ctx, c.up(c.View().Placement[Group])); source != 0 {
		return source
	}
	return c.pullFromAll(ctx, c.strangers())
}

// strangers may include nodes that the copy does not list: a first node that is
// reinstalled after all the others have left knows only those that call it.
func (c *follower) strangers() []transport.NodeID {
	known := slices.Concat(c.everyone(), c.config.Seeds, c.config.Network.Acquaintances())
	slices.Sort(known)
	peers := c.up(slices.Compact(known))
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), strangers)]
}

// up returns those of the nodes that are peers and not known to be down.
func (c *follower) up(nodes []transport.NodeID) []transport.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id transport.NodeID) bool { return id == c.config.Self || !c.config.Network.Up(id) })
}

func (c *follower) pullFromAll(ctx context.Context, peers []transport.NodeID) (source transport.NodeID) {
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

// pull copies whatever a peer has beyond this node, and returns the peer's age. If that
// takes long the age is unknown, and the copying goes on.
func (c *follower) pull(ctx context.Context, peer transport.NodeID) time.Duration {
	fetches, known := c.fetches.Load(peer)
	if !known {
		fetches, _ = c.fetches.LoadOrStore(peer, newSharedCall(&c.localCopy, 0, func() time.Duration { return c.fetch(peer) }))
	}
	timeout := pollTimeout
	if c.confirmedAt.Load().IsZero() {
		timeout = catchUpTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if age, finished := fetches.(*sharedCall[time.Duration]).await(ctx); finished {
		return age
	}
	return unknownAge
}

// fetch does the work of pull, for as long as the peer is up.
func (c *follower) fetch(peer transport.NodeID) time.Duration {
	for timeout := replyTimeout; ; {
		asked := time.Now()
		version := c.View().Version
		reply, err := c.exchange(c.ctx, peer, timeout, encode(&catalogpb.Exchange{Version: version}))
		if errors.Is(err, context.DeadlineExceeded) {
			timeout *= 2
			continue
		}
		if err != nil {
			break
		}
		if isShared, err := c.sharesHistory(reply); !isShared {
			if err == nil && c.yieldsTo(reply) {
				c.noteFork()
			}
			break
		}
		c.accept(reply.Entries)
		c.bars.addFrom(reply)
		if now := c.View().Version; now > version && now < reply.Version {
			continue
		}
		if reply.AgeMillis == nil || c.View().Version < reply.Version {
			break
		}
		// Counting from the request, and rounding up, keeps two nodes that poll
		// each other from making their copies younger.
		age := time.Duration(*reply.AgeMillis+1) * time.Millisecond
		c.confirm(asked.Add(-age))
		if age < recentAge {
			c.heardAt.Store(&asked)
		}
		return age
	}
	return unknownAge
}

// yieldsTo reports whether a peer's other history is the cluster's: it alone was restarted, or the group has a leader on its side.
func (c *follower) yieldsTo(peer *catalogpb.Exchange) bool {
	if peer.WindsDown != c.View().WindsDown {
		return peer.WindsDown
	}
	return peer.AgeMillis != nil && *peer.AgeMillis < recentAge.Milliseconds() && c.Age() > recentAge
}

func (c *follower) exchange(ctx context.Context, peer transport.NodeID, timeout time.Duration, request []byte) (*catalogpb.Exchange, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A paused peer is known to be down long before the longer timeouts.
	defer time.AfterFunc(pollTimeout, func() {
		for ctx.Err() == nil && c.config.Network.Up(peer) {
			time.Sleep(pollTimeout / 10)
		}
		cancel()
	}).Stop()
	payload, err := c.config.Network.Call(ctx, peer, transport.Catalog, request)
	if err != nil {
		return nil, err
	}
	reply := new(catalogpb.Exchange)
	return reply, proto.Unmarshal(payload, reply)
}

// serve answers a poll, or takes an announcement, which is a poll with entries.
func (c *follower) serve(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
	request := new(catalogpb.Exchange)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if len(request.Entries) > 0 {
		if isShared, _ := c.sharesHistory(request); isShared {
			c.accept(request.Entries)
		}
		if c.View().Version < request.Version {
			c.pull(ctx, from)
		}
		return nil, nil
	}
	reply := new(catalogpb.Exchange)
	c.bars.passOn(c.View(), reply)
	if at := *c.confirmedAt.Load(); !at.IsZero() && !c.forked.Load() { // read first: the version only grows
		reply.AgeMillis = new(time.Since(at).Milliseconds())
	}
	reply.WindsDown, reply.Version = c.View().WindsDown, c.View().Version
	err := c.log().fill(reply, max(1, min(request.Version, reply.Version)), replyBytes)
	// The call may have begun before its sender's removal, and the next entry may be a new key.
	if node := c.View().Node(from); node != nil && node.State == Removed {
		return nil, transport.ErrExcluded
	}
	if err != nil {
		c.config.Logger.Error("cannot give a peer the catalog", "error", err)
		return nil, err
	}
	return encode(reply), nil
}

// fill gives an exchange the entries after a version, and anchors it on that version.
func (l entryLog) fill(exchange *catalogpb.Exchange, version uint64, mostBytes int) (err error) {
	exchange.AnchorVersion, exchange.AnchorChain = version, l.chain.at(version)
	if exchange.AnchorId, err = l.idAt(version); err == nil {
		exchange.Entries, err = l.after(version, mostBytes)
	}
	return err
}

// sharesHistory reports whether this node has the entry that an exchange is anchored on.
// Copies can differ only after a rollback or a second founding, and must then never mix.
func (c *localCopy) sharesHistory(exchange *catalogpb.Exchange) (bool, error) {
	entries := c.log()
	if exchange.AnchorVersion == 0 || exchange.AnchorVersion > entries.version || entries.chain.contradicts(exchange.AnchorVersion, exchange.AnchorChain) {
		return false, nil
	}
	id, err := entries.idAt(exchange.AnchorVersion)
	return err == nil && bytes.Equal(id, exchange.AnchorId), err
}

// publish makes a committed change take effect on every reachable node.
//
// Users are added by the thousand, and a node that meets a token or a name that
// it doesn't know asks the group's members anyway. So only those are waited
// for, and the other nodes hear of many users at a time.
func (c *follower) publish(ctx context.Context, entry *catalogpb.Entry, version uint64) {
	if entry.GetAddUser() == nil {
		c.announce(ctx, version, c.everyone())
		return
	}
	c.announce(ctx, version, c.View().Placement[Group])
	select {
	case c.unannounced <- struct{}{}:
	default:
	}
}

// announceUsers tells everyone what publish has told only the group's members.
func (c *follower) announceUsers() {
	for running := true; running; running = c.sleep(pollInterval / 2) {
		select {
		case <-c.unannounced:
			c.announce(c.ctx, c.View().Version, c.everyone())
		case <-c.ctx.Done():
		}
	}
}

func (c *follower) everyone() []transport.NodeID { return slices.Collect(maps.Keys(c.View().Peers())) }

// announce returns once those of the nodes that are up have a version, or have timed out.
func (c *follower) announce(ctx context.Context, version uint64, nodes []transport.NodeID) {
	announcement := &catalogpb.Exchange{Version: version}
	if c.log().fill(announcement, version-1, 1) != nil {
		return // the version is so old that it is no news
	}
	var calls sync.WaitGroup
	encoded := encode(announcement)
	for _, peer := range c.up(nodes) {
		// A node that misses this polls within a second of being reachable.
		calls.Go(func() { _, _ = c.exchange(ctx, peer, announceTimeout, encoded) })
	}
	calls.Wait()
}
