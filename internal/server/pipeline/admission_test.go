package pipeline

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodDelaysAndShedsOnlyItsOwnJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flooder, other = 1, 2
		gate := newAdmission(1)
		var mutex sync.Mutex
		var served []uint32
		shed := map[uint32]int{}
		var jobs sync.WaitGroup
		send := func(analyst uint32) {
			jobs.Go(func() {
				err := gate.enter(t.Context(), analyst, 1, 10)
				mutex.Lock()
				if err == nil {
					served = append(served, analyst)
				} else {
					shed[analyst]++
				}
				mutex.Unlock()
				if err == nil {
					time.Sleep(longestQueueing / 10)
					gate.leave(1)
				}
			})
			synctest.Wait()
		}
		for range 50 {
			send(flooder)
		}
		send(other)
		jobs.Wait()
		if at := slices.Index(served, other); at < 0 || at > 2 || shed[flooder] < 35 {
			t.Fatalf("served %v and shed %v", served, shed)
		}
		if gate.free != 1 || gate.queued != 0 || len(gate.lines) != 0 {
			t.Fatalf("left behind: %+v", gate)
		}
	})
}
