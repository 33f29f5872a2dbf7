package replica

import (
	"testing"
	"time"
)

func TestLatenessThroughOwnWorkIsNoPause(t *testing.T) {
	const ms = time.Millisecond
	for used, want := range map[time.Duration]time.Duration{0: 50 * ms, 10 * ms: 35 * ms, 40 * ms: 10 * ms, 100 * ms: 0} {
		if got := pauseIn(50*ms, 100*ms, used); got != want {
			t.Errorf("waking 50 ms late after %v of work on each core counts as %v, want %v", used, got, want)
		}
	}
}

func TestAnOverloadedLeaderHasNoPause(t *testing.T) {
	const ms = time.Millisecond
	// The node had a third of its core, and the network took the rest.
	if got := pauseIn(45*ms, 72*ms, 24*ms); got != 0 {
		t.Errorf("it counts as a pause of %v", got)
	}
}
