package column

import "testing"

// Side by side, these keys would need 2^26 slots for their 2^13 cells.
func TestManyNarrowKeysAreMultipliedOut(t *testing.T) {
	s := tableOf(2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3)
	scan := Scan{Measures: []Measure{{Kind: Count}}}
	for c := range s.Columns {
		scan.Keys = append(scan.Keys, Key{Column: c, Groups: int(s.Columns[c].Size())})
	}
	checkScan(t, s, scan, rowsOf(s, 5000, func(row, c int) uint32 { return uint32(row*7919>>c&1 + row%97/96) }))
}

func TestKeysWithManyBands(t *testing.T) {
	for _, size := range []int64{3000, 5_000_000} {
		s, key := tableOf(size), Key{Groups: 7}
		for band, width := uint32(0), uint32(size/100); band < 100; band++ {
			key.Bands = append(key.Bands, Band{First: band * width, Last: band*width + width/2, Group: band % 7})
		}
		checkScan(t, s, Scan{Keys: []Key{key}, Measures: []Measure{{Kind: Count}}}, randomRows(s, 3000))
	}
}
