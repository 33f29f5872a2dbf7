package repair

import (
	"strings"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func TestJudgeSilence(t *testing.T) {
	// A letter for each node's state. Under it, L is long silent, s briefly, and . answers.
	const letters = "adlr"
	for _, c := range []struct{ why, states, silence, want string }{
		{"a long silence loses a node", "aaaa", "...L", "aaal"},
		{"a short one doesn't", "aaaa", "...s", "aaaa"},
		{"there is nowhere to move to", "aaa", "..L", "aaa"},
		{"half is silent", "aaaaaaaa", "....LLLL", "aaaaaaaa"},
		{"a lost node returns", "aaal", "....", "aaaa"},
		{"and takes another's place", "aaal", "L...", "laaa"},
		{"the operator's choice stands", "aaaddr", "...L.L", "aaaddr"},
	} {
		var nodes []catalog.Node
		silence := map[transport.NodeID]time.Duration{}
		for i, letter := range c.states {
			id := transport.NodeID(i + 1)
			nodes = append(nodes, catalog.Node{ID: id, State: catalog.NodeState(strings.IndexRune(letters, letter))})
			if length, silent := map[byte]time.Duration{'s': time.Second, 'L': time.Hour}[c.silence[i]]; silent {
				silence[id] = length
			}
		}
		got := ""
		for _, node := range judgeSilence(nodes, silence, time.Minute, 3) {
			got += string(letters[node.State])
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", c.why, got, c.want)
		}
	}
}
