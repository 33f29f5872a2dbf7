package column

import (
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestThePriceOfTimeCoversEveryGate(t *testing.T) {
	wide := schema.Column{Type: schema.Integer, Max: 1_000_000}
	table, m := &schema.Schema{Unit: schema.Unit{RowsPerDay: 10}, Columns: []schema.Column{wide, wide}}, newMaker(1)
	comparisons, uneven := Or(), Key{}
	for range 12 {
		comparisons.Children = append(comparisons.Children, AtMost(m.Int64N(1<<36), Term{0, m.Int64N(1 << 36)}, Term{1, -m.Int64N(1 << 36)}))
	}
	for first := uint32(0); first < 1_000_000; first += 5000 {
		band := Band{First: first, Last: first + 4999, Group: uint32(uneven.Groups), Width: 101 + m.Uint32N(2000)}
		uneven.Bands, uneven.Groups = append(uneven.Bands, band), int(band.GroupOf(band.Last))+1
	}
	for name, scan := range map[string]*Scan{"comparisons": {Where: comparisons}, "bands": {Keys: []Key{uneven}}} {
		scan.Days, scan.Measures = day.Range{}, []Measure{{}}
		if err := scan.Weigh(table, MaxProgramBytes); err != nil {
			t.Fatal(err)
		}
		const instructionTime = 10 * time.Nanosecond // for a tile
		tile := time.Duration(compile(table, scan, fastest).Instructions()) * instructionTime
		if took := tile * time.Duration(table.Unit.RowsPerDay) / tileRows; scan.Shift(table) < 2*took {
			t.Errorf("%s: a patient-day's gates take %v, and its price allows %v", name, took, scan.Shift(table))
		}
		if estimate := scan.Cost().Time(tileRows); estimate < tile {
			t.Errorf("%s: a tile takes %v, and the estimate is %v", name, tile, estimate)
		}
	}
}
