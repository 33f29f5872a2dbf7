package state

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// Wide charges go on filling a retired day. So one whose rows were counted for shapes must pay, however late its shard hears of that.
func TestADayThatWasRetiredAfterThePaymentPays(t *testing.T) {
	s, days := Open(0, 1, kv.Memory{}, func([]byte) {}), day.Range{First: 0, Last: 2}
	s.format = FormatV5
	follow := func(payment *pb.ShapesPayment, changes ...*pb.DayChange) {
		s.configure(&pb.Configure{Datasets: []*pb.DatasetChange{{Id: 1, Cap: 10_000, Newest: 2, Changes: changes, ShapesPayment: payment}}})
	}
	retire := func(version uint64, last int32) *pb.DayChange {
		return &pb.DayChange{Last: last, Version: version, Appends: true, Withdraws: true, Retires: true}
	}
	follow(nil, &pb.DayChange{Last: 2, Version: 1})
	if verdict := s.Dataset(1).book.Charge(budget.Claim{Analyst: 1, Days: days, Cost: 5000}); verdict != nil {
		t.Fatal(verdict)
	}
	census := &pb.DayChange{First: 1, Last: 2, Version: 3, Appends: true, Withdraws: true}
	follow(&pb.ShapesPayment{Version: 3, PartsPerMillion: 20_000}, retire(2, 0), census, retire(4, 1))
	for _, block := range s.Dataset(1).book.Blocks(days) {
		if hasPaid := block.WrittenOff > 0; hasPaid != (block.Day > 0) {
			t.Errorf("day %d has written off %d", block.Day, block.WrittenOff)
		}
	}
}

func TestAChargeThatIsRecoveredAfterThePaymentPaysItsFee(t *testing.T) {
	for release, want := range map[uint32]privacy.Rho{6: 0, 7: 100} {
		s, days := Open(0, 1, kv.Memory{}, func([]byte) {}), day.Range{}
		s.format = FormatV5
		s.configure(&pb.Configure{Release: release, Datasets: []*pb.DatasetChange{{
			Id: 1, Cap: 10_000, Changes: []*pb.DayChange{{Version: 1}}, ShapesPayment: &pb.ShapesPayment{Version: 3, PartsPerMillion: 20_000},
		}}})
		s.Savepoint()
		s = Open(0, 1, s.store, func([]byte) {})
		if !s.recoverCharge(1, ledger.Charge{Analyst: 1, Days: days, Cost: 5000}, nil) {
			t.Fatal("the charge was not recovered")
		}
		if block := s.Dataset(1).book.Blocks(days)[0]; block.WrittenOff != want {
			t.Errorf("under release %d the day has written off %d", release, block.WrittenOff)
		}
	}
}
