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

// blendFewer is blendAll for purchases that have too many cells. It divides MostBlendCells evenly among the
// days, except that each has room for its smallest purchase that fits. It returns nil if even those are too many.
func (q *Question) blendFewer(held [][]Purchase) *Blend {
	p := purchasePicker{q, map[*SharedTable]float64{}}
	smallest := map[int]int{} // by day, of those that are read
	for d, offset := range q.offsets {
		for _, purchase := range held[d] {
			if cells := purchase.Shared.Cells; offset >= 0 && p.precisionOf(purchase.Shared) > 0 {
				smallest[d] = min(cmp.Or(smallest[d], cells), cells)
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
	fewer, indexes := make([][]Purchase, len(held)), make([][]int, len(held))
	for d, cells := range smallest {
		indexes[d] = p.pick(held[d], max(cells, room))
		for _, index := range indexes[d] {
			fewer[d] = append(fewer[d], held[d][index])
		}
	}
	b := q.blendAll(fewer)
	if b != nil {
		for i, used := range b.Used {
			b.Used[i].Index = indexes[used.Day][used.Index]
		}
	}
	return b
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

// pick returns the positions of those of a day's purchases that are to be read. The shared
// table that does best alone in so many cells comes first, and then the smallest.
func (p purchasePicker) pick(held []Purchase, room int) []int {
	var useful []int
	for index, purchase := range held {
		if p.precisionOf(purchase.Shared) > 0 || p.box != nil && purchase.Shared.schema == p.plan.table {
			useful = append(useful, index)
		}
	}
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
