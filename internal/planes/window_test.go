package planes

import (
	"math"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// windowWork returns the mean number of tiles and of chunks for a day, over every draw of the
// window's start and a sample of those of its end.
func windowWork(t *testing.T, earlierRows, rows int) (tiles, chunks float64) {
	const endDraws = tileRows / chunkRows
	w := &worker{Program: &Program{}, operands: make([]*vector, constantOperands), lastTile: new(vector)}
	w.dayStarts, w.days = []uint32{uint32(earlierRows), uint32(earlierRows + rows)}, 1
	for draw := range chunkRows * endDraws {
		w.dither = func(limit int) int {
			if limit == chunkRows {
				return draw % chunkRows
			}
			return draw | (chunkRows - 1)
		}
		count := w.enterDays(1)
		if read := int(w.start/8) + count*tileBytes; w.length < w.end || read > ScanStride(earlierRows+rows) {
			t.Fatalf("%d rows after %d: the window misses a row, or leaves its plane", rows, earlierRows)
		}
		for w.tile = range count {
			w.enterTile()
			tiles, chunks = tiles+1, chunks+float64(w.chunks)
		}
	}
	return tiles / tileRows, chunks / tileRows
}

func TestAWindowGrowsEvenlyWithItsOwnRowsAlone(t *testing.T) {
	for _, rows := range []int{0, 1, chunkRows - 1, chunkRows, 7000, tileRows - stepRows + 1, tileRows - chunkRows, tileRows - 1, tileRows, 40_447} {
		tiles, chunks := windowWork(t, 0, rows)
		moreTiles, moreChunks := windowWork(t, 0, rows+1)
		if math.Abs(moreTiles-tiles) > 1.0/tileRows || math.Abs(moreChunks-chunks) > 1.1/chunkRows {
			t.Errorf("row %d adds %v tiles and %v chunks", rows+1, moreTiles-tiles, moreChunks-chunks)
		}
		for _, earlier := range []int{1, chunkRows - 1, tileRows + chunkRows} {
			if laterTiles, laterChunks := windowWork(t, earlier, rows); laterTiles != tiles || laterChunks != chunks {
				t.Errorf("%d rows of an earlier day change the work for %d", earlier, rows)
			}
		}
	}
}

// samePlanes gives every column, and the patients, the low bits of one number for each row.
type samePlanes struct {
	*Period
	numbers []uint32
}

func (s samePlanes) low(count int) (Planes, error) {
	stride := ScanStride(len(s.numbers))
	planes, rows := Planes{make([]byte, 32*stride), 32, stride}, make([]uint32, len(s.numbers))
	for row := range rows {
		rows[row] = uint32(row)
	}
	Put([]Planes{planes}, [][]uint32{s.numbers}, rows, 0)
	planes.Count = count
	return planes, nil
}

func (s samePlanes) Column(_, column int) (Planes, error) { return s.low(s.Shape[column].Planes()) }
func (s samePlanes) Patients() (Planes, error)            { return s.low(PatientPlanes(s.Period.Patients)) }
func (s samePlanes) Index() ([]byte, error)               { return nil, nil }
func (samePlanes) BeforeLongStep()                        {}
func (s samePlanes) RunStarts(int) ([]uint32, error)      { return s.DayStarts, nil }

func TestADayThatDidNotPayChoosesNoAddress(t *testing.T) {
	table, m := scantest.TableOf(1<<16-1, 1<<31-1, 63), scantest.NewMaker(1)
	period := &Period{Shape: ShapeOf(table), Orders: ShapeOf(table).Orders(), Days: day.Range{Last: 2}, DayStarts: []uint32{0, 900, 1000, 20_000}, Patients: 1 << 10}
	var everyOther []scan.Span
	for code := range uint32(scan.LeastLookupSpans) {
		everyOther = append(everyOther, scan.Span{First: 2 * code, Last: 2 * code})
	}
	for _, key := range []scan.Key{{Column: 0, Groups: 1 << 16}, {Column: 2, Groups: 64}} {
		spec := &scan.Scan{
			Days: day.Range{First: 1, Last: 1}, Where: scan.In(0, everyOther...), Keys: []scan.Key{key},
			Measures: []scan.Measure{{}, {Kind: scan.SumOfSquares, Column: 1}, {Kind: scan.Distinct}},
		}
		var decoded [2][]uint32 // every address is made from such a number
		for i := range decoded {
			numbers := slices.Repeat([]uint32{6}, 20_000)
			for row := range numbers {
				if row < 900 || row >= 1000 {
					numbers[row] = m.Uint32()
				}
			}
			k := portable
			k.deal = func(p *maskedPlanes, chunk int, lanes []uint32) {
				deal(p, chunk, lanes)
				decoded[i] = append(decoded[i], lanes...)
			}
			k.decode = func(planes []*vector, mask *vector, chunk int, lanes []uint32) {
				decode(planes, mask, chunk, lanes)
				decoded[i] = append(decoded[i], lanes...)
			}
			scanner := NewScanner(must(scan.Check(table, spec)))
			scanner.kernels = &k
			must(scanner.suit(period)).program.dither = func(limit int) int { return limit - 1 }
			must(0, scanner.Start(scanner.checked.NewPartial(), period.Patients, func() bool { return true }).Add(period, samePlanes{period, numbers}))
		}
		if len(decoded[0]) == 0 || !slices.Equal(decoded[0], decoded[1]) {
			t.Errorf("with %d groups, other days' rows were decoded", key.Groups)
		}
	}
}

func TestEveryScatterToSeveralSlotsPaysForAStrayRow(t *testing.T) {
	for seed := range 20 * *seeds {
		m := scantest.NewMaker(seed)
		spec, shape := m.Scan(), ShapeOf(m.Table)
		for _, k := range availableKernels() {
			scanner := NewScanner(must(scan.Check(m.Table, spec)))
			scanner.kernels = k
			program, unpaid := must(scanner.suit(&Period{Shape: shape, Orders: shape.Orders()})).program, 0
			for _, tally := range program.tallies {
				switch counter := tally.counter.(type) {
				case *scatterCounter:
					unpaid += min(1, len(counter.cells)-1)
				case codeCounter:
					unpaid++
				}
			}
			for _, measure := range spec.Measures {
				if measure.Kind != scan.Distinct && program.MayStray(spec, &measure) {
					unpaid--
				}
			}
			if unpaid > 0 {
				t.Errorf("seed %d, costs %v: %d scatters are not paid for", seed, k.costs, unpaid)
			}
		}
	}
}

func TestAScanOfSegmentsIsWeighedWithTheGatesThatItMayNeed(t *testing.T) {
	table, m := scantest.TableOf(-1500, -3), scantest.NewMaker(1) // only day blocks have runs of so many values
	var spans []scan.Span
	for code := uint32(0); code < 1500; code += 2 + m.Uint32N(4) {
		spans = append(spans, scan.Span{First: code, Last: code})
	}
	spec := &scan.Scan{Where: scan.In(0, spans...), Measures: []scan.Measure{{}}}
	must(0, Weigh(table, spec, scan.MaxProgramBytes))
	scanner := NewScanner(must(scan.Check(table, spec)))
	scanner.kernels = &portable
	if took := must(scanner.suit(&Period{Shape: ShapeOf(table), Orders: ShapeOf(table).Orders()})).program.Instructions(); took > spec.Instructions {
		t.Errorf("the scan takes %d instructions, and was weighed at %d", took, spec.Instructions)
	}
}
