package column

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPatientSetsCountEachPairOnce(t *testing.T) {
	for _, groups := range []int{1, partMask, partMask + 1, 3000} {
		random := rand.New(rand.NewPCG(uint64(groups), 3))
		sets := [2]*patientSet{newPatientSet(groups), newPatientSet(groups)}
		want, seen := make([]Cell, groups), map[[2]uint64]bool{}
		for row := range 400_000 {
			// Patients come back, one is 0, and some differ only in their top bits.
			patient, group := random.Uint64N(20_000)|random.Uint64N(2)<<63, random.Uint32N(uint32(groups+1))>>random.IntN(12)
			sets[row%2].add(binary.LittleEndian.AppendUint64(nil, patient), []uint32{group})
			if pair := [2]uint64{patient, uint64(group)}; !seen[pair] && int(group) < groups {
				seen[pair] = true
				want[group].Low++
			}
		}
		sets[0].merge(sets[1])
		got := make([]Cell, groups)
		if sets[0].count(got); !slices.Equal(got, want) {
			t.Errorf("%d groups are miscounted", groups)
		}
	}
}

func TestPatientSetsDoNotGrowWithRepeats(t *testing.T) {
	const patients = 50_000
	var stored []byte
	for patient := range uint64(patients) {
		stored = binary.LittleEndian.AppendUint64(stored, patient)
	}
	set, room := newPatientSet(1), 0
	for range 100 {
		set.add(stored, make([]uint32, patients))
	}
	for _, part := range set.parts {
		room += cap(part)
	}
	if room > 2*partGrowth*patients {
		t.Errorf("%d patients take %d words", patients, room)
	}
}
