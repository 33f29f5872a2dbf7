package circuit

import (
	"errors"
	"math/rand/v2"
	"testing"
)

func randomSpans(r *rand.Rand, count int, limit uint64, width int) (spans []Span) {
	gap := max(1, 2*limit/uint64(count))
	for first := r.Uint64N(gap); first <= limit+3; {
		last := first + []uint64{0, 0, 1, r.Uint64N(gap)}[r.IntN(4)]
		spans = append(spans, Span{first, last, r.Uint64N(1 << width)})
		first = last + 1 + []uint64{0, r.Uint64N(gap), r.Uint64N(gap)}[r.IntN(3)]
	}
	return spans
}

func lookUp(spans []Span, n uint64) uint64 {
	for _, s := range spans {
		if s.First <= n && n <= s.Last {
			return s.Value
		}
	}
	return 0
}

func TestLookupsOfEveryNumber(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, width := range []int{7, 10, 13, 17, 31, 40, 62, 64} {
		for _, count := range []int{14, 100, 3000} {
			spans := randomSpans(r, count, 1<<min(width, 62), 3)
			if width == 64 {
				spans = append(spans, Span{1<<64 - 5, 1<<64 - 1, 5})
			}
			var numbers []uint64
			for _, s := range spans {
				numbers = append(numbers, s.First-1, s.First, s.First+r.Uint64N(s.Last-s.First+1), s.Last, s.Last+1)
			}
			rows := len(numbers)/Lanes + 1
			planes := []Plane{randomPlane(r, rows, width), NewPlane(rows, 3)}
			for i, n := range numbers {
				planes[0].Set(i%Lanes, i/Lanes, n)
			}
			b := NewBuilder()
			b.Output(1, b.Look(NewLookup(spans, 3), b.Input(0, rows, width)))
			c := b.Build()
			for _, k := range Available() {
				if err := NewMachine(k).Run(c, planes, nil); err != nil {
					t.Fatal(err)
				}
				for i := range rows * Lanes {
					n := planes[0].Get(i%Lanes, i/Lanes)
					if got, want := planes[1].Get(i%Lanes, i/Lanes), lookUp(spans, n); got != want {
						t.Fatalf("%s, %d spans of %d bits: %d gives %d, and should give %d", k, count, width, n, got, want)
					}
				}
			}
		}
	}
}

func TestAHugeLookupIsRefusedBeforeItIsPlanned(t *testing.T) {
	r := rand.New(rand.NewPCG(10, 10))
	for _, c := range []struct {
		bits, width int
		want        error
	}{{17, 6, nil}, {44, 56, ErrTooLarge}} {
		l := NewLookup(randomSpans(r, 30_000, 1<<c.bits, c.width), c.width)
		_, err := Record(1<<19, func(b *Builder) error {
			b.Count(0, b.Look(l, b.Input(0, 9, c.bits)), Yes)
			return nil
		})
		if !errors.Is(err, c.want) || (len(l.programs) > 0) != (err == nil) {
			t.Errorf("%d bits to %d: %v, with %d programs", c.bits, c.width, err, len(l.programs))
		}
	}
}
