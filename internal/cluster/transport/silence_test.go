package transport

import (
	"context"
	"log/slog"
	"testing"
	"time"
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

func TestANodeThatHearsMostZonesIsInTouchThoughOneIsLost(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel()
	node, zones := &Transport{self: 1, ctx: closed, peers: map[NodeID]*peer{}}, map[NodeID]string{1: "a", 2: "a", 3: "b", 4: "c"}
	hearsOnly := func(other NodeID) bool {
		node.lastSilence.Store(new(time.Now()))
		for range quietBeats {
			node.peer(other).hear(1)
			for id := NodeID(2); id <= 4; id++ {
				node.peer(id).beat()
			}
		}
		return node.IsInTouch(zones)
	}
	if !hearsOnly(3) {
		t.Error("it hears two zones of three, and is not in touch")
	}
	if hearsOnly(2) {
		t.Error("it hears only its own zone, and is in touch")
	}
	for id := NodeID(2); id <= 4; id++ {
		node.peer(id).returning.Store(returnBeats)
	}
	if hearsOnly(3) {
		t.Error("it has only just returned, and is in touch")
	}
}

func TestANodeIsSlowForAWhileAfterALongSilence(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel()
	node := &Transport{config: Config{Logger: slog.New(slog.DiscardHandler)}, self: 1, ctx: closed, peers: map[NodeID]*peer{}}
	p := node.peer(2)
	for _, silence := range []int{downBeats, 2 * hangUpBeats} {
		p.owed.Store(true)
		for range silence {
			p.beat()
		}
		slowBeats := 0
		for p.hear(1); node.Slow(2); slowBeats++ {
			p.beat()
		}
		if p.beat(); slowBeats != returnBeats*min(1, silence/hangUpBeats) {
			t.Errorf("it is slow for %d beats after %d of silence", slowBeats, silence)
		}
	}
}
