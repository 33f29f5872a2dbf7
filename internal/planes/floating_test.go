package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

func TestFloatingBands(t *testing.T) {
	for _, size := range []uint32{3001, 70_001, 5_000_001, 1 << 23} {
		for _, keptBits := range []int{1, 4, 7} {
			s, key := scantest.TableOf(int64(size)), scan.Key{}
			key.Bands, key.Groups = scantest.LogBands(size, keptBits)
			if keptBits == 4 { // as under a filter that leaves out the low codes
				key.Bands, key.Groups = key.Bands[2:], key.Groups-int(key.Bands[2].Group)
				for i, offset := 0, key.Bands[0].Group; i < len(key.Bands); i++ {
					key.Bands[i].Group -= offset
				}
			}
			if f, ok := floatingOf(&key); !ok || f.precision != keptBits+1 {
				t.Errorf("size %d, %d bits: got %+v, %t", size, keptBits, f, ok)
			}
			// The rows are NULL, and the ends of every band.
			rows := scantest.RowsOf(s, 2*len(key.Bands)+1, func(row, _ int) uint32 {
				if row == 2*len(key.Bands) {
					return size
				}
				return []uint32{key.Bands[row/2].First, key.Bands[row/2].Last}[row%2]
			})
			checkScan(t, s, scan.Scan{Measures: []scan.Measure{{Kind: scan.Histogram, Bins: &key}}}, rows, scantest.RandomRows(s, 2000))
		}
	}
}
