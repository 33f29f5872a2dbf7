package query

import (
	"errors"
	"math/rand/v2"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/testing/clinic"
)

// The interval of a quotient is widest where the quotient is at an end of its range.
func TestMeansAndRatesMeetTheirErrorInGroupsOfTheLeastSize(t *testing.T) {
	const size, draws = 4000, 400
	random := rand.New(rand.NewPCG(1, 2))
	data := newDataset(clinic.Visits, day.Range{First: clinic.Days.First, Last: clinic.Days.First}, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, len(clinic.Visits.Columns))}
		for patient := range uint64(size) {
			codes := clinic.RandomCodes(random)
			codes[clinic.Visits.Index("age")], codes[clinic.Visits.Index("readmitted")] = 100, min(1, uint32(patient%10))
			clinic.AppendRow(&rows, patient, codes)
		}
		return rows
	})
	for item, truth := range map[string]float64{
		"AVG(age)": 100, "ROUND(AVG(age), 3)": 100, "100 * AVG(readmitted::int)": 90, "SUM(age)::float / COUNT(*)": 100,
		"100.0 * COUNT(*) FILTER (WHERE readmitted) / NULLIF(COUNT(*), 0)": 90,
	} {
		plan := data.plan(t, "SELECT "+item+", SUM(stay) FROM visits", privacy.Ask{Error: "2", MinGroupSize: size})
		exact, met, covered, reach := data.scan(plan), 0, 0, 0.0
		for i := range draws {
			interval := clinic.DecodeAnswer(plan.Release(exact, privacy.Seed{byte(i), byte(i >> 8)}, nil)).Intervals[0][0]
			halfWidth := (*interval[1] - *interval[0]) / 2
			reach += halfWidth / draws
			if halfWidth <= 2 {
				met++
			}
			if clinic.Covers(interval, truth) {
				covered++
			}
		}
		if met < draws*95/100 || covered < draws*92/100 || reach < 1.5 || *plan.Errors()[0].Error != 2 {
			t.Errorf("%s: of %d intervals, %d meet the error and %d cover; they reach %v on average", item, draws, met, covered, reach)
		}
	}
}

func TestAnErrorThatCannotBePromisedIsRefused(t *testing.T) {
	for _, item := range []string{
		"COUNT(*)", "MEDIAN(age)", "AVG(age) + AVG(stay)", "COUNT(*) * 1.0 / COUNT(DISTINCT patient_id)", "AVG(age) / COUNT(*)",
		"COUNT(*) * 1.0 / SUM(age)", "AVG(cost)", "AVG(age) * 0", "COUNT(*) * 1.0 / stay",
		"1.0 * COUNT(*) / COUNT(*) FILTER (WHERE readmitted)", "1.0 * COUNT(*) FILTER (WHERE sex = 'M') / COUNT(*) FILTER (WHERE sex = 'F')",
		"1.0 * SUM(change) / COUNT(age)", "1.0 * COUNT(*) FILTER (WHERE readmitted OR age > 5) / COUNT(*) FILTER (WHERE readmitted)",
	} {
		_, err := prepare("SELECT "+item+" FROM visits GROUP BY stay", clinic.Visits, clinic.Days, privacy.Ask{Error: "1", MinGroupSize: 1000})
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.ErrorTarget {
			t.Errorf("%s: got %v", item, err)
		}
	}
	if _, err := prepare("SELECT AVG(age) FROM visits", clinic.Visits, clinic.Days, privacy.Ask{Rho: "1", MinGroupSize: 1000}); err == nil {
		t.Error("a group size went with rho")
	}
}

func TestARateMayHaveAnyDivisorThatCountsItsRows(t *testing.T) {
	for _, rate := range []string{
		"SUM(age) / COUNT(age)", "SUM(age * age) / COUNT(age)", "SUM(age * stay) / COUNT(age)", "SUM(age / 10) / COUNT(age)",
		"COUNT(*) FILTER (WHERE age > 80) / COUNT(*) FILTER (WHERE age > 65)", "COUNT(*) FILTER (WHERE readmitted) / COUNT(readmitted)",
		"SUM(CASE WHEN sex = 'F' AND age > 65 AND readmitted THEN 1 ELSE 0 END) / COUNT(*) FILTER (WHERE age > 65 AND sex = 'F')",
		"SUM(stay) FILTER (WHERE age > stay OR readmitted) / COUNT(*) FILTER (WHERE readmitted OR age > stay)",
		"COUNT(*) FILTER (WHERE sex = 'F' AND (age > 5 OR readmitted)) / COUNT(*) FILTER (WHERE age > 5 OR readmitted)",
		"COUNT(DISTINCT patient_id) FILTER (WHERE readmitted) / COUNT(DISTINCT patient_id)", "COUNT(*) / COUNT(*) FILTER (WHERE stay > 0)",
	} {
		if _, err := prepare("SELECT 1.0 * "+rate+" FROM visits WHERE stay > 1", clinic.Visits, clinic.Days, privacy.Ask{Error: "1", MinGroupSize: 1e6}); err != nil {
			t.Errorf("%s: %v", rate, err)
		}
	}
}

func TestASumBesideAHiddenMeanIsPromisedNoError(t *testing.T) {
	for clause, refused := range map[string]bool{"ORDER BY AVG(cost)": true, "HAVING AVG(cost) > 5": true, "ORDER BY AVG(age)": false} {
		_, err := prepare("SELECT sex, SUM(cost) FROM visits GROUP BY sex "+clause, clinic.Visits, clinic.Days, privacy.Ask{Error: "100000"})
		if refusal, ok := errors.AsType[*Error](err); (ok && refusal.Code == syntax.ErrorTarget) != refused {
			t.Errorf("%s: got %v", clause, err)
		}
	}
}
