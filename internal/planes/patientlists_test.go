package planes

import (
	"math/rand/v2"
	"testing"

	"ration/internal/scan"
)

func TestPatientListsKeepTheLastGroupsApartFromThePatients(t *testing.T) {
	const groups, patients = scan.MaxCells/2 + 4, 1000
	chosen, random := []int32{0, 3, scan.MaxCells / 2, groups - 1}, rand.New(rand.NewPCG(1, 2))
	lists, seen, want := newPatientLists(groups, patients, steady()), map[[2]uint32]bool{}, make([]uint64, len(chosen))
	for range 5 * patients {
		patient, lane := random.Uint32N(patients), random.Uint32N(2*uint32(len(chosen)))
		lists.add([]uint32{patient}, []uint32{lane}, chosen, 0)
		if pair := [2]uint32{patient, lane}; !seen[pair] {
			seen[pair], want[lane>>1] = true, want[lane>>1]+uint64(lane&1)
		}
	}
	cells := make([]scan.Cell, groups)
	lists.finish(cells)
	for i, group := range chosen {
		if cells[group].Low != want[i] {
			t.Errorf("group %d has %d patients, want %d", group, cells[group].Low, want[i])
		}
	}
}
