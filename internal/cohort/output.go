package cohort

import (
	"slices"

	"ration/internal/scan"
	"ration/internal/schema"
)

// output turns the root's rows into the derived table, applies the limits, and adds what is left to the scan's cells.
type output struct {
	// rows yields the rows that pass the scan's filter and have a group: the day's code, each column's, and the group.
	rows     *step
	limits   Limits // less those that no patient can reach
	groups   int
	measures []measure
	result   *scan.Checked
	bytes    int64
}

type measure struct {
	kind scan.Kind
	// A row adds to its cell, unless that is Null. A sum adds the code.
	cell, code value
}

// DerivedTable returns a schema that has only the sizes of the program's columns.
func (p *Program) DerivedTable() *schema.Schema {
	return &schema.Schema{Columns: each(p.Columns, func(c Column) schema.Column { return schema.Column{Type: schema.Integer, Max: int64(c.Size) - 1} })}
}

// Result returns the scan whose partials hold a valid program's results, as Checked.Result does.
func (p *Program) Result() (*scan.Checked, error) {
	counted := *p.Scan
	counted.Measures = slices.Clone(counted.Measures)
	for i, m := range counted.Measures {
		if m.Kind == scan.Distinct {
			counted.Measures[i].Kind = scan.Count
		}
	}
	return scan.Check(p.DerivedTable(), &counted)
}

// coded yields the derived table.
func (c *compiler) coded(p *Program) (*step, codes) {
	days := p.Scan.Days
	values, sizes := []*Expr{Number(0)}, codes{int64(days.Len())}
	if p.Day != nil {
		values[0] = Apply(Subtract, p.Day, Number(int64(days.First)))
	}
	for _, col := range p.Columns {
		values, sizes = append(values, col.Value), append(sizes, int64(col.Size))
	}
	in := c.project(c.step(p.Root), values)
	out := shape{in.rows, slices.Clone(in.columns)}
	for i := range p.Columns {
		out.columns[1+i] = between(-truth(p.Columns[i].Listed), sizes[1+i]-truth(!in.columns[1+i].nullable), false)
	}
	c.loops(in.rows, len(p.Columns))
	return in.then(out, func(m *memory, r relation) relation {
		columns := slices.Clone(r.columns)
		for i, col := range p.Columns {
			coded, size := m.values.take(r.len()), int64(col.Size)
			below, above := -truth(col.Listed), choose(col.Listed, -1, size-1)
			for row, x := range paced(m.pacer, r.columns[1+i], loopTime) {
				coded[row] = choose(x == Null, size, choose(x >= size, above, max(x, below)))
			}
			columns[1+i] = coded
		}
		return relation{r.patients, columns}
	}), sizes
}

func (c *compiler) output(p *Program) (*output, error) {
	rows, sizes := c.coded(p)
	var group *Expr
	for i := range p.Scan.Keys {
		group = sizes.cell(group, &p.Scan.Keys[i])
	}
	if group == nil {
		group = Number(0)
	}
	rows, group = c.project(rows, append(fields(0, len(sizes)), group)), At(len(sizes))
	rows = c.filter(rows, Apply(And, sizes.declared(scan.DayColumn), sizes.filter(p.Scan.Where), Apply(Not, Apply(IsNull, group))))
	o := &output{rows: rows, groups: p.Scan.Groups()}
	c.limit(o, p.Limits)

	for _, m := range p.Scan.Measures {
		o.measures = append(o.measures, c.measure(m, sizes, rows.shape))
		o.bytes += int64(o.groups) * int64(16*m.BinCount()+4)
	}
	c.time(rows.rows, int64(len(o.measures))*2*loopTime+c.accesses(int64(len(o.measures)), o.bytes))
	var err error
	o.result, err = p.Result()
	return o, err
}

func (c *compiler) measure(m scan.Measure, sizes codes, rows shape) measure {
	compiled, cell, tests := measure{kind: m.Kind}, At(len(sizes)), []*Expr(nil)
	if m.Bins != nil {
		cell = sizes.cell(cell, m.Bins)
	}
	if m.Where != nil {
		tests = append(tests, sizes.filter(m.Where))
	}
	if m.Kind == scan.Sum || m.Kind == scan.SumOfSquares {
		compiled.code, tests = c.value(codeAt(m.Column), rows), append(tests, sizes.declared(m.Column))
	}
	if tests != nil {
		cell = onlyIf(AllOf(tests), cell)
	}
	if compiled.cell = c.value(cell, rows); m.Kind == scan.Distinct && rows.rows.total <= 1 {
		compiled.kind = scan.Count
	}
	return compiled
}

// start returns a function that adds a batch of the output's rows to a partial.
func (o *output) start(state *memory, partial *scan.Partial) func(w *worker, r relation) {
	limiter := o.newLimiter(state)
	cells, lastPatients := make([][]scan.Cell, len(o.measures)), make([][]uint32, len(o.measures))
	for i, m := range o.measures {
		if cells[i] = partial.Cells(i); m.kind == scan.Distinct {
			lastPatients[i] = state.positions.zeros(o.groups)
		}
	}
	return func(w *worker, r relation) {
		stamp := uint32(w.firstPatient) + 1 // a patient's stamp is their number plus 1, so that 0 is nobody
		if limiter != nil {
			r = w.pickRows(r, limiter.keep(&w.memory, r, stamp))
		}
		for i, m := range o.measures {
			at, codes := m.cell.of(&w.memory, r), vector(nil)
			if m.code.of != nil {
				codes = m.code.of(&w.memory, r)
			}
			for from, to := range w.Parts(len(at), sharedCacheTime) {
				switch m.kind {
				case scan.Distinct:
					addPatients(cells[i], at[from:to], r.patients[from:to], lastPatients[i], stamp)
				case scan.Sum, scan.SumOfSquares:
					addCodes(cells[i], at[from:to], codes[from:to], m.kind == scan.SumOfSquares)
				default:
					addRows(cells[i], at[from:to])
				}
			}
		}
	}
}

// In the next three, a row whose cell is Null adds 0 to the first cell. That needs no branch.

func addRows(cells []scan.Cell, at vector) {
	for _, cell := range at {
		cells[cell&^Null].Low += uint64(truth(cell != Null))
	}
}

func addCodes(cells []scan.Cell, at, codes vector, squared bool) {
	for row, cell := range at {
		term, total := uint64(choose(cell == Null, 0, codes[row]*choose(squared, codes[row], 1))), &cells[cell&^Null]
		total.Low += term
		total.High += uint64(truth(total.Low < term))
	}
}

// addPatients counts a row only if the last patient counted in its cell was another.
func addPatients(cells []scan.Cell, at vector, patients, last []uint32, firstStamp uint32) {
	for row, cell := range at {
		before := last[cell&^Null]
		after := uint32(choose(cell == Null, int64(before), int64(firstStamp+patients[row])))
		last[cell&^Null] = after
		cells[cell&^Null].Low += uint64(truth(after != before))
	}
}
