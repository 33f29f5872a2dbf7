//go:build unix

package query

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

const enrolmentTable = patientsTable + 1

// observed is members, with spans that are declared not to overlap.
var observed = func() *schema.Dataset {
	packed := members.Pack()
	packed.Tables = slices.Clone(packed.Tables)
	packed.Tables[enrolmentTable].Day.Span.Disjoint = true
	return packed.Unpack()
}()

const (
	indexed     = "(SELECT patient_id, MIN(day) AS onset FROM visits GROUP BY 1) i"
	indexedJoin = "SELECT COUNT(*) FROM " + indexed + " JOIN enrolment e ON e.patient_id = i.patient_id AND "
	numbered    = "(SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day) AS n FROM visits) i"
)

// joinsToOneSpan has the price of each, as r·c. A patient has up to 52 of the days, and 6 spans.
var joinsToOneSpan = map[string]float64{
	indexedJoin + "onset BETWEEN start_day AND end_day":                                                                                                                             1,
	indexedJoin + "onset BETWEEN start_day AND COALESCE(end_day, '2027-03-09')":                                                                                                     1,
	indexedJoin + "onset >= start_day + 30 AND onset + 5 < end_day":                                                                                                                 1,
	indexedJoin + "onset - start_day >= 30 AND end_day - onset >= 0":                                                                                                                1,
	indexedJoin + "start_day <= onset - INTERVAL '30 days' AND end_day >= onset":                                                                                                    1,
	indexedJoin + "start_day <= onset AND (end_day IS NULL OR end_day >= onset)":                                                                                                    1,
	indexedJoin + "onset BETWEEN start_day AND LEAST(end_day, '2027-01-01') AND e.amount > 3":                                                                                       1,
	"SELECT e.code, COUNT(*) FROM enrolment e, " + indexed + " WHERE e.patient_id = i.patient_id AND onset BETWEEN start_day AND end_day GROUP BY 1":                                1,
	"SELECT p.code, COUNT(*) FROM patients p JOIN enrolment USING (patient_id) JOIN " + indexed + " USING (patient_id) WHERE onset BETWEEN start_day AND end_day GROUP BY 1":        1,
	"SELECT e.code, COUNT(*) FROM " + indexed + " LEFT JOIN enrolment e ON e.patient_id = i.patient_id AND onset BETWEEN start_day AND end_day GROUP BY 1":                          1,
	"SELECT COUNT(*) FROM " + numbered + " JOIN enrolment e USING (patient_id) WHERE n = 1 AND day BETWEEN start_day AND e.end_day":                                                 1,
	"SELECT COUNT(*) FROM (SELECT DISTINCT ON (patient_id) * FROM visits ORDER BY patient_id, day) i JOIN enrolment e USING (patient_id) WHERE day BETWEEN start_day AND e.end_day": 1,
	indexedJoin + `onset BETWEEN start_day AND end_day LEFT JOIN (SELECT patient_id, COUNT(*) AS n FROM drugs GROUP BY 1) d ON d.patient_id = i.patient_id
	 LEFT JOIN patients p ON p.patient_id = i.patient_id
	 LEFT JOIN LATERAL (SELECT amount FROM drugs x WHERE x.patient_id = i.patient_id AND day BETWEEN start_day AND onset ORDER BY day DESC, amount LIMIT 1) x ON TRUE
	 WHERE d.n > 1 OR p.amount > 3 OR x.amount > 3`: 1,
	"SELECT e.code, COUNT(*) FROM visits v JOIN enrolment e USING (patient_id) WHERE day BETWEEN start_day AND e.end_day GROUP BY 1": 2 * 104,
	// These can match two spans that do not overlap.
	indexedJoin + "start_day <= onset + 1 AND onset <= end_day":              2 * 6,
	indexedJoin + "start_day <= onset AND onset <= end_day + 1":              2 * 6,
	indexedJoin + "start_day <= onset":                                       2 * 6,
	indexedJoin + "start_day <= onset AND onset <= GREATEST(end_day, onset)": 2 * 6,
}

func TestAJoinToTheSpanThatHoldsADateRepeatsNoRow(t *testing.T) {
	t.Parallel()
	for sql, want := range joinsToOneSpan {
		plan, err := Prepare(must(Parse(sql)), observed, memberDays, privacy.Ask{Rho: "0.001"})
		if err != nil {
			t.Errorf("%v: %s", err, sql)
			continue
		}
		noise := plan.Noises[0]
		if price := noise.Sensitivity * noise.Sensitivity * float64(noise.Days); price < want*0.999 || want != 2*6 && !clinic.Near(price, want) {
			t.Errorf("%s costs %g, want %g", sql, price, want)
		}
		for _, patient := range append(slices.Clone(loneMembers), overlappingMembers...) {
			if worst := lossOverCharge(plan, observed, patient); worst > justOverOne {
				t.Fatalf("%s\na patient whose spans overlap loses %g times what they pay", sql, worst)
			}
		}
	}
}

// overlappingMembers have all the spans that can be stored. Each is open or long, and is stored only in its first year, as after a drop.
var overlappingMembers = func() (patients []cohort.Memory) {
	table := members.Tables[enrolmentTable]
	start, end := table.Index("start_day"), table.Index("end_day")
	for seed := range uint64(100) {
		rows, random := randomMembers(1, seed), rand.New(rand.NewPCG(seed, 61))
		rows[enrolmentTable] = nil
		for i := range 3 * table.Unit.RowsPerDay {
			year, codes := memberDays.First.NewYear(i/table.Unit.RowsPerDay), randomRow(table, 0, random)
			codes[start], codes[end] = uint32(int64(year)-table.Columns[start].Min+random.Int64N(2)), table.Columns[end].Null()-random.Uint32N(3)
			rows[enrolmentTable] = append(rows[enrolmentTable], cohort.Row{Day: year, Codes: codes})
		}
		patients = append(patients, rows)
	}
	return patients
}()

func TestAJoinToSpansThatDoNotOverlapAgreesWithPostgreSQL(t *testing.T) {
	t.Parallel()
	rows, table, random := randomMembers(300, 1), members.Tables[enrolmentTable], rand.New(rand.NewPCG(1, 62))
	start, end := table.Index("start_day"), table.Index("end_day")
	rows[enrolmentTable] = nil
	for patient := range uint32(300) {
		first := wardDays.First - day.Day(random.IntN(90))
		for spans := 2; spans > 0; spans-- {
			codes, last := randomRow(table, patient, random), first+day.Day(random.IntN(100))
			codes[start], codes[end] = uint32(int64(first)-table.Columns[start].Min), uint32(int64(last)-table.Columns[end].Min)
			if spans == 1 && random.IntN(3) == 0 {
				codes[end], last = table.Columns[end].Null(), memberDays.Last
			}
			for year := first.NewYear(0); year <= last; year = year.NewYear(1) {
				rows[enrolmentTable] = append(rows[enrolmentTable], cohort.Row{Patient: patient, Day: year, Codes: codes})
			}
			first = last + 1 + day.Day(random.IntN(2))
		}
	}
	var queries []string
	for sql := range joinsToOneSpan {
		queries = append(queries, sql)
	}
	for i, refusal := range compareWithPostgres(t, observed, memberDays, rows, queries) {
		if refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}

func TestAJoinToATableWithOneRowOfAPatientRepeatsNoRow(t *testing.T) {
	t.Parallel()
	packed := members.Pack()
	packed.Tables = slices.Clone(packed.Tables)
	drugs := members.Table("drugs").Position
	packed.Tables[drugs].RowsPerPatient = 1
	dataset := packed.Unpack()
	queries := []string{
		"SELECT COUNT(*) FROM " + indexed + " JOIN drugs d USING (patient_id) WHERE d.day <= onset + 30",
		"SELECT COUNT(*) FROM drugs d JOIN " + indexed + " USING (patient_id) WHERE d.day <= onset + 30 AND d.amount > 3",
		"SELECT COUNT(*) FILTER (WHERE d.day IS NULL OR d.day > onset) FROM " + indexed + " LEFT JOIN drugs d ON d.patient_id = i.patient_id AND d.amount > 3",
		"SELECT COUNT(*) FROM drugs d LEFT JOIN " + indexed + " USING (patient_id) WHERE onset IS NULL OR onset < d.day",
	}
	for _, sql := range queries {
		plan := must(Prepare(must(Parse(sql)), dataset, memberDays, privacy.Ask{Rho: "0.001"}))
		noise := plan.Noises[0]
		if price := noise.Sensitivity * noise.Sensitivity * float64(noise.Days); !clinic.Near(price, 1) {
			t.Errorf("%s costs %g", sql, price)
		}
		for _, patient := range loneMembers {
			if worst := lossOverCharge(plan, dataset, patient); worst > justOverOne {
				t.Fatalf("%s\na patient with more rows than are stored loses %g times what they pay", sql, worst)
			}
		}
	}
	rows, seen := randomMembers(300, 1), map[uint32]bool{}
	rows[drugs] = slices.DeleteFunc(rows[drugs], func(row cohort.Row) (isRepeat bool) {
		isRepeat, seen[row.Patient] = seen[row.Patient], true
		return isRepeat
	})
	for i, refusal := range compareWithPostgres(t, dataset, memberDays, rows, queries) {
		if refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}
