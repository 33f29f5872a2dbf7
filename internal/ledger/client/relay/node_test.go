package relay

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/cluster/transport"
)

const testNodes, leaderNode = 40, transport.NodeID(40)

// world is a cluster whose shard 0 has a leader that echoes every request.
type world struct {
	mutex    sync.Mutex
	nodes    map[transport.NodeID]*Node
	silent   map[transport.NodeID]bool // they seem up, and lose everything
	inbox    [][]byte
	messages int // to and from the leader
	replies  map[string]transport.NodeID
	resends  map[transport.NodeID]int
	leader   *Leader

	slow       map[transport.NodeID]bool
	leaderless map[transport.NodeID]bool // they reach every node, and cannot find the leader
}

// bubbleClock follows the virtual time of synctest.
type bubbleClock struct{ started time.Time }

func (c bubbleClock) Elapsed() time.Duration                 { return time.Since(c.started) }
func (bubbleClock) After(delay time.Duration, action func()) { time.AfterFunc(delay, action) }

type end struct {
	*world
	self transport.NodeID
}

func (e end) Up(transport.NodeID) bool        { return true }
func (e end) Slow(node transport.NodeID) bool { return e.slow[node] }

func (e end) KnowsLeader(int) bool { return !e.leaderless[e.self] }

func (e end) SendShard(_ int, bundle []byte) {
	if e.leaderless[e.self] {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.inbox, e.messages = append(e.inbox, bundle), e.messages+1
}

func (e end) SendNode(node transport.NodeID, bundle []byte) {
	e.mutex.Lock()
	lost := e.silent[node]
	if e.self == leaderNode {
		e.messages++
	}
	e.mutex.Unlock()
	if !lost {
		e.nodes[node].Receive(bundle)
	}
}

func (e end) Deliver(payload []byte) { e.replies[string(payload)] = e.self }
func (e end) Resend(int)             { e.resends[e.self]++ }

func newWorld() *world {
	w := &world{
		nodes: map[transport.NodeID]*Node{}, silent: map[transport.NodeID]bool{},
		replies: map[string]transport.NodeID{}, resends: map[transport.NodeID]int{},
	}
	var nodes []transport.NodeID
	for node := range transport.NodeID(testNodes) {
		nodes = append(nodes, node+1)
	}
	for _, node := range nodes {
		w.nodes[node] = NewNode(Config{
			Self: node, Shards: 1, Network: end{w, node}, Client: end{w, node},
			Clock: bubbleClock{time.Now()}, Thresholds: ThresholdsFor(2),
		})
		w.nodes[node].Arrange(nodes, func(int) []transport.NodeID { return []transport.NodeID{leaderNode} })
	}
	w.leader = w.nodes[leaderNode].NewLeader(0)
	return w
}

// run lets the leader work for a number of milliseconds, in each of which the
// other nodes take turns to send it some requests.
func (w *world) run(name string, millis, requests int) {
	for milli := range millis {
		for i := milli * requests; i < (milli+1)*requests; i++ {
			w.nodes[sender(i)].Send(0, fmt.Append(nil, name, i), false)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		if w.leader.Rest() == 0 {
			for _, bundle := range w.take() {
				w.leader.Receive(bundle, func(from uint32, payload []byte) {
					w.leader.SendNode(transport.NodeID(from), payload)
				})
			}
			w.leader.Flush()
		}
	}
}

func sender(request int) transport.NodeID { return transport.NodeID(1 + request%(testNodes-1)) }

func (w *world) take() (inbox [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	inbox, w.inbox = w.inbox, nil
	return inbox
}

func TestOnlyABusyLeaderUsesRelaysAndEveryReplyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		if w.run("quiet", 20, 1); w.messages != 40 || len(w.replies) != 20 {
			t.Fatalf("20 requests took %d messages, and %d were answered without delay", w.messages, len(w.replies))
		}
		w.run("rising", 200, 10)
		w.messages = 0
		w.run("busy", 1000, 10)
		w.run("", 50, 0)
		for i := range 10_000 {
			if to := w.replies[fmt.Sprint("busy", i)]; to != sender(i) {
				t.Fatalf("the reply to request %d went to node %d", i, to)
			}
		}
		if most := 2 * int(1050*time.Millisecond/beatPerRelay); w.messages > most {
			t.Errorf("10,000 requests took %d messages", w.messages)
		}
		if w.leader.Resign(); len(w.resends) != testNodes-1 {
			t.Errorf("%d nodes were told to resend", len(w.resends))
		}
	})
}

func TestADirectRequestIsAnsweredThoughEveryRelayIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.run("rising", 200, 10)
		w.run("", 30, 0)
		for _, relay := range w.nodes[leaderNode].shards[0].nodes.Load().relays {
			w.silent[relay] = true
		}
		w.nodes[20].Send(0, []byte("relayed"), false)
		w.nodes[20].SendDirectly(0, []byte("direct"))
		if w.run("", 30, 0); w.replies["direct"] != 20 || w.replies["relayed"] != 0 {
			t.Fatalf("the replies went to %d and %d", w.replies["direct"], w.replies["relayed"])
		}
	})
}

func TestARelayHoldsBackWhatALeaderHasNotTakenAndDropsResends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := make(chan []*Message, 100)
		g := &gatherer{clock: bubbleClock{time.Now()}, awaitsTaking: true, send: func(messages []*Message) { sent <- messages }}
		for i := range 20 {
			g.add(&Message{Payload: slices.Repeat([]byte{byte(min(i, 9))}, bundleBytes)}, leastBeat)
		}
		time.Sleep(takeTimeout / 2)
		if len(sent) != bundlesInFlight {
			t.Fatalf("%d bundles are in flight", len(sent))
		}
		time.Sleep(time.Minute)
		if len(sent) != 10 {
			t.Fatalf("10 different messages went out in %d bundles", len(sent))
		}
	})
}

func TestABusyLeaderAndItsRelaysAreSparedUntilItIsCalm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		spared := func() (count int) {
			for node := range w.nodes {
				if w.nodes[20].Spared(node) {
					count++
				}
			}
			return count
		}
		w.run("busy", 1000, 2)
		few := spared()
		if w.run("busier", 1000, 10); few < 2 || spared() <= few || !w.nodes[leaderNode].Spared(leaderNode) {
			t.Errorf("%d nodes were spared, and then %d", few, spared())
		}
		if w.run("", 4000, 0); spared() != 0 {
			t.Errorf("%d nodes are still spared", spared())
		}
	})
}

func TestARelayTellsItsSendersOfANewLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.run("busy", 500, 10)
		for _, node := range w.nodes {
			node.LeaderChanged(0)
		}
		if len(w.resends) != testNodes-1 {
			t.Errorf("%d nodes were told to resend", len(w.resends))
		}
	})
}

func TestARelayThatSeemsUpIsUsedOnlyWhileItPassesMessagesOn(t *testing.T) {
	const idle = 1
	for name, setFault := range map[string]func(*world, bool){
		"it drops everything": func(w *world, on bool) { w.silent[idle] = on },
		"it finds no leader":  func(w *world, on bool) { w.leaderless = map[transport.NodeID]bool{idle: on} },
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld()
			w.run("rising", 500, 10)
			w.run("", 50, 0)
			setFault(w, true)
			w.run("noticing", 1000, 10)
			w.messages = 0
			w.run("busy", 1000, 10)
			w.run("", 50, 0)
			for i := range 10_000 {
				if sender(i) != idle && w.replies[fmt.Sprint("busy", i)] != sender(i) {
					t.Fatalf("%s: node %d got no reply to request %d", name, sender(i), i)
				}
			}
			if w.messages > 2000 {
				t.Errorf("%s: 10,000 requests took the leader %d messages", name, w.messages)
			}
			setFault(w, false)
			w.run("mended", 1000, 10)
			if relay := w.nodes[20].relayFor(w.leader.pace, 0); relay != idle {
				t.Errorf("%s: relay %d is still used in its place once it works", name, relay)
			}
		})
	}
}

func TestCallsAreResentWhenARelayFallsSilentAndNotForAnotherNode(t *testing.T) {
	const self, relay, other = 20, 1, 30
	w := newWorld()
	if w.nodes[self].NodeSilent(other); w.resends[self] != 0 {
		t.Error("a node that relays nothing causes a resend")
	}
	if w.nodes[self].NodeSilent(relay); w.resends[self] != 1 {
		t.Errorf("a silent relay causes %d resends", w.resends[self])
	}
}

func TestASlowRelayIsPassedOverUnlessAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.slow = map[transport.NodeID]bool{1: true}
		w.run("busy", 1000, 10)
		if relay := w.nodes[20].relayFor(w.leader.pace, 0); relay != 2 {
			t.Errorf("relay %d is used in place of the slow one", relay)
		}
		for relay := range transport.NodeID(leastRelays) {
			w.slow[relay+1] = true
		}
		if w.nodes[20].relayFor(w.leader.pace, 0) == 0 {
			t.Error("an overload of all relays sends the node straight to the leader")
		}
	})
}
