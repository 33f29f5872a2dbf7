package column

import "testing"

func TestFloatingBands(t *testing.T) {
	for _, size := range []uint32{3001, 70_001, 5_000_001, 1 << 23} {
		for _, keptBits := range []int{1, 4, 7} {
			s, key := tableOf(int64(size)), Key{}
			key.Bands, key.Groups = logBands(size, keptBits)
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
			rows := rowsOf(s, 2*len(key.Bands)+1, func(row, _ int) uint32 {
				if row == 2*len(key.Bands) {
					return size
				}
				return []uint32{key.Bands[row/2].First, key.Bands[row/2].Last}[row%2]
			})
			checkScan(t, s, Scan{Measures: []Measure{{Kind: Histogram, Bins: &key}}}, rows, randomRows(s, 2000))
		}
	}
}
