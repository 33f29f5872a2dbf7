package circuit

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHistogramsEqualPlainCounts(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for i, c := range []struct{ groups, width, slabs int }{{1, 1, 1}, {5, 3, 2}, {700, 2, 2}, {7000, 5, 60}, {16384, 1, 4}, {74001, 1, 15}} {
		keyBits := bits.Len(uint(c.groups)) + 1
		var circuits []*Circuit
		heights := []int{1, 77}
		for _, rows := range heights {
			b := NewBuilder()
			b.Histogram(0, b.Input(0, rows, 1), b.Input(1, rows, keyBits), c.groups, b.Input(2, rows, c.width))
			circuits = append(circuits, b.Build())
		}
		if sorts := circuits[0].totals[0].sorts; sorts != (c.groups > 1000) {
			t.Errorf("%d groups: sorts is %v", c.groups, sorts)
		}
		var totals Totals
		k := Available()[i%len(Available())]
		m, want := NewMachine(k), make([]uint64, c.groups*c.width)
		for slab := range c.slabs {
			rows := heights[slab%2]
			planes := []Plane{randomPlane(r, rows, 1), randomPlane(r, rows, keyBits), randomPlane(r, rows, c.width)}
			for slot := range rows * Lanes {
				lane, row := slot%Lanes, slot/Lanes
				if slot%3 == 0 {
					planes[1].Set(lane, row, uint64(slot%2*(c.groups-1)))
				}
				if key := int(planes[1].Get(lane, row)); key < c.groups && planes[0].Get(lane, row) == 1 {
					for bit := range c.width {
						want[key*c.width+bit] += planes[2].Get(lane, row) >> bit & 1
					}
				}
			}
			if err := m.Run(circuits[slab%2], planes, &totals); err != nil {
				t.Fatal(err)
			}
		}
		if c.slabs%2 == 0 && m.Settle(&totals) != nil {
			t.Fatal("settling failed")
		}
		for reading := range 2 {
			if !slices.Equal(totals.Counts(0), want) {
				t.Errorf("%+v with %s: wrong counts in reading %d", c, k, reading)
			}
		}
	}
}

func TestASortersQuoteBoundsItsCircuit(t *testing.T) {
	for _, groups := range []int{2000, 9000, 74001, 1 << 20} {
		for _, width := range []int{1, 2, 24} {
			s := sorterFor(port{rows: groups, width: width})
			c := s.build()
			bytes := c.ScratchBytes + int64(groups*width)*8
			for _, p := range c.planes {
				bytes += p.bytes()
			}
			for what, n := range map[string][2]int64{"gates": {c.Gates, s.gatesPerRow() * int64(s.dataRows())}, "bytes": {bytes, s.bytes()}} {
				if n[0] > n[1] || n[1] > 2*n[0] {
					t.Errorf("%d groups of %d bits take %d %s, and are quoted %d", groups, width, n[0], what, n[1])
				}
			}
		}
	}
}

func TestSettlingAHistogramCanBeStopped(t *testing.T) {
	b, m := NewBuilder(), NewMachine(Available()[0])
	b.Histogram(0, Yes, b.Input(0, 1, 17), 74_000, Yes)
	c := b.Build()
	settle := func(stopAt int) (asked int, err error) {
		var totals Totals
		if m.Continue = nil; m.Run(c, []Plane{NewPlane(1, 17)}, &totals) != nil {
			t.Fatal("the run failed")
		}
		m.Continue = func() bool { asked++; return asked != stopAt }
		err = m.Settle(&totals)
		return asked, err
	}
	_, gates := Together(c)
	all, err := settle(0)
	if err != nil || int64(all) < gates/(2*sliceGates) {
		t.Fatalf("%v, after asking %d times in %d gates", err, all, gates)
	}
	for _, stopAt := range []int{2, all} {
		if asked, err := settle(stopAt); !errors.Is(err, ErrStopped) || asked != stopAt {
			t.Errorf("%v, after asking %d times", err, asked)
		}
	}
}
