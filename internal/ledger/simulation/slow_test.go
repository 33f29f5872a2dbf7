package simulation

import (
	"fmt"
	"testing"
	"time"
)

// inCalmWorlds runs a test on several clusters, each with no fault so far and with its leaders in place.
func inCalmWorlds(t *testing.T, test func(*testing.T, *world)) { inManyCalmWorlds(t, 6, test) }

func inManyCalmWorlds(t *testing.T, seeds uint64, test func(*testing.T, *world)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(seed, nil, &Report{Counts: map[string]int{}})
			defer w.endTasks()
			w.found()
			for _, n := range w.nodes {
				n.fuse = 0
			}
			w.run(20 * time.Second)
			test(t, w)
		})
	}
}

func TestSlowLinksElectALeaderThatStays(t *testing.T) {
	// At 900 ms, about one world in twelve hands over just as it has an entry to log.
	for latency, seeds := range map[time.Duration]uint64{600 * time.Millisecond: 6, 900 * time.Millisecond: 60, 1500 * time.Millisecond: 6} {
		inManyCalmWorlds(t, seeds, func(t *testing.T, w *world) {
			w.latency = latency
			w.leader(0).kill(false)
			w.run(2 * time.Minute)
			before, _ := w.leader(0).status(0)
			w.run(30 * time.Second)
			if after, _ := w.leader(0).status(0); !after.Leading || after.Term != before.Term || w.leader(0).process == nil {
				t.Errorf("with %v each way, the last leader was %+v, and is %+v", latency, before, after)
			}
		})
	}
}

func TestALeaderMovesOnlyIfItsDiskIsSlowerThanTheOthers(t *testing.T) {
	const syncDelay = 40 * time.Millisecond
	for _, others := range []time.Duration{0, syncDelay} {
		inCalmWorlds(t, func(t *testing.T, w *world) {
			first := w.leader(0)
			for _, n := range w.nodes {
				n.syncDelay = others
			}
			first.syncDelay = syncDelay
			w.work(15 * time.Second)
			w.run(15 * time.Second)
			if moved := w.leader(0) != first; moved != (others == 0) {
				t.Errorf("its syncs take %v and the others' %v; it has handed over: %v", syncDelay, others, moved)
			}
		})
	}
}
