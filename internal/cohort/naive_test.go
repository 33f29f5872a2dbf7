package cohort

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"ration/internal/scan"
	"ration/internal/schema"
)

// naive runs a program on one patient's rows, straight from the definitions in program.go and expr.go.
type naive struct {
	tables []*schema.Schema
	rows   Memory
	widths map[*Node]int
}

type tuple = []int64

func holds(e *Expr, row tuple) bool {
	x := naiveValue(e, row)
	return x != 0 && x != Null
}

func naiveValues(list []*Expr, row tuple) tuple {
	return each(list, func(e *Expr) int64 { return naiveValue(e, row) })
}

func known(values tuple) tuple {
	return slices.DeleteFunc(slices.Clone(values), func(x int64) bool { return x == Null })
}

func naiveValue(e *Expr, row tuple) int64 {
	if e == nil {
		return 1
	}
	x := naiveValues(e.Args, row)
	switch some := known(x); {
	case e.Kind == Constant:
		return e.Value
	case e.Kind == Field:
		return row[e.Value]
	case e.Kind == Same:
		return truth(x[0] == x[1])
	case e.Kind == IsNull:
		return truth(x[0] == Null)
	case e.Kind == And && slices.Contains(x, 0):
		return 0
	case e.Kind == Or && slices.ContainsFunc(some, func(x int64) bool { return x != 0 }):
		return 1
	case e.Kind == Case:
		for ; len(x) > 1; x = x[2:] {
			if x[0] != 0 && x[0] != Null {
				return x[1]
			}
		}
		return x[0]
	case e.Kind == Coalesce && len(some) > 0:
		return some[0]
	case e.Kind == Least && len(some) > 0:
		return slices.Min(some)
	case e.Kind == Greatest && len(some) > 0:
		return slices.Max(some)
	case len(some) < len(x):
		return Null
	}
	return naiveStrict(e, x[0], x[len(x)-1])
}

// naiveStrict computes an expression whose arguments are not Null.
func naiveStrict(e *Expr, x, y int64) int64 {
	span := slices.IndexFunc(e.Spans, func(s Span) bool { return s.First <= x && x <= s.Last })
	if y == 0 && Divide <= e.Kind && e.Kind <= Remainder || e.Kind == Map && span < 0 {
		return Null
	}
	epoch := time.Unix(0, 0).UTC()
	return [kinds]func() int64{
		Add:         func() int64 { return x + y },
		Subtract:    func() int64 { return x - y },
		Multiply:    func() int64 { return x * y },
		Divide:      func() int64 { return x / y },
		FloorDivide: func() int64 { return (x - (x%y+y)%y) / y },
		Remainder:   func() int64 { return x % y },
		Equal:       func() int64 { return truth(x == y) },
		NotEqual:    func() int64 { return truth(x != y) },
		Less:        func() int64 { return truth(x < y) },
		AtMost:      func() int64 { return truth(x <= y) },
		Not:         func() int64 { return truth(x == 0) },
		And:         func() int64 { return 1 },
		Or:          func() int64 { return 0 },
		In:          func() int64 { return truth(span >= 0) },
		Map:         func() int64 { return e.Spans[span].Value },
		FirstDayOf:  func() int64 { return epoch.AddDate(0, int(x), 0).Unix() / 86400 },
		MonthOf: func() int64 {
			date := epoch.AddDate(0, 0, int(x))
			return int64(12*(date.Year()-1970) + int(date.Month()) - 1)
		},
	}[e.Kind]()
}

func naiveAggregate(a Aggregate, rows []tuple) int64 {
	all := each(rows, func(row tuple) int64 { return naiveValue(a.Value, row) })
	values := slices.Sorted(slices.Values(known(all)))
	switch {
	case a.Function == Exists:
		return truth(len(values) > 0)
	case a.Function == Count:
		return int64(len(values))
	case a.Function == CountDistinct:
		return int64(len(slices.Compact(values)))
	case len(values) == 0:
		return Null
	}
	var sum int64
	for _, x := range values {
		sum += x
	}
	return [functions]int64{Sum: sum, Min: values[0], Max: values[len(values)-1], First: all[0], Last: all[len(all)-1]}[a.Function]
}

func naiveAggregates(list []Aggregate, rows []tuple) tuple {
	return each(list, func(a Aggregate) int64 { return naiveAggregate(a, rows) })
}

func nulls(count int) tuple { return slices.Repeat(tuple{Null}, count) }

func (p naive) run(n *Node) (out []tuple) {
	inputs := each(n.Inputs, p.run)
	switch n.Op {
	case Read:
		return p.read(n)
	case Union:
		return slices.Concat(inputs...)
	case Filter:
		return slices.DeleteFunc(inputs[0], func(row tuple) bool { return !holds(n.Where, row) })
	case Project:
		return each(inputs[0], func(row tuple) tuple { return naiveValues(n.Values, row) })
	case Expand, LeftExpand:
		return naiveExpand(n, inputs[0])
	case Group, Window, Top:
		for rows := inputs[0]; len(rows) > 0; {
			key := naiveValues(n.Values, rows[0])
			same := func(row tuple) bool { return slices.Equal(key, naiveValues(n.Values, row)) }
			out = append(out, naivePartition(n, key, slices.DeleteFunc(slices.Clone(rows), func(row tuple) bool { return !same(row) }))...)
			rows = slices.DeleteFunc(rows, same)
		}
		return out
	default:
		return p.join(n, inputs[0], inputs[1])
	}
}

func (p naive) read(n *Node) (out []tuple) {
	table := p.tables[n.Table]
	for _, row := range p.rows[n.Table] {
		if hasDays(table) && !n.Days.Contains(row.Day) || !(scanned{table, row.Codes, uint32(row.Day - daysOf(table, n).First)}).passes(n.Stored) {
			continue
		}
		out = append(out, each(n.Columns, func(c int) int64 {
			if c == scan.DayColumn {
				return int64(row.Day)
			} else if row.Codes[c] == table.Columns[c].Null() {
				return Null
			}
			return int64(row.Codes[c])
		}))
	}
	return out
}

func naiveExpand(n *Node, rows []tuple) (out []tuple) {
	for _, row := range rows {
		key, before := naiveValues(n.Values, row), len(out)
		for _, public := range n.Public {
			if !slices.Contains(key, Null) && slices.Equal(key, public[:len(key)]) {
				out = append(out, slices.Concat(row, public))
			}
		}
		if n.Op == LeftExpand && len(out) == before {
			out = append(out, slices.Concat(row, nulls(len(n.Public[0]))))
		}
	}
	return out
}

func (p naive) join(n *Node, lefts, rights []tuple) (out []tuple) {
	matched := make([]bool, len(rights))
	for _, left := range lefts {
		var pairs []tuple
		for i, right := range rights {
			if pair := slices.Concat(left, right); holds(n.Where, pair) {
				pairs, matched[i] = append(pairs, pair), true
			}
		}
		switch {
		case n.Op == Semi || n.Op == Anti:
			if (n.Op == Semi) == (len(pairs) > 0) {
				out = append(out, left)
			}
		case n.Op == Attach:
			out = append(out, slices.Concat(left, naiveAggregates(n.Aggregates, pairs)))
		case n.Op != Join && len(pairs) == 0:
			out = append(out, slices.Concat(left, nulls(p.widths[n.Inputs[1]])))
		default:
			out = append(out, pairs...)
		}
	}
	for i, right := range rights {
		if n.Op == FullJoin && !matched[i] {
			out = append(out, slices.Concat(nulls(p.widths[n.Inputs[0]]), right))
		}
	}
	return out
}

func naiveOrder(order []Sort, a, b tuple) int {
	for _, s := range order {
		x, y := naiveValue(s.Value, a), naiveValue(s.Value, b)
		if hasNull := x == Null || y == Null; hasNull && s.NullsLast || !hasNull && s.Descending {
			x, y = y, x
		}
		if x != y {
			return cmp.Compare(x, y)
		}
	}
	return 0
}

func naivePartition(n *Node, key tuple, rows []tuple) (out []tuple) {
	if n.Op == Group {
		return []tuple{slices.Concat(key, naiveAggregates(n.Aggregates, rows))}
	}
	slices.SortFunc(rows, func(a, b tuple) int { return cmp.Or(naiveOrder(n.Order, a, b), slices.Compare(a, b)) })
	if n.Op == Top {
		return rows[:min(n.Count, len(rows))]
	}
	peers := make([]int, len(rows))
	for i := 1; i < len(rows); i++ {
		peers[i] = peers[i-1] - naiveOrder(n.Order, rows[i-1], rows[i])
	}
	for i, row := range rows {
		out = append(out, slices.Concat(row, each(n.Aggregates, func(a Aggregate) int64 {
			if a.Function >= RowNumber {
				return 1 + int64([functions]int{RowNumber: i, Rank: slices.Index(peers, peers[i]), DenseRank: peers[i]}[a.Function])
			}
			var frame []tuple
			for j, other := range rows {
				distance := j - i
				if a.Frame.Peers {
					distance = peers[j] - peers[i]
				}
				if a.Frame.From <= distance && distance <= a.Frame.To {
					frame = append(frame, other)
				}
			}
			return naiveAggregate(a, frame)
		})))
	}
	return out
}

// scanned is a row as a scan.Scan sees it.
type scanned struct {
	table   *schema.Schema
	codes   []uint32
	dayCode uint32
}

// unlisted is the code of a value that a Listed column lacks.
const unlisted = ^uint32(0)

func (r scanned) code(c int) (code uint32, declared bool) {
	if c == scan.DayColumn {
		return r.dayCode, true
	}
	return r.codes[c], r.codes[c] < r.table.Columns[c].Size()
}

func (r scanned) passes(f *scan.Filter) bool {
	switch {
	case f == nil:
		return true
	case f.Op == scan.OpAnd:
		return !slices.Contains(each(f.Children, r.passes), false)
	case f.Op == scan.OpOr:
		return slices.ContainsFunc(f.Children, r.passes)
	case f.Op == scan.OpNot:
		return !r.passes(f.Children[0])
	case f.Op == scan.OpIn:
		code, _ := r.code(f.Column)
		return slices.ContainsFunc(f.Spans, func(s scan.Span) bool { return s.First <= code && code <= s.Last })
	case f.Op == scan.OpAtMost:
		sum, all := int64(0), true
		for _, t := range f.Terms {
			code, declared := r.code(t.Column)
			sum, all = sum+int64(code)*t.Factor, all && declared
		}
		return all && sum <= f.Bound
	}
	return f.Op == scan.OpTrue
}

// cell returns -1 if a key gives the row no group.
func (r scanned) cell(keys ...scan.Key) (cell int) {
	for _, k := range keys {
		code, _ := r.code(k.Column)
		kase := slices.IndexFunc(k.Cases, func(c scan.Case) bool { return r.passes(c.When) })
		band := slices.IndexFunc(k.Bands, func(b scan.Band) bool { return b.First <= code && code <= b.Last })
		switch {
		case kase >= 0:
			code = k.Cases[kase].Group
		case band >= 0:
			code = k.Bands[band].GroupOf(code)
		case len(k.Cases)+len(k.Bands) > 0 || code >= uint32(k.Groups):
			return -1
		}
		cell = cell*k.Groups + int(code)
	}
	return cell
}

// derived returns the patient's rows of the derived table that pass the scan's filter and have a group, in order.
func (p naive) derived(program *Program) (rows []scanned) {
	anchors, spec, table := program.Anchors, program.Scan, derivedTable(program)
	for n := range p.widths {
		if len(program.Anchors) == 0 && n.Op == Read && hasDays(p.tables[n.Table]) {
			anchors = append(anchors, n)
		}
	}
	if len(slices.Concat(each(anchors, p.read)...)) == 0 {
		return nil
	}
	for _, row := range p.run(program.Root) {
		d := naiveValue(cmp.Or(program.Day, Number(int64(spec.Days.First))), row)
		r := scanned{table, each(program.Columns, func(c Column) uint32 {
			x := naiveValue(c.Value, row)
			clamped := min(max(x, 0), int64(c.Size)-1)
			if x == Null {
				return c.Size
			} else if c.Listed && clamped != x {
				return unlisted
			}
			return uint32(clamped)
		}), uint32(d - int64(spec.Days.First))}
		if int64(spec.Days.First) <= d && d <= int64(spec.Days.Last) && r.passes(spec.Where) && r.cell(spec.Keys...) >= 0 {
			rows = append(rows, r)
		}
	}
	slices.SortFunc(rows, func(a, b scanned) int {
		return cmp.Or(cmp.Compare(a.dayCode, b.dayCode), slices.CompareFunc(a.codes, b.codes, func(x, y uint32) int { return cmp.Compare(x+1, y+1) }))
	})
	return rows
}

// naiveLimit keeps the first rows of each key, and then the first keys.
func naiveLimit(rows []scanned, mostRows, mostKeys int, key func(scanned) int) []scanned {
	counts, ranks := map[int]int{}, map[int]int{}
	return slices.DeleteFunc(rows, func(r scanned) bool {
		k := key(r)
		if counts[k]++; counts[k] == 1 {
			ranks[k] = len(counts)
		}
		return mostRows > 0 && counts[k] > mostRows || mostKeys > 0 && ranks[k] > mostKeys
	})
}

// naiveRun returns a valid program's cells, by measure.
func naiveRun(tables []*schema.Schema, program *Program, bucket Memory) [][]big.Int {
	v := &validator{tables: tables, widths: map[*Node]int{}}
	v.node(program.Root)
	patients := map[uint32]Memory{}
	for table, rows := range bucket {
		for _, row := range rows {
			if patients[row.Patient] == nil {
				patients[row.Patient] = make(Memory, len(tables))
			}
			patients[row.Patient][table] = append(patients[row.Patient][table], row)
		}
	}
	spec, l := program.Scan, program.Limits
	cells := each(spec.Measures, func(m scan.Measure) []big.Int { return make([]big.Int, spec.Groups()*m.BinCount()) })
	for _, own := range patients {
		rows := naive{tables, own, v.widths}.derived(program)
		rows = naiveLimit(rows, l.RowsPerDay, l.Days, func(r scanned) int { return int(r.dayCode) })
		rows = naiveLimit(rows, l.RowsPerGroup, l.Groups, func(r scanned) int { return r.cell(spec.Keys...) })
		rows = naiveLimit(rows, l.Rows, 0, func(scanned) int { return 0 })
		for i, m := range spec.Measures {
			naiveMeasure(cells[i], m, spec.Keys, rows)
		}
	}
	return cells
}

func naiveMeasure(cells []big.Int, m scan.Measure, keys []scan.Key, rows []scanned) {
	if m.Bins != nil {
		keys = append(slices.Clone(keys), *m.Bins)
	}
	seen := map[int]bool{}
	for _, r := range rows {
		cell, term := r.cell(keys...), big.NewInt(1)
		if cell < 0 || !r.passes(m.Where) || m.Kind == scan.Distinct && seen[cell] {
			continue
		}
		if seen[cell] = true; m.Kind == scan.Sum || m.Kind == scan.SumOfSquares {
			code, declared := r.code(m.Column)
			term.SetInt64(int64(code) * truth(declared))
		}
		if m.Kind == scan.SumOfSquares {
			term.Mul(term, term)
		}
		cells[cell].Add(&cells[cell], term)
	}
}
