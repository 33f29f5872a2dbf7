package catalog

import (
	"testing"
	"time"

	"ration/internal/catalog/catalogpb"
)

func TestAnAcknowledgedLossDoesNotCoverTheNextDisk(t *testing.T) {
	view := &View{Replicas: 1, Nodes: []Node{{ID: 1}}, custody: []Custody{{Disks: []uint64{7}}}, LostAnswersAcknowledged: time.UnixMilli(1)}
	for _, disk := range []uint64{7, 8} {
		view = view.replay(&catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: &catalogpb.Settle{Disks: map[uint32]uint64{1: disk}}}})
		if lapsed := view.LostAnswersAcknowledged.IsZero(); lapsed != (disk == 8) {
			t.Errorf("with disk %d, the acknowledgement has lapsed: %v", disk, lapsed)
		}
	}
}
