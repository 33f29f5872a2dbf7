package core

import (
	"testing"
	"time"
)

func TestSlowness(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		gaps      []time.Duration // between ticks, repeated
		syncTicks int             // that each sync takes; 0 if no write ever waits
		slow      bool
	}{
		"idle":                           {[]time.Duration{50 * ms}, 0, false},
		"always writing, to a fast disk": {[]time.Duration{50 * ms}, 1, false},
		"late by the scheduler":          {[]time.Duration{90 * ms, 10 * ms, 150 * ms, 50 * ms, 50 * ms}, 1, false},
		"stopped 0.6 s in every 0.65":    {[]time.Duration{610 * ms, 40 * ms}, 0, true},
		"stopped 0.9 s in every 1":       {[]time.Duration{910 * ms, 40 * ms, 50 * ms}, 0, true},
		"stopped 0.2 s in every 0.22":    {[]time.Duration{220 * ms}, 0, true},
		"syncs of 0.15 s":                {[]time.Duration{50 * ms}, 3, true},
		"syncs of 1 s":                   {[]time.Duration{50 * ms}, 20, true},
	} {
		var s slowness
		var wasSlow bool
		start := time.Unix(1, 0)
		for i, now := 0, start; now.Sub(start) < 4*time.Second; i++ {
			var awaited uint64
			if c.syncTicks > 0 {
				awaited = uint64(1 + i/c.syncTicks)
			}
			s.tick(now, awaited)
			wasSlow = wasSlow || s.slow.Load()
			now = now.Add(c.gaps[i%len(c.gaps)])
		}
		if wasSlow != c.slow {
			t.Errorf("%s: slow within 4 s is %v", name, wasSlow)
		}
	}
}

func TestOnePauseIsForgivenAndAHabitIsNot(t *testing.T) {
	for pauses, want := range map[int]bool{1: false, 3: true} {
		var s slowness
		now := time.Unix(1, 0)
		pass := func(ticks int, gap time.Duration) {
			for range ticks {
				now = now.Add(gap)
				s.tick(now, 0)
			}
		}
		pass(1, TickInterval)
		pass(pauses, time.Hour)
		pass(probationTicks/2, TickInterval)
		if s.slow.Load() || s.strained.Load() != want {
			t.Errorf("after %d pauses: slow %v, strained %v", pauses, s.slow.Load(), s.strained.Load())
		}
		pass(probationTicks, TickInterval)
		if s.strained.Load() {
			t.Errorf("after %d pauses the probation never ends", pauses)
		}
	}
}
