package free

import (
	"cmp"
	"slices"
	"sort"
)

// MostBlendCells bounds the cells of all the purchases that one answer reads.
const MostBlendCells = 4 << 20

func (b *Blend) cellsOf(held [][]Purchase) (cells int) {
	for _, used := range b.Used {
		cells += held[used.Day][used.Index].Shared.Cells
	}
	return cells
}

// blendWithinBound takes a blend of all purchases that has too many cells. Picking the best set is a knapsack problem, so a guess could do worse than
// it did before the newest shared table was bought. So this leaves out one table after another, newest first, and returns the best of those blends.
func (q *Question) blendWithinBound(held [][]Purchase, all *Blend) (best *Blend) {
	picker := purchasePicker{q, map[*SharedTable]float64{}}
	older := picker.useful(held)
	for ; all != nil; all = q.blendSome(held, older) {
		b, fits := all, all.cellsOf(held) <= MostBlendCells
		if !fits {
			b = picker.blendFewer(held, older)
		}
		if b != nil && (best == nil || b.Shortfall() < best.Shortfall()) {
			best = b
		}
		if fits {
			break
		}
		lastDay := all.Used[len(all.Used)-1].Day
		newest := held[lastDay][slices.Max(older[lastDay])].Shared // a day's purchases are in the order in which they were bought
		for d := range older {
			older[d] = slices.DeleteFunc(older[d], func(index int) bool { return held[d][index].Shared == newest })
		}
	}
	return best
}

// useful returns the indexes of each day's purchases that a blend might read.
func (p purchasePicker) useful(held [][]Purchase) [][]int {
	indexes := make([][]int, len(held))
	for d := range held {
		for index, purchase := range held[d] {
			if p.precisionOf(purchase.Shared) > 0 || p.box != nil && purchase.Shared.schema == p.plan.table {
				indexes[d] = append(indexes[d], index)
			}
		}
	}
	return indexes
}

// blendSome is blendAll for the purchases at some indexes of each day.
func (q *Question) blendSome(held [][]Purchase, indexes [][]int) *Blend {
	some := make([][]Purchase, len(held))
	for d := range indexes {
		for _, index := range indexes[d] {
			some[d] = append(some[d], held[d][index])
		}
	}
	b := q.blendAll(some)
	if b != nil {
		for i, used := range b.Used {
			b.Used[i].Index = indexes[used.Day][used.Index]
		}
	}
	return b
}

// blendFewer is blendSome for purchases that have too many cells. It divides MostBlendCells evenly among the
// days, except that each has room for its smallest purchase that fits. It returns nil if even those are too many.
func (p purchasePicker) blendFewer(held [][]Purchase, among [][]int) *Blend {
	smallest := map[int]int{} // by day, of those that are read
	for d, offset := range p.offsets {
		for _, index := range among[d] {
			if shared := held[d][index].Shared; offset >= 0 && p.precisionOf(shared) > 0 {
				smallest[d] = min(cmp.Or(smallest[d], shared.Cells), shared.Cells)
			}
		}
	}
	room := sort.Search(MostBlendCells+1, func(room int) bool {
		total := 0
		for _, cells := range smallest {
			total += max(cells, room)
		}
		return total > MostBlendCells
	}) - 1
	if room < 0 {
		return nil
	}
	indexes := make([][]int, len(held))
	for d, cells := range smallest {
		indexes[d] = p.pick(held[d], among[d], max(cells, room))
	}
	return p.blendSome(held, indexes)
}

type purchasePicker struct {
	*Question
	precisions map[*SharedTable]float64
}

// precisionOf says how well a shared table alone answers the question, if a count's noise has variance 1. It is 0 if it cannot.
func (p purchasePicker) precisionOf(shared *SharedTable) float64 {
	precision, isKnown := p.precisions[shared]
	if isKnown {
		return precision
	}
	if sum := p.sumCells(shared); sum != nil {
		var shortfall float64
		for i, spread := range sum.spread {
			shortfall = max(shortfall, spread/p.askedVariance(i))
		}
		precision = 1 / shortfall
	} else if p.box != nil && p.Fits(shared) {
		precision = p.askedVariance(0) / float64(shared.Cells)
	}
	p.precisions[shared] = precision
	return precision
}

// pick returns the positions of those among some of a day's purchases that are to be read. The shared
// table that does best alone in so many cells comes first, and then the smallest.
func (p purchasePicker) pick(held []Purchase, among []int, room int) []int {
	useful := slices.Clone(among)
	slices.SortStableFunc(useful, func(a, b int) int {
		return cmp.Or(held[a].Shared.Cells-held[b].Shared.Cells, cmp.Compare(held[a].Variance, held[b].Variance))
	})
	own, precisions := map[*SharedTable][]int{}, map[*SharedTable]float64{}
	var best *SharedTable
	for _, index := range useful {
		if shared := held[index].Shared; (len(own[shared])+1)*shared.Cells <= room {
			own[shared] = append(own[shared], index)
			if precisions[shared] += p.precisionOf(shared) / held[index].Variance; precisions[shared] > precisions[best] {
				best = shared
			}
		}
	}
	picked := own[best]
	for _, index := range picked {
		room -= held[index].Shared.Cells
	}
	for _, index := range useful {
		if shared := held[index].Shared; shared != best && shared.Cells <= room {
			picked, room = append(picked, index), room-shared.Cells
		}
	}
	return picked
}
