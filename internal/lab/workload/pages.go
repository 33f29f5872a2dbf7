package workload

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
)

// wideWidths has a third of jobs span three years.
var wideWidths = newLottery(50, 25, 12, 8, 47.5)

const (
	steadyRate, burstRate     = 300, 5000
	dashboardUsers            = 3000
	leastPanels, mostPanels   = 6, 18
	leastBurst, mostBurst     = 1.0, 4.0 // seconds
	burstPeriod, firstBurstAt = 15.0, 3.0
)

// pages is a steady standard mix. On top of it, several times a minute, thousands of
// analysts open pages whose panels are all sent at once.
func pages(o Options) (Header, iter.Seq[Job]) {
	rate, end := cmp.Or(o.Rate, burstRate), o.Warmup+cmp.Or(o.Seconds, 60)
	o.Rate = steadyRate
	header, steady := speed{}.generate(o)
	jobs := slices.Collect(steady)
	if len(jobs) == 0 {
		return header, steady
	}
	random, ids := rand.New(rand.NewPCG(o.Seed, 2)), names{seed: ^o.Seed}
	pagesPerSecond := rate / ((leastPanels + mostPanels) / 2)
	for start := o.Warmup + firstBurstAt; start < end; start += burstPeriod {
		stop := min(end, start+leastBurst+random.Float64()*(mostBurst-leastBurst))
		for at := start; at < stop; at += random.ExpFloat64() / pagesPerSecond {
			panel := jobs[0]
			panel.At, panel.Analyst = microseconds(at), analystName(random.IntN(cmp.Or(o.Analysts, dashboardUsers)))
			for range leastPanels + random.IntN(mostPanels-leastPanels+1) {
				panel.ID, panel.SQL = ids.id(panel.Analyst), standardQuery(random)
				panel.First, panel.Last = place(random, widths[wideWidths.draw(random)], header.Blocks-1, 0.85)
				jobs = append(jobs, panel)
			}
		}
	}
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(a.At, b.At) })
	return header, slices.Values(jobs)
}
