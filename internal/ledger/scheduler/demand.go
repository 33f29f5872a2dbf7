package scheduler

import (
	"ration/internal/budget"
)

// maxAsks bounds what one home reports for one step.
const maxAsks = 4096

// Demand collects what jobs have asked for: all of them, or at high rates a
// weighted sample. Each home keeps one for each dataset. For a step, the
// dataset's scheduler merges every home's Export into an empty one. Losing it
// costs one step's observations, since the ledger keeps the forecast. The zero
// value is empty.
type Demand struct {
	asks     []*budget.Ask
	seen     uint64
	halvings uint // one claim in 2^halvings is kept
}

// Observe counts a job once, when it first arrives, whatever becomes of it. A project's job asks for nothing that others could have.
func (d *Demand) Observe(claim budget.Claim) {
	if claim.Project != 0 {
		return
	}
	if d.seen++; scatter(d.seen)>>(64-d.halvings) != 0 {
		return
	}
	d.asks = append(d.asks, &budget.Ask{
		Analyst: uint32(claim.Analyst), First: int32(claim.Days.First), Last: int32(claim.Days.Last), Cost: int64(claim.Cost), Weight: 1 << d.halvings,
		Slice: []byte(claim.Sliced.Slice), SlicedCost: int64(claim.Sliced.Cost),
		WideFirst: int32(claim.Wide.Days.First), WideLast: int32(claim.Wide.Days.Last), WideCost: int64(claim.Wide.Cost),
	})
	if len(d.asks) == maxAsks {
		d.halve()
	}
}

// scatter spreads a counter evenly over all values, so that sampling by it
// does not fall in step with a repeating pattern of jobs.
func scatter(counter uint64) uint64 { return counter * 0x9e3779b97f4a7c15 }

func (d *Demand) halve() {
	d.halvings++
	for pair := range len(d.asks) / 2 {
		d.asks[pair] = d.asks[2*pair+int(scatter(uint64(pair))>>63)]
		d.asks[pair].Weight *= 2
	}
	d.asks = d.asks[:len(d.asks)/2]
}

// Export returns what was observed since the last Export, and forgets it.
// Call it only to make a step.
func (d *Demand) Export() *Report {
	for len(d.asks) > 4*maxAsks {
		d.halve() // every shard logs what the homes report together
	}
	report := &Report{Asks: d.asks}
	*d = Demand{}
	return report
}

// Merge adds another home's report, which may be nil.
func (d *Demand) Merge(report *Report) { d.asks = append(d.asks, report.GetAsks()...) }
