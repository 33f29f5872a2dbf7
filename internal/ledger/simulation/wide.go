package simulation

import (
	"io"
	"iter"
	"slices"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/schema"
)

// neighbourDays is more than the days that have a balance on each side of those that can be loaded.
const neighbourDays = 30 * day.RunDays

// RunWithWideCharges plays a seed in which the dataset has a patient share, and half of the jobs pay a
// wide charge. Some others have slices. Two seeds in three have a vault, and end in a disaster.
func RunWithWideCharges(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.release, w.sharePercent, w.sliced = catalog.ThisRelease, pick[int64](w.random, 20, 50, 100), w.chance(0.3)
		if w.chance(0.67) {
			w.withVault()
		} else {
			w.withoutVault()
		}
	})
}

// unit has one day a year, so that a day's cap is the whole one.
func (s shape) unit() schema.Unit {
	if s.sharePercent == 0 {
		return schema.Unit{}
	}
	return schema.Unit{DaysPerYear: 1, Burst: 1, PatientShare: float64(s.sharePercent) / 100}
}

func (s shape) wideLimit() int64 { return blockCap * s.sharePercent / 100 }

// drawWide may put most of a claim's cost on its neighbours too. The ledger takes any number
// of those, so some claims have few, and leave shards out.
func (l *workload) drawWide(j *job) {
	claim := j.claim
	if l.cluster.sharePercent == 0 || claim.Cost < 2 || j.isPurchase() || l.chance(0.5) {
		return
	}
	side := pick[int32](l.random, 1, day.RunDays, schema.YearDays-1)
	claim.Slice, claim.SlicedCost = nil, 0
	claim.WideFirst, claim.WideLast, claim.WideCost = claim.First-side, claim.Last+side, claim.Cost-1-claim.Cost/100
	j.shards = ledger.ShardsOf(claim.Charged(), l.cluster.shards)
}

// chargeableDays returns all days that have a balance.
func (c *catalogLog) chargeableDays() day.Range {
	if c.cluster.sharePercent == 0 {
		return ledger.Days(0, c.days-1)
	}
	return ledger.Days(-neighbourDays, c.days-1+neighbourDays)
}

// blockOn takes any of chargeableDays.
func (m *model) blockOn(d int) *block { return &m.allBlocks[d-int(m.chargeableDays().First)] }

// partOn returns what a claim asks of one day, as a claim, or nil.
func partOn(claim *pb.Claim, d int) *pb.Claim {
	switch {
	case int(claim.First) <= d && d <= int(claim.Last):
		return claim
	case claim.WideCost != 0 && int(claim.WideFirst) <= d && d <= int(claim.WideLast):
		return &pb.Claim{Cost: claim.WideCost, WideCost: claim.WideCost}
	}
	return nil
}

// payers yields each block that pays for a claim, with its part of that.
func (m *model) payers(claim *pb.Claim) iter.Seq2[*block, *pb.Claim] {
	return func(yield func(*block, *pb.Claim) bool) {
		for d := int(claim.Charged().First); d <= int(claim.Charged().Last); d++ {
			if !yield(m.blockOn(d), partOn(claim, d)) {
				return
			}
		}
	}
}

// anyPayer reports whether something is true of any of them.
func (m *model) anyPayer(claim *pb.Claim, is func(b *block, part *pb.Claim) bool) bool {
	for b, part := range m.payers(claim) {
		if is(b, part) {
			return true
		}
	}
	return false
}

// passesShare reports whether a block's answers leave too little of the share for a claim.
func (m *model) passesShare(b *block, claim *pb.Claim) bool {
	return claim.WideCost != 0 && b.answered.wide+claim.WideCost > m.wideLimit()
}

// everyBlock returns a block for each of some days, even if the day has no balance.
func everyBlock(book *budget.Book, days day.Range) []budget.Block {
	blocks := make([]budget.Block, days.Len())
	for i := range blocks {
		blocks[i].Day = days.First + day.Day(i)
	}
	for _, block := range slices.AppendSeq(book.Blocks(days), book.Unloaded(days)) {
		blocks[block.Day-days.First] = block
	}
	return blocks
}
