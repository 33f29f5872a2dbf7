package circuit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// A table is a real-row bit, a day and a code, in three planes from the first on.
func table(b *Builder, first, rows int, low, high uint64) (mask, day, code Value) {
	day, code = b.Input(first+1, rows, 12), b.Input(first+2, rows, 17)
	return b.And(b.Input(first, rows, 1), b.Within(day, 1100, 3333), b.Within(code, low, high)), day, code
}

// scatter returns sets that each have about some of 74,000 codes.
func scatter(sets, codes int) (lookups []*Lookup) {
	r := rand.New(rand.NewPCG(8, 8))
	for range sets {
		var spans []Span
		for code := range uint64(74_000) {
			if r.IntN(74_000) < codes {
				spans = append(spans, Span{code, code, 1})
			}
		}
		lookups = append(lookups, NewLookup(spans, 1))
	}
	return lookups
}

func anyOfEach(sets, codes int) func(b *Builder, rows int) {
	lookups := sync.OnceValue(func() []*Lookup { return scatter(sets, codes) })
	return func(b *Builder, rows int) {
		mask, _, code := table(b, 0, rows, 0, 1<<17)
		for i, l := range lookups() {
			b.Count(i, b.AnyPairs(mask, b.Look(l, code)), Yes)
		}
	}
}

var benchmarks = []struct {
	name  string
	build func(b *Builder, rows int)
}{
	{"exists", func(b *Builder, rows int) {
		mask, _, _ := table(b, 0, rows, 1234, 5679)
		b.Count(0, b.Any(mask), Yes)
	}},
	{"last-value", func(b *Builder, rows int) {
		mask, day, code := table(b, 0, rows, 0, 1<<17)
		b.Count(0, b.Max(mask, Join(code, day)).Bits(0, 17), b.Sum(mask, 11))
	}},
	{"lag", func(b *Builder, rows int) {
		mask, day, _ := table(b, 0, rows, 1234, 5679)
		before := b.Shift(b.RunningLast(mask, Join(day, Yes), No), 1)
		b.Count(0, b.And(mask, before.Bit(12), b.Within(b.Subtract(day, before, 12), 1, 30)), Yes)
	}},
	{"then", func(b *Builder, rows int) {
		left, leftDay, _ := table(b, 0, rows, 1234, 5679)
		right, rightDay, _ := table(b, 3, rows, 777, 999)
		order := b.Merge(b.Stack(Join(No, leftDay), Join(Yes, rightDay)), rows)
		mask, side, day := b.Apply(order, b.Stack(left, right)), order.Key.Bit(0), order.Key.Bits(1, 13)
		last := b.RunningLast(b.AndNot(mask, side), Join(day, Yes), No)
		b.Count(0, b.Any(b.And(mask, side, last.Bit(12), b.Within(b.Subtract(day, last, 12), 0, 30))), Yes)
	}},
	{"carry", func(b *Builder, rows int) {
		mask, day, code := table(b, 0, rows, 1234, 5679)
		b.Count(0, b.AnyPairs(mask, b.Apply(b.Merge(day, rows/2), code)), Yes)
	}},
	{"every-pair", func(b *Builder, rows int) {
		left, leftDay, _ := table(b, 0, rows, 1234, 5679)
		right, rightDay, _ := table(b, 3, rows, 777, 999)
		end := b.Add(leftDay, Number(30), 13)
		found := b.Fold(Join(right, rightDay).Slice(0, 20), No.Broadcast(rows), func(found, row Value) Value {
			return b.Or(found, b.And(row.Bit(0), b.Less(leftDay, row.Bits(1, 13)), b.Less(row.Bits(1, 13), end)))
		})
		b.Count(0, found, left)
	}},
	{"100-codes", anyOfEach(1, 100)},
	{"3000-codes", anyOfEach(1, 3000)},
	{"40-sets-of-100", anyOfEach(40, 100)},
	{"1000-groups", func(b *Builder, rows int) {
		mask, _, code := table(b, 0, rows, 0, 1<<17)
		b.Histogram(0, mask, code.Bits(0, 10), 1000, Yes)
	}},
	{"74000-groups", func(b *Builder, rows int) {
		mask, _, code := table(b, 0, rows, 0, 1<<17)
		b.Histogram(0, mask, code, 74_000, Yes)
	}},
}

func benchmarkSlabs(rows, count int) (slabs [][]Plane) {
	r := rand.New(rand.NewPCG(9, 9))
	for range count {
		var planes []Plane
		for _, width := range []int{1, 12, 17, 1, 12, 17} {
			planes = append(planes, randomPlane(r, rows, width))
		}
		slabs = append(slabs, planes)
	}
	return slabs
}

// median reports the time of one call in the median batch, which other work on the machine hardly moves.
func median(b *testing.B, batch int, call func()) (ns float64) {
	var times []time.Duration
	for b.Loop() {
		start := time.Now()
		for range batch {
			call()
		}
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	ns = float64(times[len(times)/2]) / float64(batch)
	b.ReportMetric(ns, "ns/op")
	return ns
}

// The time is for one row of a slab. A hot slab is run again and again, and cold ones come from memory.
func BenchmarkRun(b *testing.B) {
	for _, rows := range []int{27, 91, 692} {
		all := benchmarkSlabs(rows, 60_000/rows)
		for _, bench := range benchmarks {
			builder := NewBuilder()
			bench.build(builder, rows)
			c := builder.Build()
			for _, k := range Available() {
				for i, slabs := range [][][]Plane{all[:1], all} {
					b.Run(fmt.Sprintf("%s/%d/%s/%s", bench.name, rows, k, []string{"hot", "cold"}[i]), func(b *testing.B) {
						m, totals, runs := NewMachine(k), new(Totals), 0
						batch := 1
						if c.totals[0].sorts {
							batch += 2 * sorterFor(c.totals[0]).dataRows() / rows
						}
						ns := median(b, batch, func() {
							m.Expect(slabs[(runs+1)%len(slabs)])
							if err := m.Run(c, slabs[runs%len(slabs)], totals); err != nil {
								b.Fatal(err)
							}
							runs++
						})
						b.ReportMetric(ns/float64(rows), "ns/op")
						b.ReportMetric(float64(c.Gates)/float64(rows), "gates/op")
						b.ReportMetric(ns/float64(c.Gates), "ns/gate")
					})
				}
			}
		}
	}
}

func BenchmarkBuild(b *testing.B) {
	for _, bench := range benchmarks {
		b.Run(bench.name, func(b *testing.B) {
			b.ReportAllocs()
			median(b, 1, func() {
				builder := NewBuilder()
				bench.build(builder, 91)
				builder.Build()
			})
		})
	}
	b.Run("plan-of-3000-codes", func(b *testing.B) {
		spans := scatter(1, 3000)[0].spans
		median(b, 1, func() {
			builder := NewBuilder()
			builder.Count(0, builder.Look(NewLookup(spans, 1), builder.Input(0, 1, 17)), Yes)
			builder.Build()
		})
	})
}

// BenchmarkConceptSets gives the time for one row of a slab. The IDs are from all 31 bits, or from 400,000 neighbours as SNOMED's are.
func BenchmarkConceptSets(b *testing.B) {
	const rows, width = 200, 31
	r := rand.New(rand.NewPCG(7, 7))
	planes := []Plane{randomPlane(r, rows, width)}
	for _, among := range []uint64{1<<width - 4_000_000, 400_000} {
		for _, size := range [][2]int{{1, 64}, {1, 5000}, {40, 64}, {40, 1000}} {
			builder := NewBuilder()
			for set := range size[0] {
				var spans []Span
				for id, gap := uint64(4_000_000), 2*among/uint64(size[1]); len(spans) < size[1]; {
					id += 1 + r.Uint64N(gap)
					spans = append(spans, Span{id, id, 1})
				}
				builder.Count(set, builder.Any(builder.Look(NewLookup(spans, 1), builder.Input(0, rows, width))), Yes)
			}
			c := builder.Build()
			for _, k := range Available() {
				b.Run(fmt.Sprintf("%d-sets-of-%d-among-%d/%s", size[0], size[1], among, k), func(b *testing.B) {
					m, totals := NewMachine(k), new(Totals)
					b.ReportMetric(median(b, 1, func() { _ = m.Run(c, planes, totals) })/rows, "ns/op")
					b.ReportMetric(float64(c.Gates)/rows, "gates")
				})
			}
		}
	}
}
