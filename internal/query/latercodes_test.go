package query

import (
	"slices"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/segment"
)

// While a job waits, an update adds two codes, and a load gives a patient a drug with each and a lab result with one.
// Another patient has a known code in both tables, and a third has NULL.
func TestCodesThatAJobDoesNotKnowAreTakenNeitherForEachOtherNorForNull(t *testing.T) {
	today, stored := searchDays.First, make(cohort.Segments, len(ward.Tables))
	for position := 1; position <= 2; position++ {
		updated := *ward.Tables[position]
		updated.Columns = slices.Clone(updated.Columns)
		updated.Columns[0].Values = []string{"a", "b", "x", "y", "z"}
		rows := segment.Rows{Patients: []uint32{0, 0, 1, 2}, Values: slices.Repeat([][]uint32{{1, 1, 1, 1}}, len(updated.Columns))}
		rows.Values[0] = []uint32{3 + uint32(position), 5, 1, 0}
		header := segment.Header{Days: day.Range{First: today, Last: today}, Patients: 3}
		stored[position] = append(stored[position], must(segment.Build(&updated, header, map[day.Day]segment.Rows{today: rows})))
	}
	for sql, want := range map[string]uint64{
		"SELECT COUNT(*) FROM drugs JOIN labs USING (patient_id, code)":                                                   1,
		"SELECT COUNT(*) FROM drugs d WHERE code IN (SELECT code FROM labs WHERE patient_id = d.patient_id)":              1,
		"SELECT COUNT(*) FROM drugs d JOIN labs l USING (patient_id) WHERE d.code <= l.code":                              1,
		"SELECT COUNT(*) FROM drugs d JOIN labs l USING (patient_id) WHERE NOT d.code < l.code":                           1,
		"SELECT COUNT(*) FROM (SELECT 1 FROM drugs GROUP BY patient_id, code HAVING COUNT(*) > 1) d":                      0,
		"SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, upper(code) AS c FROM drugs) d WHERE c IS NULL":                1,
		"SELECT COUNT(*) FROM (SELECT RANK() OVER (PARTITION BY patient_id ORDER BY code) AS n FROM drugs) d WHERE n = 1": 2,
		"SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY patient_id, code) AS n FROM drugs) d WHERE n = 2":   0,
		"SELECT COUNT(*) FROM drugs d JOIN labs l USING (patient_id) WHERE d.code IS NOT DISTINCT FROM l.code":            2,
	} {
		plan := must(Prepare(must(Parse(sql)), ward, searchDays, privacy.Ask{Rho: "0.01"}))
		if got := must(cohort.Run(ward.Tables, plan.Program, stored)).Cells(0)[0].Low; got != want {
			t.Errorf("%s: got %d, want %d", sql, got, want)
		}
	}
}

func TestARowWithAnotherCodeIsFoundWithoutTestingAllPairs(t *testing.T) {
	health := synth.HealthSchema()
	shift := func(test string) time.Duration {
		sql := "SELECT COUNT(DISTINCT patient_id) FROM labs a WHERE EXISTS (SELECT 1 FROM labs b WHERE b.patient_id = a.patient_id AND " + test + ")"
		return must(cohort.Check(health.Tables, must(Prepare(must(Parse(sql)), health, threeYears, privacy.Ask{Rho: "0.01"})).Program)).Shift(272)
	}
	if codes, numbers := shift("b.test <> a.test"), shift("b.value <> a.value"); codes > 2*numbers {
		t.Errorf("comparing codes has a shift of %v, and comparing numbers %v", codes, numbers)
	}
}
