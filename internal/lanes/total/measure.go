package total

import (
	"math/bits"
	"slices"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/scan"
)

// A batch is some measures whose rows fall in the same cells, and which are counted together.
type batch struct {
	bins     *scan.Key
	distinct bool
	measures []int
}

// batches sorts the measures by their cells, and by whether a patient's rows in a cell can't just be added.
func (d *derived) batches() (all []batch) {
	for i, m := range d.program.Scan.Measures {
		distinct := m.Kind == scan.Distinct && d.Most > 1
		at := slices.IndexFunc(all, func(old batch) bool { return old.bins == m.Bins && old.distinct == distinct })
		if at < 0 {
			at, all = len(all), append(all, batch{bins: m.Bins, distinct: distinct})
		}
		all[at].measures = append(all[at].measures, i)
	}
	return all
}

func (d *derived) measure() {
	for _, batch := range d.batches() {
		cell := d.group
		if batch.bins != nil {
			cell = d.withDigit(cell, batch.bins)
		}
		k := &counting{derived: d, mask: d.b.AndNot(d.Mask, cell.Null), measures: batch.measures}
		if cell.Most-cell.Least >= manyCells {
			cell = d.c.Fit(cell, 0, int64(d.result.Groups*d.program.Scan.Measures[batch.measures[0]].BinCount()-1))
		}
		k.key, k.firstCell, k.cells = cell.Bits, int(cell.Least), int(cell.Most-cell.Least+1)
		for _, i := range batch.measures {
			k.amounts = append(k.amounts, d.amount(&d.program.Scan.Measures[i]))
		}
		if batch.distinct {
			k.countPatients()
		} else {
			k.countRows()
		}
	}
}

// manyCells is where a total's memory starts to matter. From there on all circuits lay it out alike, and so share it.
const manyCells = 1 << 12

// amount returns what each row adds to a measure, as if no row were masked.
func (d *derived) amount(m *scan.Measure) circuit.Value {
	passes := d.c.Filter(m.Where, d.code)
	if m.Kind != scan.Sum && m.Kind != scan.SumOfSquares {
		return passes
	}
	code := d.c.Declared(d.code(m.Column))
	amount := d.b.Mask(d.b.AndNot(passes, code.Null), d.c.Fit(code, 0, code.Most).Bits)
	if m.Kind == scan.SumOfSquares {
		return d.c.Square(amount)
	}
	return amount
}

// counting is a batch on its way to the counts. Each real row adds its amounts to the cell firstCell + key.
type counting struct {
	*derived
	mask, key        circuit.Value
	firstCell, cells int
	measures         []int
	amounts          []circuit.Value // by measure
}

// countGates is about what it takes to count the set bits of one vector.
const countGates = 2

func (k *counting) countRows() {
	b, width := k.b, circuit.Join(k.amounts...).Width()
	switch direct := k.cells * width * countGates; {
	case k.mask.Rows() == 1:
	case k.Most == 1 && direct > k.key.Width()+width+1: // the one real row stands for its lane
		k.each(k.only)
		k.key, k.mask = k.only(k.key), b.Any(k.mask)
	case isSteady(k.key) && k.cells < manyCells && direct > 3*(width+len(k.amounts)*bits.Len(uint(k.Most))):
		k.each(func(x circuit.Value) circuit.Value {
			return b.Sum(b.Mask(k.mask, x), sumWidth(x, k.Most))
		})
		k.key, k.mask = k.key.Row(0), circuit.Yes
	}
	k.histogram()
}

// only returns x in a lane's one real row.
func (k *counting) only(x circuit.Value) circuit.Value {
	if isSteady(x) {
		return x.Row(0)
	}
	return k.b.Last(k.mask, x)
}

func (k *counting) each(change func(circuit.Value) circuit.Value) {
	for i, x := range k.amounts {
		k.amounts[i] = change(x)
	}
}

// mostMarkedCells is the most cells, over all measures, for which each patient gets a bit.
const mostMarkedCells = 1 << 10

// countPatients counts each patient once in each cell that they reach. Every amount has one bit.
func (k *counting) countPatients() {
	b := k.b
	switch {
	case isSteady(k.key):
		k.each(func(x circuit.Value) circuit.Value { return b.Any(b.And(k.mask, x)) })
		k.key, k.mask = k.key.Row(0), circuit.Yes
	case k.cells <= mostMarkedCells:
		for i, passes := range k.amounts {
			reached := b.Any(b.OneHot(b.And(k.mask, passes), k.key, k.cells))
			b.Count(k.number(tally{k.firstCell, k.cells, []part{{k.measures[i], 1}}}), reached, circuit.Yes)
		}
		return
	case k.mostInGroup() > 1:
		order := b.Sort(k.key)
		starts := startsOfRuns(b, order.Key)
		k.each(func(x circuit.Value) circuit.Value { return firstInRun(b, b.Apply(order, b.And(k.mask, x)), starts) })
		k.key, k.mask = order.Key, circuit.Yes
	}
	k.histogram()
}

func (k *counting) histogram() {
	t := tally{firstCell: k.firstCell, cells: k.cells}
	for i, x := range k.amounts {
		if m := &k.program.Scan.Measures[k.measures[i]]; k.cells >= manyCells {
			k.amounts[i] = x.Bits(0, k.widest(m))
		}
		t.parts = append(t.parts, part{k.measures[i], k.amounts[i].Width()})
	}
	k.b.Histogram(k.number(t), k.mask, k.key, k.cells, circuit.Join(k.amounts...))
}

// widest returns the most bits that one row adds to a measure, in any circuit.
func (p *Plan) widest(m *scan.Measure) int {
	switch m.Kind {
	case scan.Sum:
		return integer.Width(0, int64(p.program.Columns[m.Column].Size)-1)
	case scan.SumOfSquares:
		return 2 * integer.Width(0, int64(p.program.Columns[m.Column].Size)-1)
	default:
		return 1
	}
}

// sumWidth returns the bits of a sum of x over so many rows.
func sumWidth(x circuit.Value, rows int) int {
	if x.Width() <= 1 {
		return x.Width() * bits.Len(uint(rows))
	}
	return x.Width() + bits.Len(uint(rows-1))
}
