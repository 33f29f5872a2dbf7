package answerstore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAHurriedBatcherStopsLingeringForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, handled := newBatcher[int](), make(chan struct{})
		go b.run(t.Context(), DefaultLinger, func([]int) { handled <- struct{}{} })
		wait := func() time.Duration {
			start := time.Now()
			b.add(0)
			<-handled
			return time.Since(start)
		}
		wait()
		time.AfterFunc(DefaultLinger/4, b.hurry)
		if first, next := wait(), wait(); first != DefaultLinger/4 || next != hurriedLinger {
			t.Errorf("an item waits %v for the hurry, and the next %v", first, next)
		}
		time.Sleep(hurryTime)
		if idle, busy := wait(), wait(); idle != 0 || busy != DefaultLinger {
			t.Errorf("afterwards items wait %v and %v", idle, busy)
		}
	})
}
