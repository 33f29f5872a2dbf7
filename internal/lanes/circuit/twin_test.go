package circuit

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var seeds = flag.Int("seeds", 400, "how many random circuits to try")

// The twin follows only these lanes. The others hold random bits.
var followed = [...]int{0, 77, 130, 255, 300, 511}

// A twin is a Value together with its numbers, by row and followed lane.
type twin struct {
	Value
	numbers [][len(followed)]uint64
}

func (x twin) get(row, lane int) uint64 {
	if x.rows == 1 {
		row = 0
	}
	return x.numbers[row][lane]
}

func pair(v Value, number func(row, lane int) uint64) twin {
	x := twin{v, make([][len(followed)]uint64, v.rows)}
	for row := range x.numbers {
		for lane := range followed {
			x.numbers[row][lane] = number(row, lane) & (1<<v.Width() - 1)
		}
	}
	return x
}

func flagOf(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func randomPlane(r *rand.Rand, rows, width int) Plane {
	p := NewPlane(rows, width)
	for i := range p.Vectors {
		for w := range p.Vectors[i] {
			p.Vectors[i][w] = r.Uint64()
		}
	}
	return p
}

// A weaving makes a random circuit and works out its values naively.
type weaving struct {
	*Builder
	r      *rand.Rand
	slab   []Plane
	values []twin
}

func (w *weaving) input(rows, width int) twin {
	p := randomPlane(w.r, rows, width)
	w.slab = append(w.slab, p)
	return pair(w.Input(len(w.slab)-1, rows, width), func(row, lane int) uint64 { return p.Get(followed[lane], row) })
}

// pick returns a value that can meet one with some rows.
func (w *weaving) pick(rows int) twin {
	for range 20 {
		if x := w.values[w.r.IntN(len(w.values))]; x.rows == rows || x.rows == 1 && w.r.IntN(4) == 0 {
			return x
		}
	}
	return w.input(rows, w.r.IntN(9))
}

func (w *weaving) bit(rows int) twin {
	x := w.pick(rows)
	at := w.r.IntN(x.Width() + 1)
	if w.r.IntN(2) == 0 {
		return pair(x.Bit(at).Not(), func(r, l int) uint64 { return ^x.get(r, l) >> at })
	}
	return pair(x.Bit(at), func(r, l int) uint64 { return x.get(r, l) >> at })
}

func (w *weaving) step() twin {
	x := w.values[len(w.values)-1-w.r.IntN(min(6, len(w.values)))]
	y, z, mask, width := w.pick(x.rows), w.pick(x.rows), w.bit(x.rows), w.r.IntN(12)
	switch w.r.IntN(25) {
	case 0, 1:
		t := Table(w.r.Uint32())
		return pair(w.Gate(t, x.Bits(0, width), y.Bits(0, width), z.Bits(0, width)), func(r, l int) (n uint64) {
			for k := range width {
				n |= uint64(t) >> (x.get(r, l)>>k&1<<2 | y.get(r, l)>>k&1<<1 | z.get(r, l)>>k&1) & 1 << k
			}
			return n
		})
	case 2:
		return pair(w.AddCarry(x.Value, y.Value, mask.Value, width), func(r, l int) uint64 { return x.get(r, l) + y.get(r, l) + mask.get(r, l) })
	case 3:
		return pair(w.Subtract(x.Value, y.Value, width), func(r, l int) uint64 { return x.get(r, l) - y.get(r, l) })
	case 4:
		low, high := w.r.Uint64N(1<<x.Width()+1), w.r.Uint64N(2<<x.Width())
		return pair(Join(w.Less(x.Value, y.Value), w.Equal(x.Value, z.Value), w.Within(x.Value, low, high), w.NonZero(x.Value)), func(r, l int) uint64 {
			n := x.get(r, l)
			return flagOf(n < y.get(r, l)) | flagOf(n == z.get(r, l))<<1 | flagOf(low <= n && n <= high)<<2 | flagOf(n != 0)<<3
		})
	case 5:
		return pair(w.Choose(mask.Value, x.Value, y.Value), func(r, l int) uint64 { return []twin{y, x}[mask.get(r, l)].get(r, l) })
	case 6:
		n := w.r.Uint64()
		return pair(Join(Const(n, 3), mask.Value, x.Not()).Bits(0, min(x.Width()+4, 12)), func(r, l int) uint64 { return n&7 | mask.get(r, l)<<3 | ^x.get(r, l)<<4 })
	case 7:
		first, step := w.r.IntN(max(1, x.rows)), w.r.IntN(5)-2
		count := w.r.IntN(x.rows + 1)
		for count > 0 && (first+(count-1)*step < 0 || first+(count-1)*step >= x.rows) {
			count--
		}
		return pair(x.Every(first, step, count), func(r, l int) uint64 { return x.get(first+r*step, l) })
	case 8:
		return pair(x.Reversed(), func(r, l int) uint64 { return x.get(x.rows-1-r, l) })
	case 9:
		if y = w.values[w.r.IntN(len(w.values))]; x.rows+y.rows > 90 {
			return x
		}
		all := slices.Concat(x.numbers, y.numbers)
		return pair(w.Stack(x.Value, y.Value), func(r, l int) uint64 { return all[r][l] })
	case 10:
		by := w.r.IntN(5) - 2
		return pair(w.Shift(x.Value, by), func(r, l int) uint64 {
			if r-by < 0 || r-by >= x.rows {
				return 0
			}
			return x.get(r-by, l)
		})
	case 11, 12, 13:
		return w.scan(x, mask, width)
	case 14:
		return w.fold(x, mask, width)
	case 15, 16:
		return w.sort(x, y)
	case 17:
		return w.look(x, width)
	case 18:
		return pair(w.OneHot(mask.Value, x.Value, width), func(r, l int) uint64 { return mask.get(r, l) << x.get(r, l) })
	case 19:
		public := make([]uint64, x.rows)
		for row := range public {
			public[row] = w.r.Uint64N(9)
		}
		return pair(w.Add(w.Add(x.Value, w.RowNumbers(x.rows), 9), w.Public(public), 9), func(r, l int) uint64 { return x.get(r, l) + uint64(r) + public[r] })
	case 20:
		return pair(w.Recur(x.Value, Const(0, width), func(sum, row Value) Value { return w.Add(sum, row, width+1) }), func(r, l int) uint64 {
			return reduce(x, always, never, r, l, 0, reductions[4])
		})
	case 21, 22:
		return w.near(x, mask)
	default:
		return w.loop(x, y, width)
	}
}

func (w *weaving) near(x, mask twin) twin {
	restart, limit := []twin{never, w.bit(x.rows)}[w.r.IntN(2)], w.r.Uint64N(1<<x.Width()+1)
	return pair(w.Near(mask.Value, x.Value, limit, restart.Value), func(r, l int) uint64 {
		for earlier := r - 1; earlier >= 0 && restart.get(earlier+1, l) == 0; earlier-- {
			if mask.get(earlier, l) == 1 {
				return flagOf((x.get(r, l)-x.get(earlier, l))&(1<<x.Width()-1) <= limit)
			}
		}
		return 0
	})
}

// reduce applies a function to the mask's rows from the last restart up to a row.
func reduce(x, mask, restart twin, row, lane int, sofar uint64, f func(sofar, n uint64) uint64) uint64 {
	first := max(row, 0)
	for first > 0 && restart.get(first, lane) == 0 {
		first--
	}
	for r := first; r <= row; r++ {
		if mask.get(r, lane) == 1 {
			sofar = f(sofar, x.get(r, lane))
		}
	}
	return sofar
}

var (
	never  = pair(No, func(_, _ int) uint64 { return 0 })
	always = pair(Yes, func(_, _ int) uint64 { return 1 })

	reductions = []func(sofar, n uint64) uint64{
		func(a, b uint64) uint64 { return min(a, b) }, func(a, b uint64) uint64 { return max(a, b) }, func(_, b uint64) uint64 { return b },
		func(a, b uint64) uint64 { return a | b }, func(a, b uint64) uint64 { return a + b },
	}
)

func (w *weaving) scan(x, mask twin, width int) twin {
	restart, kind := []twin{never, always, w.bit(x.rows), w.bit(x.rows)}[w.r.IntN(4)], w.r.IntN(5)
	masked := w.Mask(mask.Value, x.Value)
	v := []Value{
		w.RunningMin(mask.Value, x.Value, restart.Value), w.RunningMax(mask.Value, x.Value, restart.Value),
		w.RunningLast(mask.Value, x.Value, restart.Value), w.RunningOr(masked, restart.Value), w.RunningSum(masked, restart.Value, width),
	}[kind]
	return pair(v, func(r, l int) uint64 { return reduce(x, mask, restart, r, l, -flagOf(kind == 0), reductions[kind]) })
}

func (w *weaving) fold(x, mask twin, width int) twin {
	kind, masked := w.r.IntN(5), w.Mask(mask.Value, x.Value)
	v := []Value{
		w.Min(mask.Value, x.Value), w.Max(mask.Value, x.Value), w.First(mask.Reversed(), x.Reversed()), w.Any(masked), w.Sum(masked, width),
	}[kind]
	if kind == 3 && w.r.IntN(2) == 0 {
		v = w.AnyPairs(mask.Value, x.Value)
	}
	return pair(v, func(_, l int) uint64 {
		return reduce(x, mask, never, x.rows-1, l, -flagOf(kind == 0), reductions[kind])
	})
}

func (w *weaving) sort(x, y twin) twin {
	// With the row's number in it, no keys tie.
	cut := w.r.IntN(x.rows + 1)
	restacked := w.Stack(x.Slice(cut, x.rows).Not(), x.Slice(0, cut).Not()).Not()
	numbers := slices.Concat(x.numbers[cut:], x.numbers[:cut])
	x = twin{restacked, numbers}
	key := Join(w.RowNumbers(x.rows), x.Value)
	order := w.Sort(key)
	if split := w.r.IntN(x.rows + 1); w.r.IntN(2) == 0 {
		halves := w.Stack(w.Sort(key.Slice(0, split)).Key, w.Sort(key.Slice(split, x.rows)).Key)
		order.Key = w.Merge(halves, split).Key
	}
	var from [len(followed)][]int
	for lane := range from {
		for row := range x.rows {
			from[lane] = append(from[lane], row)
		}
		slices.SortStableFunc(from[lane], func(i, j int) int { return cmp.Compare(x.get(i, lane), x.get(j, lane)) })
	}
	switch w.r.IntN(4) {
	case 0:
		return pair(order.Key.Bits(key.Width()-x.Width(), key.Width()), func(r, l int) uint64 { return x.get(from[l][r], l) })
	case 1:
		return pair(w.Apply(order, x.Not()), func(r, l int) uint64 { return ^x.get(from[l][r], l) })
	case 2:
		return pair(w.Apply(order, y.Value), func(r, l int) uint64 { return y.get(from[l][r], l) })
	}
	return pair(w.Undo(order, y.Value), func(r, l int) uint64 { return y.get(slices.Index(from[l], r), l) })
}

func (w *weaving) look(x twin, width int) twin {
	spans := randomSpans(w.r, 1+w.r.IntN(60), 1<<x.Width(), width)
	set := randomSpans(w.r, 1+w.r.IntN(60), 1<<x.Width(), 1)
	return pair(Join(w.Look(NewLookup(set, 1), x.Value), w.Look(NewLookup(spans, width), x.Value)), func(r, l int) uint64 {
		return lookUp(set, x.get(r, l)) | lookUp(spans, x.get(r, l))<<1
	})
}

func (w *weaving) loop(x, y twin, width int) twin {
	over := w.values[w.r.IntN(len(w.values))]
	if w.r.IntN(4) == 0 && x.rows*over.rows < 90 {
		left, right := w.Pairs(over.Value, x.Value)
		return pair(w.Subtract(left, right, width), func(r, l int) uint64 { return over.get(r/x.rows, l) - x.get(r%x.rows, l) })
	}
	// Each round reverses the state, adds the row to each of y's, and in an inner loop adds the sum of all of y.
	final, yielded := w.Loop(over.Value, x.Bits(0, width), func(state, row Value) (_, _ Value) {
		sum := w.Fold(y.Value, state.Reversed(), func(state, inner Value) Value { return w.Add(state, w.Mask(row.Bit(0), inner), width) })
		return w.Add(sum, w.Add(y.Value, row, width), width), w.Sort(state).Key
	})
	states := []twin{pair(x.Bits(0, width), x.get)}
	for round := range over.rows {
		states = append(states, pair(final, func(r, l int) uint64 {
			sum := reduce(y, always, never, y.rows-1, l, 0, reductions[4])
			return states[round].get(x.rows-1-r, l) + over.get(round, l)&1*sum + y.get(r, l) + over.get(round, l)
		}))
	}
	if yielded.rows > 90 || w.r.IntN(2) == 0 {
		return twin{final, states[over.rows].numbers}
	}
	return pair(yielded, func(r, l int) uint64 {
		var column []uint64
		for _, numbers := range states[r/x.rows].numbers {
			column = append(column, numbers[l])
		}
		slices.Sort(column)
		return column[r%x.rows]
	})
}

// weave returns a random circuit and its planes, and a check of one run.
func weave(seed uint64) (*Circuit, []Plane, func(*Totals) error) {
	w := &weaving{Builder: NewBuilder(), r: rand.New(rand.NewPCG(seed, 1))}
	for _, rows := range []int{1, 1 + w.r.IntN(8), 9 + w.r.IntN(30)} {
		w.values = append(w.values, w.input(rows, 1+w.r.IntN(11)))
	}
	for range 1 + w.r.IntN(40) {
		w.values = append(w.values, w.step())
	}
	marks := NewPlane(1, 1)
	for _, lane := range followed {
		marks.Set(lane, 0, 1)
	}
	w.slab = append(w.slab, marks)
	marked := w.Input(len(w.slab)-1, 1, 1)
	var checks []func(*Totals) error
	for i, x := range w.values {
		if i < len(w.values)-2 && w.r.IntN(5) > 0 {
			continue
		}
		out, y := NewPlane(x.rows, x.Width()), w.pick(x.rows)
		w.slab = append(w.slab, out)
		w.Output(len(w.slab)-1, x.Value)
		w.Count(i, w.Mask(marked, x.Value), y.Value)
		checks = append(checks, func(totals *Totals) error {
			want := make([]uint64, x.Width()*y.Width())
			for row := range x.rows {
				for l, lane := range followed {
					if got := out.Get(lane, row); got != x.get(row, l) {
						return fmt.Errorf("value %d has %d in row %d of lane %d, and should have %d", i, got, row, lane, x.get(row, l))
					}
					for cell := range want {
						want[cell] += x.get(row, l) >> (cell / y.Width()) & (y.get(row, l) >> (cell % y.Width())) & 1
					}
				}
			}
			if clear(out.Vectors); !slices.Equal(totals.Counts(i), want) {
				return fmt.Errorf("value %d has the counts %v, and should have %v", i, totals.Counts(i), want)
			}
			return nil
		})
	}
	return w.Build(), w.slab, func(totals *Totals) error {
		for _, check := range checks {
			if err := check(totals); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestRandomCircuitsEqualTheirNaiveTwins(t *testing.T) {
	machines := map[Kernels]*Machine{}
	for _, k := range Available() {
		machines[k] = NewMachine(k)
	}
	for seed := range uint64(*seeds) {
		c, planes, check := weave(seed)
		for k, m := range machines {
			var totals Totals
			// What follows may be any slab, even one of another shape.
			m.Expect(planes[seed%2:])
			if err := cmp.Or(m.Run(c, planes, &totals), check(&totals)); err != nil {
				t.Fatalf("seed %d with %s: %v", seed, k, err)
			}
		}
	}
}
