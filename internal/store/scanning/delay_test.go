package scanning

import (
	"context"
	"testing"
	"time"
)

func TestADelayDoesNotPassWhileItsThreadHasNoProcessor(t *testing.T) {
	const delay, timeSlice = 100 * time.Millisecond, 3 * time.Millisecond
	var worked time.Duration
	// The thread has one time slice in four.
	workOff(delay, func(least time.Duration) time.Duration {
		before := worked / timeSlice
		if worked += least; worked/timeSlice > before {
			return least + 3*timeSlice
		}
		return least
	}, func() bool { return true })
	if worked < delay*99/100 || worked > delay {
		t.Errorf("a delay of %v had the processor for %v", delay, worked)
	}
}

func TestADelayCountsAsProgress(t *testing.T) {
	progress, noted := new(Progress), 0
	startPace(progress, 0, func(time.Duration) error {
		if !progress.Advanced() || noted == 10 {
			return context.Canceled
		}
		noted++
		return nil
	}).delay(time.Hour)
	if noted != 10 {
		t.Errorf("progress was noted before %d of 10 pauses", noted)
	}
}
