package catalog_test

import (
	"testing"
	"time"

	"ration/internal/catalog/catalogtest"
)

func TestANodeCountsAsCutOffOnlyWithoutHalfOfTheGroup(t *testing.T) {
	t.Parallel()
	cluster := catalogtest.New(t, 3, 1, 3)
	cluster.LoseMajority()
	for _, isCutOff := range []bool{true, false} {
		cluster.Network.Isolate(3, isCutOff)
		for began := time.Now(); cluster.Catalog(3).CutOffFor() > 2*time.Second != isCutOff; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("with the cut %v, the node counts %s", isCutOff, cluster.Catalog(3).CutOffFor())
			}
		}
	}
}
