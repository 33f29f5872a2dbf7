package circuit

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A network sorts all inputs if it sorts all inputs of zeros and ones.
func TestNetworksSortZerosAndOnes(t *testing.T) {
	for rows := 1; rows <= 13; rows++ {
		shapes := []networkShape{{rows: rows}}
		for i := 1; i < rows; i++ {
			shapes = append(shapes, networkShape{rows: rows, split: i}, networkShape{rows: rows, reach: i})
		}
		for _, shape := range shapes {
			pairs := newNetwork(shape).woven().pairs
			for input := range 1 << rows {
				if !shape.admits(input) {
					continue
				}
				x := input
				for _, p := range pairs {
					if x>>p[0]&1 > x>>p[1]&1 {
						x ^= 1<<p[0] | 1<<p[1]
					}
				}
				if !ascends(x, 0, rows) {
					t.Fatalf("%+v turns %b into %b", shape, input, x)
				}
			}
		}
	}
}

// Small merges are mostly odd-even ones. Two runs of zeros and ones are given by how many zeros each has.
func TestBitonicMergesOfAnyLengthsMergeZerosAndOnes(t *testing.T) {
	for _, lengths := range [][2]int{{1, 1}, {1, 9}, {7, 2}, {16, 16}, {13, 50}, {54, 54}, {78, 33}, {65, 127}} {
		split, rows := lengths[0], lengths[0]+lengths[1]
		var w weaver
		if w.mergeBitonic(split, rows); len(w.pairs) != sizeOf(func(w *weaver) { w.mergeBitonic(split, rows) }) {
			t.Errorf("%v: %d pairs were miscounted", lengths, len(w.pairs))
		}
		for input := range (lengths[0] + 1) * (lengths[1] + 1) {
			keys := slices.Repeat([]int{1}, rows)
			clear(keys[:input%(split+1)])
			clear(keys[split:][:input/(split+1)])
			for _, p := range w.pairs {
				keys[p[0]], keys[p[1]] = min(keys[p[0]], keys[p[1]]), max(keys[p[0]], keys[p[1]])
			}
			if !slices.IsSorted(keys) {
				t.Fatalf("%v: a merge gives %v", lengths, keys)
			}
		}
	}
}

func TestATallMergeMovesRowsAndMovesThemBackWithEveryKernel(t *testing.T) {
	const split, rows, width = 700, 1900, 21 // so that a sort takes several slices
	r, b := rand.New(rand.NewPCG(8, 8)), NewBuilder()
	key := b.Input(0, rows, width)
	order := b.Merge(key, split)
	b.Output(2, Join(order.Key, b.Apply(order, b.Input(1, rows, width)), b.Undo(order, order.Key)))
	c, planes := b.Build(), []Plane{NewPlane(rows, width), NewPlane(rows, width), NewPlane(rows, 3*width)}
	keys := make([]uint64, rows)
	for row := range keys {
		keys[row] = r.Uint64N(1 << width)
	}
	slices.Sort(keys[:split])
	slices.Sort(keys[split:])
	for row, key := range keys {
		planes[0].Set(300, row, key)
		planes[1].Set(300, row, key)
	}
	for _, k := range Available() {
		clear(planes[2].Vectors)
		if err := NewMachine(k).Run(c, planes, nil); err != nil {
			t.Fatal(err)
		}
		for row, key := range slices.Sorted(slices.Values(keys)) {
			if got, want := planes[2].Get(300, row), key|key<<width|keys[row]<<(2*width); got != want {
				t.Fatalf("with %s, row %d has %x, want %x", k, row, got, want)
			}
		}
	}
}

func ascends(x, from, to int) bool {
	for i := from + 1; i < to; i++ {
		if x>>(i-1)&1 > x>>i&1 {
			return false
		}
	}
	return true
}

func (s networkShape) admits(x int) bool {
	if s.split > 0 {
		return ascends(x, 0, s.split) && ascends(x, s.split, s.rows)
	}
	zeros := 0
	for i := range s.rows {
		zeros += 1 - x>>i&1
	}
	for i := range s.rows {
		if s.reach > 0 && (x>>i&1 == 1 && i < zeros-s.reach || x>>i&1 == 0 && i >= zeros+s.reach) {
			return false
		}
	}
	return true
}
