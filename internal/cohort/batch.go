package cohort

import (
	"slices"

	"ration/internal/planes"
)

// The engine works on a batch at a time: all the rows of a few patients, as vectors that fit the core's cache.

// vector has one value for each row. Once it has been filled it never changes, so relations may share it.
type vector = []int64

// relation is an operator's rows for a batch. They are in the order of their patients.
type relation struct {
	patients []uint32 // each row's, counted from the first patient of the shelf
	columns  []vector
}

func (r relation) len() int { return len(r.patients) }

// with returns r with further columns.
func (r relation) with(columns ...vector) relation {
	return relation{r.patients, append(r.columns[:len(r.columns):len(r.columns)], columns...)}
}

// arena hands out slices, and takes them back all at once. What it hands out is not zeroed.
type arena[Item planes.Plain] struct {
	pacer *pacer
	slabs [][]Item
	place
}

// place is how far an arena has been handed out.
type place struct{ slab, used int }

// A slab has slabItems, or else one longer slice. So on the whole at most half of the slabs' room is wasted.
const slabItems = 1 << 18

func (a *arena[Item]) take(count int) []Item {
	if a.used > 0 && a.used+count > len(a.slabs[a.slab]) {
		a.place = place{slab: a.slab + 1}
	}
	if a.slab == len(a.slabs) {
		a.slabs = append(a.slabs, nil)
	}
	if len(a.slabs[a.slab]) < max(count, slabItems) {
		a.slabs[a.slab] = planes.Uncleared[Item](max(count, slabItems))
	}
	a.used += count
	return planes.Stale(a.slabs[a.slab][a.used-count : a.used : a.used])
}

// emptied returns the arena for another run. It keeps the slabs that are in use, or a few, unless they are huge.
func (a *arena[Item]) emptied() arena[Item] {
	const fewSlabs = 3
	kept := slices.Clone(a.slabs[:min(max(a.slab+1, fewSlabs), len(a.slabs))])
	return arena[Item]{pacer: a.pacer, slabs: slices.DeleteFunc(kept, func(slab []Item) bool { return len(slab) > 16*slabItems })}
}

func (a *arena[Item]) filled(count int, item Item) []Item {
	items := a.take(count)
	for from, to := range a.pacer.Parts(count, loopTime) {
		part := items[from:to]
		for done := copy(part, []Item{item}); done < len(part); done *= 2 {
			copy(part[done:], part[:done])
		}
	}
	return items
}

func (a *arena[Item]) zeros(count int) []Item { return planes.Cleared(a.pacer, a.take(count)) }

// memory has an arena for values, one for positions of rows, and one for flags of patients.
type memory struct {
	*pacer
	values    arena[int64]
	positions arena[uint32]
	flags     arena[uint8] // these are not released
}

func newMemory(p *pacer) memory {
	return memory{p, arena[int64]{pacer: p}, arena[uint32]{pacer: p}, arena[uint8]{pacer: p}}
}

func (m *memory) mark() [2]place { return [2]place{m.values.place, m.positions.place} }

// release takes back all that was handed out since a mark.
func (m *memory) release(mark [2]place) { m.values.place, m.positions.place = mark[0], mark[1] }

func pick[Item planes.Plain](a *arena[Item], items []Item, rows []uint32) []Item {
	picked := a.take(len(rows))
	for i, row := range paced(a.pacer, rows, loopTime) {
		picked[i] = items[row]
	}
	return picked
}

func (m *memory) pick(v vector, rows []uint32) vector { return pick(&m.values, v, rows) }

// pickRows returns the listed rows of a relation.
func (m *memory) pickRows(r relation, rows []uint32) relation {
	return relation{pick(&m.positions, r.patients, rows), each(r.columns, func(v vector) vector { return m.pick(v, rows) })}
}

// trueRows lists the rows in which a test is true.
func (m *memory) trueRows(test vector) []uint32 {
	rows, count := m.positions.take(len(test)), int64(0)
	for i, value := range paced(m.pacer, test, loopTime) {
		rows[count] = uint32(i)
		count += truth(isTrue(value))
	}
	return rows[:count]
}

// counting returns the numbers from 0 to count-1.
func (m *memory) counting(count int) []uint32 {
	rows := m.positions.take(count)
	for i := range paced(m.pacer, rows, loopTime) {
		rows[i] = uint32(i)
	}
	return rows
}

// The next four compile to code with no branch.

func truth(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}

// isTrue uses that 0 and Null differ only in their top bit.
func isTrue(value int64) bool { return value<<1 != 0 }

func choose(holds bool, yes, no int64) int64 { return no ^ (yes^no)&-truth(holds) }

// unlessNull returns result, or Null if x or y is.
func unlessNull(x, y, result int64) int64 {
	if min(x, y) == Null {
		return Null
	}
	return result
}
