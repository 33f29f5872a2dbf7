package planes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// steady returns a pacer that never stops.
func steady() *Pacer {
	p := new(Pacer)
	p.Restart(func() bool { return true })
	return p
}

func TestAllOfSomeMemoryIsCleared(t *testing.T) {
	for _, length := range []int{0, 1, clearedBytes / 8, clearedBytes/8 + 1, 100_001} {
		words := Uncleared[uint64](length)
		if start := uintptr(unsafe.Pointer(unsafe.SliceData(words))); start%8 != 0 || SpoilsStale && slices.Contains(words, 0) {
			t.Errorf("%d words at %#x are not aligned, or not spoilt", length, start)
		}
		if !slices.Equal(Fresh[uint64](steady(), length), make([]uint64, length)) {
			t.Errorf("%d words are not all zeros", length)
		}
	}
}

func TestLongCodeDoesTheSameInShortParts(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		const spare = 300
		var code []instruction
		for range 3 * partInstructions {
			if code = append(code, instruction(random.IntN(spare<<opcodeBits))); code[len(code)-1].opcode() == opChoose {
				code = append(code, instruction(random.IntN(spare)<<opcodeBits|random.IntN(4)))
			}
		}
		code = slices.Insert(code, 0, opLoad)
		want := randomVectors(random, spare+1)
		var got []*vector
		for _, v := range want {
			got = append(got, new(*v))
		}
		k.execute(code, want, nil)
		for _, part := range cut(code, spare) {
			if k.execute(part, got, nil); len(part) > partInstructions+2 {
				return false
			}
		}
		return slices.EqualFunc(got[:spare], want[:spare], func(a, b *vector) bool { return *a == *b })
	})
}

// delaying counts the calls of BeforeLongStep.
type delaying struct {
	samePlanes
	delays *int
}

func (d delaying) BeforeLongStep() { *d.delays++ }

func TestAScanCompilesAmongItsRowsOnlyIfItIsHugeAndAfterADelay(t *testing.T) {
	table := scantest.TableOf(100)
	var periods []*Period
	for _, patients := range []uint32{8, 16, 8, 32} {
		periods = append(periods, &Period{Shape: ShapeOf(table), Orders: ShapeOf(table).Orders(), Days: day.Range{}, DayStarts: []uint32{0, 3}, Patients: patients})
	}
	for _, isHuge := range []bool{false, true} {
		checked := must(scan.Check(table, &scan.Scan{Measures: []scan.Measure{{Kind: scan.Distinct}}}))
		scanner, partial, compilations := NewScanner(checked), checked.NewPartial(), 0
		hasBegun, delays := false, 0
		scanner.compile = func(l layout) (*Program, error) {
			if hasBegun && delays <= compilations {
				t.Error("it compiled with no delay since the last rows")
			}
			program := must(scanner.compileScan(l))
			if compilations++; isHuge {
				program.keptBytes += mostKeptBytes
			}
			return program, nil
		}
		for _, p := range periods {
			must(0, scanner.Prepare(p, samePlanes{p, []uint32{5, 6, 7}}))
		}
		compilations, hasBegun = 0, true
		pass := scanner.Start(partial, 32, func() bool { return true })
		for _, p := range periods {
			must(0, pass.Add(p, delaying{samePlanes{p, []uint32{5, 6, 7}}, &delays}))
		}
		must(0, pass.Finish())
		if counted := partial.Cells(0)[0].Low; counted != 3 || delays != compilations || (compilations > 0) != isHuge || (len(scanner.kept) == 1) != isHuge {
			t.Errorf("huge: %t; it counted %d, compiled %d times and kept %d programs", isHuge, counted, compilations, len(scanner.kept))
		}
	}
}
