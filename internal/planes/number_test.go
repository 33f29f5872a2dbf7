package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// Every pair of two small columns' codes is a row, so these checks are exhaustive.
func TestArithmeticOnEveryCode(t *testing.T) {
	s := scantest.TableOf(37, 16)
	rows := scantest.RowsOf(s, 38*17, func(row, c int) uint32 { return uint32([]int{row % 38, row / 38}[c]) })
	var spec scan.Scan
	for width := uint32(1); width < 20; width++ {
		for first := uint32(0); first < 37; first += 5 {
			band := scan.Band{First: first, Last: 36, Group: 3, Width: width}
			spec.Measures = append(spec.Measures, scan.Measure{Kind: scan.Histogram, Bins: &scan.Key{Groups: int(band.GroupOf(36)) + 1, Bands: []scan.Band{band}}})
		}
	}
	for bound := int64(-115); bound < 115; bound++ {
		spec.Measures = append(spec.Measures, scan.Measure{Where: scan.AtMost(bound, scan.Term{Column: 0, Factor: 3}, scan.Term{Column: 1, Factor: -7})})
	}
	checkScan(t, s, spec, rows)
}
