package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

func TestASteadyScanCountsOnlyByPairsOrByFencedScattersInWarmTables(t *testing.T) {
	if fastest.fenced == nil {
		t.Skip("this processor has no steady scatters")
	}
	const mostTableBytes, slackBytes = 512 << 10, 8 << 10 // for each table's gaps and queue
	scatters, bunched := 0, 0
	for seed := range 20 * *seeds {
		m := scantest.NewMaker(seed)
		spec, shape := m.Scan(), ShapeOf(m.Table)
		scanner := NewSteadyScanner(must(scan.Check(m.Table, spec)))
		if scanner == nil {
			continue
		}
		program, bytes := must(scanner.suit(&Period{Shape: shape, Orders: shape.Orders()})).program, 0
		for _, tally := range program.tallies {
			switch counter := tally.counter.(type) {
			case *pairCounter:
			case *scatterCounter:
				if scatters, bytes = scatters+1, bytes+8*counter.size().words-slackBytes; !counter.kernels.isSteady || !program.warm {
					t.Errorf("seed %d: a scatter has no fences, or a cold table", seed)
				}
				if spec.IsBunched() {
					if bunched++; !counter.kernels.isBunched || !counter.onlyCounts() || !counter.isQueued {
						t.Errorf("seed %d: a scatter pays as a bunched one, but has other fences or no queue", seed)
					}
				}
			default:
				t.Errorf("seed %d: it counts by %T", seed, counter)
			}
		}
		if bytes > mostTableBytes {
			t.Errorf("seed %d: its tables take %d bytes", seed, bytes)
		}
	}
	if scatters == bunched || bunched == 0 {
		t.Errorf("of %d steady scatters, %d were bunched", scatters, bunched)
	}
}
