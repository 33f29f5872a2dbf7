// Package cohorttest has the naive twin of the engines that run a cohort.Program, and a maker of random programs.
package cohorttest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"ration/internal/cohort"
	"ration/internal/scan"
	"ration/internal/schema"
)

// naive runs a program on one patient's rows, straight from the definitions in program.go and expr.go.
type naive struct {
	tables []*schema.Schema
	rows   cohort.Memory
}

type tuple = []int64

func holds(e *cohort.Expr, row tuple) bool {
	x := Value(e, row)
	return x != 0 && x != cohort.Null
}

func naiveValues(list []*cohort.Expr, row tuple) tuple {
	return each(list, func(e *cohort.Expr) int64 { return Value(e, row) })
}

func known(values tuple) tuple {
	return slices.DeleteFunc(slices.Clone(values), func(x int64) bool { return x == cohort.Null })
}

// Value computes an expression from one row. Nil is the constant 1.
func Value(e *cohort.Expr, row tuple) int64 {
	if e == nil {
		return 1
	}
	x := naiveValues(e.Args, row)
	switch some := known(x); {
	case e.Kind == cohort.Constant:
		return e.Value
	case e.Kind == cohort.Field:
		return row[e.Value]
	case e.Kind == cohort.Same:
		return truth(x[0] == x[1])
	case e.Kind == cohort.IsNull:
		return truth(x[0] == cohort.Null)
	case e.Kind == cohort.And && slices.Contains(x, 0):
		return 0
	case e.Kind == cohort.Or && slices.ContainsFunc(some, func(x int64) bool { return x != 0 }):
		return 1
	case e.Kind == cohort.Case:
		for ; len(x) > 1; x = x[2:] {
			if x[0] != 0 && x[0] != cohort.Null {
				return x[1]
			}
		}
		return x[0]
	case e.Kind == cohort.Coalesce && len(some) > 0:
		return some[0]
	case e.Kind == cohort.Least && len(some) > 0:
		return slices.Min(some)
	case e.Kind == cohort.Greatest && len(some) > 0:
		return slices.Max(some)
	case len(some) < len(x):
		return cohort.Null
	}
	return naiveStrict(e, x[0], x[len(x)-1])
}

// naiveStrict computes an expression whose arguments are not Null.
func naiveStrict(e *cohort.Expr, x, y int64) int64 {
	span := slices.IndexFunc(e.Spans, func(s cohort.Span) bool { return s.First <= x && x <= s.Last })
	if y == 0 && cohort.Divide <= e.Kind && e.Kind <= cohort.Remainder || e.Kind == cohort.Map && span < 0 {
		return cohort.Null
	}
	epoch := time.Unix(0, 0).UTC()
	return [...]func() int64{
		cohort.Add:         func() int64 { return x + y },
		cohort.Subtract:    func() int64 { return x - y },
		cohort.Multiply:    func() int64 { return x * y },
		cohort.Divide:      func() int64 { return x / y },
		cohort.FloorDivide: func() int64 { return (x - (x%y+y)%y) / y },
		cohort.Remainder:   func() int64 { return x % y },
		cohort.Equal:       func() int64 { return truth(x == y) },
		cohort.NotEqual:    func() int64 { return truth(x != y) },
		cohort.Less:        func() int64 { return truth(x < y) },
		cohort.AtMost:      func() int64 { return truth(x <= y) },
		cohort.Not:         func() int64 { return truth(x == 0) },
		cohort.And:         func() int64 { return 1 },
		cohort.Or:          func() int64 { return 0 },
		cohort.In:          func() int64 { return truth(span >= 0) },
		cohort.Map:         func() int64 { return e.Spans[span].Value },
		cohort.FirstDayOf:  func() int64 { return epoch.AddDate(0, int(x), 0).Unix() / 86400 },
		cohort.MonthOf: func() int64 {
			date := epoch.AddDate(0, 0, int(x))
			return int64(12*(date.Year()-1970) + int(date.Month()) - 1)
		},
	}[e.Kind]()
}

func naiveAggregate(a cohort.Aggregate, rows []tuple) int64 {
	all := each(rows, func(row tuple) int64 { return Value(a.Value, row) })
	values := slices.Sorted(slices.Values(known(all)))
	switch {
	case a.Function == cohort.Exists:
		return truth(len(values) > 0)
	case a.Function == cohort.Count:
		return int64(len(values))
	case a.Function == cohort.CountDistinct:
		return int64(len(slices.Compact(values)))
	case len(values) == 0:
		return cohort.Null
	}
	var sum int64
	for _, x := range values {
		sum += x
	}
	return [...]int64{cohort.Sum: sum, cohort.Min: values[0], cohort.Max: values[len(values)-1], cohort.First: all[0], cohort.Last: all[len(all)-1]}[a.Function]
}

func naiveAggregates(list []cohort.Aggregate, rows []tuple) tuple {
	return each(list, func(a cohort.Aggregate) int64 { return naiveAggregate(a, rows) })
}

func nulls(count int) tuple { return slices.Repeat(tuple{cohort.Null}, count) }

func (p naive) run(n *cohort.Node) (out []tuple) {
	inputs := each(n.Inputs, p.run)
	switch n.Op {
	case cohort.Read:
		return p.read(n)
	case cohort.Union:
		return slices.Concat(inputs...)
	case cohort.Filter:
		return slices.DeleteFunc(inputs[0], func(row tuple) bool { return !holds(n.Where, row) })
	case cohort.Project:
		return each(inputs[0], func(row tuple) tuple { return naiveValues(n.Values, row) })
	case cohort.Expand, cohort.LeftExpand:
		return naiveExpand(n, inputs[0])
	case cohort.Group, cohort.Window, cohort.Top:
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

func (p naive) read(n *cohort.Node) (out []tuple) {
	table := p.tables[n.Table]
	for _, row := range p.rows[n.Table] {
		if !table.IsUndated() && !n.Days.Contains(row.Day) || !(scanned{table, row.Codes, uint32(row.Day - n.Days.First)}).passes(n.Stored) {
			continue
		}
		out = append(out, each(n.Columns, func(c int) int64 {
			if c == scan.DayColumn {
				return int64(row.Day)
			} else if row.Codes[c] == table.Columns[c].Null() {
				return cohort.Null
			}
			return int64(row.Codes[c])
		}))
	}
	return out
}

func naiveExpand(n *cohort.Node, rows []tuple) (out []tuple) {
	for _, row := range rows {
		key, before := naiveValues(n.Values, row), len(out)
		for _, public := range n.Public {
			if !slices.Contains(key, cohort.Null) && slices.Equal(key, public[:len(key)]) {
				out = append(out, slices.Concat(row, public))
			}
		}
		if n.Op == cohort.LeftExpand && len(out) == before {
			out = append(out, slices.Concat(row, nulls(len(n.Public[0]))))
		}
	}
	return out
}

func (p naive) join(n *cohort.Node, lefts, rights []tuple) (out []tuple) {
	matched := make([]bool, len(rights))
	for _, left := range lefts {
		var pairs []tuple
		for i, right := range rights {
			if pair := slices.Concat(left, right); holds(n.Where, pair) {
				pairs, matched[i] = append(pairs, pair), true
			}
		}
		switch {
		case n.Op == cohort.Semi || n.Op == cohort.Anti:
			if (n.Op == cohort.Semi) == (len(pairs) > 0) {
				out = append(out, left)
			}
		case n.Op == cohort.Attach:
			out = append(out, slices.Concat(left, naiveAggregates(n.Aggregates, pairs)))
		case n.Op != cohort.Join && len(pairs) == 0:
			out = append(out, slices.Concat(left, nulls(n.Widths()[n.Inputs[1]])))
		default:
			out = append(out, pairs...)
		}
	}
	for i, right := range rights {
		if n.Op == cohort.FullJoin && !matched[i] {
			out = append(out, slices.Concat(nulls(n.Widths()[n.Inputs[0]]), right))
		}
	}
	return out
}

func naiveOrder(order []cohort.Sort, a, b tuple) int {
	for _, s := range order {
		x, y := Value(s.Value, a), Value(s.Value, b)
		if hasNull := x == cohort.Null || y == cohort.Null; hasNull && s.NullsLast || !hasNull && s.Descending {
			x, y = y, x
		}
		if x != y {
			return cmp.Compare(x, y)
		}
	}
	return 0
}

func naivePartition(n *cohort.Node, key tuple, rows []tuple) (out []tuple) {
	if n.Op == cohort.Group {
		return []tuple{slices.Concat(key, naiveAggregates(n.Aggregates, rows))}
	}
	slices.SortFunc(rows, func(a, b tuple) int { return cmp.Or(naiveOrder(n.Order, a, b), slices.Compare(a, b)) })
	if n.Op == cohort.Top {
		return rows[:min(n.Count, len(rows))]
	}
	peers := make([]int, len(rows))
	for i := 1; i < len(rows); i++ {
		peers[i] = peers[i-1] - naiveOrder(n.Order, rows[i-1], rows[i])
	}
	for i, row := range rows {
		out = append(out, slices.Concat(row, each(n.Aggregates, func(a cohort.Aggregate) int64 {
			if a.Function >= cohort.RowNumber {
				return 1 + int64([...]int{cohort.RowNumber: i, cohort.Rank: slices.Index(peers, peers[i]), cohort.DenseRank: peers[i]}[a.Function])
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
func (p naive) derived(program *cohort.Program) (rows []scanned) {
	anchors, spec, table := program.Anchors, program.Scan, program.DerivedTable()
	for _, n := range program.Root.All() {
		if len(program.Anchors) == 0 && n.Op == cohort.Read && !p.tables[n.Table].IsUndated() {
			anchors = append(anchors, n)
		}
	}
	if len(slices.Concat(each(anchors, p.read)...)) == 0 {
		return nil
	}
	for _, row := range p.run(program.Root) {
		d := Value(cmp.Or(program.Day, cohort.Number(int64(spec.Days.First))), row)
		r := scanned{table, each(program.Columns, func(c cohort.Column) uint32 {
			x := Value(c.Value, row)
			clamped := min(max(x, 0), int64(c.Size)-1)
			if x == cohort.Null {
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

// Run returns a valid program's cells, by measure.
func Run(tables []*schema.Schema, program *cohort.Program, bucket cohort.Memory) [][]big.Int {
	patients := map[uint32]cohort.Memory{}
	for table, rows := range bucket {
		for _, row := range rows {
			if patients[row.Patient] == nil {
				patients[row.Patient] = make(cohort.Memory, len(tables))
			}
			patients[row.Patient][table] = append(patients[row.Patient][table], row)
		}
	}
	spec, l := program.Scan, program.Limits
	cells := each(spec.Measures, func(m scan.Measure) []big.Int { return make([]big.Int, spec.Groups()*m.BinCount()) })
	for _, own := range patients {
		rows := naive{tables, own}.derived(program)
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

// Rows returns what a node yields for one patient's stored rows, in any order.
func Rows(tables []*schema.Schema, n *cohort.Node, patient cohort.Memory) [][]int64 {
	return naive{tables, patient}.run(n)
}

// Compare returns an error that names the first cell in which an engine's result differs from Run's.
// It also reports whether any cell is not 0.
func Compare(tables []*schema.Schema, p *cohort.Program, bucket cohort.Memory, result *scan.Partial) (counted bool, err error) {
	for measure, cells := range Run(tables, p, bucket) {
		for i, got := range result.Cells(measure) {
			if counted = counted || got.Low != 0; got.Big().Cmp(&cells[i]) != 0 {
				text, _ := json.Marshal(p)
				return counted, fmt.Errorf("cell %d of measure %d is %v, and should be %v, in %s", i, measure, got.Big(), &cells[i], text)
			}
		}
	}
	return counted, nil
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

func truth(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}
