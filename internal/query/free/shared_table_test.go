package free

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/answer"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func TestASharedTableHasOneName(t *testing.T) {
	for text, want := range map[string]string{
		"count":                                      "count",
		" COUNT by  Sex,age ( 65, 18,18 ) ":          "count by age(18,65), sex",
		"sum(cost) by left(diagnosis,1), cost()":     "sum(cost) by left(diagnosis,1)",
		"variance(change) by change(-5),fever(37.5)": "variance(change) by change(-5), fever(37.5)",
		"count by stay(1,2,3,4,5,6,7,8,9,10,11,12)":  "count by stay",
		"count by":                  "write a shared table as",
		"count by patient_id":       "no column",
		"count by sex, sex":         "twice",
		"count by cost":             "too many values",
		"count by age(111)":         "not a value",
		"count by age(nan)":         "not a value",
		"count by sex(1)":           "cannot be divided",
		"sum(sex)":                  "no column of numbers",
		"count by age, fever, stay": "at most",
	} {
		table, err := ParseSharedTable(text, onlyOf(clinic.Visits))
		if err == nil && (table.Name != want || must(ParseSharedTable(want, onlyOf(clinic.Visits))).Cells != table.Cells) || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %+v, %v; want %q", text, table, err, want)
		}
	}
}

func TestOnlyATableOfEventsHasSharedTables(t *testing.T) {
	for _, days := range []schema.Day{{}, {Span: schema.Span{Start: "start", End: "end"}}} {
		table := *clinic.Visits
		table.Day = days
		if _, err := ParseSharedTable("count by sex", onlyOf(&table)); err == nil {
			t.Errorf("a table with the day %+v has one", days)
		}
	}
}

func onlyOf(table *schema.Schema) *schema.Dataset {
	return &schema.Dataset{Tables: []*schema.Schema{table}}
}

func questionOf(plan *query.Plan) *Question { return QuestionOf(plan, onlyOf(plan.Table())) }

// bought is a shared table on all of a dataset's days, before its noise.
type bought struct {
	*SharedTable
	plans []*query.Plan
	exact []*scan.Partial
}

func buy(d *querytest.Data, table *SharedTable, cost privacy.Rho) bought {
	b := bought{SharedTable: table}
	for of := d.Days.First; of <= d.Days.Last; of++ {
		plan := must(table.Prepare(of, cost))
		b.plans, b.exact = append(b.plans, plan), append(b.exact, d.Scan(plan))
	}
	return b
}

// fromTables answers a plan with fresh noise, or with none for seed 0.
func fromTables(d *querytest.Data, plan *query.Plan, seed int, tables ...bought) (clinic.Answer, *Blend) {
	held := make([][]Purchase, plan.Days.Len())
	for offset := range held {
		for _, table := range tables {
			held[offset] = append(held[offset], Purchase{Shared: table.SharedTable, Variance: table.plans[0].Noises[0].Variance()})
		}
		if offset == 1 { // so that days differ
			held[offset] = held[offset][:1]
		}
	}
	blend := questionOf(plan).Blend(held)
	var totals []Totals
	for _, used := range blend.Used {
		table, at := tables[used.Index], int(plan.Days.First-d.Days.First)+used.Day
		buying := table.plans[at]
		if seed == 0 {
			buying = querytest.Silenced(buying)
		}
		totals = append(totals, must(table.Read(buying.Release(table.exact[at], privacy.Seed{byte(seed), byte(seed >> 8)}, nil), table.SharedTable)))
	}
	return clinic.DecodeAnswer(blend.Release(totals)), blend
}

// withStrayNulls has NULLs also in the columns that do not declare any.
func withStrayNulls(d *querytest.Data) *querytest.Data {
	return (*querytest.Data)(clinic.NewData(d.Table, d.Days, func(of day.Day) column.Rows {
		rows := d.Rows[of-d.Days.First]
		for c := range rows.Codes {
			rows.Codes[c][c] = d.Table.Columns[c].Null()
		}
		return rows
	}))
}

func TestExactSharedTablesGiveWhatAScanGives(t *testing.T) {
	data, answered, withTotals := withStrayNulls(querytest.Random(1, 20)), 0, 0
	for seed := range uint64(1500) {
		sql := clinic.RandomQuery(seed)
		plan, err := querytest.Prepare(sql, data.Table, day.Range{First: data.Days.First + 10, Last: data.Days.First + 19}, querytest.HugeRho)
		if err != nil || questionOf(plan) == nil || questionOf(plan).SharedTable() == nil {
			continue
		}
		table := must(ParseSharedTable(questionOf(plan).SharedTable().Name, onlyOf(data.Table)))
		if table.Cells > 1000 || questionOf(plan).sumCells(table) == nil {
			continue
		}
		part := &querytest.Data{Table: data.Table, Days: plan.Days, Rows: data.Rows[plan.Days.First-data.Days.First:], Stored: data.Stored}
		tables := []bought{buy(part, table, privacy.MaxRho)}
		if questionOf(plan).box != nil {
			for i := range table.axes {
				total := must(newSharedTable(data.Table, slices.Delete(slices.Clone(table.axes), i, i+1), 0, 1))
				tables, withTotals = append(tables, buy(part, total, privacy.MaxRho)), withTotals+1
			}
		}
		got, blend := fromTables(part, plan, 0, tables...)
		var exact [][]privacy.Int128
		for _, s := range selectOf(plan).result.Statistics {
			exact = append(exact, s.Exact(data.Scan(plan), plan.Scan.Groups()))
		}
		want := clinic.DecodeAnswer(selectOf(plan).result.FromTotals(blend.noises, exact, nil)) // whose margin decides which stray groups show
		if selectOf(plan).result.DeclaredGroups() == plan.Scan.Groups() {
			want = clinic.DecodeAnswer(querytest.Silenced(plan).Release(data.Scan(plan), privacy.Seed{}, nil))
		}
		same := func(a, b any) bool {
			x, isNumber := a.(float64)
			y, alsoNumber := b.(float64)
			return a == b || isNumber && alsoNumber && clinic.Near(x, y)
		}
		if !slices.EqualFunc(got.Rows, want.Rows, func(a, b []any) bool { return slices.EqualFunc(a, b, same) }) {
			t.Fatalf("%s\nfrom %s gives %v,\nnot %v", sql, table.Name, got.Rows, want.Rows)
		}
		answered++
	}
	if t.Logf("%d queries were answered, %d with a total", answered, withTotals); answered < 100 || withTotals < 10 {
		t.Error("too few")
	}
}

// The tolerances are 4.5 standard errors, so all the checks together fail by chance once in about 5,000 choices of seeds.
func TestAnswersFromSharedTablesAreUnbiasedAndCovered(t *testing.T) {
	const trials, errors = 400, 4.5
	data := withStrayNulls(querytest.Random(2, 400))
	data.Days.Last = data.Days.First + 3
	for _, c := range []struct {
		selected string
		tables   []string
		unbiased bool
	}{
		{"COUNT(*) FROM visits WHERE sex = 'F'", []string{"count by sex", "count by sex, readmitted", "sum(stay) by sex"}, true},
		{"COUNT(*) FROM visits WHERE age >= 18 AND diagnosis LIKE 'J%'", []string{"count by age(18,65), diagnosis", "count by age(40), diagnosis", "count by left(diagnosis,1)"}, true},
		{"COUNT(*) FROM visits WHERE age IS NULL OR age >= 65", []string{"count by age(18,65)", "count by age(65), sex"}, true},
		{"COUNT(*) FROM visits WHERE sex = 'F' GROUP BY FLOOR(age / 40), readmitted", []string{"count by age(40,80), readmitted, sex", "count by age(5,10,40,80), sex", "count by sex", "count"}, true},
		{"COUNT(*) + COUNT(*) FILTER (WHERE age >= 18) FROM visits", []string{"count by age(18,30,40,65)"}, false},
		{"SUM(change) FROM visits WHERE diagnosis LIKE 'J%'", []string{"sum(change) by left(diagnosis,1)", "variance(change) by diagnosis"}, true},
		{"AVG(cost) FROM visits", []string{"sum(cost) by sex"}, false},
		{"AVG(stay) FROM visits WHERE stay >= 8", []string{"sum(stay) by stay(8)"}, false},
		{"AVG(CASE WHEN stay >= 2 THEN 1 ELSE 0 END) FROM visits", []string{"count by stay"}, false},
		{"100.0 * COUNT(*) FILTER (WHERE readmitted) / COUNT(*) FROM visits", []string{"count by readmitted"}, false},
		{"STDDEV(age) FROM visits", []string{"variance(age)"}, false},
	} {
		sql := "SELECT " + c.selected
		plan, truth := data.Plan(t, sql, privacy.Ask{Rho: "0.001"}), data.Exactly(t, sql).Rows[0][0].(float64)
		var tables []bought
		for _, name := range c.tables {
			tables = append(tables, buy(data, must(ParseSharedTable(name, onlyOf(clinic.Visits))), privacy.One/5))
		}
		var covered, sum, squares float64
		for seed := 1; seed <= trials; seed++ {
			got, _ := fromTables(data, plan, seed, tables...)
			off := got.Rows[0][0].(float64) - truth
			sum, squares = sum+off, squares+off*off
			if clinic.Covers(got.Intervals[0][0], truth) {
				covered++
			}
		}
		slack := errors * math.Sqrt(0.95*0.05/trials)
		if covered/trials < 0.95-slack || c.unbiased && (math.Abs(sum) > errors*math.Sqrt(squares) || covered == trials) || squares == 0 {
			t.Errorf("%s: %v of %d cover, and the errors sum to %v with squares of %v", sql, covered, trials, sum, squares)
		}
	}
}

// The answer is linear in the cells, so its true variance is the sum of each cell's squared weight times its variance.
func TestLeastSquaresStatesItsExactVariance(t *testing.T) {
	data := &querytest.Data{Table: clinic.Visits, Days: day.Range{First: clinic.Days.First, Last: clinic.Days.First}}
	plan := data.Plan(t, "SELECT COUNT(*) FROM visits WHERE sex = 'F' GROUP BY age >= 65", querytest.HugeRho)
	var held []Purchase
	for i, name := range []string{"count by age(18,65), sex", "count by age(10,20,30,65,80)", "count by sex", "count by age(40), sex", "count"} {
		held = append(held, Purchase{Shared: must(ParseSharedTable(name, onlyOf(plan.Table()))), Variance: float64(10 + i)})
	}
	blend := questionOf(plan).Blend([][]Purchase{held})
	totals, variances := make([]Totals, len(blend.Used)), make([]float64, plan.Scan.Groups())
	for i, used := range blend.Used {
		totals[i] = Totals{make([]float64, held[used.Index].Shared.Cells)}
	}
	for i, used := range blend.Used {
		for cell := range totals[i][0] {
			weights := make([]float64, len(variances))
			totals[i][0][cell] = 1
			blend.addUp(totals, [][]float64{weights})
			totals[i][0][cell] = 0
			for group, weight := range weights {
				variances[group] += weight * weight * held[used.Index].Variance
			}
		}
	}
	alone := questionOf(plan).Blend([][]Purchase{held[:1]}).variances[0]
	if stated := blend.variances[0]; !clinic.Near(stated, slices.Max(variances)) || !clinic.Near(alone, 20) || stated > 0.8*alone {
		t.Errorf("it states %v for %v, and %v from the first alone", stated, variances, alone)
	}
}

func TestSomeQuestionsFitNoSharedTable(t *testing.T) {
	data, table := &querytest.Data{Table: clinic.Visits, Days: clinic.Days}, must(ParseSharedTable("sum(stay) by age(18), left(diagnosis,1)", onlyOf(clinic.Visits)))
	for _, selected := range []string{
		"COUNT(DISTINCT patient_id) FROM visits", "MEDIAN(stay) FROM visits", "COUNT(*) FROM visits WHERE age > 18", "COUNT(*) FROM visits WHERE sex = 'F'",
		"COUNT(*) FROM visits WHERE diagnosis = 'J10'", "VARIANCE(stay) FROM visits", "SUM(age) FROM visits", "COUNT(*) FROM visits WHERE stay > age",
	} {
		if question := questionOf(data.Plan(t, "SELECT "+selected, querytest.HugeRho)); question != nil && question.Fits(table) {
			t.Errorf("%s fits", selected)
		}
	}
}

func TestASharedTableIsReadUnderAGrownSchema(t *testing.T) {
	under := func(name string, values ...string) *SharedTable {
		table := *clinic.Visits
		table.Columns = []schema.Column{{Name: "code", Type: schema.Category, Values: values}}
		return must(ParseSharedTable(name, onlyOf(&table)))
	}
	got, err := under("count by code", "A1", "A2", "B1").Read([]byte(`{"rows":[[1,2,3]]}`), under("count by code", "A1", "B1"))
	if err != nil || !slices.Equal(got[0], []float64{1, 0, 2, 3}) {
		t.Errorf("got %v, %v", got, err)
	}
	if under("count by left(code,1)", "A1", "B1", "A2").CanRead(under("count by left(code,1)", "A1", "A2")) {
		t.Error("a class that is split is read")
	}
}

func TestNoPatientMovesASharedTableFurtherThanItPaidFor(t *testing.T) {
	random, patient := rand.New(rand.NewPCG(6, 6)), clinic.VisitsWith(clinic.Visits.Cap, 24, 3)
	for _, name := range []string{
		"count", "count by age(18,65), sex", "sum(cost) by left(diagnosis,1)", "variance(change) by change(-5), fever(37.5)", "variance(stay) by stay",
	} {
		for _, under := range []*schema.Schema{clinic.Visits, patient} {
			plan, most := must(must(ParseSharedTable(name, onlyOf(under))).Prepare(clinic.Days.First, privacy.One/100)), 0.0
			for range 200 {
				exact, loss := (*querytest.Data)(clinic.OnePatientDay(random, clinic.Days.First)).Scan(plan), 0.0
				for i, statistic := range plan.Form().(*answer.Cells).Statistics {
					for _, change := range statistic.Exact(exact, plan.Scan.Groups()) {
						loss += math.Pow(change.Float64()/plan.Noises[i].Scale, 2) / 2
					}
				}
				most = max(most, loss)
			}
			if paid := (plan.Cost - plan.TimeCost).Float64(); most > paid || most < 0.99*paid || plan.Scan.Jitter == 0 {
				t.Errorf("%s: the worst day lost %g of %g, with a jitter of %v", name, most, paid, plan.Scan.Jitter)
			}
		}
	}
}

func TestAQuestionPassesOverTheSharedTablesOfAnotherTable(t *testing.T) {
	health := must(schema.ParseDataset([]byte(`{name: health, cap: {rho: 1}, unit: {column: id, protect: day}, tables: {
  visits: {day: {column: date}, rows_per_day: 1, columns: {code: {type: integer, min: 0, max: 9}}},
  labs: {day: {column: date}, rows_per_day: 1, columns: {code: {type: integer, min: 0, max: 1}}}}}`)))
	var held []Purchase
	for _, name := range []string{"labs: sum(code) by code", "visits: sum(code) by code"} {
		held = append(held, Purchase{Shared: must(ParseSharedTable(name, health)), Variance: 1})
	}
	for own, table := range []string{"labs", "visits"} {
		for _, sql := range []string{"SELECT COUNT(*) FROM t", "SELECT code, COUNT(*) FROM t GROUP BY code", "SELECT SUM(code) FROM t"} {
			plan := must(query.Prepare(must(query.Parse(strings.Replace(sql, "FROM t", "FROM "+table, 1))), health, day.Range{}, privacy.Ask{Rho: "1"}))
			if got := QuestionOf(plan, health).Blend([][]Purchase{held}).Used; !slices.Equal(got, []UsedPurchase{{Index: own}}) {
				t.Errorf("%s on %s reads %v", sql, table, got)
			}
		}
	}
}

func TestIntervalsCoverANoiseThatMovesInLargeSteps(t *testing.T) {
	const trials = 2000
	data := querytest.Random(2, 100)
	data.Days.Last = data.Days.First
	table := must(ParseSharedTable("count by sex", onlyOf(clinic.Visits)))
	const sql = "SELECT SUM(CASE WHEN sex = 'F' THEN 100 END) FROM visits"
	plan, truth := data.Plan(t, sql, privacy.Ask{Rho: "0.001"}), data.Exactly(t, sql).Rows[0][0].(float64)
	const cost = privacy.One / 5
	unit := must(table.Prepare(0, cost)).Noises[0].Variance()
	for _, sigma := range []float64{0.45, 1, 2} {
		held, covered := buy(data, table, privacy.Rho(float64(cost)*unit/(sigma*sigma))), 0.0
		for seed := 1; seed <= trials; seed++ {
			if got, _ := fromTables(data, plan, seed, held); clinic.Covers(got.Intervals[0][0], truth) {
				covered++
			}
		}
		if covered/trials < 0.94 {
			t.Errorf("at a sigma of %v, %v of %d intervals cover", sigma, covered, trials)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
