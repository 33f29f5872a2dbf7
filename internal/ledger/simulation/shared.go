package simulation

import (
	"fmt"
	"io"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// RunWithSharedTables plays a seed with slices in which nodes also buy shared tables, and answer jobs from them.
func RunWithSharedTables(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.sharing = &budget.Sharing{Percent: pick[uint32](w.random, 5, budget.MaxSharedPercent)}
		w.withSlices()
	})
}

func (j *job) isPurchase() bool { return j.claim.Analyst == pb.Buyer }

// slotOf returns an analyst's place in block.answeredBy. The buyer has 0, which no user does.
func slotOf(analyst uint32) uint32 { return ledger.PlaceOf(analyst) % pb.Buyer }

// buySharedTable has two nodes make one purchase, as happens while the catalog changes its leader.
func (w *world) buySharedTable() {
	buyer := &analyst{id: pb.Buyer}
	buyer.tokens = []*token{{analyst: buyer}}
	of := w.newestDay() - w.random.Int32N(min(3, w.newestDay()+1))
	j := w.newJob(w.newIDOf(buyer), of, of)
	j.claim.Slice, j.claim.SlicedCost, j.reuse = nil, 0, false
	w.submit(j)
	w.submit(j)
}

func (m *model) sharedLimit() int64 { return blockCap * int64(m.sharing.Percent) / 100 }

// hasRoomFor reports whether a purchase is sure to fit, and so is to be sent until it is charged.
// After a restore or a rollback the model does not know what a day has left.
func (m *model) hasRoomFor(purchase *job) bool {
	b := &m.blocksOf(purchase.claim)[0]
	return m.fork == nil && purchase.claim.Cost <= min(blockCap-b.answered.spend(), m.sharedLimit()-b.answeredBy[slotOf(pb.Buyer)].spend())
}

// derive gives each try its own answer, as nodes that know of different purchases would.
func derive(planned *client.Request, dataset *catalog.Dataset) *client.Derived {
	return &client.Derived{Answer: fmt.Append(nil, planned.Sampler), Purchases: planned.Text, SettingsVersion: dataset.SettingsVersion}
}

// checkDerived holds an answer from shared tables to the confirmed revocations, loads and settings.
func (m *model) checkDerived(j *job, record *pb.Record) {
	m.checkBinding(j, record, &pb.Draw{DataVersion: record.Job.DataVersion})
	if under := record.Job.Derived.SettingsVersion; under < m.boundSettings {
		failf("%v is answered under settings %d, after %d were in force", j, under, m.boundSettings)
	}
	m.count("job: answered from shared tables")
}
