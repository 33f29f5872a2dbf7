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
	posts    map[transport.NodeID]*Post
	silent   map[transport.NodeID]bool // they seem up, and lose everything
	inbox    [][]byte
	messages int // to and from the leader
	replies  map[string]transport.NodeID
	resends  map[transport.NodeID]int
	desk     *Desk
}

type end struct {
	*world
	self transport.NodeID
}

func (e end) Up(transport.NodeID) bool { return true }

func (e end) SendShard(_ int, bundle []byte) {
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
		e.posts[node].Receive(bundle)
	}
}

func (e end) Deliver(payload []byte) { e.replies[string(payload)] = e.self }
func (e end) Resend(int)             { e.resends[e.self]++ }

func newWorld() *world {
	w := &world{
		posts: map[transport.NodeID]*Post{}, silent: map[transport.NodeID]bool{},
		replies: map[string]transport.NodeID{}, resends: map[transport.NodeID]int{},
	}
	var nodes []transport.NodeID
	for node := range transport.NodeID(testNodes) {
		nodes = append(nodes, node+1)
	}
	for _, node := range nodes {
		w.posts[node] = NewPost(node, 1, end{w, node}, end{w, node})
		w.posts[node].Arrange(nodes, func(int) []transport.NodeID { return []transport.NodeID{leaderNode} })
	}
	w.desk = w.posts[leaderNode].NewDesk(0)
	w.desk.limit = busyParcels
	return w
}

// run lets the leader work for a number of milliseconds, in each of which the
// other nodes take turns to send it some requests.
func (w *world) run(name string, millis, requests int) {
	for milli := range millis {
		for i := milli * requests; i < (milli+1)*requests; i++ {
			w.posts[sender(i)].Send(0, fmt.Append(nil, name, i))
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		if w.desk.Rest(time.Now()) == 0 {
			for _, bundle := range w.take() {
				w.desk.Receive(bundle, func(from uint32, payload []byte) { w.desk.SendNode(transport.NodeID(from), payload) })
			}
			w.desk.Flush()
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
		if most := 2 * relaysPerShard * int(1050*time.Millisecond/beat); w.messages > most {
			t.Errorf("10,000 requests took %d messages", w.messages)
		}
		if w.desk.Resign(); len(w.resends) != testNodes-1 {
			t.Errorf("%d nodes were told to resend", len(w.resends))
		}
	})
}

func TestADirectRequestIsAnsweredThoughEveryRelayIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.run("rising", 200, 10)
		w.run("", 30, 0)
		for _, relay := range *w.posts[leaderNode].shards[0].relays.Load() {
			w.silent[relay] = true
		}
		w.posts[20].Send(0, []byte("relayed"))
		w.posts[20].SendDirectly(0, []byte("direct"))
		if w.run("", 30, 0); w.replies["direct"] != 20 || w.replies["relayed"] != 0 {
			t.Fatalf("the replies went to %d and %d", w.replies["direct"], w.replies["relayed"])
		}
	})
}

func TestARelayHoldsBackWhatALeaderHasNotTakenAndDropsResends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := make(chan []*Parcel, 100)
		g := &gatherer{send: func(parcels []*Parcel) { sent <- parcels }}
		for i := range 20 {
			g.add(&Parcel{Payload: slices.Repeat([]byte{byte(min(i, 9))}, bundleBytes)})
		}
		time.Sleep(takeTimeout / 2)
		if len(sent) != bundlesInFlight {
			t.Fatalf("%d bundles are in flight", len(sent))
		}
		time.Sleep(time.Minute)
		if len(sent) != 10 {
			t.Fatalf("10 different parcels went out in %d bundles", len(sent))
		}
	})
}
