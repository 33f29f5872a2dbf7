package pipeline

import "testing"

func TestRetriesAreCommonOnlyDuringAStorm(t *testing.T) {
	var share retryShare
	for _, phase := range []struct {
		oneIn  int
		common bool
	}{{50, false}, {2, true}, {50, false}} {
		for i := range 200 {
			share.observe(i%phase.oneIn == 0)
		}
		if share.common() != phase.common {
			t.Fatalf("with one retry in %d jobs, common is %v", phase.oneIn, share.common())
		}
	}
}
