package core

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/cluster/transport"
)

// recorder lists what a router sends, and when it announces a leader.
type recorder struct {
	lines      []string
	down, slow NodeID
}

func (r *recorder) Up(node NodeID) bool { return node != r.down }

func (r *recorder) Slow(node NodeID) bool { return node == r.slow }

func (r *recorder) Send(to NodeID, _ transport.Kind, payload []byte) {
	m, _ := decodeMessage(payload)
	names := map[verb]string{verbRequest: "send " + string(m.body), verbAskLeader: "ask", verbLeading: "leading", verbNotLeading: "not leading"}
	r.lines = append(r.lines, fmt.Sprint(names[m.verb], " ", to))
}

func (r *recorder) expect(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(r.lines, want) {
		t.Fatalf("got %q, want %q", r.lines, want)
	}
	r.lines = nil
}

func newTestRouter() (*Router, *recorder) {
	r := new(recorder)
	return NewRouter(9, r, Placement{0: {1, 2}}, func() []NodeID { return []NodeID{1, 2, 3, 9} }, func(GroupID) { r.lines = append(r.lines, "found") }), r
}

func TestRouterFindsAndFollowsTheLeader(t *testing.T) {
	router, sent := newTestRouter()
	say := func(from NodeID, what verb, number uint64) {
		router.Receive(from, message{verb: what, number: number}.encode(0))
	}
	router.Send(0, []byte("a"))
	sent.expect(t, "ask 1", "ask 2")
	say(2, verbLeading, 5)
	sent.expect(t, "send a 2", "found")
	say(1, verbLeading, 4)
	router.Send(0, []byte("b"))
	sent.expect(t, "send b 2")
	say(2, verbNotLeading, 7)
	sent.expect(t, "ask 1", "ask 2", "ask 7")
	say(7, verbLeading, 6)
	sent.expect(t, "found")

	router.NodeDown(7)
	for range unreachableTicks {
		if !router.Reachable(0) {
			t.Fatal("gave up too soon")
		}
		router.Tick()
	}
	if router.Reachable(0) {
		t.Fatal("a group that does not answer counts as reachable")
	}
}

func TestRouterFindsALeaderWhereTheGroupIsNoLongerWanted(t *testing.T) {
	router, sent := newTestRouter()
	router.Send(0, []byte("a"))
	for range unreachableTicks / 2 {
		router.Tick()
	}
	if !slices.Contains(sent.lines, "ask 3") {
		t.Fatalf("the router has sent only %q", sent.lines)
	}
}

func TestRouterTellsItsClientsWhenItStartsAndStopsLeading(t *testing.T) {
	router, sent := newTestRouter()
	router.Receive(5, message{verb: verbAskLeader}.encode(0))
	sent.expect(t, "ask 1", "ask 2", "not leading 5")
	router.lead(0, 2, func(NodeID, []byte) {})
	sent.expect(t, "leading 5", "found")
	router.follow(0, 1, 3)
	sent.expect(t, "not leading 5", "found")
}

func TestRouterKeepsALeaderBehindABrokenLinkOnlyWhileItAnswers(t *testing.T) {
	router, sent := newTestRouter()
	sent.down = 2
	for range 3 * unreachableTicks {
		router.Receive(2, message{verb: verbLeading, number: 5}.encode(0))
		if router.Tick(); router.Leader(0) != 2 {
			t.Fatal("dropped a leader that answers")
		}
	}
	for range 2 * unreachableTicks {
		router.Tick()
	}
	if router.Reachable(0) {
		t.Fatal("a leader that has stopped answering counts as reachable")
	}
}

func TestALongSearchReachesEveryNodeOfALargeClusterAFewAtATime(t *testing.T) {
	var nodes []NodeID
	for node := range NodeID(200) {
		nodes = append(nodes, node+1)
	}
	sent, asked := new(recorder), map[string]bool{}
	router := NewRouter(1000, sent, Placement{0: {1, 2}}, func() []NodeID { return nodes }, func(GroupID) {})
	for range 10 * unreachableTicks {
		router.Send(0, nil)
		sent.lines = nil
		if router.Tick(); len(sent.lines) > widestSearch {
			t.Fatalf("%d nodes are asked at once", len(sent.lines))
		}
		for _, line := range sent.lines {
			asked[line] = true
		}
	}
	if len(asked) != len(nodes) {
		t.Errorf("%d nodes were asked", len(asked))
	}
}

func TestALongSearchSlowsDownUntilSomethingIsSent(t *testing.T) {
	router, sent := newTestRouter()
	questionsIn := func(ticks int) int {
		sent.lines = nil
		for range ticks {
			router.Tick()
		}
		return len(sent.lines)
	}
	router.Send(0, []byte("a"))
	questionsIn(unreachableTicks)
	eager := questionsIn(3 * unreachableTicks)
	questionsIn(demandTicks)
	if idle := questionsIn(3 * unreachableTicks * idleSlowdown); idle != eager {
		t.Errorf("an idle search asks %d times where %d are due", idle, eager)
	}
	sent.lines = nil
	router.Send(0, []byte("b"))
	sent.expect(t, "ask 1", "ask 2")
	if again := questionsIn(3 * unreachableTicks); again != eager {
		t.Errorf("it asks %d times after a message, and had asked %d", again, eager)
	}
}
