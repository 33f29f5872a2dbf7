//go:build unix

package query

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestADomainGivesTheGroupsOfAQueryThatNamesNone(t *testing.T) {
	t.Parallel()
	dataset := withConcepts(120_000) // of which a third are drugs
	dataset.Tables[0].Columns[0].Domain, dataset.Tables[0].Columns[1].Domain, dataset.Tables[1].Columns[0].Domain = "Condition", "No such domain", "Drug"
	for sql, want := range map[string]int{
		"SELECT drug, COUNT(*) FROM drugs GROUP BY 1":                                                                                                40_000 + 2, // with 0 and NULL
		"SELECT drug, COUNT(*) FROM drugs WHERE drug IN (#0, #1, 5) GROUP BY 1":                                                                      3,
		"SELECT source, COUNT(*) FROM conditions WHERE source = #1 GROUP BY 1":                                                                       1,
		"SELECT CASE WHEN drug IN (501, 502) THEN drug ELSE 0 END, COUNT(*) FROM drugs GROUP BY 1":                                                   3,
		"SELECT CASE WHEN drug NOT IN (501, 502) OR drug IS NULL THEN 0 ELSE drug END, COUNT(*) FROM drugs GROUP BY 1":                               3,
		"SELECT c, COUNT(*) FROM (SELECT DISTINCT patient_id, CASE drug WHEN 501 THEN drug ELSE 0 END c FROM drugs) d GROUP BY 1":                    2,
		"SELECT source, COUNT(*) FROM conditions GROUP BY 1":                                                                                         0,
		"SELECT c, COUNT(*) FROM (SELECT patient_id, day, code AS c FROM conditions UNION ALL SELECT patient_id, day, drug FROM drugs) u GROUP BY 1": 80_000 + 2,
	} {
		plan, err := Prepare(must(Parse(withIDs(sql))), dataset, conceptDays, hugeRho)
		if (err != nil) != (want == 0) || err == nil && plan.Scan.Groups() != want {
			t.Errorf("want %d groups, and got %v or another number: %s", want, err, sql)
		} else if err == nil && strings.Count(fmt.Sprint(plan.Notes), "outside the domain") != min(1, want/1000) {
			t.Errorf("%s has the notes %q", sql, plan.Notes)
		}
	}
}

func TestAStatisticTakesAConceptAsACategory(t *testing.T) {
	t.Parallel()
	dataset, rows := withConcepts(6), make(cohort.Memory, 2)
	dataset.Tables[1].Columns[0].Domain = "Drug"
	for patient, number := range []int{1, 1, 1, 4, 2} { // of which the last is no drug
		rows[1] = append(rows[1], cohort.Row{Patient: uint32(patient), Day: conceptDays.First, Codes: []uint32{uint32(madeConcepts.ID(number))}})
	}
	const patients = "WITH c AS (SELECT DISTINCT ON (patient_id) patient_id, drug FROM drugs ORDER BY patient_id, day, drug) "
	for call, want := range map[string]map[string]float64{
		"table_one(c)": {"[patients <nil>]": 5, "[drug #1]": 0.75, "[drug #4]": 0.25, "[drug 0]": 0, "[drug missing]": 0.2},
		"table_one(c, by => drug, covariates => drug = #1 AS is_first)": {"[patients <nil> #1]": 3, "[patients <nil> #4]": 1, "[patients <nil> <nil>]": 1},
	} {
		plan := must(Prepare(must(Parse(withIDs(patients+"SELECT * FROM "+call))), dataset, conceptDays, privacy.Ask{Rho: "100000"}))
		if !slices.Contains(plan.Notes, "Any drug outside the domain Drug counts as NULL here. To tell such concepts apart, name them in the query.") {
			t.Errorf("%s has the notes %q", call, plan.Notes)
		}
		got, answer := map[string]any{}, runStudyOn(plan, dataset, rows)
		for _, row := range answer.Rows {
			value := slices.Index(answer.Columns, "value")
			if id, isID := row[value-1].(float64); isID {
				row[value-1] = int(id)
			}
			got[fmt.Sprint(row[:value])] = row[value]
		}
		for label, value := range want {
			if found, isNumber := got[withIDs(label)].(float64); !isNumber || math.Abs(found-value) > 0.1 {
				t.Errorf("%s: want %v for %s, and got %v", call, value, label, got)
			}
		}
	}
}

func TestNoStatisticComparesWithTheConceptThatStandsForNone(t *testing.T) {
	t.Parallel()
	dataset, rows := withConcepts(700), make(cohort.Memory, 2)
	dataset.Tables[1].Columns[0].Domain = "Drug"
	const patients = `WITH c AS (SELECT DISTINCT ON (patient_id) patient_id, drug AS any_drug, day > '2026-01-09' AS is_late,
		CASE WHEN drug IN (#1, #4) THEN drug ELSE 0 END AS drug FROM drugs ORDER BY patient_id, day, 2) SELECT * FROM `
	for call, want := range map[string][]string{
		"logistic_regression(c, outcome => is_late, covariates => drug)": {"<nil>", "#4", "0"},
		"table_one(c, covariates => drug)":                               {"<nil>", "#1", "#4", "0"},
	} {
		var levels []string
		for _, row := range runStudyOn(must(Prepare(must(Parse(withIDs(patients+call))), dataset, conceptDays, hugeRho)), dataset, rows).Rows {
			levels = append(levels, fmt.Sprint(row[1]))
		}
		if len(levels) < len(want) || fmt.Sprint(levels[:len(want)]) != withIDs(fmt.Sprint(want)) || len(levels) > len(want)+1 {
			t.Errorf("%s has the levels %v, want %v", call, levels, want)
		}
	}
	_, err := Prepare(must(Parse(withIDs(patients+"table_one(c, covariates => any_drug)"))), dataset, conceptDays, hugeRho)
	if err == nil || !strings.Contains(err.Error(), "over 100 concepts") {
		t.Errorf("a covariate with 233 concepts gave %v", err)
	}
}

func runStudyOn(plan *Plan, dataset *schema.Dataset, rows cohort.Memory) clinic.Answer {
	seed := clinic.SeedOf(1)
	return clinic.DecodeAnswer(plan.ReleaseParts(runWith(plan, seed, func(p *cohort.Program) *scan.Partial { return must(cohort.Run(dataset.Tables, p, rows)) }), seed, nil))
}
