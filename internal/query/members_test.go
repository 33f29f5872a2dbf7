//go:build unix

package query

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/testing/clinic"
)

// memberDays have three New Year's Days, and end within a year.
var memberDays = day.Range{First: day.Date(2025, 1, 1), Last: day.Date(2027, 3, 9)}

const patientsTable = 3

// members is the ward with a table of patients, and one of spans. Its visits are still on wardDays.
var members = func() *schema.Dataset {
	packed, more := ward.Pack(), must(schema.ParseDataset([]byte(`
name: ward
cap: {rho: 1}
unit: {column: patient_id, days_per_year: 24, burst: 3}
tables:
  patients:
    one_row_per: patient
    columns: {code: {type: category, values: [a, b, x], nullable: true}, amount: {type: integer, min: 0, max: 20}, born: {type: date, min: 2026-10-01, max: 2027-01-31}}
  enrolment:
    span: {start: start_day, end: end_day}
    rows_per_year: 2
    columns:
      code: {type: category, values: [a, b, c, d, e, f, g, h]}
      amount: {type: integer, min: 0, max: 20}
      start_day: {type: date, min: 2023-06-01, max: 2027-12-31}
      end_day: {type: date, min: 2023-06-01, max: 2028-06-30, nullable: true}
`))).Pack()
	packed.Unit, packed.Tables = more.Unit, append(packed.Tables, more.Tables...)
	d := packed.Unpack()
	d.NumberColumns()
	return d
}()

// addMember adds a patient's row and spans, as loading stores them. Some patients have neither, and some have no event.
func addMember(rows cohort.Memory, table *schema.Schema, days day.Range, patient uint32, random *rand.Rand) {
	if table.IsUndated() {
		if random.IntN(8) > 0 {
			rows[table.Position] = append(rows[table.Position], cohort.Row{Patient: patient, Day: day.Undated, Codes: randomRow(table, patient, random)})
		}
		return
	}
	start, end, inYear := table.Index(table.Day.Span.Start), table.Index(table.Day.Span.End), map[day.Day]int{}
	for range random.IntN(4) * random.IntN(4) {
		codes := randomRow(table, patient, random)
		codes[start] = uint32(max(0, int64(days.First)-500+random.Int64N(int64(days.Len())+600)-table.Columns[start].Min))
		if codes[end] != table.Columns[end].Null() {
			codes[end] = min(codes[start]+random.Uint32N(1+random.Uint32N(3)*400), table.Columns[end].Null()-1)
		}
		span := spanOf(table, codes)
		var copies []cohort.Row
		for year := max(span.First.NewYear(0), days.First); year <= min(span.Last, days.Last); year = year.NewYear(1) {
			copies = append(copies, cohort.Row{Patient: patient, Day: year, Codes: codes})
		}
		if !slices.ContainsFunc(copies, func(row cohort.Row) bool { return inYear[row.Day] == table.Unit.RowsPerDay }) {
			for _, row := range copies {
				rows[table.Position], inYear[row.Day] = append(rows[table.Position], row), inYear[row.Day]+1
			}
		}
	}
}

func spanOf(table *schema.Schema, codes []uint32) day.Range {
	date := func(name string) day.Day {
		return day.Day(table.Columns[table.Index(name)].Min) + day.Day(codes[table.Index(name)])
	}
	return day.Range{First: date(table.Day.Span.Start), Last: date(table.Day.Span.End)} // NULL is after every date
}

// spansAsSent returns the rows that a file of spans had, of those that overlap some days. The copies of a span share their codes.
func spansAsSent(table *schema.Schema, days day.Range, stored []cohort.Row) (sent []cohort.Row) {
	seen := map[*uint32]bool{}
	for _, row := range stored {
		if !seen[&row.Codes[0]] && spanOf(table, row.Codes).Intersect(days).Len() > 0 {
			seen[&row.Codes[0]], sent = true, append(sent, row)
		}
	}
	return sent
}

func randomMembers(count uint32, seed uint64) cohort.Memory {
	rows, random := make(cohort.Memory, len(members.Tables)), rand.New(rand.NewPCG(seed, 4))
	for patient := range count {
		if random.IntN(4) > 0 {
			addPatient(rows, ward, wardDays, patient, random)
		}
		for _, table := range members.Tables[patientsTable:] {
			addMember(rows, table, memberDays, patient, random)
		}
	}
	return rows
}

// memberRows are further forms of the phrase "rows". Only the first lacks an anchor.
var memberRows = []string{
	"SELECT patient_id, born AS day, code, amount FROM patients $a",
	"SELECT " + allOf + " FROM (SELECT patient_id, start_day AS day, code, amount FROM enrolment) $a WHERE {test}",
	"SELECT patient_id, end_day AS day, code, amount FROM enrolment $a WHERE start_day <= '2026-01-01' AND COALESCE(end_day, '2030-01-01') >= '2026-06-30'",
	"SELECT $a.patient_id, $a.day, $b.code, $a.day - born AS amount FROM {table} $a {join} patients $b USING (patient_id) WHERE {test}",
	"SELECT patient_id, born AS day, code, amount FROM patients $a WHERE code <> 'x' AND patient_id IN (SELECT patient_id FROM enrolment WHERE code = 'a')",
	"SELECT patient_id, born AS day, code, amount FROM patients $a WHERE EXISTS (SELECT 1 FROM drugs WHERE patient_id = $a.patient_id) OR patient_id IN (SELECT patient_id FROM enrolment)",
	"SELECT $a.patient_id, $a.day, $b.code, $a.amount FROM {table} $a {join} enrolment $b ON $b.patient_id = $a.patient_id AND day BETWEEN start_day AND $b.end_day",
	"SELECT patient_id, $b.m::date AS day, code, amount FROM enrolment $a JOIN generate_series(DATE '2026-10-01', DATE '2027-02-01', INTERVAL '1 month') $b(m) ON m BETWEEN start_day AND end_day",
}

// randomMemberQuery reads at least one of the two tables.
func randomMemberQuery(seed uint64) string {
	q := questioner{random: rand.New(rand.NewPCG(seed, 8)), moreRows: memberRows}
	for {
		if sql := q.phrase("question", 1+q.random.IntN(3)); slices.ContainsFunc(must(Parse(sql)).tree.Tables, func(s *syntax.FromItem) bool {
			return s.Table == "patients" || s.Table == "enrolment"
		}) {
			return sql
		}
	}
}

func TestRandomQueriesOfMembersAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	var queries []string
	for i := range *postgresQueries {
		queries = append(queries, randomMemberQuery(*postgresSeed+i))
	}
	// A query that an open end would decide is refused. It must run once it takes the refusal's advice.
	for i, sql := range queries {
		if !strings.Contains(sql, "end_day AS day") {
			continue
		}
		if _, err := Prepare(must(Parse(sql)), members, memberDays, hugeRho); strings.Contains(fmt.Sprint(err), "open spans") {
			queries[i] = strings.ReplaceAll(sql, "end_day AS day", "LEAST(end_day, '2027-03-09') AS day")
		}
	}
	outcomes := map[string]int{}
	for i, refusal := range compareWithPostgres(t, members, memberDays, randomMembers(40, *postgresSeed), queries) {
		code := cmp.Or(refusal, &Error{Code: "compared"}).Code
		if outcomes[code]++; !slices.Contains([]string{"compared", syntax.NeedsAnchor, syntax.TooComplex, syntax.TooLarge, syntax.TooSlow, syntax.NoDays, syntax.NoRows}, code) {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
	if t.Log(outcomes); outcomes["compared"] < len(queries)*3/4 {
		t.Error("too few queries were compared")
	}
}

var loneMembers = func() (patients []cohort.Memory) {
	for seed := range uint64(400) {
		patients = append(patients, randomMembers(1, seed))
	}
	return patients
}()

func worstOfMembers(plan *Plan, patients []cohort.Memory) (worst float64) {
	for _, patient := range patients {
		worst = max(worst, lossOverCharge(plan, members, patient))
	}
	return worst
}

func TestNoMemberLosesMoreThanTheirReceiptSays(t *testing.T) {
	t.Parallel()
	planned, sliced, tight := 0, 0, 0
	for seed := range uint64(*cohortQueries / 2) {
		sql, ask, limits := randomMemberQuery(seed), privacy.Ask{Rho: "0.001"}, Limits{}
		if seed%3 == 0 {
			ask = privacy.Ask{Epsilon: "0.05"}
		}
		if seed%4 == 0 {
			limits = Limits{RowsPerDay: int(seed / 4 % 3), Days: int(seed / 12 % 3), Groups: int(seed / 36 % 3)}
		}
		plan, err := Prepare(must(Parse(sql)).Within(limits), members, memberDays, ask)
		if err != nil {
			continue
		}
		worst := worstOfMembers(plan, loneMembers[seed%10*40:][:40])
		if worst > justOverOne {
			t.Errorf("%s\nwithin %+v, a patient loses %g times what they pay", sql, limits, worst)
		}
		planned, sliced, tight = planned+1, sliced+min(len(plan.Slice), 1), tight+int(min(worst+0.01, 1))
	}
	if t.Logf("of %d plans, %d are sliced and %d tight", planned, sliced, tight); planned < *cohortQueries/4 || sliced < planned/20 || tight < planned/20 {
		t.Error("the test has lost its power")
	}
}

func planMembers(sql string) *Plan {
	return must(Prepare(must(Parse(sql)), members, memberDays, privacy.Ask{Rho: "0.001"}))
}

const (
	byMonth  = " FROM enrolment JOIN generate_series(DATE '2026-01-01', DATE '2026-12-01', INTERVAL '1 month') g(m) ON m BETWEEN start_day AND end_day"
	enrolled = "SELECT COUNT(*) FROM patients WHERE patient_id IN (SELECT patient_id FROM enrolment)"
)

// As in TestCohortsCostNoMoreThanTheyMust, the price is r·c. A patient has up to 52 of the days.
func TestMembersCostNoMoreThanTheyMust(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string]float64{
		"SELECT COUNT(*) FROM visits": 2 * 104,
		"SELECT p.code, COUNT(*) FROM visits JOIN patients p USING (patient_id) WHERE p.amount < visits.amount GROUP BY 1": 2 * 104,
		"SELECT p.code, COUNT(DISTINCT patient_id) FROM visits LEFT JOIN patients p USING (patient_id) GROUP BY 1":         1,
		"SELECT COUNT(*) FROM patients p LEFT JOIN visits v USING (patient_id) WHERE v.amount > 1":                         2 * 104,
		"SELECT COUNT(*) FROM patients p WHERE (SELECT COUNT(*) FROM drugs d WHERE d.patient_id = p.patient_id) >= 2":      1,
		"SELECT COUNT(*) FROM patients p JOIN (SELECT DISTINCT patient_id FROM enrolment) e USING (patient_id)":            1,
		"SELECT COUNT(*) FROM enrolment":                                 2 * 6,
		"SELECT m, COUNT(DISTINCT patient_id)" + byMonth + " GROUP BY 1": 12,
		enrolled: 1,
	} {
		plan := planMembers(sql)
		if noise := plan.Noises[0]; !clinic.Near(noise.Sensitivity*noise.Sensitivity*float64(noise.Days), want) {
			t.Errorf("%s costs %g, want %g", sql, noise.Sensitivity*noise.Sensitivity*float64(noise.Days), want)
		}
	}
}

func TestPlantedMistakesAboutMembersAreCaught(t *testing.T) {
	t.Parallel()
	pricedAs := func(priced, run *Plan) *Plan {
		run.Days, run.Cost, run.TimeCost, run.Noises, run.Slice = priced.Days, priced.Cost, priced.TimeCost, priced.Noises, priced.Slice
		return run
	}
	const lately = "SELECT COUNT(DISTINCT patient_id) FROM drugs WHERE day >= '2027-01-02'"
	for name, mistaken := range map[string]*Plan{
		"a member pays nothing on 1 January":      pricedAs(planMembers(lately), planMembers(enrolled)),
		"a patient has one span":                  pricedAs(planMembers(enrolled), planMembers("SELECT COUNT(*) FROM enrolment")),
		"a span is in one month":                  pricedAs(planMembers("SELECT COUNT(*) FROM enrolment"), planMembers("SELECT COUNT(*)"+byMonth)),
		"a member may be outside the slice":       pricedAs(planMembers("SELECT COUNT(DISTINCT patient_id) FROM enrolment WHERE code = 'a'"), planMembers(enrolled)),
		"a join to spans is like one to patients": pricedAs(planMembers("SELECT day, COUNT(*) FROM drugs JOIN patients USING (patient_id) GROUP BY 1"), planMembers("SELECT day, COUNT(*) FROM drugs JOIN enrolment USING (patient_id) GROUP BY 1")),
	} {
		if worst := worstOfMembers(mistaken, loneMembers); worst <= justOverOne {
			t.Errorf("%s: no patient loses more than %g of what they pay", name, worst)
		}
	}
}

// The planner refuses such a program, and privacy must not rest on that.
func TestAPatientWithoutAnAnchorAddsNothingToAnyProgram(t *testing.T) {
	t.Parallel()
	plan := planMembers("SELECT COUNT(DISTINCT patient_id) FROM drugs")
	patients, drugs := &cohort.Node{Op: cohort.Read, Table: patientsTable}, &cohort.Node{Op: cohort.Read, Table: 1, Days: memberDays}
	plan.Program = programOf(plan)
	plan.Program.Root.Op, plan.Program.Root.Inputs = cohort.LeftJoin, []*cohort.Node{patients, {Op: cohort.Read, Table: 1, Days: drugs.Days, Columns: plan.Program.Root.Columns}}
	plan.Program.Day = nil
	if worst := worstOfMembers(plan, loneMembers); worst > justOverOne || worst < 0.99 {
		t.Errorf("a patient loses %g times what they pay", worst)
	}
}

func TestQueriesThatNoDayCouldPayForAreRefused(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string]string{
		"SELECT code, COUNT(*) FROM patients GROUP BY 1":                                                           syntax.NeedsAnchor,
		"SELECT COUNT(*) FROM patients LEFT JOIN visits USING (patient_id)":                                        syntax.NeedsAnchor,
		"SELECT COUNT(*) FROM patients WHERE patient_id NOT IN (SELECT patient_id FROM visits)":                    syntax.NeedsAnchor,
		"SELECT COUNT(*) FROM patients WHERE code = 'a' OR patient_id IN (SELECT patient_id FROM visits)":          syntax.NeedsAnchor,
		"SELECT COUNT(*) FROM (SELECT patient_id FROM visits UNION SELECT patient_id FROM patients) p":             syntax.NeedsAnchor,
		`SELECT COUNT(DISTINCT patient_id) FROM enrolment WHERE day > '2026-01-01'`:                                syntax.UnknownColumn,
		"SELECT COUNT(*) FROM visits WHERE day > '2026-01-01' AND patient_id IN (SELECT patient_id FROM patients)": "answered",
	} {
		_, err := Prepare(must(Parse(sql)), members, memberDays, hugeRho)
		if refusal, _ := errors.AsType[*Error](err); cmp.Or(refusal, &Error{Code: "answered"}).Code != want {
			t.Errorf("%s: got %v, want %s", sql, err, want)
		}
	}
	if _, err := Prepare(must(Parse(enrolled)), members, wardDays, hugeRho); err == nil {
		t.Error("spans were read from a day in November")
	}
}

func TestAPatientsRowWithANewerCodeIsLeftOut(t *testing.T) {
	t.Parallel()
	updated := *members.Tables[patientsTable]
	updated.Columns = slices.Clone(updated.Columns)
	updated.Columns[0].Values = []string{"a", "b", "x", "new"}
	build := func(table *schema.Schema, of day.Day, values ...[]uint32) []*segment.Segment {
		rows := segment.Rows{Patients: []uint32{1, 2, 3}, Sources: make([]uint32, 3), Values: values}
		return []*segment.Segment{must(segment.Build(table, segment.Header{Table: table.Position, Days: day.Range{First: of, Last: of}, Patients: 8}, map[day.Day]segment.Rows{of: rows}))}
	}
	stored, zeros := make(cohort.Segments, len(members.Tables)), make([]uint32, 3)
	stored[1], stored[patientsTable] = build(members.Tables[1], wardDays.First, zeros, zeros, zeros), build(&updated, day.Undated, []uint32{0, 2, 4}, zeros, zeros)
	for where, want := range map[string]uint64{"TRUE": 3, "p.code IS NULL": 1, "p.code IS NOT NULL": 1, "p.code <> 'a'": 1} {
		plan := planMembers("SELECT COUNT(*) FROM drugs JOIN patients p USING (patient_id) WHERE " + where)
		if got := must(cohort.Run(members.Tables, plan.Program, stored)).Cells(0)[0].Low; got != want {
			t.Errorf("%d rows have %s, want %d", got, where, want)
		}
	}
}

func TestAYearsMemberMonthsAreNotTooSlow(t *testing.T) {
	dataset := must(schema.ParseDataset([]byte(`{name: health, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {enrolment: {span: {start: s, end: e},
		rows_per_year: 2, columns: {s: {type: date, min: 2000-01-01, max: 2039-12-31}, e: {type: date, min: 2000-01-01, max: 2039-12-31, nullable: true}}}}}`)))
	const sql = "SELECT COUNT(*) FROM enrolment, generate_series(date_trunc('month', GREATEST(s, '2026-01-01')), LEAST(e, '2026-12-31'), '1 month') m"
	if _, err := Prepare(must(Parse(sql)), dataset, day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}, hugeRho); err != nil {
		t.Error(err)
	}
}

func TestACohortsAggregateCanAddAnInterval(t *testing.T) {
	t.Parallel()
	const soon, each = "latest <= earliest + INTERVAL '30 days'", " FROM (SELECT MIN(day) earliest, MAX(day) latest FROM visits GROUP BY patient_id) t"
	requireAnswers(t, ward, wardDays, randomPatients(ward, wardDays, 50, 1), []string{
		"SELECT COUNT(*) FILTER (WHERE " + soon + ")" + each, "SELECT " + soon + ", COUNT(*)" + each + " GROUP BY 1",
		"SELECT SUM((latest > earliest + 2 * '1 month'::interval)::int), SUM((latest > earliest + INTERVAL '3' DAY)::int)" + each,
	})
}
