package state

import (
	"encoding/binary"
	"testing"

	"ration/internal/ledger/internal/pb"
)

func TestOnlyTheLastOfferUnderAKeyCountsAsRepeated(t *testing.T) {
	known := offers{}
	gaussian := accuracy{1, 2, &pb.Scales{Gaussian: []float64{2}}}
	laplace := accuracy{1, 2, &pb.Scales{Laplace: []float64{2}}}
	for i, step := range []struct {
		key     string
		offered accuracy
		repeats bool
	}{{"a", gaussian, false}, {"a", gaussian, true}, {"b", gaussian, false}, {"a", laplace, false}, {"a", gaussian, false}, {"b", gaussian, true}} {
		if _, got := known.note([]byte(step.key), step.offered, 0, 0); got != step.repeats {
			t.Errorf("offer %d: repeats is %v", i, got)
		}
	}
	_, afterErasure := known.note([]byte("a"), gaussian, 7, 0)
	if _, afterFork := known.note([]byte("b"), gaussian, 0, 7); afterErasure || afterFork {
		t.Error("an offer repeats one from before an erasure or a fork")
	}
}

func TestAFullListOfOffersForgetsOneAtATime(t *testing.T) {
	known := offers{}
	for i := range uint32(mostOffers + 100) {
		known.note(binary.BigEndian.AppendUint32(nil, i), accuracy{cost: 1}, 0, 0)
	}
	if len(known) != mostOffers {
		t.Errorf("it has %d offers, and room for %d", len(known), mostOffers)
	}
}
