package planes

import "ration/internal/scan"

// scatters are the loops that add rows to their slots. See [kernels].
type scatters struct {
	counts, bunchedCounts func(table, lanes []uint32, p *packing, ahead []*vector)
	sums, moments         func(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
}

// bunchRows share a fence in a bunched scatter.
const bunchRows = 16

// A steady scatter reads its whole table once in so many batches. Bunched ones are four times as quick.
const warmBatches, warmBunchedBatches = 32, 128

// NewSteadyScanner returns a scanner that no stray row can upset: see [scan.Checked.JitterShare].
// It returns nil if the scan or the processor doesn't allow that.
func NewSteadyScanner(checked *scan.Checked) *Scanner {
	if fastest.fenced == nil || !checked.MayBeSteady() {
		return nil
	}
	s := NewScanner(checked)
	s.kernels = fastest.steady(checked.PassingShare(), checked.Scan.IsBunched())
	return s
}

// steady returns kernels that have only steady scatters, for a scan in which some share of the rows is likely to pass.
func (k *kernels) steady(passing float64, isBunched bool) *kernels {
	steady := *k
	steady.scatterCounts, steady.scatterSums, steady.scatterMoments = k.fenced.counts, k.fenced.sums, k.fenced.moments
	if steady.isSteady, steady.isBunched = true, isBunched; isBunched {
		steady.scatterCounts = k.fenced.bunchedCounts
	}
	steady.costs.fences = int(float64(tileRows*scan.SteadyRowTime(isBunched)) * passing)
	return &steady
}

// scatterSteadily keeps the table warm as it goes, since a tile may take long enough for it to cool.
func (s *scatterCounter) scatterSteadily(t *totals, slots, values []uint32, ahead []*vector) {
	batches := warmBatches
	if s.kernels.isBunched {
		batches = warmBunchedBatches
	}
	for first := 0; first < len(slots); first += fetchRows {
		t.keepPartWarm(t.words, batches)
		fetched := min(1, len(ahead))
		s.scatterAtOnce(t, slots[first:][:fetchRows], values[first:], ahead[:fetched])
		ahead = ahead[fetched:]
		t.Worked(fetchRows * int(scan.SteadyRowTime(s.kernels.isBunched)))
	}
}
