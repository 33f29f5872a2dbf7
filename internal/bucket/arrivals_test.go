package bucket

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// mergeOf returns the load that merges one patient of a State into another, and the rows that it moves.
func mergeOf(s *State, dataset *schema.Dataset, from, into uint64, days day.Range, files Files, rules Rules) (Load, Transfer) {
	found, rows, sent := must(s.LookUp(dataset, Lookup{Leaving: []uint64{from}, ForMerge: true, WithDays: rules&CarriesHistory != 0, MostBytes: 1 << 20}, files)), Transfer{}, Transfer{}
	if err := sent.UnmarshalBinary(must(found.Rows.MarshalBinary())); err != nil {
		panic(err)
	}
	rows.Take(sent, func(uint64) (uint64, bool) { return into, true })
	parcel := Parcel{must(files.Write(EncodeErasure([]uint64{from}, rows, allHashes, [saltBytes]byte{}))), days}
	return Load{
		Table: dataset.Tables[0], Days: days, Kind: Erase, Rules: rules, Seed: Seed{byte(from)}, Stamp: from, Parcels: []Parcel{parcel}, Revisions: []*schema.Dataset{dataset},
	}, rows
}

func (h *history) mergeIDs() error {
	first := h.random.IntN(6)
	from, into := hashOf(first), hashOf((first+1+h.random.IntN(6))%7)
	rules := []Rules{Merges, Merges | CarriesHistory, Merges | CarriesHistory}[h.random.IntN(3)] // stored merges of 0.6.0 have only the first
	load, rows := mergeOf(h.hurried, h.dataset, from, into, day.Range{First: *h.twin.begins, Last: h.days.Last}, h.files, rules)
	leaving, staying := divide(h.twin.rows, func(r twinRow) bool { return r.patient == from })
	h.twin.rows, h.twin.erased = staying, append(h.twin.erased, from)
	delete(h.census, from)

	if load.follows(CarriesHistory) && h.calm.hashes.Contains(into) && !slices.Contains(h.twin.erased, into) && h.twin.mistake != "a merge leaves the old ID's days behind" {
		h.twin.carryDays(h.dataset.Tables[0].Unit, from, into, leaving)
	}

	next, tallies, err := h.calm.Try(load, h.files)
	if err != nil {
		return err
	}
	h.calm, h.hurried = next, must(h.hurried.Apply(load, h.files))
	moved := 0
	for _, table := range h.dataset.Tables {
		var sent []twinRow
		for of := load.Days.First; of <= load.Days.Last; of++ {
			sent = append(sent, twinRowsOf(table.Position, rows[tableDay{table.Position, of}], h.twin.mistake == "moved rows lose their source")...)
		}
		if moved += len(sent); !h.calm.hashes.Contains(into) {
			sent = nil
		}
		appended, before := Load{Table: table, Days: load.Days, Kind: AppendRepeats, Rules: UsualRules}, len(h.twin.rows)
		if h.twin.mistake == "a merge passes the limits" {
			h.twin.rows = append(h.twin.rows, sent...)
		} else {
			h.twin, _ = h.twin.apply(appended, sent)
		}
		if got := tallies[table.Position]; int(got.Stored) != len(h.twin.rows)-before {
			return fmt.Errorf("a merge stores %d rows, and the twin %d", got.Stored, len(h.twin.rows)-before)
		}
	}
	if moved != len(leaving) {
		return fmt.Errorf("%d rows move, and the twin has %d", moved, len(leaving))
	}
	return nil
}

func twinRowsOf(table int, rows DayRows, losesSource bool) (all []twinRow) {
	for i, patient := range rows.Patients {
		r := twinRow{table: table, day: rows.Day, patient: patient, key: at(rows.Keys, i)}
		for c := range r.values {
			r.values[c] = at(at(rows.Codes, c), i)
		}
		if !losesSource {
			r.source = at(rows.sources, i)
		}
		all = append(all, r)
	}
	return all
}

func TestAMergeIsAStepOfTheCounterWhoeverHasRows(t *testing.T) {
	t.Parallel()
	c := newClinic()
	before := c.after(Empty(allHashes), c.load(1, 0, 2, 5), c.load(2, 40, 41, 1))
	for _, from := range []uint64{hashOf(0), hashOf(99)} {
		load, _ := mergeOf(before, c.dataset, from, hashOf(50), clinicDays, c.files, Merges|CarriesHistory)
		after := c.after(before, load)
		if steps := countedBy(after).Steps; steps != countedBy(before).Steps+1 {
			t.Errorf("the counter has taken %d steps", steps)
		}
		for key, part := range after.parts {
			if before.parts[key] == nil || must(before.Merge(c.files)).HasFileOf(part) {
				t.Errorf("the segment %v is new, or is not written again", key)
			}
		}
	}
}

func TestAMergeThatCannotBeAppliedLosesItsDaysAndTheirRecord(t *testing.T) {
	t.Parallel()
	c := newClinic()
	before := restarted(c.after(Empty(allHashes), c.load(1, 0, 2, 5), c.load(2, 40, 41, 1)), c.files)
	load, _ := mergeOf(before, c.dataset, hashOf(0), hashOf(50), clinicDays, c.files, Merges|CarriesHistory)
	loaded := []day.Range{{First: 0, Last: 2}, {First: 40, Last: 41}}
	for _, lost := range []Name{load.Parcels[0].Name, before.parts[partKey{0, 0}].file.name} {
		left := must(before.Lose(c.dataset, loaded, []Load{load}, func(name Name) bool { return name == lost }, c.files))
		if got := fmt.Sprint(rangesOf(left.unrecorded)); got != fmt.Sprint(loaded) || left.Rows() != 0 || left.census != nil {
			t.Errorf("%d rows are left, and the unrecorded days are %s", left.Rows(), got)
		}
		if _, err := left.LookUp(c.dataset, Lookup{ForMerge: true}, c.files); !errors.Is(err, ErrLostDays) {
			t.Errorf("a further merge got %v", err)
		}
	}
}

func TestALookupStopsAtItsLimitOnRows(t *testing.T) {
	t.Parallel()
	c := newClinic()
	s := c.after(Empty(allHashes), c.load(1, 0, 9, 5))
	for mostBytes, areTooMany := range map[int]bool{279: true, 280: false} {
		if found := must(s.LookUp(c.dataset, Lookup{Leaving: []uint64{hashOf(0)}, ForMerge: true, MostBytes: mostBytes}, c.files)); found.HasTooManyRows != areTooMany {
			t.Errorf("with %d bytes it found %+v", mostBytes, found)
		}
	}
}

func TestARenumberedPatientKeepsEveryRowAndGetsNoDayBack(t *testing.T) {
	t.Parallel()
	dataset, year := newDataset(24, 3), day.Range{First: 0, Last: 364}
	for n := range 20 {
		files, from, into := newFiles(), hashOf(n), hashOf(n+100)
		every := func(first day.Day, patient uint64) Load {
			var rows []DayRows
			for of := first; of <= year.Last; of += 2 {
				rows = append(rows, visitsOf(of, patient))
			}
			return withParcel(Load{Table: dataset.Tables[0], Kind: Replace, Days: year}, files, year, rows...)
		}
		renumbered := func(s *State) *State {
			merge, _ := mergeOf(s, dataset, from, into, year, files, Merges|CarriesHistory)
			return restarted(must(s.Apply(merge, files)), files)
		}
		full := must(Empty(allHashes).Apply(every(0, from), files))
		if rows := renumbered(full).Rows(); rows != full.Rows() {
			t.Errorf("%d of %d rows are left", rows, full.Rows())
		}
		emptied := renumbered(must(full.Apply(every(year.Last+1, from), files)))
		if rows := must(emptied.Apply(every(1, into), files)).Rows(); rows > 1 {
			t.Errorf("%d further days are kept", rows)
		}
		if rows := must(emptied.Apply(every(0, into), files)).Rows(); rows < full.Rows() {
			t.Errorf("%d of %d rows come back", rows, full.Rows())
		}
	}
}
