package planes

import (
	"math"
	"slices"

	"ration/internal/scan"
)

// pairCounter suits few groups. It counts the rows in which two vectors are
// both set: one selects a group, and the other is a plane of the summed column
// or selects by the rest of the keys. So a sum is its planes' counts, each
// times the plane's weight, and a sum of squares is the same for every two planes.
type pairCounter struct {
	quads   []quad
	targets []target // 16 for each quad
}

// term is a vector whose set rows add 2^shift to a measure.
type term struct {
	wire  wire
	kind  scan.Kind
	shift uint8
}

// terms spells a tally's count and sum as weighted counts of rows.
func (c *compiler) terms(t *tally) []term {
	var terms []term
	if t.has(scan.Count) {
		terms = append(terms, term{high, scan.Count, 0})
	}
	if t.has(scan.Sum) {
		for bit, plane := range c.codes(t.column) {
			terms = append(terms, term{plane, scan.Sum, uint8(bit)})
		}
	}
	return terms
}

// mostPairSlots keeps pricing quick. More slots than this never win.
const mostPairSlots = 4096

// halves lists the values that the upper and the lower bits take in slots that have a cell.
func (s slots) halves(lowerBits int) (upper, lower []int) {
	seen := make([]bool, 1<<lowerBits)
	upper, lower = make([]int, 0, 1+len(s.cells)>>lowerBits), make([]int, 0, len(seen))
	for slot, cell := range s.cells {
		if cell == scan.NoCell {
			continue
		}
		if len(upper) == 0 || upper[len(upper)-1] != slot>>lowerBits {
			upper = append(upper, slot>>lowerBits)
		}
		if value := slot & (1<<lowerBits - 1); !seen[value] {
			seen[value], lower = true, append(lower, value)
		}
	}
	return upper, lower
}

func (c *compiler) planPairs(t *tally, s slots, best plan) plan {
	if len(s.cells) > mostPairSlots {
		return plan{}
	}
	terms := c.terms(t)
	live, _ := s.halves(0)
	if len(live)*len(terms)*c.costs.quadRow/4+len(live)*len(terms)/16*c.costs.quad > best.cost {
		return plan{}
	}
	cost, vectors, lowerBits := math.MaxInt, 0, 0
	// Moving some of a slot's bits to the other side of the pairs saves gates and fills the quads.
	for _, split := range []int{0, len(s.number) / 3, len(s.number) / 2, (len(s.number) + 1) / 2} {
		upper, lower := s.halves(split)
		across, gates := len(lower)*len(terms), len(upper)
		if split > 0 {
			gates += across
		}
		quads := ceilingDivide(len(upper), 4) * ceilingDivide(across, 4)
		price := quads*c.costs.quad + len(upper)*ceilingDivide(across, 4)*c.costs.quadRow + gates*c.costs.gate
		if price < cost {
			cost, vectors, lowerBits = price, quads+gates, split
		}
	}
	if t.has(scan.SumOfSquares) {
		planes := len(c.codes(t.column))
		side := ceilingDivide(planes, 4)
		cost += len(live) * (side*(side+1)/2*(c.costs.quad+4*c.costs.quadRow) + planes*c.costs.gate)
		vectors += len(live) * (side*(side+1)/2 + planes)
	}
	return plan{cost, vectors, func() counter {
		p := &pairCounter{}
		c.pairTerms(p, s, terms, lowerBits)
		if t.has(scan.SumOfSquares) {
			c.pairSquares(p, s, live, c.codes(t.column))
		}
		return p
	}, true}
}

func (c *compiler) pairTerms(p *pairCounter, s slots, terms []term, lowerBits int) {
	upper, lower := s.halves(lowerBits)
	byUpper, byLower := c.newSelector(s.number[lowerBits:], s.mask), c.newSelector(s.number[:lowerBits], high)
	a, b := make([]operand, len(upper)), make([]operand, 0, len(lower)*len(terms))
	for i, value := range upper {
		a[i] = c.output(c.equals(byUpper, value))
	}
	for _, value := range lower {
		rows := c.equals(byLower, value)
		for _, term := range terms {
			b = append(b, c.output(c.and(rows, term.wire)))
		}
	}
	p.addRectangle(a, b, func(i, j int) target {
		slot, term := upper[i]<<lowerBits|lower[j/len(terms)], terms[j%len(terms)]
		if slot >= len(s.cells) {
			return target{cell: scan.NoCell}
		}
		return target{s.cells[slot], term.kind, term.shift}
	})
}

// pairSquares counts each two planes once, so those off the diagonal weigh double.
func (c *compiler) pairSquares(p *pairCounter, s slots, live []int, codes number) {
	bySlot, planes := c.newSelector(s.number, s.mask), c.outputs(codes, high)
	for _, slot := range live {
		selected := c.outputs(codes, c.equals(bySlot, slot))
		for first := 0; first < len(codes); first += 4 {
			p.addRectangle(selected[first:min(first+4, len(codes))], planes[first:], func(i, j int) target {
				if j < i {
					return target{cell: scan.NoCell}
				}
				return target{s.cells[slot], scan.SumOfSquares, uint8(2*first + i + j + min(1, j-i))}
			})
		}
	}
}

// outputs returns the operands of a number that is made 0 outside a mask.
func (a *assembler) outputs(n number, mask wire) []operand {
	operands := make([]operand, len(n))
	for i, bit := range n {
		operands[i] = a.output(a.and(bit, mask))
	}
	return operands
}

// addRectangle pairs every a with every b.
func (p *pairCounter) addRectangle(a, b []operand, targetOf func(i, j int) target) {
	p.targets = slices.Grow(p.targets, 16*ceilingDivide(len(a), 4)*ceilingDivide(len(b), 4))
	for top := 0; top < len(a); top += 4 {
		for left := 0; left < len(b); left += 4 {
			var q quad
			copy(q.a[:], a[top:])
			copy(q.b[:], b[left:])
			p.quads = append(p.quads, q)
			for pair := range 16 {
				to := target{cell: scan.NoCell}
				if i, j := top+pair/4, left+pair%4; i < len(a) && j < len(b) {
					to = targetOf(i, j)
				}
				p.targets = append(p.targets, to)
			}
		}
	}
}

func (p *pairCounter) size() counterSize {
	return counterSize{len(p.quads) * quadWords, math.MaxInt / 2}
}

func (p *pairCounter) add(w *worker, t *totals) {
	for from, to := range w.Parts(len(p.quads), w.kernels.costs.quad+4*w.kernels.costs.quadRow) {
		w.kernels.countPairs(p.quads[from:to], w.operands, w.chunks, t.words[from*quadWords:], w.takeAhead(to-from))
	}
}

func (p *pairCounter) flush(t *totals) {
	for i, to := range p.targets {
		if to.cell != scan.NoCell {
			w := (*[pairWords]uint64)(t.words[i*pairWords:])
			t.credit(to, w[0]+w[1]+w[2]+w[3]+w[4]+w[5]+w[6]+w[7])
		}
	}
	t.Worked(len(p.targets))
}
