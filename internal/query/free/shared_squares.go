package free

import (
	"slices"
	"time"
)

// Least squares lets shared tables that do not fit a count make it more accurate. The women at one
// facility are a cell of "count by facility, sex", but "count by facility" knows about them too.
//
// Let g be 1 for the rows that pass a column's conditions, and f the part of its classes that do. Then
// g = f + (g − f). Multiplying that out over the question's columns splits the count into one "component" for
// each subset of them, which takes (g − f) for the columns in the subset and f for the others. Every shared table
// that has a subset's columns estimates that component without bias, whatever f is. The estimates are
// averaged with weights of 1 / (variance × cells). If all shared tables divide a column alike, the components'
// noises are independent, and this is the least-squares estimate. If not, shared_unlike.go mends the weights.

const (
	// mostBoxColumns bounds the subsets, mostBoxCells the components of all groups, and mostGroupKinds the variances.
	mostBoxColumns, mostBoxCells, mostGroupKinds = 4, 2 * maxSharedCells, 64
	// leastWeight leaves out a purchase that knows under this part of what another does, of every component.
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
	// kinds has one group, as its level on each side, for each variance that groups can have.
	kinds [][]int
	// kindSteps has, by side and level, what that adds to a group's position in kinds.
	kindSteps [][]int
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
			b.use(d, s.days[d][i].index, s.days[d][i].shared.Cells+s.box.cells*len(s.box.sides))
		}
	}
	if s.used == nil {
		return false
	}
	if !s.findKinds() {
		b.Used = nil
		return b.blendCells(held)
	}
	for _, group := range s.kinds {
		b.variances[0] = max(b.variances[0], s.variance(group))
	}
	if slices.ContainsFunc(s.kinds, s.isUnlike) { // then each kind is added up by itself
		b.Time += time.Duration(len(s.kinds)-1) * (b.Time - s.plan.Work.ReleaseTime)
	}
	b.addUp = s.addUp
	return true
}

func (s *squares) projectionOf(shared *SharedTable) *projection {
	p := s.known[shared]
	if p == nil {
		p = &projection{shared: shared, advantages: map[*projection]float64{}}
		for i := range s.box.sides {
			if s.tellsApart(shared, s.box.sides[i].column) {
				p.sides |= 1 << i
			}
		}
		s.findParts(p)
		s.known[shared] = p
	}
	return p
}

// weigh returns those of one day's purchases that have some weight, or nil if none fits.
func (s *squares) weigh(held []Purchase) (kept []weighted) {
	all, estimates := 1<<len(s.box.sides)-1, make([]weighted, 0, len(held))
	var best [1 << mostBoxColumns]*weighted
	for index, purchase := range held {
		if purchase.Shared.schema != s.plan.table {
			continue
		}
		estimates = append(estimates, weighted{projection: s.projectionOf(purchase.Shared), index: index, variance: purchase.Variance * float64(purchase.Shared.Cells)})
		w := &estimates[len(estimates)-1]
		for subset := range w.sides + 1 {
			if subset&^w.sides != 0 {
				continue
			}
			if w.weights[subset] = 1 / w.variance; best[subset] == nil || w.variance < best[subset].variance {
				best[subset] = w
			}
		}
	}
	if best[all] == nil {
		return nil
	}
	s.parts = best[all].parts
	var sums bySubset
	for _, w := range estimates {
		if rival := best[w.sides]; leastWeight*w.variance > rival.variance && leastWeight*w.variance > rival.variance*w.advantage(rival.projection) {
			continue
		}
		if kept = append(kept, w); !slices.Contains(s.used, w.projection) {
			s.used = append(s.used, w.projection)
		}
		for subset := range all + 1 {
			sums[subset] += w.weights[subset]
		}
	}
	for i := range kept {
		for subset := range all + 1 {
			kept[i].weights[subset] /= sums[subset]
		}
	}
	return kept
}

// findKinds reports false if there are too many.
func (s *squares) findKinds() bool {
	s.kinds, s.kindSteps = [][]int{nil}, make([][]int, len(s.box.sides))
	for i := range s.box.sides {
		var distinct []int
		var longer [][]int
		for group := range s.box.sides[i].groups {
			at := slices.IndexFunc(distinct, func(other int) bool {
				return !slices.ContainsFunc(s.used, func(p *projection) bool { return p.parts[i][group] != p.parts[i][other] })
			})
			if at < 0 {
				at, distinct = len(distinct), append(distinct, group)
				for _, kind := range s.kinds {
					longer = append(longer, append(slices.Clip(kind), group))
				}
			}
			if len(longer) > mostGroupKinds {
				return false
			}
			s.kindSteps[i] = append(s.kindSteps[i], at*len(s.kinds))
		}
		s.kinds = longer
	}
	return true
}

// repeats reports whether a day, which is not left out, has the purchases of the one before.
func (s *squares) repeats(d int) bool {
	return d > 0 && s.days[d-1] != nil && &s.days[d-1][0] == &s.days[d][0]
}

// variance returns that of a group. If days are grouped too, it returns the largest.
func (s *squares) variance(group []int) (largest float64) {
	byOffset, ofDay := map[int]float64{}, 0.0
	for d, purchases := range s.days {
		if purchases == nil {
			continue
		}
		if !s.repeats(d) {
			ofDay = s.varianceOfDay(s.weighFor(group, purchases), group)
		}
		byOffset[s.offsets[d]] += ofDay
		largest = max(largest, byOffset[s.offsets[d]])
	}
	return largest
}

func (s *squares) varianceOfDay(purchases []weighted, group []int) (sum float64) {
	for i := range purchases {
		sum += s.varianceFrom(&purchases[i], group)
	}
	return sum
}

// meanProducts returns the means of f·f, f·(g − f) and (g − f)² over a shared table's classes of one column, of which a part m is in the group.
func meanProducts(f, m float64) (neither, one, both float64) {
	return f * f, f * (m - f), m - float64(2*m*f) + float64(f*f)
}

// varianceFrom returns what one purchase adds to a group's variance, from the mean square of its cells' weights.
// The meanProducts of different columns multiply.
func (s *squares) varianceFrom(w *weighted, group []int) float64 {
	products, subsets, meanSquare := w.weights, 1<<len(group), 0.0
	for i, level := range group {
		neither, one, both := meanProducts(s.parts[i][level], w.parts[i][level])
		products.multiply(i, len(group), neither, one, both)
	}
	for subset := range subsets {
		meanSquare += float64(w.weights[subset] * products[subset])
	}
	return float64(w.variance * max(0, meanSquare))
}

func (s *squares) addUp(totals []Totals, results [][]float64) {
	sides, all := s.box.sides, 1<<len(s.box.sides)-1
	subsets, groups, kinds := make([]int, s.box.cells), make([]int, s.box.cells), make([]int, s.box.cells) // by cell
	for cell := range subsets {
		for i := range sides {
			if level := cell / sides[i].stride % (sides[i].groups + 1); level < sides[i].groups {
				subsets[cell], groups[cell] = subsets[cell]|1<<i, groups[cell]+level*sides[i].groupStride
				kinds[cell] += s.kindSteps[i][level]
			}
		}
	}
	for _, p := range s.used {
		s.findRuns(p)
	}
	weighings := make([][]weighted, len(s.kinds)) // of the present day
	if !slices.ContainsFunc(s.kinds, s.isUnlike) {
		weighings = weighings[:1]
		clear(kinds)
	}
	components, means := make([]float64, s.box.cells), make([]float64, s.box.cells)
	for d, purchases := range s.days {
		for kind := 0; purchases != nil && kind < len(weighings); kind++ {
			if !s.repeats(d) {
				weighings[kind] = s.weighFor(s.kinds[kind], purchases)
			}
			s.countDay(weighings[kind], totals, subsets, components, means)
			for cell, count := range means {
				if subsets[cell] == all && kinds[cell] == kind {
					results[0][s.offsets[d]+groups[cell]] += count
				}
			}
		}
		totals = totals[len(purchases):]
	}
}

// countDay leaves each group's count in that cell of means which has all the sides. It overwrites components.
func (s *squares) countDay(purchases []weighted, totals []Totals, subsets []int, components, means []float64) {
	clear(means)
	for i := range purchases {
		s.split(purchases[i].runs, totals[i][0], components)
		for cell, component := range components {
			means[cell] += float64(purchases[i].weights[subsets[cell]] * component)
		}
	}
	for i := range s.box.sides {
		s.box.sides[i].pairs(means, func(group int, own, last *float64) { *own += float64(s.parts[i][group] * *last) })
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
