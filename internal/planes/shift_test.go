package planes

import (
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

func TestThePriceOfTimeCoversEveryGate(t *testing.T) {
	wide := schema.Column{Type: schema.Integer, Max: 1_000_000}
	table, m := &schema.Schema{Unit: schema.Unit{RowsPerDay: 10}, Columns: []schema.Column{wide, wide}}, scantest.NewMaker(1)
	comparisons, uneven := scantest.Or(), scan.Key{}
	for range 12 {
		comparisons.Children = append(comparisons.Children, scan.AtMost(m.Int64N(1<<36), scan.Term{Column: 0, Factor: m.Int64N(1 << 36)}, scan.Term{Column: 1, Factor: -m.Int64N(1 << 36)}))
	}
	for first := uint32(0); first < 1_000_000; first += 5000 {
		band := scan.Band{First: first, Last: first + 4999, Group: uint32(uneven.Groups), Width: 101 + m.Uint32N(2000)}
		uneven.Bands, uneven.Groups = append(uneven.Bands, band), int(band.GroupOf(band.Last))+1
	}
	for name, spec := range map[string]*scan.Scan{"comparisons": {Where: comparisons}, "bands": {Keys: []scan.Key{uneven}}} {
		spec.Days, spec.Measures = day.Range{}, []scan.Measure{{}}
		if err := Weigh(table, spec, scan.MaxProgramBytes); err != nil {
			t.Fatal(err)
		}
		const instructionTime = 10 * time.Nanosecond // for a tile
		tile := time.Duration(compile(table, spec, fastest).Instructions()) * instructionTime
		if took := tile * time.Duration(table.Unit.RowsPerDay) / tileRows; spec.Shift(table) < 2*took {
			t.Errorf("%s: a patient-day's gates take %v, and its price allows %v", name, took, spec.Shift(table))
		}
		if estimate := spec.Cost().Time(tileRows); estimate < tile {
			t.Errorf("%s: a tile takes %v, and the estimate is %v", name, tile, estimate)
		}
	}
}
