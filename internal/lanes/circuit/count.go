package circuit

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"ration/internal/lanes/circuit/internal/kernel"
)

// Count adds to cell i×y.Width() + j of a total the number of slots, in all rows and lanes, that have both bit i of
// x and bit j of y. With groups from OneHot as x, that gives grouped counts, and sums bit by bit.
//
// The caller numbers the totals, from 0 on. Counts may share a total, in one circuit or in several, if their widths
// agree. Bits that are known to be zeros cost nothing, so pad with Bits.
func (b *Builder) Count(total int, x, y Value) {
	b.count(opCount, declare(&b.totals, port{name: total, rows: x.Width(), width: y.Width()}), x, y)
}

func (b *Builder) count(op operation, ref int32, x, y Value) {
	if both := Join(x, y); x.Trimmed().Width() > 0 && y.Trimmed().Width() > 0 || op == opHistogram {
		b.take(x.Width() * y.Width() / 8) // each cell has an instruction
		b.add(node{op: op, scope: b.open, rows: both.rows, ref: ref, index: int32(x.Width())}, both.wires...)
	}
}

// Histogram is Count(total, OneHot(mask, key, groups), y), by the cheapest method for that many groups.
// Keys from groups on are not counted. Don't share its total with a Count.
func (b *Builder) Histogram(total int, mask, key Value, groups int, y Value) {
	p := port{name: total, rows: groups, width: y.Width()}
	s := sorterFor(p)
	_, p.sorts = histogramMethod(p)
	ref := declare(&b.totals, p)
	if p.sorts {
		mask = b.AndNot(mask, b.NonZero(key.Bits(s.keyBits, max(s.keyBits, key.Width()))))
		b.count(opHistogram, ref, key.Bits(0, s.keyBits), b.Mask(mask, y))
		return
	} else if groups == 0 || y.Width() == 0 {
		return
	}
	// The low bits of the key go with y, so that both sides of the count have about the root of all cells.
	low := min(key.Width(), max(0, bits.Len(uint(groups))-bits.Len(uint(y.Width())))/2)
	lows := b.OneHot(Yes, key.Bits(0, low), 1<<low)
	parts := make([]Value, lows.Width())
	for i := range parts {
		parts[i] = b.Mask(lows.Bit(i), y)
	}
	b.count(opCount, ref, b.OneHot(mask, key.Bits(low, key.Width()), (groups-1)>>low+1), Join(parts...))
}

// HistogramGates is about what a Histogram costs.
func HistogramGates(rows, groups, width int) int64 {
	each, _ := histogramMethod(port{rows: groups, width: width})
	return int64(rows) * each
}

func histogramMethod(p port) (gatesPerRow int64, sorts bool) {
	direct, sorting := int64(p.rows)*int64(p.width)*countGates, sorterFor(p).gatesPerRow()
	// The gates of a count are the fastest, since they store nothing.
	if sorting < direct/2 {
		return sorting, true
	}
	return direct, false
}

// Totals gather the counts of any number of runs, of one circuit or several. The zero value is empty.
// They are for one Machine at a time.
type Totals struct{ byName map[int]*total }

type total struct {
	port  port
	cells []Vector // each counts in all of its words
	pool  *pool    // in place of cells, if it sorts
}

// bytes returns the memory that a total needs.
func (p port) bytes() int64 {
	if p.sorts {
		return sorterFor(p).bytes()
	}
	return int64(p.rows) * int64(p.width) * VectorBytes
}

func (t *Totals) open(p port, kernels *kernel.Set) (*total, error) {
	if old := t.byName[p.name]; old != nil && old.port != p {
		return nil, fmt.Errorf("total %d has another size in an earlier circuit", p.name)
	} else if old != nil {
		return old, nil
	} else if t.byName == nil {
		t.byName = map[int]*total{}
	}
	opened := &total{port: p}
	if p.sorts {
		opened.pool = newPool(sorterFor(p), kernels)
	} else {
		opened.cells = NewVectors(p.rows * p.width)
	}
	t.byName[p.name] = opened
	return opened, nil
}

// Settle does the work that histograms have put off, so that Counts takes no longer than copying the cells.
// Counts would do that work too, but here Continue can pause or stop it.
func (m *Machine) Settle(t *Totals) error {
	for _, name := range slices.Sorted(maps.Keys(t.byName)) {
		if p := t.byName[name].pool; p != nil && !p.settle(m.Continue) {
			return ErrStopped
		}
	}
	return nil
}

// Counts returns a total's cells, or nil if no circuit that has it was run. They are exact, so only noise may see them.
func (t *Totals) Counts(total int) []uint64 {
	found := t.byName[total]
	if found == nil {
		return nil
	} else if found.pool != nil {
		return found.pool.counts()
	}
	counts := make([]uint64, len(found.cells))
	for i := range counts {
		for _, word := range &found.cells[i] {
			counts[i] += word
		}
	}
	return counts
}
