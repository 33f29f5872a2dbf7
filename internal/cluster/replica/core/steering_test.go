package core

import (
	"cmp"
	"testing"
)

func id(node NodeID) uint64 { return newReplicaID(node, 0) }

func TestNextChange(t *testing.T) {
	well := follower{caughtUp: true}
	voter := func(node NodeID) seat { return seat{id: id(node), follower: well} }
	gone := func(node NodeID) seat { return seat{id: id(node) + 1, follower: follower{gone: true}} }
	learner := func(node NodeID, f follower) seat { return seat{id: id(node), learner: true, follower: f} }
	for name, c := range map[string]struct {
		seats  []seat
		wanted []NodeID
		want   string
	}{
		"as wanted":                        {[]seat{voter(1), voter(2), voter(3)}, []NodeID{3, 2, 1}, ""},
		"an offer becomes a learner":       {[]seat{voter(1), voter(2), voter(3)}, []NodeID{1, 2, 4}, "add a learner on node 4"},
		"a lost voter keeps its seat":      {[]seat{voter(1), voter(2), gone(3)}, []NodeID{1, 2, 3}, ""},
		"a learner must catch up":          {[]seat{voter(1), voter(2), gone(3), learner(3, follower{})}, []NodeID{1, 2, 3}, ""},
		"a lost voter is swapped":          {[]seat{voter(1), voter(2), gone(3), learner(3, well)}, []NodeID{1, 2, 3}, "promote the learner on node 3, remove the old replica on node 3"},
		"a node never gets a second vote":  {[]seat{voter(1), voter(2), {id: id(3) + 1}, learner(3, well)}, []NodeID{1, 2, 3}, ""},
		"nor in another's place":           {[]seat{voter(1), gone(2), gone(3), learner(3, well)}, []NodeID{1, 2, 3}, "promote the learner on node 3, remove the old replica on node 3"},
		"nor in a group that grows":        {[]seat{voter(1), voter(2), gone(3), learner(3, well)}, []NodeID{1, 2, 3, 5, 6}, "promote the learner on node 3, remove the old replica on node 3"},
		"the lost go before the unwanted":  {[]seat{voter(1), voter(2), gone(3), learner(5, well)}, []NodeID{1, 5, 6}, "promote the learner on node 5, remove the old replica on node 3"},
		"an unwanted learner is removed":   {[]seat{voter(1), learner(5, well)}, []NodeID{1}, "remove the old replica on node 5"},
		"a group grows":                    {[]seat{voter(1), learner(2, well)}, []NodeID{1, 2, 3}, "promote the learner on node 2"},
		"a group shrinks":                  {[]seat{voter(1), voter(2), voter(3)}, []NodeID{1, 3}, "remove the old replica on node 2"},
		"but not to a silent majority":     {[]seat{voter(1), voter(2), {id: id(3)}}, []NodeID{1, 3}, ""},
		"the leader never removes its own": {[]seat{voter(1), voter(2)}, []NodeID{2}, ""},
	} {
		if got := describe(nextChange(id(1), c.seats, c.wanted, map[NodeID]uint64{4: id(4)})); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestSuccessor(t *testing.T) {
	seats := []seat{
		{id: id(1)},
		{id: id(2), follower: follower{fitTicks: settleTicks}},
		{id: id(3), follower: follower{fitTicks: 1}},
		{id: id(4), follower: follower{fitTicks: settleTicks}, learner: true},
	}
	for name, c := range map[string]struct {
		wanted []NodeID
		urgent bool
		want   uint64
	}{
		"the preferred leader stays":          {[]NodeID{1, 2, 3}, false, 0},
		"only a settled voter is preferred":   {[]NodeID{4, 3, 2, 1}, false, id(2)},
		"an unwanted leader leaves":           {[]NodeID{2, 3}, false, id(2)},
		"in a hurry any fit voter will serve": {[]NodeID{1, 3, 2}, true, id(3)},
	} {
		if got := successor(id(1), seats, c.wanted, c.urgent); got != c.want {
			t.Errorf("%s: got node %d, want %d", name, nodeOf(got), nodeOf(c.want))
		}
	}
}

func TestANewVoterTakesThePlaceOfOneInItsOwnZone(t *testing.T) {
	for zone, want := range map[string]string{
		"a": "promote the learner on node 4, remove the old replica on node 1", // which led
		"b": "promote the learner on node 4, remove the old replica on node 2",
		"c": "promote the learner on node 4, remove the old replica on node 3",
	} {
		var seats []seat
		for i, zone := range []string{"a", "b", "c", zone} {
			seats = append(seats, seat{id: id(NodeID(i + 1)), zone: zone, learner: i == 3, follower: follower{caughtUp: true, fitTicks: min(i, 1)}})
		}
		wanted := []NodeID{4, 5, 6}
		leader := cmp.Or(standIn(id(1), seats, wanted, nextChange(id(1), seats, wanted, nil)), id(1))
		if got := describe(nextChange(leader, seats, wanted, nil)); got != want {
			t.Errorf("in zone %s: got %q, want %q", zone, got, want)
		}
	}
}
