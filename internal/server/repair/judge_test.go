package repair

import (
	"strings"
	"testing"
	"time"
	"unicode"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func TestJudgeSilence(t *testing.T) {
	// A letter for each node's state, which is a capital for a spare. Under it, L is long silent, s briefly, and . answers.
	const letters = "adlr"
	for _, c := range []struct{ why, states, silence, want string }{
		{"a long silence loses a node", "aaaa", "...L", "aaal"},
		{"a short one doesn't", "aaaa", "...s", "aaaa"},
		{"there is nowhere to move to", "aaa", "..L", "aaa"},
		{"half is silent", "aaaaaaaa", "....LLLL", "aaaaaaaa"},
		{"a lost node returns", "aaal", "....", "aaaa"},
		{"and takes another's place", "aaal", "L...", "laaa"},
		{"the operator's choice stands", "aaaddr", "...L.L", "aaaddr"},
		{"a spare takes its place", "aaaD", "..L.", "aalA"},
		{"but not after a short silence", "aaaD", "..s.", "aaaD"},
		{"or if it is silent itself", "aaaD", "..Ls", "aaaD"},
		{"a spare that comes later does too", "aaalD", "...L.", "aaalA"},
		{"it stands down once that returns", "aalA", "....", "aaaD"},
		{"or has a successor", "aadAa", "..L..", "aadDa"},
		{"but not before that has started", "aadAa", "..L.s", "aadAa"},
		{"or if too few would be left", "adaA", "....", "adaA"},
		{"another spare takes a dead spare's place", "aalAD", "..LL.", "aalDA"},
		{"spares count towards a half", "aaaaDD", "..LL..", "aallAA"},
		{"one spare is better than none", "aaaaaD", "...LL.", "aaallA"},
	} {
		var nodes []catalog.Node
		silence := map[transport.NodeID]time.Duration{}
		for i, letter := range c.states {
			id := transport.NodeID(i + 1)
			nodes = append(nodes, catalog.Node{ID: id, State: catalog.NodeState(strings.IndexRune(letters, unicode.ToLower(letter))), Spare: unicode.IsUpper(letter)})
			if length, silent := map[byte]time.Duration{'s': time.Second, 'L': time.Hour}[c.silence[i]]; silent {
				silence[id] = length
			}
		}
		got := ""
		for _, node := range judgeSilence(nodes, silence, time.Minute, 3) {
			letter := rune(letters[node.State])
			if node.Spare {
				letter = unicode.ToUpper(letter)
			}
			got += string(letter)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", c.why, got, c.want)
		}
	}
}

func TestAsManyDeadNodesAreReplacedAsThereIsRoomFor(t *testing.T) {
	nodes := []catalog.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}}
	judged := judgeSilence(nodes, map[transport.NodeID]time.Duration{1: time.Hour, 2: time.Hour}, time.Minute, 5)
	if catalog.Unreplaced(judged) != 1 {
		t.Errorf("got %+v", judged)
	}
}

func TestTheSpareOfTheDeadNodesZoneComesFirst(t *testing.T) {
	nodes := []catalog.Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}}
	for _, zone := range []string{"a", "b", "c"} {
		nodes = append(nodes, catalog.Node{ID: transport.NodeID(len(nodes) + 1), Zone: zone, State: catalog.Draining, Spare: true})
	}
	if judged := judgeSilence(nodes, map[transport.NodeID]time.Duration{2: time.Hour}, time.Minute, 3); !judged[4].StandsIn() || catalog.Unreplaced(judged) != 0 {
		t.Errorf("got %+v", judged)
	}
}
