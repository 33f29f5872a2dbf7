package free

import (
	"maps"
	"slices"

	"ration/internal/privacy"
	"ration/internal/scan"
)

// This file lays out the components of a count. shared_squares.go defines those, and estimates them.

// bySubset has a number for each subset of a box's sides. Bit i of the index stands for side i.
type bySubset [1 << mostBoxColumns]float64

// multiply applies a symmetric 2×2 matrix to each pair of subsets that differ only in one of so many sides.
func (x *bySubset) multiply(side, sides int, neither, one, both float64) {
	for without := range 1 << sides {
		if with := without | 1<<side; with != without {
			a, b := x[without], x[with]
			x[without], x[with] = float64(neither*a)+float64(one*b), float64(one*a)+float64(both*b)
		}
	}
}

// A box lays out the components of every group of a count. It has a side for each column that is read.
type box struct {
	sides []side
	cells int
}

// A side has a level for each group of its column's key, or just one if it has no key. Its last
// level, after those, is for the subsets without the column.
type side struct {
	column     int
	conditions []*scan.Filter
	key        *scan.Key
	groups     int
	groupFrom  []int // for each of the question's starts in the column: the group of the codes from there on, or −1
	// stride is the distance between two levels in the box, and groupStride that in the answer.
	stride, groupStride int
}

// findBox returns nil unless the question is a single count whose conditions and keys each read one column.
func (q *Question) findBox() *box {
	s, spec := q.plan.result.Statistics, q.plan.Scan
	if len(s) != 1 || len(s[0].Terms) != 1 || s[0].Terms[0].Weight != privacy.Int128Of(1) || len(q.starts) > mostBoxColumns {
		return nil
	}
	if m := spec.Measures[s[0].Terms[0].Measure]; m.Kind != scan.Count || m.Where != nil {
		return nil
	}
	b := &box{cells: 1}
	for _, index := range slices.Sorted(maps.Keys(q.starts)) {
		b.sides = append(b.sides, side{column: index, groups: 1})
	}
	for _, condition := range q.where {
		own := b.onlySide(condition)
		if own == nil {
			return nil
		}
		own.conditions = append(own.conditions, condition)
	}
	if !b.assignKeys(spec) {
		return nil
	}
	for i := range b.sides {
		b.sides[i].stride, b.cells = b.cells, b.cells*(b.sides[i].groups+1)
	}
	if b.cells > mostBoxCells {
		return nil
	}
	codes := make([]uint32, len(q.plan.table.Columns))
	for i := range b.sides {
		b.sides[i].findGroups(q.starts[b.sides[i].column], codes)
	}
	return b
}

func (s *side) findGroups(starts, codes []uint32) {
	s.groupFrom = make([]int, len(starts))
	for at, code := range starts {
		if codes[s.column] = code; !passesAll(s.conditions, codes) {
			s.groupFrom[at] = -1
		} else if s.key != nil {
			s.groupFrom[at] = groupOfCodes(s.key, codes)
		}
	}
}

func (b *box) assignKeys(spec *scan.Scan) bool {
	stride := spec.Groups()
	for i := range spec.Keys {
		key := &spec.Keys[i]
		if stride /= key.Groups; isDayKey(key) {
			continue
		}
		reads := scan.In(key.Column)
		if key.Cases != nil {
			reads = &scan.Filter{Op: scan.OpOr}
			for _, c := range key.Cases {
				reads.Children = append(reads.Children, c.When)
			}
		}
		own := b.onlySide(reads)
		if own == nil || own.key != nil {
			return false
		}
		own.key, own.groups, own.groupStride = key, key.Groups, stride
	}
	return true
}

// onlySide returns nil unless a filter reads exactly one column.
func (b *box) onlySide(f *scan.Filter) (found *side) {
	for i := range b.sides {
		if filterReads(f, b.sides[i].column) {
			if found != nil {
				return nil
			}
			found = &b.sides[i]
		}
	}
	return found
}

func filterReads(f *scan.Filter, index int) bool {
	return f != nil && (f.Op == scan.OpIn && f.Column == index ||
		slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return filterReads(child, index) }))
}

// pairs calls visit for each cell of a box that is at one of the side's groups, with the cell at the side's last level.
func (s *side) pairs(cells []float64, visit func(group int, own, last *float64)) {
	for block := 0; block < len(cells); block += s.stride * (s.groups + 1) {
		for first := block; first < block+s.stride; first++ {
			for group := range s.groups {
				visit(group, &cells[first+group*s.stride], &cells[first+s.groups*s.stride])
			}
		}
	}
}

// A projection is a shared table as a box sees it.
type projection struct {
	shared *SharedTable
	sides  int // the subset whose columns it tells apart

	parts [][]float64 // by side and group: the part of its classes that are in the group
	runs  []cellRun   // cover all its cells, in order; set for an answer

	advantages map[*projection]float64 // those that are known
}

// A cellRun is so many consecutive cells of a shared table, which all add to one cell of the box.
type cellRun struct{ cells, target int32 }

// eachRange calls visit for each range of a shared table's classes that is in one group of a side. end is after the range.
func (q *Question) eachRange(p *projection, i int, visit func(first, end, group int)) {
	if p.sides&(1<<i) == 0 {
		return
	}
	s := &q.box.sides[i]
	a := &p.shared.axes[p.shared.axisOf(s.column)]
	end := len(a.starts)
	for at, code := range slices.Backward(q.starts[s.column]) {
		first := a.classOf(code)
		if group := s.groupFrom[at]; group >= 0 {
			visit(first, end, group)
		}
		end = first
	}
}

func (q *Question) findParts(p *projection) {
	p.parts = make([][]float64, len(q.box.sides))
	for i, s := range q.box.sides {
		p.parts[i] = make([]float64, s.groups)
		q.eachRange(p, i, func(first, end, group int) { p.parts[i][group] += float64(end - first) })
		if at := p.shared.axisOf(s.column); at >= 0 {
			for group := range p.parts[i] {
				p.parts[i][group] /= float64(len(p.shared.axes[at].starts))
			}
		}
	}
}

func (q *Question) findRuns(p *projection) {
	p.runs = []cellRun{{1, int32(q.box.cells - 1)}}
	for _, a := range slices.Backward(p.shared.axes) {
		moves := make([]int32, len(a.starts)) // by class, from its side's last level
		if i := slices.IndexFunc(q.box.sides, func(s side) bool { return s.column == a.column }); i >= 0 {
			q.eachRange(p, i, func(first, end, group int) {
				for class := first; class < end; class++ {
					moves[class] = int32((group - q.box.sides[i].groups) * q.box.sides[i].stride)
				}
			})
		}
		inner := p.runs // of the axes after this one
		p.runs = nil
		for _, move := range moves {
			for _, run := range inner {
				if last := len(p.runs) - 1; last >= 0 && p.runs[last].target == run.target+move {
					p.runs[last].cells += run.cells
				} else {
					p.runs = append(p.runs, cellRun{run.cells, run.target + move})
				}
			}
		}
	}
}
