package bucket

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/format"
	"ration/internal/privacy"
	"ration/internal/schema"
)

func patientsFrom(first, count int) (patients []uint64) {
	for i := range count {
		patients = append(patients, hashOf(first+i))
	}
	return patients
}

func storedByDay(tallies []Tally) (stored []int64) {
	for _, tally := range tallies {
		stored = append(stored, tally.Stored)
	}
	return stored
}

func TestAppendReadsAsMuchAfterTenYearsAsAfterOne(t *testing.T) {
	t.Parallel()
	table := newDataset(100, 8).Tables[0]
	cost := func(runs int) (read, written int) {
		files, last := newFiles(), day.Day(runs*day.RunDays-1)
		var rows []DayRows
		for run := range day.Run(runs) {
			rows = append(rows, visitsOf(run.Days().Last, patientsFrom(0, 100)...))
		}
		s := restarted(must(Empty(allHashes).Apply(loadOf(table, ReplaceAll, files, rows...), files)), files)
		files.readBytes, files.writtenBytes = 0, 0
		for source := range 50 {
			s = must(s.Apply(loadOf(table, Append, files, visitsOf(last, hashOf(100+source)), visitsOf(last+1, hashOf(source))), files))
		}
		if files.writtenBytes > 0 {
			t.Error("a small load wrote files before a merge")
		}
		manifestOf(s, files)
		return files.readBytes, files.writtenBytes
	}
	youngRead, youngWritten := cost(13)
	if read, written := cost(130); read != youngRead || written != youngWritten {
		t.Errorf("a night read %d bytes and wrote %d after one year, but %d and %d after ten", youngRead, youngWritten, read, written)
	}
}

func TestReplacingAWholeRunNeedsNoSegment(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(24, 3).Tables[0]
	s := restarted(must(Empty(allHashes).Apply(loadOf(table, ReplaceAll, files, visitsOf(1, 7), visitsOf(2, 8)), files)), files)
	file, _ := must(s.Segments(0, day.Range{Last: 2}))[0].File()
	delete(files.files, file.Name)
	if _, err := s.Apply(loadOf(table, ReplaceAll, files, visitsOf(1, 9)), files); err == nil {
		t.Error("a load went on without the rows of a day that it doesn't replace")
	}
	whole := loadOf(table, ReplaceAll, files, visitsOf(1, 9), visitsOf(2))
	if _, tallies := try(t, s, whole, files); !tallies[0].Unread || tallies[0].Stored != 1 {
		t.Errorf("the trial says %+v", tallies)
	}
	if rows := storedRows(restarted(must(s.Apply(whole, files)), files), files, whole.Days); !slices.Equal(rows, []twinRow{{day: 1, patient: 9, values: [3]uint32{1, 1}}}) {
		t.Errorf("the mended days hold %v", rows)
	}
}

func TestAdoptDropsNothingAndKeepsTheRecord(t *testing.T) {
	t.Parallel()
	const stored, former, doubted, stranger = 10, 11, 12, 13
	files, table := newFiles(), newDataset(2, 2).Tables[0]
	blocks := []DayRows{visitsOf(1, stored), visitsOf(2, stored), visitsOf(3, stored), visitsOf(4)}
	blocks[0].Former, blocks[1].Doubted, blocks[3].Doubted = []uint64{former}, []uint64{column.Nobody, doubted}, []uint64{column.Everybody}
	whole := must(Empty(allHashes).Apply(loadOf(table, Adopt, files, blocks...), files))
	s, _, err := splitAt(whole, newDataset(2, 2), 100, files)
	if err != nil || s.Rows() != 3 || s.Patients() != 3 {
		t.Fatalf("%d rows of %d patients were adopted: %v", s.Rows(), s.Patients(), err)
	}
	for _, c := range []struct {
		patient uint64
		want    []int64
	}{{stored, []int64{1, 1, 0, 0, 0}}, {former, []int64{1, 0, 0, 0, 0}}, {doubted, []int64{0, 1, 0, 0, 0}}, {stranger, []int64{1, 0, 0, 0, 0}}} {
		_, tallies := try(t, restarted(s, files), loadOf(table, AppendRepeats, files, visitsOf(1, c.patient), visitsOf(2, c.patient), visitsOf(5, c.patient)), files)
		if got := storedByDay(tallies); !slices.Equal(got, c.want) {
			t.Errorf("patient %d keeps %v, not %v", c.patient, got, c.want)
		}
	}
}

func TestTallySaysWhatAStewardMustDecide(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(0, 0).Tables[1]
	table.Columns[0].Source, table.Columns[1].YearsBetween = "patients.sex", []string{"patients.birth", "discharge"}
	rows := func(keys []uint64, sex, age uint32, patients ...uint64) DayRows {
		one := visitsOf(0, patients...)
		one.Keys, one.Codes = keys, [][]uint32{slices.Repeat([]uint32{sex}, len(patients)), slices.Repeat([]uint32{age}, len(patients))}
		return one
	}
	first := loadOf(table, Replace, files, rows([]uint64{0, 5}, 0, 0, 1, 2))
	first.Source = 4
	s := must(Empty(allHashes).Apply(first, files))
	source := first.Source
	tallyOf := func(kind Kind, sent DayRows) Tally {
		load := loadOf(table, kind, files, sent)
		load.Source = source
		_, tallies := try(t, s, load, files)
		return tallies[0]
	}
	if got := tallyOf(Append, rows([]uint64{0, 5}, 1, 0, 1, 2)); got.Repeated != 2 || got.Repeats != 1 || got.Stored != 0 || !slices.Equal(got.Sums, []float32{2}) {
		t.Errorf("the same rows with another patient file: %+v", got)
	}
	if got := tallyOf(Append, rows([]uint64{0, 5, 6}, 0, 1, 1, 2, 2)); got.Unsure != 2 {
		t.Errorf("rows with a corrected age: %+v", got)
	}
	if got := tallyOf(ReplaceAll, rows(nil, 0, 1, 1)); got.Changed != 1 || got.Removed != 1 || !maps.Equal(got.GoneBySource, map[uint32]int{4: 2}) {
		t.Errorf("a file that lacks another source's rows: %+v", got)
	}
	if got := tallyOf(Correct, rows([]uint64{5}, 0, 0, 2)); got.Displaced != 1 || got.Stored != 1 || got.Changed != 0 {
		t.Errorf("a correction that changes nothing: %+v", got)
	}
	source = 0
	if got := tallyOf(Correct, rows([]uint64{5}, 0, 1, 2)); got.Unsure != 1 {
		t.Errorf("a correction that forgot its source: %+v", got)
	}
	if got := tallyOf(AppendRepeats, rows(nil, 0, 0, 3, 1, 1, 1, 3)); got.Dropped != 1 || !got.BeyondRows.Has(3) {
		t.Errorf("one row too many: %+v", got)
	}
}

func TestARareRowIsAsLikelyToBeKeptAsACommonOne(t *testing.T) {
	t.Parallel()
	const patients, rowsEach = 8000, 8
	files, table := newFiles(), newDataset(0, 0).Tables[0]
	sent := visitsOf(0, slices.Repeat(patientsFrom(0, patients), rowsEach)...)
	copy(sent.Codes[0], slices.Repeat([]uint32{1}, patients))
	s := must(Empty(allHashes).Apply(loadOf(table, Append, files, sent), files))
	rare, _ := divide(storedRows(s, files, day.Range{}), func(r twinRow) bool { return r.values[0] == 2 })
	if want := patients * table.Unit.RowsPerDay / rowsEach; len(rare) < want*93/100 || len(rare) > want*107/100 {
		t.Errorf("%d rare rows were kept, not about %d", len(rare), want)
	}
}

func TestNumbersAreDistinctAndOnePatientMovesFewOthers(t *testing.T) {
	t.Parallel()
	number := func(extra int) numbering {
		var n numbering
		for step := range 40 {
			var visitors []visitor
			for _, patient := range slices.Sorted(slices.Values(patientsFrom(step*5000-extra, 8000+extra))) {
				visitors = append(visitors, visitor{patient: patient})
			}
			n = n.assign(visitors, 0, newDraws(privacy.Sizing{DayCap: privacy.One}, Seed{}, allHashes, uint64(step)))
		}
		return n
	}
	plain, neighbour := number(0), number(1)
	var used RowSet
	moved := 0
	for _, one := range plain.list(0, plain.bound()) {
		used.Add(int(one.number))
		if other, _ := neighbour.find(one.patient); other != one.number {
			moved++
		}
	}
	if used.Len() != 203_000 || plain.len() != 203_000 || plain.bound() > 2*203_000 || neighbour.bound() != plain.bound() || moved > 10 {
		t.Errorf("%d patients have %d numbers below %d; one more makes that %d, and moves %d", plain.len(), used.Len(), plain.bound(), neighbour.bound(), moved)
	}
}

func TestAnAreaOpensAtNoFixedCount(t *testing.T) {
	t.Parallel()
	for _, sizing := range []privacy.Sizing{{DayCap: privacy.One}, {DayCap: privacy.One / 1000}} {
		opened := 0
		for seed := range byte(100) {
			n := numbering{}.withRoomFor(0, 0, newDraws(sizing, Seed{seed}, allHashes, 0))
			opened += len(n.withRoomFor((spareScales-1)*sizing.PatientScale(), 0, newDraws(sizing, Seed{seed}, allHashes, 1)).areas) - 1
		}
		if opened < 15 || opened > 45 {
			t.Errorf("under %+v, %d of 100 buckets opened an area a little before it was full, and about 28 should", sizing, opened)
		}
	}
}

func TestBadParcelsAreRefused(t *testing.T) {
	t.Parallel()
	tables, header := newDataset(0, 0).Tables, ParcelHeader{Load: 3, Hashes: Range{5, 9}, Days: day.Range{First: 1, Last: 2}}
	sound := must(EncodeParcel(tables[0], header, []DayRows{visitsOf(1, 5), visitsOf(2, 9)}))
	if got, err := checkParcel(tables[0], sound); err != nil || got != header {
		t.Fatalf("a sound parcel gives %+v, %v", got, err)
	}
	if _, err := checkParcel(tables[1], sound); err == nil {
		t.Error("another table's parcel passed")
	}
	if _, err := checkParcel(tables[0], append([]byte{parcelFormat + 1}, sound[1:]...)); !errors.Is(err, format.ErrNewer) {
		t.Errorf("a later format gives %v", err)
	}
	for name, spoil := range map[string]func(*DayRows){
		"an undeclared code": func(r *DayRows) { r.Codes[0][0] = 3 },
		"a missing column":   func(r *DayRows) { r.Codes = r.Codes[:1] },
		"a day twice":        func(r *DayRows) { r.Day = 1 },
		"another day":        func(r *DayRows) { r.Day = 3 },
		"too many keys":      func(r *DayRows) { r.Keys = []uint64{1, 2} },
	} {
		days := []DayRows{visitsOf(1, 5), visitsOf(2, 9)}
		spoil(&days[1])
		if _, err := checkParcel(tables[0], must(EncodeParcel(tables[0], header, days))); err == nil {
			t.Errorf("a parcel with %s passed", name)
		}
	}
	// Whatever passes must be safe to apply.
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		files, data := newFiles(), slices.Clone(sound[:len(sound)-random.IntN(2)*random.IntN(len(sound))])
		data[random.IntN(len(data))] = byte(random.Uint32())
		if _, err := checkParcel(tables[0], data); err == nil {
			try(t, Empty(allHashes), Load{Table: tables[0], Days: header.Days, Parcels: []Parcel{{must(files.Write(data)), header.Days}}}, files)
		}
	}
}

func TestOnlyAWholeManifestOfAMergedStateIsRead(t *testing.T) {
	t.Parallel()
	files := newFiles()
	s := must(Empty(allHashes).Apply(loadOf(newDataset(24, 3).Tables[0], Append, files, visitsOf(1, 7)), files))
	if _, err := s.Encode(); err == nil {
		t.Error("an unmerged state has a manifest")
	}
	manifest := manifestOf(s, files)
	for length := range manifest {
		if _, err := Decode(manifest[:length]); !errors.Is(err, column.ErrDamaged) {
			t.Fatalf("the first %d bytes give %v", length, err)
		}
	}
	listed := newFiles()
	for _, file := range must(Decode(manifest)).Files() {
		listed.files[file.Name] = files.files[file.Name][:file.SizeBytes]
	}
	if next := must(must(Decode(manifest)).Apply(loadOf(newDataset(24, 3).Tables[0], Append, listed, visitsOf(1, 7, 8)), listed)); next.Rows() != 2 {
		t.Errorf("the listed files alone give %d rows", next.Rows())
	}
}

func TestALateRowDrawsNoNewLayout(t *testing.T) {
	t.Parallel()
	files, s := newFiles(), Empty(allHashes)
	for patient := range byte(2) {
		load := loadOf(newDataset(0, 0).Tables[0], Append, files, visitsOf(1, uint64(patient)))
		load.Seed = Seed{patient + 1}
		s = restarted(must(s.Apply(load, files)), files)
		if built := must(must(s.Segments(0, load.Days))[0].Build(files)); built.Seed != (Seed{1}) {
			t.Errorf("the segment is laid out by the seed %v", built.Seed)
		}
	}
}

func TestATableOfPatientsUsesNoDayAndOutlivesRetiring(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(1, 1)
	s := must(Empty(allHashes).Apply(loadOf(dataset.Tables[1], ReplaceAll, files, visitsOf(Undated, 7, 8)), files))
	s, tallies := try(t, restarted(s, files), loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7)), files)
	s = must(must(s.Retire(dataset, 100, 0, files)).Erase([]*schema.Dataset{dataset}, []uint64{8}, 0, files))
	if rows := storedRows(s, files, day.Range{First: Undated, Last: Undated}); tallies[0].Stored != 1 || s.Rows() != 1 || len(rows) != 1 || rows[0].patient != 7 {
		t.Errorf("%d visits were stored, and %d rows are left, of which %v are undated", tallies[0].Stored, s.Rows(), rows)
	}
}

func TestAVisitThatIsSentAgainAfterAnUpdateIsNotTakenForANewOne(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(0, 0).Tables[0]
	table.Columns[0].Other = new("a")
	first := visitsOf(1, 7, 8)
	first.Codes[0][1] = 1
	s := must(Empty(allHashes).Apply(loadOf(table, Append, files, first), files))
	updated := *table
	updated.Columns = append(slices.Clone(table.Columns), table.Columns[1])
	updated.Columns[0].Values = []string{"a", "b", "c"}
	for _, c := range []struct {
		what    string
		patient uint64
		codes   [][]uint32
		unsure  int
	}{
		{"a value in the new column", 7, [][]uint32{{0}, {0}, {1}}, 1},
		{"a new code in place of other", 7, [][]uint32{{2}, {0}, {2}}, 1},
		{"a new code in place of a declared one", 8, [][]uint32{{2}, {0}, {2}}, 0},
		{"another cost too", 7, [][]uint32{{2}, {1}, {1}}, 0},
	} {
		again := visitsOf(1, c.patient)
		again.Codes = c.codes
		if _, tallies := try(t, s, loadOf(&updated, Append, files, again), files); tallies[0].Unsure != c.unsure {
			t.Errorf("with %s, the tally is %+v", c.what, tallies[0])
		}
	}
}

func TestATrialFindsTheOldDayOfAMovedRowInMemoryAndInFiles(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(0, 0).Tables[1]
	table.Key = "visit"
	visit := func(of day.Day, patient, key uint64) Load {
		rows := visitsOf(of, patient)
		rows.Keys = []uint64{key}
		return loadOf(table, Append, files, rows)
	}
	unmerged := must(Empty(allHashes).Apply(visit(3, 1, 7), files))
	for _, s := range []*State{unmerged, restarted(unmerged, files)} {
		s = must(s.Apply(visit(4, 2, 8), files))
		for _, of := range []day.Day{5, 300} {
			for _, c := range []struct {
				patient, key uint64
				want         *Unreached
			}{{1, 7, &Unreached{3, of, 7, true, false, false}}, {2, 8, &Unreached{4, of, 8, true, false, false}}, {2, 7, &Unreached{3, of, 7, true, true, false}}, {9, 8, &Unreached{4, of, 8, true, true, false}}, {1, 9, nil}} {
				if found := must(s.FindUnreached(visit(of, c.patient, c.key), nil, files)); !reflect.DeepEqual(found, c.want) {
					t.Errorf("key %d of patient %d was found as %+v", c.key, c.patient, found)
				}
			}
		}
	}
}

func TestATrialFindsEachKeyOfALargeFile(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(0, 0).Tables[1]
	table.Key = "visit"
	visits := func(of day.Day, patients ...uint64) Load {
		rows := visitsOf(of, patients...)
		for _, patient := range patients {
			rows.Keys = append(rows.Keys, mix(patient, 0))
		}
		return loadOf(table, Append, files, rows)
	}
	var stored, others []uint64
	for patient := range uint64(500) {
		stored, others = append(stored, patient+1), append(others, patient+1001)
	}
	s := restarted(must(Empty(allHashes).Apply(visits(3, stored...), files)), files)
	for i, moved := range stored {
		if found := must(s.FindUnreached(visits(900, append(others[:i:i], moved)...), nil, files)); found == nil {
			t.Fatalf("among %d new keys, a stored one was missed", i)
		}
	}
	for _, sound := range []Load{visits(900, others...), visits(3, stored...)} {
		if found := must(s.FindUnreached(sound, nil, files)); found != nil {
			t.Errorf("found %+v", found)
		}
	}
}

// checkParcel reads a whole parcel. It also refuses the patients that a node never puts in one that it cuts from an upload.
func checkParcel(table *schema.Schema, data []byte) (ParcelHeader, error) {
	p, err := openParcel(table, data)
	if err != nil {
		return ParcelHeader{}, err
	}
	return p.ParcelHeader, p.eachDay(p.Days, func(rows DayRows) error {
		switch {
		case len(rows.Former)+len(rows.Doubted) > 0:
			return errors.New("a load's parcel can hold only rows")
		case slices.ContainsFunc(rows.Patients, func(patient uint64) bool { return !p.Hashes.Contains(patient) }):
			return errors.New("the parcel has a patient of another bucket")
		}
		return nil
	})
}
