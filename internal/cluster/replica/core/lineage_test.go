package core

import (
	"testing"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/shipping"
)

func TestARestoreOutranksEveryKindOfFounding(t *testing.T) {
	epoch, _ := shipping.Epoch(0).Next(1<<64 - 1)
	restored, unchartered, founded := restoredLineage(epoch), uint64(raftlog.UncharteredLineage), uint64(1_700_000_000)<<lineageRandomBits
	if rankOf(restored) >= rankOf(unchartered) || rankOf(unchartered) >= rankOf(founded) {
		t.Error("the wrong one of two lineages goes on")
	}
	if reasonToYield(restored) != ErrReplaced || reasonToYield(unchartered) != ErrSecondFounding {
		t.Error("a node that yields gives the wrong reason")
	}
}
