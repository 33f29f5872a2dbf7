package query

import (
	"slices"
)

// Least squares lets shared tables that do not fit a count make it more accurate. The women at one
// facility are a cell of "count by facility, sex", but "count by facility" knows about them too.
//
// Let g be 1 for the rows that pass a column's conditions, and f the part of its classes that do. Then
// g = f + (g − f). Multiplying that out over the question's columns splits the count into one "component" for
// each subset of them, which takes (g − f) for the columns in the subset and f for the others. Every shared table
// that has a subset's columns estimates that component without bias, whatever f is. The estimates are
// averaged with weights of 1 / (variance × cells). If all shared tables divide a column alike, the components'
// noises are independent, and this is the least-squares estimate. If not, the variance below is still exact.

const (
	// mostBoxColumns bounds the subsets, mostBoxCells the components of all groups, and mostGroupKinds the variances.
	mostBoxColumns, mostBoxCells, mostGroupKinds = 4, 2 * maxSharedCells, 64
	// leastWeight leaves out an estimate that has under this part of the best one's weight.
	leastWeight = 0.04
)

// weighted is a purchase with its weight in each component of its day.
type weighted struct {
	*projection
	index    int
	variance float64 // of the sum of all its cells
	weights  bySubset
}

// squares is a blend by least squares.
type squares struct {
	*Question
	known map[*SharedTable]*projection
	used  []*projection
	parts [][]float64  // f, by side and group
	days  [][]weighted // empty for a day that is left out
}

// blendByLeastSquares reports false if some day has no purchase that fits.
func (b *Blend) blendByLeastSquares(held [][]Purchase) bool {
	s := &squares{Question: b.question, known: map[*SharedTable]*projection{}, days: make([][]weighted, len(held))}
	for d, offset := range s.offsets {
		switch {
		case offset < 0:
			continue
		case d > 0 && s.days[d-1] != nil && slices.Equal(held[d], held[d-1]):
			s.days[d] = s.days[d-1]
		default:
			s.days[d] = s.weigh(held[d])
		}
		if s.days[d] == nil {
			return false
		}
		for i := range s.days[d] {
			b.addPlace(d, s.days[d][i].index, s.days[d][i].shared.Cells+s.box.cells*len(s.box.sides))
		}
	}
	if s.used == nil {
		return false
	}
	kinds := s.groupKinds()
	if kinds == nil {
		b.Places = nil
		return b.blendCells(held)
	}
	for _, group := range kinds {
		b.variances[0] = max(b.variances[0], s.variance(group))
	}
	b.addUp = s.addUp
	return true
}

func (s *squares) projectionOf(shared *SharedTable) *projection {
	p := s.known[shared]
	if p == nil {
		p = &projection{shared: shared}
		for i := range s.box.sides {
			if s.tellsApart(shared, s.box.sides[i].column) {
				p.sides |= 1 << i
			}
		}
		s.known[shared] = p
	}
	return p
}

// weigh returns those of one day's purchases that have some weight, or nil if none fits.
func (s *squares) weigh(held []Purchase) (kept []weighted) {
	var best, sums bySubset
	all := 1<<len(s.box.sides) - 1
	// each calls visit for every component that a purchase estimates.
	each := func(visit func(index, subset int, p *projection, precision float64)) {
		for index, purchase := range held {
			if purchase.Shared.schema != s.plan.table {
				continue
			}
			p, precision := s.projectionOf(purchase.Shared), 1/(purchase.Variance*float64(purchase.Shared.Cells))
			for subset := 0; subset <= p.sides; subset++ {
				if subset&^p.sides == 0 {
					visit(index, subset, p, precision)
				}
			}
		}
	}
	each(func(_, subset int, _ *projection, precision float64) { best[subset] = max(best[subset], precision) })
	if best[all] == 0 {
		return nil
	}
	each(func(index, subset int, p *projection, precision float64) {
		if precision < leastWeight*best[subset] {
			return
		}
		if p.parts == nil {
			s.findParts(p)
			s.used = append(s.used, p)
		}
		if subset == all && precision == best[all] {
			s.parts = p.parts
		}
		if len(kept) == 0 || kept[len(kept)-1].index != index {
			kept = append(kept, weighted{projection: p, index: index, variance: 1 / precision})
		}
		kept[len(kept)-1].weights[subset] = precision
		sums[subset] += precision
	})
	for i := range kept {
		for subset := range all + 1 {
			kept[i].weights[subset] /= sums[subset]
		}
	}
	return kept
}

// groupKinds returns one group, as its place on each side, for each variance that groups can have. It returns nil if there are too many.
func (s *squares) groupKinds() [][]int {
	kinds := [][]int{nil}
	for i := range s.box.sides {
		var distinct []int
		var longer [][]int
		for group := range s.box.sides[i].groups {
			isAlike := func(other int) bool {
				return !slices.ContainsFunc(s.used, func(p *projection) bool { return p.parts[i][group] != p.parts[i][other] })
			}
			if slices.ContainsFunc(distinct, isAlike) {
				continue
			}
			distinct = append(distinct, group)
			for _, kind := range kinds {
				longer = append(longer, append(slices.Clip(kind), group))
			}
			if len(longer) > mostGroupKinds {
				return nil
			}
		}
		kinds = longer
	}
	return kinds
}

// variance returns that of a group. If days are grouped too, it returns the largest.
func (s *squares) variance(group []int) (largest float64) {
	byOffset, ofDay := map[int]float64{}, 0.0
	for d, purchases := range s.days {
		if purchases == nil {
			continue
		}
		if d == 0 || s.days[d-1] == nil || &s.days[d-1][0] != &purchases[0] {
			ofDay = 0
			for i := range purchases {
				ofDay += s.varianceFrom(&purchases[i], group)
			}
		}
		byOffset[s.offsets[d]] += ofDay
		largest = max(largest, byOffset[s.offsets[d]])
	}
	return largest
}

// varianceFrom returns what one purchase adds to a group's variance, from the mean square of its cells' weights.
// Over a shared table's classes of one column, of which a part m is in the group, f·f has the mean f², f·(g − f)
// has f·(m − f), and (g − f)² has m − 2mf + f². The means of different columns multiply.
func (s *squares) varianceFrom(w *weighted, group []int) float64 {
	products, subsets, meanSquare := w.weights, 1<<len(group), 0.0
	for i, place := range group {
		f, m := s.parts[i][place], w.parts[i][place]
		neither, one, both := f*f, f*(m-f), m-float64(2*m*f)+float64(f*f)
		for without := range subsets {
			if with := without | 1<<i; with != without {
				a, b := products[without], products[with]
				products[without], products[with] = float64(neither*a)+float64(one*b), float64(one*a)+float64(both*b)
			}
		}
	}
	for subset := range subsets {
		meanSquare += float64(w.weights[subset] * products[subset])
	}
	return float64(w.variance * max(0, meanSquare))
}

func (s *squares) addUp(totals []Totals, results [][]float64) {
	sides, all := s.box.sides, 1<<len(s.box.sides)-1
	subsets, groups := make([]int, s.box.cells), make([]int, s.box.cells) // by cell
	for cell := range subsets {
		for i := range sides {
			if place := cell / sides[i].stride % (sides[i].groups + 1); place < sides[i].groups {
				subsets[cell], groups[cell] = subsets[cell]|1<<i, groups[cell]+place*sides[i].groupStride
			}
		}
	}
	for _, p := range s.used {
		s.findRuns(p)
	}
	components, means := make([]float64, s.box.cells), make([]float64, s.box.cells)
	for d, purchases := range s.days {
		clear(means)
		for i := range purchases {
			s.split(purchases[i].runs, totals[i][0], components)
			for cell, component := range components {
				means[cell] += float64(purchases[i].weights[subsets[cell]] * component)
			}
		}
		totals = totals[len(purchases):]
		for i := range sides {
			sides[i].pairs(means, func(group int, own, last *float64) { *own += float64(s.parts[i][group] * *last) })
		}
		for cell, count := range means {
			if purchases != nil && subsets[cell] == all {
				results[0][s.offsets[d]+groups[cell]] += count
			}
		}
	}
}

// split writes the components that one purchase's counts give, without their factors f.
func (s *squares) split(runs []cellRun, counts, components []float64) {
	clear(components)
	for _, run := range runs {
		components[run.target] += sumOfCounts(counts[:run.cells])
		counts = counts[run.cells:]
	}
	for i := range s.box.sides {
		s.box.sides[i].pairs(components, func(_ int, own, last *float64) { *last += *own })
		s.box.sides[i].pairs(components, func(group int, own, last *float64) { *own -= float64(s.parts[i][group] * *last) })
	}
}

// sumOfCounts adds four at a time, so that each addition need not wait for the last. Whole numbers give one sum in any order.
func sumOfCounts(counts []float64) (sum float64) {
	for ; len(counts) >= 4; counts = counts[4:] {
		sum += (counts[0] + counts[1]) + (counts[2] + counts[3])
	}
	for _, count := range counts {
		sum += count
	}
	return sum
}
