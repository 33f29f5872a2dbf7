package bucket

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// Three sources send some of the same patients. Each keeps all of its own rows, and the table shows one of each patient's.
func TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne(t *testing.T) {
	t.Parallel()
	type owner struct {
		patient uint64
		source  uint32
	}
	dataset, random := newDataset(24, 3), rand.New(rand.NewPCG(1, 2))
	table := dataset.Tables[0]
	table.Day, table.Unit.RowsPerDay = schema.Day{}, 1
	s, files, sent, shown := Empty(allHashes), newFiles(), map[owner]uint32{}, map[uint64]uint32{}
	for step := range 400 {
		kind, source := []Kind{Replace, Replace, Correct, Correct, Delete, Delete, ReplaceAll}[random.IntN(7)], 1+random.Uint32N(3)
		if step%100 == 0 && step > 0 { // the next loads have another patient in this one's place
			erased := hashOf(step/100 - 1)
			s = must(s.Erase([]*schema.Dataset{dataset}, []uint64{erased}, uint64(step), files))
			maps.DeleteFunc(sent, func(o owner, _ uint32) bool { return o.patient == erased })
		}
		var patients []uint64
		for _, number := range random.Perm(8)[:random.IntN(8)] {
			patients = append(patients, hashOf(step/100+number))
		}
		rows, removed, spares := visitsOf(Undated, patients...), 0, Rules(step%2)*SparesReserves
		if rows.Keys = patients; kind == ReplaceAll {
			source = 0
		}
		maps.DeleteFunc(sent, func(o owner, _ uint32) bool {
			isListed := slices.Contains(patients, o.patient)
			goes := o.source == source && (kind == Replace) != isListed && kind != Correct
			if kind == ReplaceAll {
				goes = spares == 0 || shown[o.patient] == o.source
			}
			if hasSuccessor := kind == ReplaceAll && isListed && shown[o.patient] == o.source; goes && !hasSuccessor {
				removed++
			}
			return goes
		})
		for i := 0; i < len(patients) && kind != Delete; i++ {
			rows.Codes[0][i] = random.Uint32N(2)
			sent[owner{patients[i], source}] = rows.Codes[0][i] + 1
		}
		maps.DeleteFunc(shown, func(patient uint64, source uint32) bool { return sent[owner{patient, source}] == 0 })
		for source := range uint32(4) {
			for o := range sent {
				if _, has := shown[o.patient]; !has && o.source == source {
					shown[o.patient] = source
				}
			}
		}

		load := loadOf(table, kind, files, rows)
		load.Source, load.Rules = source, UsualRules|KeepsApart|spares
		tried, tallies := try(t, s, load, files)
		s = restarted(must(s.Apply(load, files)), files)
		got := storedRows(s, files, day.UndatedRange)
		isWrong := func(r twinRow) bool {
			return shown[r.patient] != r.source || sent[owner{r.patient, r.source}] != r.values[0]
		}
		if len(got) != len(shown) || slices.ContainsFunc(got, isWrong) || s.Rows() != int64(len(sent)) || tried.Rows() != s.Rows() || tallies[0].Removed != removed {
			t.Fatalf("step %d, of kind %d: the table has %d rows and shows %v after %+v; want those of %v among %v", step, kind, s.Rows(), got, tallies[0], shown, sent)
		}
	}
}
