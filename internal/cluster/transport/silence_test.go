package transport

import (
	"context"
	"testing"
)

// A node that works on a long scan is heard only now and then, so a warning must not count that time against it.
func TestAWarnedOfNodeHasItsWholeTimeToAnswerThePing(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel() // so nothing is sent, and the test makes the beats
	node := &Transport{self: 1, ctx: closed, peers: map[NodeID]*peer{}}
	p := node.peer(2)
	p.owed.Store(true)
	for range firstPingBeats - 1 {
		p.beat()
	}
	node.heedWarning(2)
	for beats := range warnedBeats {
		if node.Silent(2) {
			t.Fatalf("it is silent %d beats after the warning", beats)
		}
		p.beat()
	}
	if !node.Silent(2) {
		t.Error("it is not silent")
	}
}
