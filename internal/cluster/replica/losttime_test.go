package replica

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/cluster/uptime"
)

// This machine is node 1, and node 3 has booted. Nodes 6 to 9 were met once, and are in no group.
func TestAPeerThatHasBootedShowsLostTimeByItsDateUnlessMostOfEachGroupDenyIt(t *testing.T) {
	for name, c := range map[string]struct {
		ahead      time.Duration // the booted peer's date, of this machine's uptime
		voters     []NodeID
		placement  Placement
		agreeing   []NodeID
		wantLosses uint64
	}{
		"nothing is wrong":               {voters: []NodeID{1, 2, 3}},
		"this machine was put back":      {ahead: time.Minute, voters: []NodeID{1, 2, 3}, wantLosses: 1},
		"only the dates moved":           {ahead: time.Minute, voters: []NodeID{1, 2, 3}, placement: Placement{0: {1, 3, 10}, 3: {3, 4, 5}}, agreeing: []NodeID{2}},
		"it was put back with a peer":    {ahead: time.Minute, voters: []NodeID{1, 2, 3, 4, 5}, agreeing: []NodeID{2}, wantLosses: 1},
		"it was put back with outsiders": {ahead: time.Minute, voters: []NodeID{1, 2, 3}, agreeing: []NodeID{4, 5, 6, 7, 8, 9}, wantLosses: 1},
		"or with most of another group":  {ahead: time.Minute, voters: []NodeID{1, 4, 5}, placement: Placement{2: {1, 2, 3}}, agreeing: []NodeID{4, 5}, wantLosses: 1},
	} {
		m := &machineMemory{markFile: filepath.Join(t.TempDir(), "mark"), logger: slog.New(slog.DiscardHandler)}
		t.Cleanup(func() { _ = ClearMemory(m.markFile) })
		var replica Status
		for _, voter := range c.voters {
			replica.Members = append(replica.Members, Member{Node: voter})
		}
		enough := func(agrees func(NodeID) bool) bool {
			return mostOfEach(votersOf([]Status{replica, {Group: 2}}, c.placement), 1, agrees)
		}
		greet := func(peer NodeID, boot uint64, now, booted, ahead time.Duration) bool {
			return m.compareClock(peer, uptime.Sample{Peer: uptime.Reading{Boot: boot, Uptime: now - booted, Booted: booted + ahead}, Asked: now, Answered: now}, enough)
		}
		for peer := NodeID(2); peer <= 9; peer++ {
			greet(peer, 1, time.Minute, 0, 0)
		}
		const booted, met = 2 * time.Minute, 3 * time.Minute
		if wantRefusal := c.ahead > 0; greet(3, 2, met, booted, c.ahead) == wantRefusal || greet(3, 2, met+time.Second, booted, c.ahead) == wantRefusal {
			t.Errorf("%s: want a refusal at first: %v", name, wantRefusal)
		}
		for _, peer := range c.agreeing {
			greet(peer, 1, met+time.Second, 0, c.ahead)
		}
		if !greet(3, 2, met+doubtWait, booted, c.ahead) || m.losses.Load() != c.wantLosses {
			t.Errorf("%s: the peer is not heard, or the machine lost time %d times", name, m.losses.Load())
		}
	}
}
