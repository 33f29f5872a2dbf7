package column

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPatientSetsCountEachPairOnce(t *testing.T) {
	for _, groups := range []int{1, parts / 2, parts/2 + 1, 30_000} {
		random := rand.New(rand.NewPCG(uint64(groups), 3))
		sets := [2]*patientSet{{groups: groups}, {groups: groups}}
		want, seen := make([]Cell, groups), map[[2]uint64]bool{}
		for row := range 3 * batchEntries {
			// Patients come back, one is 0, and some differ only in their top bits.
			patient, group := random.Uint64N(20_000)|random.Uint64N(2)<<63, random.Uint32N(uint32(groups))>>random.IntN(12)
			counts := random.Uint32N(8) / 7
			sets[row%2].add(binary.LittleEndian.AppendUint64(nil, patient), []uint32{group<<1 | counts})
			if pair := [2]uint64{patient, uint64(group)}; !seen[pair] && counts == 1 {
				seen[pair] = true
				want[group].Low++
			}
		}
		received, r := &patientSet{groups: groups}, &reader{rest: sets[1].append(nil)}
		received.read(r)
		sets[0].merge(received)
		got := make([]Cell, groups)
		if sets[0].count(got); r.failed || !slices.Equal(got, want) {
			t.Errorf("%d groups are miscounted", groups)
		}
	}
}

// Entries in the same places mean the same probes and moves when they are counted.
func TestNeitherFiltersNorKeysMoveAPatient(t *testing.T) {
	s := tableOf(100, 100)
	block := mustBlock(s, randomRows(s, 10_000))
	var sizes []int
	var places [][]uint64
	for _, last := range []uint32{0, 1, 50, 100} {
		key := Key{Groups: 2, Cases: []Case{{In(1, Span{0, last}), 1}, {In(1, Span{0, 90}), 0}}}
		program := must(Compile(s, &Scan{Where: In(0, Span{0, last}), Keys: []Key{key}, Measures: append(moments(1), Measure{Kind: Distinct})}))
		program.dither = func(limit int) int { return limit / 2 }
		partial := program.NewPartial()
		program.Add(partial, 0, block)
		sizes = append(sizes, len(must(partial.MarshalBinary())))
		patients := make([]uint64, block.Len())
		for at := range patients {
			patients[at], _ = partial.patients[len(partial.patients)-1].batches[0].entry(at)
		}
		places = append(places, patients)
	}
	if len(slices.Compact(slices.Clone(sizes))) != 1 || len(slices.CompactFunc(places, slices.Equal)) != 1 {
		t.Errorf("the entries moved, or the sizes %v differ", sizes)
	}
}

func TestPortionsAddUpToTheWhole(t *testing.T) {
	s := tableOf(5, 100)
	block := mustBlock(s, randomRows(s, 10_000))
	run := func(portion Portion) *Partial {
		program := must(Compile(s, &Scan{Keys: []Key{{Groups: 5}}, Measures: append(moments(1), Measure{Kind: Distinct}), Portion: portion}))
		partial := program.NewPartial()
		program.Add(partial, 0, block)
		program.Add(partial, 0, block)
		return partial
	}
	whole, sum := run(Portion{}), run(Portion{0, 2, 1})
	if part, all := len(must(sum.MarshalBinary())), len(must(whole.MarshalBinary())); 2*part > all {
		t.Errorf("a third of the patients take %d of %d bytes", part, all)
	}
	countPatients := func(partial *Partial) {
		newCounter := partial.PatientCounters()
		counters := []*PatientCounter{newCounter(), newCounter()}
		for part := range PatientParts {
			counters[part%len(counters)].Count(part)
		}
		partial.KeepCounts(counters)
	}
	countPatients(sum)
	for _, other := range []*Partial{run(Portion{1, 2, 1}), run(Portion{2, 2, 1})} {
		countPatients(other)
		sum.Merge(other)
	}
	for m := range whole.cells {
		if !slices.Equal(sum.Cells(m), whole.Cells(m)) {
			t.Errorf("measure %d: got %v, want %v", m, sum.Cells(m), whole.Cells(m))
		}
	}
}
