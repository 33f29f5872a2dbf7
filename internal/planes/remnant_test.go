package planes

import (
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

// indexedPlanes counts the reads of its index.
type indexedPlanes struct {
	samePlanes
	reads *int
}

func (s indexedPlanes) Index() ([]byte, error) {
	*s.reads++
	data := make([]byte, s.Period.Index.Bytes(ScanStride(len(s.numbers))))
	s.Period.Index.Put(data, 0, s.Period, must(s.Patients()), []Planes{must(s.Column(0, 0)), must(s.Column(0, 1))})
	return data, nil
}

func TestAPassReservesMemoryForItsRemnant(t *testing.T) {
	const rows = 600_000 // of each period
	scanner := NewScanner(must(scan.Check(scantest.TableOf(-2000), &scan.Scan{Days: day.Range{Last: 279}, Where: scan.In(0, scan.Span{}), Measures: []scan.Measure{{Kind: scan.Distinct}}})))
	e := remnant{pacer: steady()}
	e.makeRoom(rows + 160_000)
	if took, reserved := 10*len(e.low)+len(e.planes), scanner.PassBytes(1, 1, 10*rows); reserved < int64(took) {
		t.Errorf("a remnant takes %d bytes, and %d were reserved", took, reserved)
	}
}

func TestAnIndexIsReadOnlyForFewCodesAndIfAllItsDaysPaid(t *testing.T) {
	table := scantest.TableOf(-74_000, 1<<31-1)
	period := &Period{Shape: ShapeOf(table), Orders: ShapeOf(table).Orders(), Days: day.Range{First: 1, Last: 3}, DayStarts: []uint32{0, 1, 2, 3}, Patients: 1 << 17}
	period.Index = IndexOf(period)
	few := scan.In(0, scan.Span{First: 0, Last: 99})
	for name, c := range map[string]struct {
		days           day.Range
		where          *scan.Filter
		kind           scan.Kind
		reads, counted int
	}{
		"all days":               {day.Range{First: 1, Last: 3}, few, scan.Distinct, 1, 3},
		"more days":              {day.Range{First: 0, Last: 9}, few, scan.Distinct, 1, 3},
		"not the first day":      {day.Range{First: 2, Last: 9}, few, scan.Distinct, 0, 2},
		"not the last day":       {day.Range{First: 0, Last: 2}, few, scan.Distinct, 0, 2},
		"many codes":             {period.Days, scan.In(0, scan.Span{First: 0, Last: 20_000}), scan.Distinct, 0, 3},
		"all but some codes":     {period.Days, &scan.Filter{Op: scan.OpNot, Children: []*scan.Filter{scan.In(0, scan.Span{First: 6, Last: 73_000})}}, scan.Distinct, 0, 1},
		"a column that it lacks": {period.Days, &scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{few, scan.In(1, scan.Span{First: 7, Last: 7})}}, scan.Distinct, 0, 1},
		"a count of rows":        {period.Days, few, scan.Count, 0, 3},
	} {
		checked, reads := must(scan.Check(table, &scan.Scan{Days: c.days, Where: c.where, Measures: []scan.Measure{{Kind: c.kind}}})), 0
		partial := checked.NewPartial()
		pass := NewScanner(checked).Start(partial, period.Patients, func() bool { return true })
		must(0, pass.Add(period, indexedPlanes{samePlanes{period, []uint32{6, 7, 8}}, &reads}))
		must(0, pass.Finish())
		if counted := int(partial.Cells(0)[0].Low); reads != c.reads || counted != c.counted {
			t.Errorf("%s: read the index %d times, and counted %d", name, reads, counted)
		}
	}
}

func TestAnIndexIsPaidForAndReadOnlyIfItSavesMoreThanItsDelay(t *testing.T) {
	usual, huge := must(privacy.EpsilonCap(10, 1e-7)), privacy.Cap{Rho: privacy.MaxRho}
	few, many := schema.Unit{RowsPerDay: 1, DaysPerYear: 24, Burst: 3}, schema.Unit{RowsPerDay: 16, DaysPerYear: 100, Burst: 14}
	for _, c := range []struct {
		limit  privacy.Cap
		unit   schema.Unit
		isRead bool
	}{{usual, few, true}, {usual, many, false}, {huge, many, true}} {
		table := scantest.TableOf(-74_000)
		table.Cap, table.Unit = c.limit, c.unit
		spec := &scan.Scan{Days: day.Range{Last: 1095}, Where: scan.In(0, scan.Span{First: 0, Last: 999}), Measures: []scan.Measure{{Kind: scan.Distinct}}}
		wide := &scan.Scan{Days: spec.Days, Where: scan.In(0, scan.Span{First: 0, Last: 70_000}), Measures: spec.Measures}
		isRead, isPaid := spec.Narrowing(table) != nil, spec.Shift(table) > wide.Shift(table)
		if isRead != c.isRead || isPaid != c.isRead {
			t.Errorf("%+v: the index is read (%t) and paid for (%t)", c, isRead, isPaid)
		}
	}
}

func TestAnIndexWithNarrowerBinsThanWerePaidForIsNotRead(t *testing.T) {
	shape := ShapeOf(scantest.TableOf(-60_000, 1<<31-1))
	period := &Period{Shape: shape, Orders: shape.Orders(), Days: day.Range{First: 1, Last: 3}, DayStarts: []uint32{0, 1, 2, 3}, Patients: 1 << 17}
	period.Index = IndexOf(period)
	checked, reads := must(scan.Check(scantest.TableOf(-74_000, 1<<31-1), &scan.Scan{Days: period.Days, Where: scan.In(0, scan.Span{First: 0, Last: 30}), Measures: []scan.Measure{{Kind: scan.Distinct}}})), 0
	pass := NewScanner(checked).Start(checked.NewPartial(), period.Patients, func() bool { return true })
	must(0, pass.Add(period, indexedPlanes{samePlanes{period, []uint32{6, 7, 8}}, &reads}))
	if reads > 0 {
		t.Error("two bins were read at the price of one")
	}
}
