package uptime

import (
	"testing"
	"time"
)

func TestOnlyTimeThatThisMachineLostCounts(t *testing.T) {
	const second, lead = time.Second, time.Hour
	first := Sample{Reading{Boot: 1, Uptime: lead + 10*second}, 10 * second, 10 * second}
	for name, c := range map[string]struct {
		first, next Sample
		lost        bool
	}{
		"it was put back":      {first, Sample{Reading{Boot: 1, Uptime: lead + 25*second}, 20 * second, 20 * second}, true},
		"the peer was":         {first, Sample{Reading{Boot: 1, Uptime: lead + 15*second}, 20 * second, 20 * second}, false},
		"the peer is another":  {first, Sample{Reading{Boot: 2, Uptime: 2 * lead}, 20 * second, 20 * second}, false},
		"a question was late":  {first, Sample{Reading{Boot: 1, Uptime: lead + 80*second}, 20 * second, 80 * second}, false},
		"an answer was late":   {Sample{Reading{Boot: 1, Uptime: lead}, 0, 10 * second}, first, false},
		"the clocks drift":     {first, Sample{Reading{Boot: 1, Uptime: lead + 10*time.Hour + 4*second}, 10 * time.Hour, 10 * time.Hour}, false},
		"put back after hours": {first, Sample{Reading{Boot: 1, Uptime: lead + 10*time.Hour + 60*second}, 10 * time.Hour, 10 * time.Hour}, true},
	} {
		if _, lost := c.first.Lead().Compare(c.next); (lost > 0) != c.lost {
			t.Errorf("%s: it lost %v", name, lost)
		}
	}
}

func TestShortPausesDoNotAddUp(t *testing.T) {
	var lead Lead
	var lost time.Duration
	for i := range 100 {
		now := time.Duration(i) * time.Minute
		if lead, lost = lead.Compare(Sample{Reading{Boot: 1, Uptime: now + time.Duration(i)*leastLoss/2}, now, now}); lost > 0 {
			t.Fatalf("pause %d lost %v", i, lost)
		}
	}
}
