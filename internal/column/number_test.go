package column

import "testing"

// Every pair of two small columns' codes is a row, so these checks are exhaustive.
func TestArithmeticOnEveryCode(t *testing.T) {
	s := tableOf(37, 16)
	rows := rowsOf(s, 38*17, func(row, c int) uint32 { return uint32([]int{row % 38, row / 38}[c]) })
	var scan Scan
	for width := uint32(1); width < 20; width++ {
		for first := uint32(0); first < 37; first += 5 {
			band := Band{first, 36, 3, width}
			scan.Measures = append(scan.Measures, Measure{Kind: Histogram, Bins: &Key{Groups: int(band.GroupOf(36)) + 1, Bands: []Band{band}}})
		}
	}
	for bound := int64(-115); bound < 115; bound++ {
		scan.Measures = append(scan.Measures, Measure{Where: AtMost(bound, Term{0, 3}, Term{1, -7})})
	}
	checkScan(t, s, scan, rows)
}
