package health

import (
	"testing"
	"time"
)

func TestOnlyMostClocksBringTheAgreedTimeForward(t *testing.T) {
	now := time.Unix(1e9, 0)
	right, ahead, behind, silent := Report{Clock: now}, Report{Clock: now.AddDate(1, 0, 0)}, Report{Clock: now.AddDate(-1, 0, 0)}, Report{}
	for i, reports := range [][]Report{{right}, {ahead, right, right}, {ahead, silent, right}, {right, behind, right}, {ahead, ahead, right, right}, {silent, silent, right}} {
		if agreed := agreedTime(reports); !agreed.Equal(now) {
			t.Errorf("case %d agrees on %v", i, agreed)
		}
	}
}
