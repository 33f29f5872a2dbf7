package total

import (
	"slices"

	"ration/internal/lanes/circuit"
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
		cell, cells, reached := d.group, int64(d.result.Groups), d.mostGroups()
		if batch.bins != nil {
			bins := batch.bins.Groups
			cell, cells, reached = d.withDigit(cell, d.c.Key(batch.bins, d.code), bins), cells*int64(bins), reached*bins
		}
		if cells >= manyCells && 2*(cell.Most-cell.Least) >= cells {
			cell = d.c.Fit(cell, 0, cells-1)
		}
		k := &counting{
			derived: d, batch: batch, mask: d.b.AndNot(d.Mask, cell.Null), key: cell.Bits,
			firstCell: int(cell.Least), cells: int(cell.Most - cell.Least + 1), reached: min(reached, d.mostDifferent(cell)),
		}
		for _, i := range batch.measures {
			k.amounts = append(k.amounts, d.amount(&d.program.Scan.Measures[i]))
		}
		k.count()
	}
}

// mostGroups bounds the groups in which a lane has real rows, once the limits have applied.
func (d *derived) mostGroups() int {
	most := d.mostDifferent(d.group)
	for _, limit := range []int{d.program.Limits.Groups, d.program.Limits.Rows} {
		if limit > 0 {
			most = min(most, limit)
		}
	}
	return most
}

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
