package query

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/slicing"
	"ration/internal/testing/clinic"
)

func realClinic() *schema.Schema { return clinic.VisitsWith(must(privacy.EpsilonCap(10, 1e-7)), 24, 3) }

func TestAJobsSliceFollowsFromItsRequest(t *testing.T) {
	table := realClinic()
	for sql, want := range map[string]string{
		"COUNT(*) FROM visits GROUP BY sex":                                                    "0 []",
		"COUNT(*) FROM visits WHERE sex = 'F'":                                                 "2 [{2 2}]",
		"COUNT(*) FROM visits WHERE sex = 'F' AND diagnosis LIKE 'A%'":                         "3 [{1 2}]",
		"COUNT(*) FROM visits WHERE sex = 'F' OR age < 5":                                      "0 []",
		"AVG(stay) FROM visits WHERE sex = 'F' AND age < 5 OR readmitted AND age > 100":        "1 [{1 5} {102 111}]",
		"COUNT(*) FROM visits WHERE diagnosis IS NULL OR diagnosis = 'B10'":                    "3 [{0 0} {3 3}]",
		"COUNT(*) FROM visits WHERE sex IS DISTINCT FROM 'M'":                                  "2 [{0 0} {2 3}]",
		"COUNT(*) FILTER (WHERE age = 3), COUNT(*) FILTER (WHERE age = 9) FROM visits":         "1 [{4 4} {10 10}]",
		"COUNT(*) FILTER (WHERE age = 3), COUNT(*) FROM visits":                                "0 []",
		"COUNT(*) FROM visits WHERE cost BETWEEN 30 AND 31":                                    "6 [{2048 4095}]",
		"COUNT(*) FROM visits WHERE EXTRACT(dow FROM visit_date) = 1":                          "0 []",
		"COUNT(DISTINCT patient_id) FROM visits WHERE age = 3":                                 "1 [{4 4}]",
		"COUNT(DISTINCT patient_id) FROM visits WHERE sex = 'F'":                               "0 []",
		"COUNT(DISTINCT patient_id), COUNT(*) FROM visits WHERE sex = 'F' GROUP BY readmitted": "2 [{2 2}]",
	} {
		plan := must(prepare("SELECT "+sql, table, clinic.Days, privacy.Ask{Rho: "0.001"}))
		if got := fmt.Sprint(plan.Slice.Column(), plan.Slice.Ranges()); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
		charge := Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice}
		if again := must(PrepareCharged(must(Parse("SELECT "+sql)), schema.Of(table), charge)); again.Scan.Jitter != plan.Scan.Jitter {
			t.Errorf("%s: another node would add a jitter of %v, and not %v", sql, again.Scan.Jitter, plan.Scan.Jitter)
		}
	}
	if plan := must(prepare("SELECT COUNT(*) FROM visits WHERE sex = 'F'", clinic.Visits, clinic.Days, privacy.Ask{Rho: "1"})); plan.Slice != "" {
		t.Error("a millionth of a cap is charged on a slice")
	}
}

// Every row that adds to a random query is in its slice, so the slice's filter changes no answer.
func TestASliceChangesNoAnswer(t *testing.T) {
	table, sliced := realClinic(), 0
	for seed := range uint64(600) {
		statement, err := Parse(clinic.RandomQuery(seed))
		if err != nil {
			continue
		}
		plan, err := Prepare(statement, schema.Of(table), clinic.Days, privacy.Ask{Rho: "0.05"})
		whole, wholeErr := prepareAs030(statement, schema.Of(table), clinic.Days, privacy.Ask{Rho: "0.05"})
		if err != nil || wholeErr != nil || plan.Slice == "" || plan.Cells > 5000 {
			continue
		}
		if sliced++; hasStrays(plan) {
			whole = must(Prepare(statement.Unsliced(), schema.Of(table), clinic.Days, privacy.Ask{Rho: "0.05"}))
		}
		var results [2][][]privacy.Int128
		for i, p := range []*Plan{plan, whole} {
			random, days, rows := rand.New(rand.NewPCG(seed, 7)), make([]day.Day, 60), make([]column.Rows, 60)
			for at := range days {
				days[at], rows[at] = p.Days.First+day.Day(random.IntN(p.Days.Len())), (*dataset)(clinic.OnePatientDay(random, 0)).Rows[0]
			}
			results[i] = shiftsOf(p, scanDays(table, p.Scan, days, rows...))
		}
		if !slices.EqualFunc(results[0], results[1], slices.Equal) {
			t.Errorf("the slice changes the answer to %s", clinic.RandomQuery(seed))
		}
	}
	if sliced < 50 {
		t.Errorf("only %d queries had a slice", sliced)
	}
}

// tiny has rows of (a, b), where a may be NULL. A patient keeps two rows a day, on two of the days 0 to 2.
var tiny = &schema.Schema{
	Name: "visits", Cap: must(privacy.EpsilonCap(10, 1e-7)), Day: clinic.Visits.Day,
	Unit: schema.Unit{Column: "patient_id", RowsPerDay: 2, DaysPerYear: 2, Burst: 2},
	Columns: []schema.Column{
		{Name: "a", Type: schema.Integer, Max: 30, Nullable: true},
		{Name: "b", Type: schema.Integer, Max: 30},
	},
}

// A tinyHistory has a patient's places: on each day, before and after a night that replaces day 0 and
// appends to day 1. A place holds an index of tinyRows, or −1.
type tinyHistory [2][3][2]int

var tinyRows = [][]uint32{{0, 0}, {0, 30}, {1, 0}, {1, 30}, {31, 0}, {31, 30}}

func randomTinyHistory(random *rand.Rand) (h tinyHistory) {
	usual, emptyDay := [2]int{random.IntN(len(tinyRows)), random.IntN(len(tinyRows))}, random.IntN(3)
	varies := random.IntN(2) == 0 // the worst histories have equal rows
	draw := func(night int) int {
		if varies {
			return random.IntN(len(tinyRows)+1) - 1
		}
		return usual[night]
	}
	for d := range 3 {
		for place := range 2 {
			h[0][d][place] = draw(0)
			if h[1][d][place] = h[0][d][place]; d == 0 || d == 1 && h[0][d][place] < 0 {
				h[1][d][place] = draw(1)
			}
		}
		if d == emptyDay || random.IntN(3) == 0 {
			h[0][d], h[1][d] = [2]int{-1, -1}, [2]int{-1, -1}
		}
	}
	return h
}

func tinyDay(places [2]int) column.Rows {
	rows := column.Rows{Codes: make([][]uint32, len(tiny.Columns))}
	for _, row := range places {
		if row >= 0 {
			clinic.AppendRow(&rows, 1, tinyRows[row])
		}
	}
	return rows
}

type tinyJob struct {
	*Plan
	night int // 1 if it reads the rows after the night
}

func randomTinyJob(random *rand.Rand, night int) tinyJob {
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	sql := "SELECT " + one("COUNT(*)", "SUM(b + 1)", "COUNT(DISTINCT patient_id)") + " FROM visits WHERE " +
		one("a = 0", "a = 1", "a = 0", "a = 1", "a IS NULL", "COALESCE(a, 1) = 1", "b = 30", "a = 0 AND b > 0", "a = 1 OR b = 0") +
		one("", "", "", " GROUP BY b", " GROUP BY visit_date")
	days := []day.Range{{Last: 0}, {Last: 1}, {First: 1, Last: 2}, {Last: 2}}[random.IntN(4)]
	plan := must(prepare(sql, tiny, days, []privacy.Ask{{Rho: "0.02"}, {Rho: "0.02"}, {Epsilon: "0.2"}}[random.IntN(3)]))
	return tinyJob{plan, night}
}

// loss returns what the job's answer and its time tell of a history.
func (j tinyJob) loss(rows *[2][3]column.Rows) (loss float64) {
	exact, shifts := scanDays(tiny, j.Scan, []day.Day{0, 1, 2}, rows[j.night][:]...), 0.0
	for d := j.Days.First; d <= j.Days.Last; d++ {
		if len(rows[j.night][d].Patients) > 0 {
			shifts += float64(j.Scan.Shift(tiny)) / float64(j.Scan.Jitter)
		}
	}
	for i, cells := range shiftsOf(j.Plan, exact) {
		for _, shift := range cells {
			loss += cellLoss(j.Noises[i], shift.Float64(), tiny.Cap.Order)
		}
	}
	return loss + shifts*shifts/2
}

// worstSlicedLoss charges random jobs to a book, and returns the highest ratio of a history's exact loss to what
// its days have spent. A test plants an error by changing the claims, or by folding after other jobs than it should.
func worstSlicedLoss(t *testing.T, change func(*Plan, *budget.Claim), foldsLate int) (worst float64) {
	for seed := range uint64(250) {
		random, book := rand.New(rand.NewPCG(seed, 8)), budget.NewBook(tiny.DayCap(), 0, 1)
		book.Configure(&budget.Settings{Immediate: true})
		book.Open(day.Range{Last: 2}, 1, 2)
		jobs := make([]tinyJob, 2+random.IntN(3))
		before := random.IntN(len(jobs) + 1)
		for i := range jobs {
			if i == before+foldsLate {
				book.Fold(day.Range{}, 2)
			}
			jobs[i] = randomTinyJob(random, min(1, max(0, i+1-before)))
			claim := budget.Claim{Days: jobs[i].Days, Cost: jobs[i].Cost, Sliced: jobs[i].Sliced()}
			if claim.Sliced.Slice != "" {
				change(jobs[i].Plan, &claim)
			}
			if verdict := book.Charge(claim); verdict != nil {
				t.Fatal(verdict)
			}
		}
		for range 30 {
			history, spent, loss := randomTinyHistory(random), privacy.Rho(0), 0.0
			var rows [2][3]column.Rows
			for d, balance := range book.Blocks(book.Span()) {
				rows[0][d], rows[1][d] = tinyDay(history[0][d]), tinyDay(history[1][d])
				if len(rows[0][d].Patients)+len(rows[1][d].Patients) > 0 {
					spent += balance.Spent
				}
			}
			for _, job := range jobs {
				loss += job.loss(&rows)
			}
			worst = max(worst, loss/max(1, spent).Float64())
		}
	}
	return worst
}

func asClaimed(*Plan, *budget.Claim) {}

func TestNoHistoryLosesMoreThanItsDaysSpentOnSlices(t *testing.T) {
	t.Parallel()
	if worst := worstSlicedLoss(t, asClaimed, 0); !(worst <= 1 && worst > 0.999) {
		t.Errorf("the worst history lost %v times what its days spent: that must be 1 or just below", worst)
	}
}

func TestPlantedErrorsInSlicesAreCaught(t *testing.T) {
	for name, planted := range map[string]struct {
		change    func(*Plan, *budget.Claim)
		foldsLate int
	}{
		"no fold": {asClaimed, 99},
		"charged before the fold, and read after": {asClaimed, 1},
		"a count of patients touches one group": {change: func(plan *Plan, claim *budget.Claim) {
			if plan.countsPatients(plan.result.Statistics[0]) && plan.Scan.Groups() == 1 {
				*claim = claim.Cheaper(claim.Cost - claim.Sliced.Cost/2)
			}
		}},
		"time is sliced": {change: func(_ *Plan, claim *budget.Claim) { claim.Sliced.Cost = claim.Cost - 1 }},
		"NULL is forgotten": {change: func(_ *Plan, claim *budget.Claim) {
			if values := claim.Sliced.Slice.Ranges(); len(values) > 1 && values[0].Last == 0 {
				claim.Sliced.Slice = slicing.New(claim.Sliced.Slice.Column(), values[1:]...)
			}
		}},
		"the slice of another condition": {change: func(_ *Plan, claim *budget.Claim) {
			claim.Sliced.Slice = slicing.New(1, claim.Sliced.Slice.Ranges()...)
		}},
		"n is 1": {change: func(plan *Plan, claim *budget.Claim) {
			*claim = claim.Cheaper(plan.TimeCost + claim.Sliced.Cost/privacy.Rho(plan.Noises[0].Days))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if worst := worstSlicedLoss(t, planted.change, planted.foldsLate); worst <= 1+1e-6 {
				t.Errorf("it was not caught: the worst history lost %v times what its days spent", worst)
			}
		})
	}
}

func TestTheScanReadsOnlyTheChargedSlice(t *testing.T) {
	statement := must(Parse("SELECT COUNT(*) FROM visits WHERE a < 2"))
	plan := must(Prepare(statement, schema.Of(tiny), day.Range{}, privacy.Ask{Rho: "0.01"}))
	charge := Charge{Sampler: Sampler, Noises: plan.Noises, Cost: plan.Cost, Slice: slicing.New(1, slicing.Range{First: 1, Last: 1})}
	mistaken := must(PrepareCharged(statement, schema.Of(tiny), charge))
	if exact := scanDays(tiny, mistaken.Scan, []day.Day{0}, tinyDay([2]int{0, 2})); exact.Cells(0)[0].Low != 1 {
		t.Errorf("it counted %v rows, of which one is in the slice", exact.Cells(0)[0])
	}
}

func TestASliceGetsNoQueryRefused(t *testing.T) {
	dataset := must(schema.ParseDataset([]byte(`{name: omop, cap: {epsilon: 10, delta: 1.0e-7}, unit: {column: patient_id, days_per_year: 100, burst: 14},
		tables: {events: {day: {column: day}, rows_per_day: 8, columns: {code: {type: integer, min: 0, max: 2147483647}}}}}`)))
	tenYears, sliced := day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}, 0
	for _, sql := range []string{
		"SELECT COUNT(DISTINCT patient_id) FROM events WHERE code = 7",
		"SELECT COUNT(*) FROM (SELECT 1 FROM events WHERE code IN (2000000, 4000000) GROUP BY patient_id HAVING MAX(day) - MIN(day) > 9) t",
		"SELECT n * 2 FROM (SELECT COUNT(DISTINCT patient_id) n FROM events WHERE code = 7 UNION ALL SELECT COUNT(*) FROM events WHERE code = 7) t",
	} {
		statement := must(Parse(sql))
		for size := 1.0; size < 1e9; size *= 1.3 {
			for _, ask := range []privacy.Ask{{Error: json.Number(fmt.Sprint(size))}, {Rho: json.Number(fmt.Sprintf("%.12f", 0.01/size))}} {
				whole, err := Prepare(statement.Unsliced(), dataset, tenYears, ask)
				if err != nil || whole.Cost > dataset.DayCap() {
					continue
				}
				if plan, err := Prepare(statement, dataset, tenYears, ask); err != nil || plan.Cost > dataset.DayCap() {
					t.Fatalf("%s runs for %+v only with no slice: %v", sql, ask, err)
				} else if plan.Slice != "" {
					sliced++
				}
			}
		}
	}
	if sliced == 0 {
		t.Error("no query had a slice")
	}
}
