package replica

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/cluster/uptime"
)

func TestAPeerThatHasBootedShowsLostTimeByItsDateUnlessAKnownPeerDeniesIt(t *testing.T) {
	for name, c := range map[string]struct {
		ahead       time.Duration // the booted peer's date, of this machine's uptime
		knownIsUp   bool
		absentPeers NodeID
		wantRefusal bool
		wantLosses  uint64
	}{
		"nothing is wrong":            {},
		"this machine was put back":   {ahead: time.Minute, wantRefusal: true, wantLosses: 1},
		"only the dates moved":        {ahead: time.Minute, knownIsUp: true, wantRefusal: true},
		"it was put back with a peer": {ahead: time.Minute, knownIsUp: true, absentPeers: 2, wantRefusal: true, wantLosses: 1},
	} {
		m := &machineMemory{markFile: filepath.Join(t.TempDir(), "mark"), logger: slog.New(slog.DiscardHandler)}
		t.Cleanup(func() { _ = ClearMemory(m.markFile) })
		greet := func(peer NodeID, boot uint64, now, booted, ahead time.Duration) bool {
			return m.compareClock(peer, uptime.Sample{Peer: uptime.Reading{Boot: boot, Uptime: now - booted, Booted: booted + ahead}, Asked: now, Answered: now})
		}
		greet(2, 20, time.Minute, 0, 0)
		greet(3, 30, time.Minute, 0, 0)
		for i := range c.absentPeers {
			greet(4+i, 40, time.Minute, 0, 0)
		}
		const booted, met = 2 * time.Minute, 3 * time.Minute
		if greet(3, 31, met, booted, c.ahead) == c.wantRefusal || greet(3, 31, met+time.Second, booted, c.ahead) == c.wantRefusal {
			t.Errorf("%s: want a refusal at first: %v", name, c.wantRefusal)
		}
		if c.knownIsUp {
			greet(2, 20, met+time.Second, 0, c.ahead)
		}
		if !greet(3, 31, met+doubtWait, booted, c.ahead) || m.losses.Load() != c.wantLosses {
			t.Errorf("%s: the peer is not heard, or the machine lost time %d times", name, m.losses.Load())
		}
	}
}
