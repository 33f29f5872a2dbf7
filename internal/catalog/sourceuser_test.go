package catalog

import (
	"testing"
	"time"
)

func TestAStopThatAWrongClockDatedBarsNoToken(t *testing.T) {
	now := time.Now()
	for age, want := range map[time.Duration]bool{time.Hour: true, -time.Minute: true, 25 * time.Hour: false, -365 * 24 * time.Hour: false} {
		own := OwnSource{stopMillis: [MostStops]int64{now.Add(-age).UnixMilli()}}
		if isBarred := now.Before(own.BarredUntil(now)); isBarred != want {
			t.Errorf("with a tenth-last stop %v ago, barred is %t", age, isBarred)
		}
	}
}
