package total

import (
	"math/bits"
	"slices"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/scan"
)

// counting is a batch on its way to the counts. Each row of the mask adds its amounts to the cell firstCell + key.
type counting struct {
	*derived
	batch
	mask, key        circuit.Value
	amounts          []circuit.Value // by measure. If the batch is distinct, each has one bit.
	firstCell, cells int
	reached          int // bounds the cells to which one lane adds
}

// Each total takes memory for all its cells, and with very many a sort of them all. So from manyCells on, circuits
// pad their counts to a few sizes, and share those totals.
const manyCells, veryManyCells = 1 << 8, 1 << 13

// count picks the method with the fewest gates.
func (k *counting) count() {
	slots, width := k.mask.Rows(), circuit.Join(k.amounts...).Width()
	least, method := circuit.HistogramGates(slots, k.cells, width), func() { k.histogram(1) }
	consider := func(gates int64, other func()) {
		if gates < least {
			least, method = gates, other
		}
	}
	if k.distinct {
		if k.mostInGroup() > 1 {
			least, method = least+circuit.SortGates(slots, k.key.Width(), width), k.withoutRepeats
		}
		if k.cells < veryManyCells { // since each cell takes time to record too
			consider(int64(slots)*int64(k.cells)*int64(width)+circuit.HistogramGates(1, k.cells, width), k.marked)
		}
	}
	if slots > 1 {
		consider(k.foldingGates(), k.folded)
	}
	method()
}

// foldedRows returns how many rows' amounts a fold adds up.
func (k *counting) foldedRows() int {
	if k.distinct {
		return 1
	}
	return k.Most
}

func (k *counting) foldingGates() int64 {
	perSlot, foldedWidth := 0, 0
	for _, x := range k.amounts {
		if perSlot += x.Width(); k.cells >= manyCells {
			foldedWidth += x.Width() + k.roomForSums(k.foldedRows())
		} else {
			foldedWidth += sumWidth(x.Width(), k.foldedRows())
		}
	}
	if k.foldedRows() > 1 {
		perSlot = 3*perSlot + 4*len(k.amounts)
	}
	if !isSteady(k.key) {
		perSlot += min(k.reached, 2) * (k.key.Width() + 1)
	}
	return int64(k.reached)*int64(k.mask.Rows())*int64(perSlot) + circuit.HistogramGates(k.reached, k.cells, foldedWidth)
}

// folded leaves each lane one row for each cell that it can reach, and counts those. Each takes a pass.
func (k *counting) folded() {
	b := k.b
	if k.reached == 1 {
		k.key, k.amounts = k.anyKey(k.mask), k.fold(k.mask)
	} else {
		_, rows := b.Loop(circuit.Zero.Broadcast(k.reached), k.mask, func(left, _ circuit.Value) (_, _ circuit.Value) {
			key := k.anyKey(left)
			taken := b.And(left, b.Equal(k.key, key))
			k.amounts = k.fold(taken)
			return b.AndNot(left, taken), circuit.Join(key, circuit.Join(k.amounts...))
		})
		take := func(like circuit.Value) (x circuit.Value) {
			x, rows = rows.Bits(0, like.Width()), rows.Bits(like.Width(), rows.Width())
			return x
		}
		k.key = take(k.key)
		for i, x := range k.amounts {
			k.amounts[i] = take(x)
		}
	}
	k.mask = circuit.Yes
	k.histogram(k.foldedRows())
}

// anyKey returns the key of one of a mask's rows.
func (k *counting) anyKey(mask circuit.Value) circuit.Value {
	if isSteady(k.key) {
		return k.key.Row(0)
	}
	return k.b.Last(mask, k.key)
}

// fold returns what a mask's rows add to each measure, if they all are in one cell.
func (k *counting) fold(mask circuit.Value) []circuit.Value {
	folded := make([]circuit.Value, len(k.amounts))
	for i, x := range k.amounts {
		if k.foldedRows() == 1 {
			folded[i] = k.b.AnyPairs(mask, x)
		} else {
			folded[i] = k.b.Sum(k.b.Mask(mask, x), sumWidth(x.Width(), k.foldedRows()))
		}
	}
	return folded
}

// sumWidth returns the bits of a sum over so many rows.
func sumWidth(width, rows int) int {
	if width <= 1 {
		return width * bits.Len(uint(rows))
	}
	return width + bits.Len(uint(rows-1))
}

// marked counts patients by giving each a bit for each cell, at one gate a cell and slot.
func (k *counting) marked() {
	b := k.b
	key, places := k.sideBySide()
	low := key.Width() / 2
	lows := b.OneHot(circuit.Yes, key.Bits(0, low), 1<<low)
	for i, passes := range k.amounts {
		highs := b.OneHot(b.And(k.mask, passes), key.Bits(low, key.Width()), slices.Max(places)>>low+1)
		reached := make([]circuit.Value, k.cells)
		for cell, place := range places {
			if reached[cell] = circuit.No; place >= 0 {
				reached[cell] = b.AnyPairs(highs.Bit(place>>low), lows.Bit(place%(1<<low)))
			}
		}
		b.Count(k.number(tally{k.firstCell, k.cells, []part{{k.measures[i], 1}}, true}), circuit.Join(reached...), circuit.Yes)
	}
}

// sideBySide returns a key that takes no adder: the bits of the group's digits, joined. It also returns
// each cell's number in that key, or −1 if no row can be in the cell.
func (k *counting) sideBySide() (key circuit.Value, places []int) {
	key, places = circuit.Zero, make([]int, k.cells)
	stride := 1
	for i, digit := range slices.Backward(k.digits) {
		if unshifted := digit.Unshifted(); unshifted.Bits.Width() <= digit.Bits.Width()+1 {
			digit = unshifted
		}
		radix := k.program.Scan.Keys[i].Groups
		for cell, place := range places {
			if group := int64((k.firstCell + cell) / stride % radix); place < 0 || group < digit.Least || group > digit.Most {
				places[cell] = -1
			} else {
				places[cell] |= int(group-digit.Least) << key.Width()
			}
		}
		key, stride = circuit.Join(key, digit.Bits), stride*radix
	}
	if key.Width() <= k.key.Width()+mostSpareBits && slices.Max(places) >= 0 {
		return key, places
	}
	for cell := range places {
		places[cell] = cell
	}
	return k.key, places
}

// mostSpareBits bounds how much wider a key may get to save an adder. Every two bits double its decoding.
const mostSpareBits = 2

// withoutRepeats counts patients by putting each lane's rows of a cell side by side, and counting only the first.
func (k *counting) withoutRepeats() {
	order := k.b.Sort(k.key.Broadcast(k.mask.Rows()))
	starts := startsOfRuns(k.b, order.Key)
	for i, passes := range k.amounts {
		k.amounts[i] = firstInRun(k.b, k.b.Apply(order, k.b.And(k.mask, passes)), starts)
	}
	k.key, k.mask = order.Key, circuit.Yes
	k.histogram(1)
}

// histogram counts the rows as they are. Each amount is the sum of at most so many of the derived table's.
func (k *counting) histogram(summed int) {
	t := tally{firstCell: k.firstCell, cells: k.cells}
	for i, x := range k.amounts {
		if k.cells >= manyCells {
			k.amounts[i] = x.Bits(0, k.widest(&k.program.Scan.Measures[k.measures[i]])+k.roomForSums(summed))
		}
		t.parts = append(t.parts, part{k.measures[i], k.amounts[i].Width()})
	}
	k.b.Histogram(k.number(t), k.mask, k.key, k.cells, circuit.Join(k.amounts...))
}

// roomForSums returns the bits that adding so many amounts can take, rounded up to one of a few sizes.
func (k *counting) roomForSums(summed int) int {
	step := 4
	if k.cells >= veryManyCells {
		step = 16
	}
	return (bits.Len(uint(summed-1)) + step - 1) / step * step
}

// widest returns the most bits that one row adds to a measure, in any circuit.
func (p *Plan) widest(m *scan.Measure) int {
	switch m.Kind {
	case scan.Sum:
		return integer.Width(0, int64(p.program.Columns[m.Column].Size)-1)
	case scan.SumOfSquares:
		return 2 * integer.Width(0, int64(p.program.Columns[m.Column].Size)-1)
	default:
		return 1
	}
}
