package circuit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"ration/internal/lanes/circuit/internal/kernel"
)

// traced returns a machine that writes down each call of a kernel or of Continue, with all of its operands.
func traced(trace *[]string) *Machine {
	real := Available()[0].set()
	note := func(args ...any) { *trace = append(*trace, fmt.Sprintln(args...)) }
	address := func(v *Vector) uintptr { return uintptr(unsafe.Pointer(v)) }
	m := &Machine{Continue: func() bool { note("continue"); return true }, kernels: &kernel.Set{
		Tiles: func(code *kernel.Instruction, cursors []kernel.Cursor, from, to int) {
			real.Tiles(code, cursors, from, to)
			note("tiles", unsafe.Pointer(code), cursors, from, to)
		},
		Lookup: func(program *uint32, table, in, out *Vector, bits, rows int) {
			real.Lookup(program, table, in, out, bits, rows)
			note("lookup", program, address(table), address(in), address(out), bits, rows)
		},
	}}
	for n := range kernel.MostLevels {
		m.kernels.Sort[n] = func(rows *Vector, stride, bits int, pairs []kernel.Pair, exchanges *Vector) {
			real.Sort[n](rows, stride, bits, pairs, exchanges)
			note("sort", n, address(rows), stride, bits, pairs, address(exchanges))
		}
		m.kernels.Permute[n] = func(rows *Vector, stride, bits int, pairs *kernel.Pair, exchanges *Vector, count, step int) {
			real.Permute[n](rows, stride, bits, pairs, exchanges, count, step)
			note("permute", n, address(rows), stride, bits, unsafe.Pointer(pairs), address(exchanges), count, step)
		}
	}
	return m
}

// sortingHistogram returns a circuit of which one run fills its sorter's block exactly twice.
func sortingHistogram() (*Circuit, []Plane) {
	const groups = 20_000
	rows, b, r := 2*sorterFor(port{rows: groups}).dataRows(), NewBuilder(), rand.New(rand.NewPCG(5, 5))
	b.Histogram(0, b.Input(0, rows, 1), b.Input(1, rows, 15), groups, Yes)
	return b.Build(), []Plane{randomPlane(r, rows, 1), randomPlane(r, rows, 15)}
}

func TestCallsAndAddressesFollowFromTheCircuitAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 6))
	for seed := range uint64(60) {
		c, planes, _ := weave(seed)
		if seed == 0 {
			c, planes = sortingHistogram()
		}
		var trace, first []string
		var totals Totals
		m := traced(&trace)
		for _, fill := range []func() uint64{r.Uint64, func() uint64 { return 0 }, func() uint64 { return 1<<64 - 1 }, r.Uint64} {
			for _, p := range planes {
				for i := range p.Vectors {
					for w := range p.Vectors[i] {
						p.Vectors[i][w] = fill()
					}
				}
			}
			if trace = nil; m.Run(c, planes, &totals) != nil {
				t.Fatal("the run failed")
			}
			if first == nil {
				first = trace
			} else if !slices.Equal(trace, first) {
				t.Fatalf("seed %d: the calls depend on the planes", seed)
			}
		}
	}
}

func TestRunsDoNotAllocate(t *testing.T) {
	for seed := range uint64(30) {
		c, planes, _ := weave(seed)
		if seed == 0 {
			c, planes = sortingHistogram()
		}
		for _, k := range Available() {
			m, totals := NewMachine(k), new(Totals)
			m.Continue = func() bool { return true }
			if allocations := testing.AllocsPerRun(2, func() { _ = m.Run(c, planes, totals) }); allocations > 0 {
				t.Errorf("seed %d with %s: %v allocations", seed, k, allocations)
			}
		}
	}
}

func TestALongRunAsksOftenAndCanBeStopped(t *testing.T) {
	const rows = 3000
	spans := randomSpans(rand.New(rand.NewPCG(7, 7)), 500, 1<<12, 1)
	for name, long := range map[string]func(b *Builder, x Value) Value{
		"pass": func(b *Builder, x Value) Value {
			for range 30 {
				x = b.RunningSum(x, No, 12)
			}
			return x
		},
		"sort":   func(b *Builder, x Value) Value { return b.Undo(b.Sort(x), x) },
		"lookup": func(b *Builder, x Value) Value { return b.Look(NewLookup(spans, 1), x) },
		"loop": func(b *Builder, x Value) Value {
			return b.Fold(x, x.Slice(0, 20), func(state, row Value) Value { return b.Add(state, row, 12) })
		},
	} {
		b := NewBuilder()
		b.Count(0, long(b, b.Input(0, rows, 12)), Yes)
		c, planes, m := b.Build(), []Plane{NewPlane(rows, 12)}, NewMachine(Available()[0])
		asked := int64(0)
		m.Continue = func() bool { asked++; return true }
		if err := m.Run(c, planes, new(Totals)); err != nil || asked < max(4, c.Gates/(2*sliceGates)) {
			t.Errorf("%s: %v, after asking %d times in %d gates", name, err, asked, c.Gates)
		}
		asked = 0
		m.Continue = func() bool { asked++; return asked < 3 }
		if err := m.Run(c, planes, new(Totals)); !errors.Is(err, ErrStopped) || asked != 3 {
			t.Errorf("%s: %v, after asking %d times", name, err, asked)
		}
	}
}

func TestPlanesAndTotalsOfOtherSizesAreRefused(t *testing.T) {
	build := func(width int) *Circuit {
		b := NewBuilder()
		b.Input(1, 9, 9)
		b.Count(0, b.Input(0, 4, width), Yes)
		return b.Build()
	}
	c, m, totals := build(3), NewMachine(Portable), new(Totals)
	if !c.Reads(0) || c.Reads(1) || m.Run(c, []Plane{NewPlane(4, 3)}, totals) != nil {
		t.Error("a plane that no total needs is asked for")
	}
	for _, planes := range [][]Plane{nil, {NewPlane(5, 3)}, {NewPlane(4, 2)}, {{4, 3, NewVectors(11)}}} {
		if m.Run(c, planes, totals) == nil {
			t.Errorf("%d planes of the wrong size pass", len(planes))
		}
	}
	if m.Run(build(2), []Plane{NewPlane(4, 2)}, totals) == nil {
		t.Error("a total takes two sizes")
	}
}

func TestAHugeCircuitIsQuotedAndNotRun(t *testing.T) {
	for pairings := 1; pairings <= 3; pairings++ {
		b := NewBuilder()
		x := b.Input(0, 2000, 8)
		for range pairings {
			left, right := b.Pairs(x, x)
			x = b.Sort(b.Add(left, right, 8)).Key
		}
		b.Count(0, x, Yes)
		c := b.Build()
		if err := NewMachine(Portable).Run(c, nil, nil); c.Gates != TooLarge || c.ScratchBytes != TooLarge || !errors.Is(err, ErrTooLarge) {
			t.Errorf("%d pairings: %d gates, %d bytes, and %v", pairings, c.Gates, c.ScratchBytes, err)
		}
	}
}

func TestOnlyNeededGatesAndMemoryAreQuoted(t *testing.T) {
	quote := func(count func(b *Builder, x Value) Value) *Circuit {
		b := NewBuilder()
		b.Count(0, count(b, b.Input(0, 100, 16)), Yes)
		return b.Build()
	}
	plain := quote(func(b *Builder, x Value) Value { return b.Add(x.Bits(0, 8), x.Bits(8, 16), 4) })
	wasteful := quote(func(b *Builder, x Value) Value {
		b.Sort(x)
		sum := func() Value { return b.Add(x.Bits(0, 8).Not().Not(), b.Add(x.Bits(8, 16), Const(0, 8), 8), 9) }
		return b.And(sum(), sum()).Bits(0, 4)
	})
	if plain.Gates != wasteful.Gates || plain.ScratchBytes != wasteful.ScratchBytes {
		t.Errorf("%d gates and %d bytes become %d and %d", plain.Gates, plain.ScratchBytes, wasteful.Gates, wasteful.ScratchBytes)
	}
	sorts := func(times int) int64 {
		return quote(func(b *Builder, x Value) Value {
			for range times {
				x = b.Sort(b.Add(x, Number(999), 16)).Key
			}
			return x
		}).ScratchBytes
	}
	if few, many := sorts(3), sorts(30); many > few*3/2 {
		t.Errorf("3 sorts in a row take %d bytes, and 30 take %d", few, many)
	}
}

func TestARecordingEndsAtItsLimit(t *testing.T) {
	record := func(sums int) (made int, err error) {
		_, err = Record(10_000, func(b *Builder) error {
			x := b.Input(0, 50, 16)
			for ; made < sums; made++ {
				x = b.Add(x, x.Reversed(), 16)
			}
			b.Count(0, x, Yes)
			return nil
		})
		return made, err
	}
	if _, err := record(50); err != nil {
		t.Error(err)
	}
	if made, err := record(1_000_000); !errors.Is(err, ErrTooLarge) || made > 100 {
		t.Errorf("%v, after %d sums", err, made)
	}
	defer func() {
		if recover() == nil {
			t.Error("a caller's bug is hidden")
		}
	}()
	_, _ = Record(10_000, func(b *Builder) error {
		b.And(Yes, Zero)
		return nil
	})
}

func TestWipeLeavesNoBitOfAHandedRow(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 7))
	m, totals := NewMachine(Available()[0]), new(Totals)
	var held [][]Vector
	for total, width := range []int{3, 9} { // the second outgrows the first one's plane
		head, tail := NewBuilder(), NewBuilder()
		head.Output(Handover, head.Any(head.Input(0, 2, width)))
		tail.Count(total, tail.Input(Handover, 1, width), Yes)
		if err := m.Run(head.Build().Then(tail.Build()), []Plane{randomPlane(r, 2, width)}, totals); err != nil {
			t.Fatal(err)
		} else if slices.Contains(m.handed, Vector{}) {
			t.Fatal("a bit was not handed over")
		}
		held = append(held, m.handed)
	}
	m.Wipe()
	for _, vectors := range append(held, m.scratch, m.temporaries) {
		if slices.ContainsFunc(vectors, func(v Vector) bool { return v != Vector{} }) {
			t.Error("the machine has kept bits of a slab")
		}
	}
}

func TestOnlyGatesThatNeedNoMemoryWeighLess(t *testing.T) {
	weights := func(rows int, use func(b *Builder, x Value) Value) (closer, gates int64) {
		b := NewBuilder()
		b.Count(0, use(b, b.Input(0, rows, 12)), Yes)
		c := b.Build()
		if c.Weight(AVX2) != c.Gates || c.Weight(Portable) != c.Gates {
			t.Errorf("slower kernels weigh a circuit of %d gates as %d", c.Gates, c.Weight(AVX2))
		}
		return c.Weight(AVX512), c.Gates
	}
	sorted := func(b *Builder, x Value) Value { return b.Sort(x).Key }
	if closer, gates := weights(100, sorted); closer < gates*3/8 || closer > gates/2 {
		t.Errorf("a sort of %d gates weighs %d", gates, closer)
	}
	for name, c := range map[string]struct {
		rows int
		use  func(*Builder, Value) Value
	}{
		"a filter": {100, (*Builder).NonZero}, "a sort beyond the caches": {5000, sorted},
		"one row": {1, func(b *Builder, x Value) Value { return b.OneHot(Yes, x, 999) }},
	} {
		if closer, gates := weights(c.rows, c.use); closer != gates {
			t.Errorf("%s has %d gates, and weighs %d", name, gates, closer)
		}
	}
}
