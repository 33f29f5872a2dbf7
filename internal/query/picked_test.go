package query

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// Twelve of 70,000 codes have rows, so the rest of the top 25 are there for their noise alone.
func TestIntervalsOfTheTopCodesHoldTogether(t *testing.T) {
	const occupied, rowsEach, answers = 12, 2000, 100
	table := *clinic.Visits
	table.Columns = []schema.Column{{Name: "code", Type: schema.Category}}
	for code := range 70_000 {
		table.Columns[0].Values = append(table.Columns[0].Values, fmt.Sprintf("%05d", code))
	}
	data := newDataset(&table, day.Range{First: clinic.Days.First, Last: clinic.Days.First}, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, 1)}
		for patient := range uint32(occupied * rowsEach) {
			clinic.AppendRow(&rows, uint64(patient), []uint32{patient % occupied})
		}
		return rows
	})
	for _, ask := range []privacy.Ask{{Rho: "0.0005"}, {Epsilon: "0.1"}, {Error: "341"}} {
		t.Run(fmt.Sprint(ask), func(t *testing.T) {
			t.Parallel()
			plan := data.plan(t, "SELECT code, COUNT(*) FROM visits GROUP BY 1 ORDER BY 2 DESC LIMIT 25", ask)
			exact, quoted, wrong := data.scan(plan), *plan.Errors()[0].Error, 0
			if ask.Error != "" && (quoted > 341 || quoted < 330) {
				t.Errorf("the quote is for ± %v", quoted)
			}
			for i := range answers {
				got := clinic.DecodeAnswer(plan.Release(exact, clinic.SeedOf(i), nil))
				holds := slices.Contains(got.Notes, "Rows that may be empty, counted from 1: 13-25.")
				for r, row := range got.Rows {
					truth, interval := 0.0, got.Intervals[r][1]
					if row[0].(string) < table.Columns[0].Values[occupied] {
						truth = rowsEach
					}
					if holds = holds && clinic.Covers(interval, truth); *interval[1]-*interval[0] != 2*quoted {
						t.Fatalf("an interval is from %v to %v, and the quote said ± %v", *interval[0], *interval[1], quoted)
					}
				}
				if !holds {
					wrong++
				}
			}
			if t.Logf("%d of %d answers miss", wrong, answers); wrong > 12 { // which a rate of 5% passes in 999 runs of 1,000
				t.Error("that is too many")
			}
		})
	}
}

func TestOnlyPickedRowsAreWidenedAndMarked(t *testing.T) {
	data := evenData()
	for tail, want := range map[string]string{ // the rows that may be empty, if any are picked
		"COUNT(*) FROM visits WHERE sex = 'F' GROUP BY sex HAVING COUNT(*) > -99":                   "1, 3",
		"SUM(-stay) FROM visits WHERE sex = 'F' GROUP BY sex ORDER BY 1 LIMIT 2":                    "2",
		"AVG(age) FROM visits WHERE sex = 'F' GROUP BY sex HAVING COALESCE(AVG(age), 0) >= 0":       "1, 3",
		"MEDIAN(age) FROM visits WHERE sex = 'M' GROUP BY sex HAVING COALESCE(MEDIAN(age), 0) >= 0": "2-3",
		"sex FROM visits WHERE sex = 'F' GROUP BY sex ORDER BY COUNT(*) DESC OFFSET 1":              "1-2",
		"COUNT(*) FROM visits WHERE sex IS NOT NULL GROUP BY sex ORDER BY 1":                        "",
		"COUNT(*) FROM visits WHERE sex IS NOT NULL GROUP BY sex ORDER BY 1 LIMIT 3":                "",
		"COUNT(*) FROM visits WHERE sex IS NOT NULL GROUP BY sex ORDER BY sex, 1 LIMIT 2":           "",
		"COUNT(*) FROM visits WHERE sex IS NOT NULL GROUP BY sex HAVING sex <> 'X'":                 "",
	} {
		ask := privacy.Ask{Rho: "1"}
		plan := data.plan(t, "SELECT "+tail, ask)
		var notes []string
		if want != "" {
			notes = []string{answer.PickedNote, "Rows that may be empty, counted from 1: " + want + "."}
		}
		if got := clinic.DecodeAnswer(plan.Release(data.scan(plan), clinic.SeedOf(0), nil)).Notes; !slices.Equal(got, notes) {
			t.Errorf("%s: the notes are %q", tail, got)
		}
		older := must(prepareAs030(must(Parse("SELECT "+tail)), schema.Of(clinic.Visits), clinic.Days, ask))
		if (older.Fingerprint == plan.Fingerprint) != (want == "") || older.Sampler() != 2 || older.IsOutdated() == (want == "") {
			t.Errorf("%s: an answer of sampler %d is reused wrongly, or not at all", tail, older.Sampler())
		}
	}
}

func TestAnErrorHoldsForPickedMeans(t *testing.T) {
	data := evenData()
	plan := data.plan(t, "SELECT AVG(age) FROM visits GROUP BY stay ORDER BY 1 LIMIT 5", privacy.Ask{Error: "20", MinGroupSize: 120})
	got := clinic.DecodeAnswer(plan.Release(data.scan(plan), clinic.SeedOf(0), nil))
	for r, row := range got.Rows {
		if mean, ends := row[0].(float64), got.Intervals[r][0]; max(*ends[1]-mean, mean-*ends[0]) > 20 || *plan.Errors()[0].Error != 20 {
			t.Errorf("%v is from %v to %v", mean, *ends[0], *ends[1])
		}
	}
}

func TestATinyErrorHoldsForPickedRows(t *testing.T) {
	for _, items := range []string{"COUNT(*)", "COUNT(*), SUM(stay)"} {
		for _, asked := range []json.Number{"1e-9", "0.4", "1", "1.5", "2"} {
			plan := must(prepare("SELECT "+items+" FROM visits GROUP BY age, sex, stay ORDER BY 1 LIMIT 5", clinic.Visits, clinic.Days, privacy.Ask{Error: asked}))
			for _, column := range plan.Errors() {
				if *column.Error > must(asked.Float64()) {
					t.Errorf("%s within %s: the error of %s is %v", items, asked, column.Column, *column.Error)
				}
			}
		}
	}
}
