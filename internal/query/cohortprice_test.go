package query

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/bounding"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/slicing"
	"ration/internal/testing/clinic"
)

// run returns a plan's exact result.
func run(plan *Plan, dataset *schema.Dataset, rows cohort.Memory) *scan.Partial {
	return must(cohort.Run(dataset.Tables, programOf(plan), rows))
}

// programOf returns a plan's program. That of a plain scan only reads its table.
func programOf(plan *Plan) *cohort.Program {
	program := plan.Program
	if program == nil {
		read := &cohort.Node{Op: cohort.Read, Table: plan.table.Position, Days: plan.Scan.Days, Columns: []int{scan.DayColumn}}
		program = &cohort.Program{Root: read, Day: cohort.At(0), Scan: plan.Scan}
		for i, c := range plan.table.Columns {
			read.Columns, program.Columns = append(read.Columns, i), append(program.Columns, cohort.Column{Value: cohort.At(i + 1), Size: c.Size()})
		}
	}
	return program
}

func runParts(plan *Plan, dataset *schema.Dataset, rows cohort.Memory) (results []*scan.Partial) {
	for _, part := range plan.Parts() {
		results = append(results, run(part, dataset, rows))
	}
	return results
}

func runExactly(plan *Plan, dataset *schema.Dataset, rows cohort.Memory) clinic.Answer {
	return clinic.DecodeAnswer(silenced(plan).release(runParts(plan, dataset, rows), privacy.NewSeed(), nil, plan.Notes))
}

// lossOverCharge returns what one patient loses to a plan's noise, as a part of what the ledger has them pay for it.
// Results add up over patients, so the patient's own result is the difference between any two neighbours.
func lossOverCharge(plan *Plan, dataset *schema.Dataset, patient cohort.Memory) float64 {
	exact, loss, order := run(plan, dataset, patient), 0.0, dataset.Cap.Order
	for i, s := range plan.result.Statistics {
		for _, total := range s.Exact(exact, plan.Scan.Groups()) {
			if moved := math.Abs(float64(int64(total.Low))) / plan.Noises[i].Scale; plan.Noises[i].Mechanism == privacy.Gaussian {
				loss += moved * moved / 2
			} else {
				loss += math.Log1p(2*math.Sinh(order*moved/2)*math.Sinh((order-1)*moved/2)/math.Cosh(moved/2)) / (order * (order - 1))
			}
		}
	}
	days, rowsInSlice := map[day.Day]bool{}, 0.0
	for _, table := range dataset.Tables {
		for _, row := range patient[table.Position] {
			if !plan.Days.Contains(row.Day) {
				continue
			}
			if days[row.Day] = true; plan.Slice != "" && positionOf(table, plan.Slice) >= 0 {
				f := filterOf(table, plan.Slice)
				rowsInSlice += float64(len(intersection(f.Spans, []scan.Span{{First: row.Codes[f.Column], Last: row.Codes[f.Column]}}))) / float64(table.Unit.RowsPerDay)
			}
		}
	}
	paid := float64(len(days)) * (plan.Cost - plan.TimeCost).Float64()
	if plan.Slice != "" {
		paid = rowsInSlice * plan.Sliced().Cost.Float64()
	}
	return loss / (paid + 1e-300)
}

var lonePatients = func() (patients []cohort.Memory) {
	for seed := range uint64(400) {
		patients = append(patients, randomPatients(ward, wardDays, 1, seed))
	}
	return patients
}()

func worstOverCharge(plan *Plan, patients []cohort.Memory) (worst float64) {
	for _, patient := range patients {
		worst = max(worst, lossOverCharge(plan, ward, patient))
	}
	return worst
}

const justOverOne = 1 + 1e-6

var cohortQueries = flag.Int("cohort.queries", 1200, "random cohort queries whose price is compared with exact losses")

func TestNoPatientLosesMoreToACohortThanItsReceiptSays(t *testing.T) {
	t.Parallel()
	planned, sliced, tight := 0, 0, 0
	for seed := range uint64(*cohortQueries) {
		sql, ask, limits := randomCohortQuery(seed), privacy.Ask{Rho: "0.001"}, Limits{}
		if seed%3 == 0 {
			ask = privacy.Ask{Epsilon: "0.05"}
		}
		if seed%4 == 0 {
			limits = Limits{RowsPerDay: int(seed / 4 % 3), Days: int(seed / 12 % 3), Groups: int(seed / 36 % 3)}
		}
		plan, err := Prepare(must(Parse(sql)).Within(limits), ward, wardDays, ask)
		if err != nil {
			continue
		}
		worst := worstOverCharge(plan, lonePatients[seed%10*40:][:40])
		if worst > justOverOne {
			t.Errorf("%s\nwithin %+v, a patient loses %g times what they pay", sql, limits, worst)
		}
		planned, sliced, tight = planned+1, sliced+min(len(plan.Slice), 1), tight+int(min(worst+0.01, 1))
	}
	// Were no bound ever reached, the patients would be too mild to show a wrong one.
	if t.Logf("of %d plans, %d are sliced and %d tight", planned, sliced, tight); planned < *cohortQueries/2 || sliced < planned/20 || tight < planned/10 {
		t.Error("the test has lost its power")
	}
}

func planWard(sql string, limits Limits) *Plan {
	return must(Prepare(must(Parse(sql)).Within(limits), ward, wardDays, privacy.Ask{Rho: "0.001"}))
}

const (
	hadDrug        = "EXISTS (SELECT 1 FROM drugs d WHERE d.patient_id = v.patient_id AND d.code = 'a')"
	visitsOfCohort = "SELECT COUNT(*) FROM visits v WHERE " + hadDrug
	cohortPatients = "SELECT COUNT(DISTINCT patient_id) FROM visits v WHERE " + hadDrug
	withOnset      = " FROM visits v JOIN (SELECT patient_id, MIN(day) AS onset FROM drugs GROUP BY 1) c USING (patient_id)"
)

// Each mistake charges one plan's price, noise and slice for what another plan's program computes.
func TestPlantedMistakesInACohortsPriceAreCaught(t *testing.T) {
	t.Parallel()
	plan := func(sql string) *Plan { return planWard(sql, Limits{}) }
	pricedAs := func(priced, run *Plan) *Plan {
		run.Days, run.Cost, run.TimeCost, run.Noises, run.Slice = priced.Days, priced.Cost, priced.TimeCost, priced.Noises, priced.Slice
		return run
	}
	slicedAs := func(slice slicing.Slice, run *Plan) *Plan {
		run.Slice = slice
		return run
	}
	const byCode, codeA = "SELECT code, COUNT(*) FROM visits GROUP BY 1", "SELECT COUNT(*) FROM visits WHERE code = 'a'"
	drugA, oneRow := plan(cohortPatients).Slice, Limits{RowsPerDay: 1}
	for name, mistaken := range map[string]*Plan{
		"a join repeats a kept row":   pricedAs(plan(visitsOfCohort), plan("SELECT COUNT(*) FROM visits JOIN drugs d USING (patient_id) WHERE d.code = 'a'")),
		"a lookup repeats a kept row": pricedAs(plan(codeA), plan("SELECT COUNT(*) FROM visits JOIN code_sets USING (code) WHERE code = 'a'")),
		"an ID is taken to be unique": pricedAs(plan("SELECT COUNT(*) FROM labs"), plan("SELECT COUNT(*) FROM labs JOIN visits USING (visit_id)")),
		"a rank is taken to be unique": pricedAs(plan("SELECT COUNT(DISTINCT patient_id) FROM labs"),
			plan("SELECT COUNT(*) FROM (SELECT RANK() OVER (PARTITION BY patient_id ORDER BY day) FROM labs) r WHERE rank = 1")),
		"m is for each group": pricedAs(planWard(byCode, oneRow), plan("SELECT code, COUNT(*) FROM (SELECT DISTINCT patient_id, day, name AS code FROM visits JOIN code_sets USING (code)) v GROUP BY 1")),
		"m is for each arm": pricedAs(planWard("SELECT COUNT(*) FROM (SELECT day FROM drugs UNION ALL SELECT day FROM drugs) d", oneRow),
			plan("SELECT COUNT(*) FROM (SELECT day FROM drugs UNION ALL SELECT day FROM drugs) d")),
		"a slice pays p, and not pR/m":         slicedAs(plan(codeA).Slice, pricedAs(planWard("SELECT COUNT(*) FROM visits", oneRow), planWard(codeA, oneRow))),
		"an anchor may be outside the slice":   pricedAs(plan(cohortPatients), plan("SELECT COUNT(DISTINCT patient_id) FROM visits v WHERE NOT "+hadDrug)),
		"an anchor may be outside the range":   pricedAs(plan("SELECT COUNT(DISTINCT patient_id) FROM drugs WHERE day >= '2027-01-01'"), plan("SELECT COUNT(DISTINCT patient_id) FROM drugs")),
		"an OR is charged on one arm":          pricedAs(plan(cohortPatients), plan(cohortPatients+" OR code = 'b'")),
		"rows are sliced on the cohort's test": slicedAs(drugA, plan(visitsOfCohort)),
		"another row's date lowers n":          pricedAs(plan("SELECT day, COUNT(*)"+withOnset+" GROUP BY 1"), plan("SELECT onset, COUNT(*)"+withOnset+" GROUP BY 1")),
		"one row can anchor several groups":    pricedAs(plan("SELECT code, COUNT(DISTINCT patient_id) FROM drugs GROUP BY 1"), plan("SELECT name, COUNT(DISTINCT patient_id) FROM drugs JOIN code_sets USING (code) GROUP BY 1")),
		"the limit on groups is not applied":   pricedAs(planWard("SELECT code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1", Limits{Groups: 1}), plan("SELECT code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1")),
	} {
		if worst := worstOverCharge(mistaken, lonePatients); worst <= justOverOne {
			t.Errorf("%s: no patient loses more than %g of what they pay", name, worst)
		}
	}
}

// A sound price can still be too high to be of use. This pins r·c, to which a Gaussian price is in proportion. The ward has M = 9.
func TestCohortsCostNoMoreThanTheyMust(t *testing.T) {
	t.Parallel()
	const firstVisit = "SELECT COUNT(*) FROM (SELECT %s() OVER (PARTITION BY patient_id ORDER BY day) AS place FROM visits) v WHERE place "
	for _, c := range []struct {
		sql    string
		limits Limits
		price  float64
		slice  string // its table
	}{
		{sql: visitsOfCohort, price: 2 * 18},
		{sql: visitsOfCohort + " AND code = 'a'", price: 2 * 18, slice: "visits"},
		{sql: visitsOfCohort, limits: Limits{RowsPerDay: 1}, price: 1 * 9},
		{sql: visitsOfCohort, limits: Limits{RowsPerDay: 1, Days: 2}, price: 1 * 2},
		{sql: visitsOfCohort + " AND code = 'a'", limits: Limits{RowsPerDay: 1, Days: 2}, price: 2 * 2, slice: "visits"},
		{sql: "SELECT COUNT(*) FROM labs", limits: Limits{Days: 1}, price: 3 * 3},
		{sql: "SELECT COUNT(*)" + withOnset + " WHERE day > onset", price: 2 * 18},
		{sql: "SELECT day, COUNT(*)" + withOnset + " GROUP BY 1", price: 2 * 2},
		{sql: "SELECT date_trunc('month', day), COUNT(*)" + withOnset + " GROUP BY 1", price: 2 * 8},
		{sql: "SELECT onset, COUNT(*)" + withOnset + " GROUP BY 1", price: 2 * 18},
		{sql: "SELECT onset, COUNT(DISTINCT patient_id)" + withOnset + " GROUP BY 1", price: 1},
		{sql: cohortPatients, price: 1, slice: "drugs"},
		{sql: "SELECT COUNT(DISTINCT v.patient_id) FROM visits v JOIN labs l ON l.patient_id = v.patient_id AND l.day > v.day WHERE v.code = 'a'", price: 2, slice: "visits"},
		{sql: "SELECT v.code, COUNT(DISTINCT patient_id) FROM visits v JOIN labs USING (patient_id) GROUP BY 1", price: 2},
		{sql: "SELECT code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1", limits: Limits{Groups: 2}, price: 2},
		{sql: "SELECT code, COUNT(*) FROM (SELECT DISTINCT patient_id, code FROM labs) l GROUP BY 1", price: 3},
		{sql: "SELECT month, COUNT(*) FROM (SELECT DISTINCT patient_id, date_trunc('month', day) AS month FROM labs) l GROUP BY 1", price: 1},
		{sql: "SELECT COUNT(*) FROM (SELECT patient_id, day FROM labs UNION SELECT patient_id, day FROM visits) d", price: 1 * 9},
		{sql: "SELECT COUNT(*) FROM (SELECT patient_id FROM labs UNION SELECT patient_id FROM visits) p", price: 1},
		{sql: "SELECT COUNT(*) FROM (SELECT patient_id FROM labs EXCEPT SELECT patient_id FROM drugs WHERE code = 'a') p", price: 1},
		{sql: "SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM labs) l FULL JOIN (SELECT DISTINCT patient_id FROM drugs) d USING (patient_id)", price: 1},
		{sql: "SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM visits GROUP BY patient_id) p", price: 18 * 18},
		{sql: "SELECT SUM(LEAST(n, 4)) FROM (SELECT COUNT(*) AS n FROM visits GROUP BY patient_id) p", price: 4 * 4},
		{sql: "SELECT code, COUNT(*) FROM (SELECT DISTINCT ON (patient_id) code FROM labs ORDER BY patient_id, day DESC) l GROUP BY 1", price: 1},
		{sql: fmt.Sprintf(firstVisit, "ROW_NUMBER") + "= 1", price: 1},
		{sql: fmt.Sprintf(firstVisit, "ROW_NUMBER") + "<= 3", price: 2 * 3},
		{sql: fmt.Sprintf(firstVisit, "RANK") + "= 1", price: 2 * 2},
		{sql: "SELECT COUNT(*) FROM labs l WHERE day = (SELECT MAX(day) FROM labs WHERE patient_id = l.patient_id)", price: 3 * 3},
		{sql: "SELECT COUNT(*)" + withOnset + " WHERE day = onset", price: 2 * 2},
		{sql: "SELECT COUNT(*) FROM visits v LEFT JOIN labs l ON l.patient_id = v.patient_id AND l.day > v.day WHERE l.day IS NULL", price: 2 * 18},
		{sql: "SELECT name, COUNT(*) FROM visits JOIN code_sets USING (code) GROUP BY 1", price: 6 * 18},
		{sql: "SELECT COUNT(*) FROM visits JOIN labs USING (patient_id, day)", price: 6 * 54},
		{sql: "SELECT COUNT(*) FROM visits v JOIN labs l ON l.patient_id = v.patient_id AND l.day - v.day BETWEEN 1 AND 7", price: 18 * 162},
		{sql: "SELECT COUNT(*)" + withOnset + " WHERE day > onset AND day <= onset + 2", price: 2 * 4},
		{sql: "SELECT MEDIAN(amount) FROM visits v WHERE " + hadDrug, price: 2 * 18},
		{sql: "SELECT COUNT(*) FROM visits JOIN labs USING (patient_id)", price: 54 * 486},
	} {
		plan, slice := planWard(c.sql, c.limits), ""
		if plan.Slice != "" {
			table, _ := ward.ColumnByNumber(plan.Slice.Column())
			slice = table.Name
		}
		noise := plan.Noises[0]
		if price := noise.Sensitivity * noise.Sensitivity * float64(noise.Days); !clinic.Near(price, c.price) || slice != c.slice {
			t.Errorf("%s\nwithin %+v costs %g on %q, want %g on %q", c.sql, c.limits, price, slice, c.price, c.slice)
		}
		if worst := worstOverCharge(plan, lonePatients[:100]); worst > justOverOne {
			t.Errorf("%s\nwithin %+v, a patient loses %g times what they pay", c.sql, c.limits, worst)
		}
	}
}

func TestACohortsProgramTestsItsSliceByItself(t *testing.T) {
	plan := planWard(cohortPatients, Limits{})
	for _, read := range bounding.Reads(plan.Program.Root) {
		if slices.Contains(plan.Program.Anchors, read) {
			read.Stored.Children = read.Stored.Children[1:] // as if the planner had misread the query's own condition
		}
	}
	if worst := worstOverCharge(plan, lonePatients); len(plan.Program.Anchors) != 1 || worst > justOverOne || worst < 0.99 {
		t.Errorf("with %d anchors, a patient loses %g times what they pay", len(plan.Program.Anchors), worst)
	}
}
