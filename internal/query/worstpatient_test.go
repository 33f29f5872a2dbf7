package query

import (
	"flag"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// This file searches for the patient who loses most to a job. It starts from a few histories, changes one thing at a time, and keeps
// each change that doesn't lower the loss. It reads only what a receipt has, and the integers that the noise is added to.

// searchDays are so few that the search can fill them. They span a month's end.
var searchDays = day.Range{First: day.Date(2026, 12, 28), Last: day.Date(2027, 1, 4)}

// wardWith returns the ward under another limit on days. With 0, its cap is for one patient-day.
func wardWith(daysPerYear, burst int) *schema.Dataset {
	d := &schema.Dataset{Name: ward.Name, Cap: ward.Cap, Unit: ward.Unit, Lookups: ward.Lookups}
	d.Unit.DaysPerYear, d.Unit.Burst = daysPerYear, burst
	for _, original := range ward.Tables {
		table := *original
		table.Unit.DaysPerYear, table.Unit.Burst = daysPerYear, burst
		d.Tables = append(d.Tables, &table)
	}
	return d
}

// noisedIntegers returns, for each of a job's noises, every integer that it may be added to.
func noisedIntegers(job *Plan, dataset *schema.Dataset) func(cohort.Memory) [][]float64 {
	programs := map[*Plan]*cohort.Checked{}
	for _, part := range job.Parts() {
		programs[part] = must(cohort.Check(dataset.Tables, programOf(part)))
	}
	return func(patient cohort.Memory) (all [][]float64) {
		for _, part := range job.Parts() {
			exact, groups := programs[part].Result().NewPartial(), part.Scan.Groups()
			must(0, programs[part].Add(exact, patient, func() bool { return true }))
			own := make([][]float64, len(part.result.Statistics))
			for i, s := range part.result.Statistics {
				for _, total := range s.Exact(exact, groups) {
					own[i] = append(own[i], total.Float64())
				}
			}
			for _, tree := range part.result.Trees {
				cells := exact.Cells(tree.Measure)
				stride := len(cells) / groups
				for level, leaves := tree.Levels-1, 1; level >= 0; level, leaves = level-1, leaves*tree.Fanout {
					nodes := make([]float64, len(cells))
					for i, cell := range cells {
						if cell.Low != 0 && i%stride < tree.Bins {
							nodes[i-i%stride%leaves] += float64(cell.Low)
						}
					}
					own[tree.FirstLevel+level] = nodes
				}
			}
			all = append(all, own...)
		}
		return all
	}
}

// lossBetween returns the Rényi divergence, over its order, between two lists of integers once they have their noise.
func lossBetween(noises []privacy.Noise, order float64, with, without [][]float64) (loss float64) {
	for i, noise := range noises {
		for cell := range with[i] {
			shift := math.Abs(with[i][cell] - without[i][cell])
			if ratio := shift / noise.Scale; noise.Mechanism == privacy.Gaussian {
				loss += ratio * ratio / 2
			} else if shift > 0 { // three geometric series: below both centres, above both, and between them
				q, step := math.Exp(-1/noise.Scale), (1-2*order)/noise.Scale
				between := math.Tanh(0.5/noise.Scale) * math.Exp((order-1)*ratio+step) * math.Expm1(step*(shift-1)) / math.Expm1(step)
				loss += math.Log((math.Exp((order-1)*ratio)+math.Exp(-order*ratio))/(1+q)+between) / (order * (order - 1))
			}
		}
	}
	return loss
}

// overSensitivity compares a patient's integers with the two bounds that a Laplace noise states: on their sum, and on any
// one of them. A price is their product, so the loss alone would not show one that is too low while the other is too high.
func overSensitivity(noises []privacy.Noise, integers [][]float64, paidDays float64) (most float64) {
	for i, noise := range noises {
		sum := 0.0
		for _, integer := range integers[i] {
			if shift := math.Abs(integer) / noise.Sensitivity; shift > 0 && noise.Mechanism == privacy.Laplace {
				sum += shift
				most = max(most, sum/paidDays, shift/float64(noise.Days))
			}
		}
	}
	return most
}

func keptDaysOf(patient cohort.Memory) (days []day.Day) {
	for _, row := range slices.Concat(patient...) {
		days = append(days, row.Day)
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// paidFor returns what a receipt allows a patient to lose to the job's noise.
func paidFor(job *Plan, dataset *schema.Dataset, patient cohort.Memory) (paid float64) {
	price := (job.Cost - job.TimeCost).Float64()
	if job.Slice == "" {
		return price * float64(len(slices.DeleteFunc(keptDaysOf(patient), func(d day.Day) bool { return !job.Days.Contains(d) })))
	}
	table, _ := dataset.ColumnByNumber(job.Slice.Column())
	position := positionOf(table, job.Slice)
	for _, row := range patient[table.Position] {
		value := (row.Codes[position] + 1) % (table.Columns[position].Size() + 1)
		for _, values := range job.Slice.Ranges() {
			if job.Days.Contains(row.Day) && values.First <= value && value <= values.Last {
				paid += price / float64(table.Unit.RowsPerDay)
			}
		}
	}
	return paid
}

func withoutRows(patient cohort.Memory, goes func(cohort.Row) bool) (left cohort.Memory) {
	for _, rows := range patient {
		left = append(left, slices.DeleteFunc(slices.Clone(rows), goes))
	}
	return left
}

func isWithinLimits(dataset *schema.Dataset, patient cohort.Memory) bool {
	days := keptDaysOf(patient)
	for last := range days {
		for first := range last {
			if last-first >= dataset.Unit.MostDays(int(days[last]-days[first])+1) {
				return false
			}
		}
	}
	return true
}

// changed returns a history that differs in one value, in one day, or in one table's rows of a day or of all later days.
func changed(dataset *schema.Dataset, patient cohort.Memory, random *rand.Rand) cohort.Memory {
	table, today := dataset.Tables[random.IntN(len(dataset.Tables))], searchDays.First+day.Day(random.IntN(searchDays.Len()))
	value := func(position int) uint32 { // any column can hold NULL, whatever the schema says
		c := &table.Columns[position]
		nearby := uint32(int64(today)-c.Min) % c.Size()
		return []uint32{0, 1, 1, 2 % c.Size(), c.Size() - 1, c.Null(), nearby, random.Uint32N(c.Size())}[random.IntN(8)]
	}
	isToday := func(row cohort.Row) bool { return row.Day == today }
	next := slices.Clone(patient)
	rows := slices.Clone(patient[table.Position])
	codes := make([]uint32, len(table.Columns))
	for i := range codes {
		codes[i] = value(i)
	}
	switch move := random.IntN(9); {
	case move == 8:
		for ; today <= searchDays.Last; today++ {
			more := slices.Repeat([]cohort.Row{{Day: today, Codes: codes}}, table.Unit.RowsPerDay)
			if next[table.Position] = append(slices.DeleteFunc(slices.Clone(rows), isToday), more...); isWithinLimits(dataset, next) {
				rows = next[table.Position]
			}
		}
	case move == 0:
		return withoutRows(patient, isToday)
	case move < 3 && len(rows) > 0:
		row, position := &rows[random.IntN(len(rows))], random.IntN(len(codes))
		row.Codes = slices.Clone(row.Codes)
		row.Codes[position] = codes[position]
	default:
		if move < 6 && len(rows) > 0 {
			codes = rows[random.IntN(len(rows))].Codes
		}
		rows = slices.DeleteFunc(rows, isToday)
		for range min(random.IntN(5), table.Unit.RowsPerDay) {
			rows = append(rows, cohort.Row{Day: today, Codes: codes})
		}
	}
	if next[table.Position] = rows; !isWithinLimits(dataset, next) {
		return patient
	}
	return next
}

// searchWorstPatient returns the highest ratio that it finds of a loss to what was paid for it.
func searchWorstPatient(job *Plan, dataset *schema.Dataset, random *rand.Rand) (worst float64, who cohort.Memory) {
	integers, nobody := noisedIntegers(job, dataset), make(cohort.Memory, len(dataset.Tables))
	zeros := integers(nobody)
	judge := func(patient cohort.Memory) (loss, ratio float64) {
		with := integers(patient)
		if dataset.Unit.ProtectsPatient() {
			loss = lossBetween(job.Noises, dataset.Cap.Order, with, zeros)
			paid := paidFor(job, dataset, patient) + 1e-300
			return loss, max(loss/paid, overSensitivity(job.Noises, with, paid/(job.Cost-job.TimeCost).Float64()))
		}
		for _, d := range keptDaysOf(patient) {
			own := lossBetween(job.Noises, dataset.Cap.Order, with, integers(withoutRows(patient, func(row cohort.Row) bool { return row.Day == d })))
			paid := paidFor(job, dataset, withoutRows(patient, func(row cohort.Row) bool { return row.Day != d }))
			loss, ratio = max(loss, own), max(ratio, own/(paid+1e-300))
		}
		return loss, ratio
	}
	// The first half of the steps raises the loss. The second half then sheds the rows that only raise the payment.
	patient, loss, ratio := nobody, 0.0, 0.0
	for step := range *searchSteps {
		next := changed(dataset, patient, random)
		nextLoss, nextRatio := judge(next)
		if nextRatio > worst {
			worst, who = nextRatio, next
		}
		if isEarly := step < *searchSteps/2; isEarly && nextLoss >= loss || !isEarly && nextRatio >= ratio {
			patient, loss, ratio = next, nextLoss, nextRatio
		}
	}
	return worst, who
}

// awkward is a grammar of queries that strain the bounds. <name> stands for one of that name's forms, and each <r> has the
// columns patient_id, day, code and amount. Every form has its own aliases in place of @x and @y.
var awkward = map[string][]string{
	"t":    {"visits", "drugs", "drugs", "labs"},
	"leaf": {"SELECT patient_id, day, code, amount FROM <t> @x WHERE <c>", "SELECT patient_id, day, code, amount FROM <t>", "SELECT patient_id, end_day AS day, code, amount FROM visits"},
	"c": {
		"@x.code = 'a'", "@x.code = 'a'", "@x.code IS NULL", "@x.code IS DISTINCT FROM 'a'", "NOT (<c>)", "(<c>) IS NOT TRUE", "(<c> OR <c>)", "(<c> AND <c>)", "@x.amount = 1", "@x.amount <= 2",
		"@x.amount IS NULL", "@x.day IS NULL", "@x.day IS NOT NULL", "@x.day = '2026-12-31'", "@x.day IN ('2026-12-28', '2027-01-04')", "@x.day > '2026-12-30'", "COALESCE(@x.amount, 1) = 1",
	},
	"on": {"@y.patient_id = @x.patient_id", "@y.patient_id = @x.patient_id AND <near>", "@y.patient_id = @x.patient_id AND <near>", "@y.patient_id = @x.patient_id AND <near> AND <near>"},
	"near": {
		"@y.day = @x.day", "@y.day = @x.day + 1", "@y.day IS NOT DISTINCT FROM @x.day", "@y.day BETWEEN @x.day AND @x.day + 1", "@y.day < @x.day", "@y.day = @x.day + @y.amount::int",
		"@y.day - @x.day BETWEEN -1 AND 0", "@y.code IS NOT DISTINCT FROM @x.code", "@y.code = @x.code", "@y.amount = @x.amount", "(<near> OR <near>)", "NOT (<near>)", "<c>",
		"@y.code = 'b'", "@y.day = COALESCE(@x.day, @y.day)", "@y.day = GREATEST(@x.day, @y.day)", "date_trunc('month', @y.day)::date = @x.day",
	},
	"sub": {"FROM (<r>) @y WHERE <on>"},
	"has": {
		"EXISTS (SELECT 1 <sub>)", "EXISTS (SELECT 1 <sub>)", "NOT (<has>)", "(<has> OR <has>)", "(<has> OR <c>)", "(SELECT COUNT(*) <sub>) = 0", "EXISTS (SELECT COUNT(*) <sub> HAVING COUNT(*) = 0)",
		"@x.day = (SELECT MAX(day) <sub>)", "@x.amount = (SELECT MIN(amount) <sub>)", "@x.day IS NOT DISTINCT FROM (SELECT MIN(day) <sub>)", "@x.day NOT IN (SELECT day <sub>)", "@x.day IN (SELECT day <sub>)",
		"(SELECT MAX(amount) <sub>) IS NULL", "@x.amount >= ALL (SELECT amount <sub>)", "<c>",
	},
	"join": {"JOIN", "LEFT JOIN", "LEFT JOIN"},
	"day":  {"@x.day", "@x.day", "@y.day", "@y.day", "COALESCE(@y.day, @x.day)", "GREATEST(@x.day, @y.day)", "CASE WHEN <c> THEN @x.day ELSE @y.day END"},
	"rest": {"@x.code, @x.amount", "@y.code, @y.amount", "@x.code, @y.amount", "COALESCE(@y.code, @x.code) AS code, @y.day - @x.day AS amount"},
	"own":  {"day + 1", "NULLIF(day, '2026-12-31')", "CASE WHEN <c> THEN day END", "COALESCE(day, '2026-12-31')", "LEAST(day, '2026-12-30')", "date_trunc('month', day)::date"},
	"by":   {"", "", ", day", ", code", ", day, code", ", amount > 1"},
	"sort": {"day", "day DESC", "code", "amount NULLS FIRST", "day, amount", "date_trunc('month', day)"},
	"over": {"OVER (PARTITION BY patient_id<by> ORDER BY <sort>)"},
	"rank": {"RANK()", "DENSE_RANK()", "ROW_NUMBER()", "COUNT(*)", "COUNT(amount)"},
	"pick": {"LAG(day)", "LEAD(day, 1, day)", "FIRST_VALUE(day)", "MAX(day)", "LAST_VALUE(day)"},
	"sum":  {"COUNT(*)", "COUNT(DISTINCT day)", "COUNT(*) FILTER (WHERE <c>)", "MAX(amount)", "SUM(amount)"},
	"set":  {"UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"},
	"r": {
		"SELECT * FROM (<r>) @x WHERE <has>", "SELECT * FROM (<r>) @x WHERE <has>", "SELECT * FROM (<r>) @x WHERE <c>", "(<r>) <set> (<r>)", "(<r>) <set> (<r>)",
		"WITH @y AS (<r>) SELECT * FROM @y @x WHERE <c> <set> SELECT * FROM @y",
		"SELECT patient_id, <own> AS day, code, amount FROM (<r>) @x",
		"SELECT DISTINCT patient_id, <own> AS day, 'a' AS code, 1 AS amount FROM (<r>) @x",
		"SELECT @x.patient_id, <day> AS day, <rest> FROM (<r>) @x <join> (<r>) @y ON <on>",
		"SELECT @x.patient_id, <day> AS day, <rest> FROM (<r>) @x <join> (<r>) @y ON <on> WHERE <near>",
		"SELECT @y.patient_id, <day> AS day, <rest> FROM (<r>) @x RIGHT JOIN (<r>) @y ON <on>",
		"SELECT COALESCE(@x.patient_id, @y.patient_id) AS patient_id, <day> AS day, <rest> FROM (<r>) @x FULL JOIN (<r>) @y ON <on>",
		"SELECT patient_id, day, <rest> FROM (<r>) @x FULL JOIN (<r>) @y USING (patient_id, day)",
		"SELECT patient_id, day, code, <rank> <over> AS amount FROM (<r>) @x",
		"SELECT patient_id, day, code, amount FROM (SELECT *, <rank> <over> AS place FROM (<r>) @y) @x WHERE place <few>",
		"SELECT patient_id, <pick> <over> AS day, code, amount FROM (<r>) @x",
		"SELECT patient_id, day, code, amount FROM (SELECT *, <pick> <over> AS other FROM (<r>) @y) @x WHERE day = other",
		"SELECT DISTINCT ON (patient_id<by>) * FROM (<r>) @x",
		"SELECT patient_id, MAX(day) AS day, MIN(code) AS code, <sum> AS amount FROM (<r>) @x GROUP BY patient_id<by>",
		"SELECT patient_id, day, MIN(code) AS code, <sum> AS amount FROM (<r>) @x GROUP BY 1, 2 HAVING <sum> <few>",
		"SELECT patient_id, MIN(day) FILTER (WHERE <c>) AS day, code, <sum> AS amount FROM (<r>) @x GROUP BY 1, 3",
		"SELECT @x.patient_id, <day> AS day, <rest> FROM (<r>) @x <join> LATERAL (SELECT * <sub> ORDER BY <sort> LIMIT 2) @y ON TRUE",
		"SELECT patient_id, day, @y.name AS code, amount FROM (<r>) @x <join> code_sets @y ON <code>",
		"SELECT patient_id, day, @y.code, amount FROM code_sets @y <join> (<r>) @x ON <code>",
		"SELECT patient_id, day + n AS day, code, n AS amount FROM (<r>) @x CROSS JOIN generate_series(0, 2) @y(n)",
		"SELECT patient_id, day, code, n AS amount FROM (<r>) @x <join> (VALUES (1), (1), (2), (NULL)) @y(n) ON n <= amount",
	},
	"few":  {"= 0", "= 1", "= 1", "= 2", "<= 2", "IN (1, 3)"},
	"code": {"@y.code = @x.code", "@y.code = @x.code", "@y.name = @x.code", "@y.code IS NOT DISTINCT FROM @x.code", "@y.code > @x.code", "@y.code = @x.code AND <c>"},
	"key":  {"code", "code", "day", "day", "<own>", "<has>", "LEAST(amount, 3)::int", "EXTRACT(dow FROM day)", "COALESCE(code, 'a')"},
	"m": {
		"COUNT(*)", "COUNT(*)", "COUNT(*)", "COUNT(*)", "COUNT(DISTINCT patient_id)", "COUNT(DISTINCT patient_id)", "COUNT(DISTINCT patient_id) FILTER (WHERE <has>)", "COUNT(*) FILTER (WHERE <has>)", "COUNT(day)",
		"COUNT(*), COUNT(DISTINCT patient_id)", "SUM(amount)", "SUM(COALESCE(amount, -40))", "AVG(amount)", "VARIANCE(amount)", "MEDIAN(LEAST(amount, 20))", "MIN(amount), MAX(amount)",
	},
	"query": {
		"SELECT <m> FROM (<r>) @x", "SELECT <m> FROM (<r>) @x", "SELECT <key>, <m> FROM (<r>) @x GROUP BY 1", "SELECT <key>, <m> FROM (<r>) @x GROUP BY 1",
		"SELECT <key>, <key>, <m> FROM (<r>) @x GROUP BY 1, 2",
		"SELECT <day>, COUNT(*) FROM (<r>) @x <join> (<r>) @y ON <on> GROUP BY 1",
		"SELECT @x.day, @y.day, COUNT(DISTINCT @x.patient_id) FROM (<r>) @x <join> (<r>) @y ON <on> GROUP BY 1, 2",
		"SELECT @y.code, COUNT(DISTINCT @x.visit_id) FROM <t> @x <join> <t> @y ON @x.visit_id = @y.visit_id WHERE <c> GROUP BY 1",
		"SELECT <day>, COUNT(DISTINCT @x.patient_id) FROM <t> @x <join> <t> @y ON <on> GROUP BY 1",
		"<parts>",
	},
	"parts": {
		"SELECT code, day, <m> FROM (<r>) @x GROUP BY ROLLUP (code, day)", "SELECT code, day, <m> FROM (<r>) @x WHERE <c> GROUP BY CUBE (code, day)",
		"SELECT (SELECT COUNT(*) FROM (<r>) @x), (SELECT COUNT(DISTINCT patient_id) FROM (<r>) @x)",
		"WITH @y AS (<r>) SELECT COUNT(*) FROM @y @x WHERE <c> UNION ALL SELECT COUNT(DISTINCT patient_id) FROM @y @x WHERE <c>",
		"SELECT code, <m> FROM (<r>) @x WHERE code IN (SELECT code FROM (<r>) @y GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 2) GROUP BY 1",
		"SELECT <m> FROM (<r>) @x WHERE code IN (SELECT code FROM (<r>) @y GROUP BY 1 HAVING COUNT(*) > 3)",
	},
}

var awkwardName = regexp.MustCompile(`<[a-z]+>`)

func awkwardQuery(random *rand.Rand) string {
	aliases := 0
	var expand func(name string, depth int) string
	expand = func(name string, depth int) string {
		hasAliases := name == "r" || name == "query"
		if name == "r" {
			if depth -= 1 + random.IntN(4)/3; depth < 0 {
				name = "leaf"
			}
		}
		form := awkward[name][random.IntN(len(awkward[name]))]
		text := awkwardName.ReplaceAllStringFunc(form, func(inner string) string { return expand(strings.Trim(inner, "<>"), depth) })
		if aliases++; hasAliases {
			return strings.ReplaceAll(text, "@", "t"+strconv.Itoa(aliases))
		}
		return text
	}
	return expand("query", 1+random.IntN(3))
}

var (
	searchQueries = flag.Int("search.queries", 300, "queries whose worst patient is searched for")
	searchFrom    = flag.Int("search.from", 0, "the seed of the first of those")
	searchSteps   = flag.Int("search.steps", 200, "changes that are tried for each query")
)

func TestTheWorstPatientThatASearchFindsLosesNoMoreThanWasPaid(t *testing.T) {
	t.Parallel()
	datasets := []*schema.Dataset{wardWith(24, 3), wardWith(183, 1), wardWith(365, 365), wardWith(0, 0)}
	planned, reached := 0, 0
	for seed := *searchFrom; seed < *searchFrom+*searchQueries; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		sql, dataset, ask, limits := awkwardQuery(random), datasets[random.IntN(7)/2], privacy.Ask{Rho: "0.01"}, Limits{}
		if random.IntN(4) > 0 {
			ask = privacy.Ask{Epsilon: "0.1"}
		}
		if random.IntN(2) == 0 {
			limits = Limits{RowsPerDay: random.IntN(4), Days: random.IntN(4), Groups: random.IntN(4)}
		}
		statement, err := Parse(sql)
		if err != nil {
			continue
		}
		job, err := Prepare(statement.Within(limits), dataset, searchDays, ask)
		if err != nil || job.Cells > 5000 {
			continue
		}
		// What runs is the plan that a node makes again from the charge.
		charged, err := PrepareCharged(statement.Within(limits), dataset, Charge{Sampler: Sampler, Days: job.Days, Noises: job.Noises, Cost: job.Cost, Slice: job.Slice})
		if err != nil {
			t.Errorf("seed %d: %s\ncan be charged and not finished: %v", seed, sql, err)
			continue
		}
		charged.Cost, charged.TimeCost = job.Cost, job.TimeCost
		for i, part := range charged.Parts() {
			if paid := job.Parts()[i].Scan.Jitter; part.Scan.Jitter < paid {
				t.Errorf("seed %d: %s\npays for a jitter of %v, and gets %v", seed, sql, paid, part.Scan.Jitter)
			}
			read := day.Range{First: searchDays.Last, Last: searchDays.First}
			for _, reading := range must(cohort.Check(dataset.Tables, programOf(part))).Readings() {
				read = day.Range{First: min(read.First, reading.Days.First), Last: max(read.Last, reading.Days.Last)}
			}
			if read != part.Days {
				t.Errorf("seed %d: %s\npays for %v, and reads %v", seed, sql, part.Days, read)
			}
		}
		worst, patient := searchWorstPatient(charged, dataset, random)
		if worst > justOverOne {
			t.Errorf("seed %d: %s\nunder %v, within %+v, this patient loses %g times what was paid: %v", seed, sql, dataset.Unit, limits, worst, patient)
		}
		planned, reached = planned+1, reached+int(min(worst+0.1, 1))
	}
	if t.Logf("the search came within 10%% of the price of %d jobs out of %d", reached, planned); planned < *searchQueries/2 || reached < planned/4 {
		t.Error("the test has lost its power")
	}
}
