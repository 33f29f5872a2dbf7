package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// Side by side, these keys would need 2^26 slots for their 2^13 cells.
func TestManyNarrowKeysAreMultipliedOut(t *testing.T) {
	s := scantest.TableOf(2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3)
	spec := scan.Scan{Measures: []scan.Measure{{Kind: scan.Count}}}
	for c := range s.Columns {
		spec.Keys = append(spec.Keys, scan.Key{Column: c, Groups: int(s.Columns[c].Size())})
	}
	checkScan(t, s, spec, scantest.RowsOf(s, 5000, func(row, c int) uint32 { return uint32(row*7919>>c&1 + row%97/96) }))
}

func TestKeysWithManyBands(t *testing.T) {
	for _, size := range []int64{3000, 5_000_000} {
		s, key := scantest.TableOf(size), scan.Key{Groups: 7}
		for band, width := uint32(0), uint32(size/100); band < 100; band++ {
			key.Bands = append(key.Bands, scan.Band{First: band * width, Last: band*width + width/2, Group: band % 7})
		}
		checkScan(t, s, scan.Scan{Keys: []scan.Key{key}, Measures: []scan.Measure{{Kind: scan.Count}}}, scantest.RandomRows(s, 3000))
	}
}
