package bucket

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/segment"
)

// No schema allows so many rows. Comparing each with each would take hours, and so outlast any run of the tests.
func TestCorrectingACrowdedDayComparesFewPairs(t *testing.T) {
	const count = 1 << 18
	for _, hasKeys := range []bool{false, true} {
		table := *newDataset(0, 0).Tables[0]
		table.Unit.RowsPerDay, table.Columns = count, table.Columns[:1]
		rowsFrom := func(first int) (all []row) {
			rows := &segment.Rows{Patients: make([]uint32, count), Values: make([][]uint32, 1)}
			for i := range count {
				if rows.Values[0] = append(rows.Values[0], uint32(first+i)); hasKeys {
					rows.Keys = append(rows.Keys, hashOf(first+i))
				}
				all = append(all, row{rows: rows, position: int32(i)})
			}
			return all
		}
		c := newChooser(Load{Table: &table, Kind: ReplaceAll, Rules: UsualRules}, nil)
		c.leaving, c.rivals, c.departed = rowsFrom(1), rowsFrom(1+count), newDepartures()
		var tally Tally
		winners := c.fillPlaces(1, 0, c.load.Table.Unit.RowsPerDay, &tally)
		if len(winners) != count || hasKeys && tally.Removed != count || !hasKeys && (tally.Changed != count || tally.Unlike != count) {
			t.Errorf("with keys %t: %d are stored, %d removed, %d changed and %d unlike", hasKeys, len(winners), tally.Removed, tally.Changed, tally.Unlike)
		}
	}
}

func TestPairingByKeyAgreesWithComparingAllPairs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someRows := func() (all []row) {
		rows := new(segment.Rows)
		for i := range random.Int32N(20) {
			rows.Keys = append(rows.Keys, random.Uint64N(6))
			all = append(all, row{rows: rows, position: i, paired: random.IntN(4) == 0})
		}
		return all
	}
	passes := func(sent row) bool { return sent.position%3 > 0 }
	for range 1000 {
		c, sent := &chooser{leaving: someRows()}, someRows()
		wantLeaving, wantSent := slices.Clone(c.leaving), slices.Clone(sent)
		pairWhere(wantLeaving, wantSent, func(stored, sent row) bool { return stored.key() != 0 && stored.key() == sent.key() && passes(sent) })
		if c.pairByKey(sent, passes); !slices.Equal(c.leaving, wantLeaving) || !slices.Equal(sent, wantSent) {
			t.Fatalf("got %v and %v, want %v and %v", c.leaving, sent, wantLeaving, wantSent)
		}
	}
}
