package omopsynth

import (
	"bytes"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/internal/day"
)

var tenYears = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}

func mustBe(t *testing.T, spec Spec) *Database {
	d, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// rowsOf returns each table's rows by its name, and their cells by the columns' names.
func rowsOf(batches []func() tables) map[string][]map[string]int64 {
	all := map[string][]map[string]int64{}
	for _, batch := range batches {
		for _, table := range batch() {
			for cells := range slices.Chunk(table.cells, len(table.columns)) {
				row := map[string]int64{}
				for i, c := range table.columns {
					row[c.name] = cells[i]
				}
				all[table.name] = append(all[table.name], row)
			}
		}
	}
	return all
}

func TestAStudyOfTheRowsFindsTheMembers(t *testing.T) {
	for _, days := range []day.Range{tenYears, {First: day.Date(1927, 1, 1), Last: tenYears.Last}} {
		d := mustBe(t, Spec{Days: days, Patients: 4_000_000 / days.Len(), Seed: 3, UserShare: 0.5})
		truth, rows, ancestors := d.Truth(), rowsOf(d.batches()), map[[2]int64]bool{}
		for _, row := range rowsOf(d.vocabulary.batches())["concept_ancestor"] {
			ancestors[[2]int64{row["ancestor_concept_id"], row["descendant_concept_id"]}] = true
		}
		firstFills, found := map[int64]*Member{}, map[int64]*Member{}
		for _, row := range rows["drug_exposure"] {
			id, on, isTarget := row["person_id"], day.Day(row["drug_exposure_start_date"]), ancestors[[2]int64{truth.Target, row["drug_concept_id"]}]
			if (isTarget || ancestors[[2]int64{truth.Comparator, row["drug_concept_id"]}]) && (firstFills[id] == nil || on < firstFills[id].Index) {
				firstFills[id] = &Member{PersonID: id, Index: on, TakesTarget: isTarget}
			}
		}
		for _, row := range rows["observation_period"] {
			first, last := day.Day(row["observation_period_start_date"]), day.Day(row["observation_period_end_date"])
			if m := firstFills[row["person_id"]]; m != nil && first+WashoutDays <= m.Index && m.Index <= last {
				m.FollowUp, found[m.PersonID] = int(last-m.Index), m
			}
		}
		for _, row := range rows["person"] {
			if m := found[row["person_id"]]; m != nil {
				m.Age, m.IsFemale = m.Index.Time().Year()-int(row["year_of_birth"]), row["gender_concept_id"] == female
			}
		}
		for _, row := range rows["death"] {
			if m := found[row["person_id"]]; m != nil {
				m.Dies = day.Day(row["death_date"]) == m.Index+day.Day(m.FollowUp)
			}
		}
		for _, row := range rows["condition_occurrence"] {
			m := found[row["person_id"]]
			if m == nil {
				continue
			}
			after := int(day.Day(row["condition_start_date"]) - m.Index)
			for disease, id := range truth.Diseases {
				if after < 0 && ancestors[[2]int64{id, row["condition_concept_id"]}] {
					m.Diseases |= 1 << disease
				}
			}
			for i, outcome := range truth.Outcomes {
				if known := m.OutcomeDays[i]; after > 0 && after <= m.FollowUp && (known == 0 || after < known) && ancestors[[2]int64{outcome.Concept, row["condition_concept_id"]}] {
					m.OutcomeDays[i] = after
				}
			}
		}
		if len(found) != truth.Users[0]+truth.Users[1] || len(found) < 40 {
			t.Fatalf("the rows have %d new users, and the truth %v", len(found), truth.Users)
		}
		for want := range Cohort(3, days) {
			if want.PersonID > int64(d.spec.Patients) {
				break
			} else if got := found[want.PersonID]; got != nil {
				if got.Propensity, got.Risk = want.Propensity, want.Risk; *got != *want {
					t.Fatalf("the rows show %+v, and the cohort has %+v", got, want)
				}
			}
		}
	}
}

func TestTheEffectsArePlantedAndConfounded(t *testing.T) {
	var events, years, expected [Outcomes][2]float64
	for m := range Cohort(1, tenYears) {
		if m.PersonID > 400_000 {
			break
		}
		arm := slices.Index([]bool{false, true}, m.TakesTarget)
		for i, days := range m.OutcomeDays {
			if days == 0 {
				days = m.FollowUp
			} else {
				events[i][arm]++
			}
			years[i][arm] += float64(days) / daysInYear
			expected[i][arm] += m.Hazard(i, false) * float64(days) / daysInYear
		}
	}
	for i, planted := range HazardRatios {
		ratio := func(of [2]float64) float64 { return events[i][1] / of[1] / (events[i][0] / of[0]) }
		deviation := math.Sqrt(1/events[i][0] + 1/events[i][1])
		if adjusted, crude := ratio(expected[i]), ratio(years[i]); math.Abs(math.Log(adjusted/planted)) > 4*deviation || crude < 1.25*planted {
			t.Errorf("outcome %d: planted %v, adjusted %.3f, crude %.3f", i, planted, adjusted, crude)
		}
	}
}

func TestPartsMakeUpTheWhole(t *testing.T) {
	spec, folder := Spec{Days: tenYears, Patients: 600, Rows: 40_000, Seed: 1}, t.TempDir()
	whole, written := mustBe(t, spec), 0
	if err := whole.WriteFolder(folder, "csv", func(rows int) { written += rows }); err != nil || written < 36_000 || written > 44_000 {
		t.Fatalf("wrote %d rows: %v", written, err)
	}
	for spec.Parts = 3; spec.Part < spec.Parts; spec.Part++ {
		if err := mustBe(t, spec).WriteFolder(filepath.Join(folder, "parts"), "csv", func(int) {}); err != nil {
			t.Fatal(err)
		}
	}
	for _, table := range patientTables {
		paths, _ := filepath.Glob(filepath.Join(folder, "parts", table.name, "*"))
		var rows [2][]byte
		for i, path := range append([]string{filepath.Join(folder, table.name+".csv")}, paths...) {
			text, _ := os.ReadFile(path)
			_, text, _ = bytes.Cut(text, []byte("\n"))
			rows[min(i, 1)] = append(rows[min(i, 1)], text...)
		}
		if len(paths) != 3 || len(rows[0]) == 0 || !bytes.Equal(rows[0], rows[1]) {
			t.Errorf("%s: %d parts have %d bytes, and the whole %d", table.name, len(paths), len(rows[1]), len(rows[0]))
		}
	}
}

func TestEveryConceptIsInTheVocabularyOnce(t *testing.T) {
	d := mustBe(t, Spec{Days: tenYears, Patients: 300})
	vocabulary, known := rowsOf(d.vocabulary.batches()), map[int64]bool{null: true}
	for _, row := range vocabulary["concept"] {
		if known[row["concept_id"]] {
			t.Fatalf("%d is there twice", row["concept_id"])
		}
		known[row["concept_id"]] = true
	}
	parents := map[int64]int{}
	for _, row := range vocabulary["concept_ancestor"] {
		if row["min_levels_of_separation"] == 1 {
			parents[row["descendant_concept_id"]]++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(parents))); len(parents) < DefaultConcepts/2 || most != 2 {
		t.Fatalf("%d concepts have a parent, and some have %d", len(parents), most)
	}
	all := rowsOf(d.batches())
	all["concept_ancestor"] = vocabulary["concept_ancestor"]
	for table, rows := range all {
		for _, row := range rows {
			for name, id := range row {
				if strings.HasSuffix(name, "_concept_id") && !known[id] {
					t.Fatalf("%s.%s has %d", table, name, id)
				}
			}
		}
	}
}

func BenchmarkCohort(b *testing.B) {
	for member := range Cohort(1, tenYears) {
		if member.PersonID >= int64(b.N) {
			break
		}
	}
}
