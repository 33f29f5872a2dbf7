package bucket

import (
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestAReclaimFreesOnlyItsOwnDaysAndOnlyOfPatientsWithNoRowInAnyTable(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 1)
	visits, labs := dataset.Tables[0], dataset.Tables[1]
	s := Empty(allHashes)
	for _, load := range []Load{
		loadOf(visits, Append, files, visitsOf(2, 1, 2, 3), visitsOf(3, 4)),
		loadOf(labs, Append, files, visitsOf(2, 2)),
		loadOf(visits, ReplaceAll, files, visitsOf(2, 3), visitsOf(3)),
	} {
		s = must(s.Apply(load, files))
	}
	reclaim := Load{Kind: Reclaim, Days: day.Range{First: 1, Last: 2}, Revisions: []*schema.Dataset{dataset}}
	for _, after := range []*State{must(s.Apply(reclaim, files)), restarted(must(restarted(s, files).Apply(reclaim, files)), files)} {
		for patient, want := range map[uint64]int64{1: 1, 2: 0, 3: 0, 4: 0} {
			if _, tallies := try(t, after, loadOf(visits, Append, files, visitsOf(5, patient)), files); tallies[0].Stored != want {
				t.Errorf("patient %d then keeps %d rows", patient, tallies[0].Stored)
			}
		}
	}
}
