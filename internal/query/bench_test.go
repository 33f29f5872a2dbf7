package query

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
)

func everyOther(count int, format func(int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = format(2 * i)
	}
	return strings.Join(items, ", ")
}

// shapes are queries on the synthetic visits. The first four are the standard mix.
var shapes = []struct{ name, sql string }{
	{"count", "SELECT COUNT(*) FROM visits WHERE age >= 65 AND visit_type = 'emergency'"},
	{"by_region", "SELECT region, COUNT(*) FROM visits WHERE diagnosis LIKE 'J1%' GROUP BY region"},
	{"mean", "SELECT visit_type, payer, AVG(cost) FROM visits WHERE age BETWEEN 18 AND 64 AND sex = 'F' GROUP BY visit_type, payer"},
	{"by_diagnosis", "SELECT diagnosis, COUNT(*) FROM visits GROUP BY diagnosis"},
	{"five_terms", "SELECT COUNT(*) FROM visits WHERE facility IN (" + everyOther(60, func(i int) string { return fmt.Sprintf("'F%03d'", i+1) }) +
		") AND diagnosis IN (" + everyOther(100, func(i int) string { return fmt.Sprintf("'%c%02d'", 'A'+i/20, i%20) }) +
		") AND (cost > 1234.56 OR NOT readmitted) AND wait_minutes BETWEEN 10 AND 200"},
	{"weekly", "SELECT date_trunc('week', visit_date), region, COUNT(*) FROM visits GROUP BY 1, 2"},
	{"epiweek", "SELECT EXTRACT(epiyear FROM visit_date), EXTRACT(epiweek FROM visit_date), COUNT(*) FROM visits GROUP BY 1, 2"},
	{"big_result", "SELECT diagnosis, region, COUNT(*), SUM(cost) FROM visits GROUP BY diagnosis, region"},
	{"many_means", "SELECT facility, payer, AVG(cost), STDDEV(cost) FROM visits GROUP BY facility, payer"},
	{"top_ten", "SELECT diagnosis, COUNT(*) AS n FROM visits GROUP BY 1 HAVING COUNT(*) > 5 ORDER BY n DESC LIMIT 10"},
	{"age_bands", "SELECT CASE WHEN age < 18 THEN 'child' WHEN age < 65 THEN 'adult' ELSE 'senior' END, COUNT(*) FROM visits GROUP BY 1"},
	{"cost_bands", "SELECT FLOOR(cost / 1000) * 1000, COUNT(*) FROM visits GROUP BY 1"},
	{"chapter", "SELECT SUBSTR(diagnosis, 1, 1), COUNT(*) FROM visits GROUP BY 1"},
	{"rate", "SELECT facility, ROUND(100.0 * COUNT(*) FILTER (WHERE readmitted) / NULLIF(COUNT(*), 0), 1) FROM visits GROUP BY 1"},
	{"median", "SELECT MEDIAN(cost) FROM visits"},
	{"median_by", "SELECT diagnosis, MEDIAN(cost) FROM visits GROUP BY 1"},
	{"patients", "SELECT region, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
}

var (
	threeYears = day.Range{First: day.Date(2024, 1, 3), Last: day.Date(2027, 1, 1)}
	modestRho  = privacy.Ask{Rho: "0.001"}
)

func BenchmarkParseAndPrepare(b *testing.B) {
	visits := synth.Schema()
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(prepare(shape.sql, visits, threeYears, modestRho))
			}
		})
	}
}

// BenchmarkFreeWork times the dearest queries known among those that cost the
// analyst nothing: refusals, and dry runs.
func BenchmarkFreeWork(b *testing.B) {
	const count = "SELECT COUNT(*) FROM visits "
	visits := synth.Schema()
	numbered := func(format string, times int, separator string) string {
		terms := make([]string, times)
		for i := range terms {
			terms[i] = fmt.Sprintf(format, i+1)
		}
		return strings.Join(terms, separator)
	}
	for _, c := range []struct{ name, sql string }{
		{"refuse-bands", count + "GROUP BY ROUND(cost)"},
		{"refuse-remainder", count + "WHERE cost % 0.02 = 0"},
		{"refuse-joined-key", count + "GROUP BY age || facility || diagnosis"},
		{"refuse-patterns", count + "WHERE " + numbered("UPPER(diagnosis || 'x') LIKE '%%%d_'", 1200, " OR ")},
		{"refuse-dates", count + "WHERE " + numbered("to_char(visit_date, 'YYYY-MM') = '%d'", 1000, " OR ")},
		{"refuse-orderings", "SELECT " + nest("COALESCE(%s, 1) * 1.1", "AVG(cost)", 11) + " FROM visits ORDER BY " + listOf("1", 250)},
		{"refuse-folding", "SELECT COUNT(*), '" + strings.Repeat("a", 4000) + "' LIKE '%" + strings.Repeat("a", 250) +
			"b' FROM visits ORDER BY " + listOf("2", 250)},
		{"refuse-lists", "SELECT COUNT(*) FILTER (WHERE sex IN (" + numbered("'%d'", 7000, ",") + ")) FROM visits ORDER BY " +
			listOf("1", 250)},
		{"refuse-fractions", count + "WHERE " + nest("(%s * 1.000001 / 1.000003 %% 77777.77) ^ 1", "cost", 8) + " > 5"},
		{"refuse-texts", count + "GROUP BY UPPER(LOWER(UPPER(diagnosis || '" + strings.Repeat("a", 30_000) + "')))"},
		{"dry-sorted", "SELECT age, length_of_stay, readmitted, COUNT(*), AVG(cost) FROM visits GROUP BY 1, 2, 3 ORDER BY 4"},
		{"dry-medians", "SELECT diagnosis, MEDIAN(cost) FROM visits GROUP BY 1"},
		{"dry-patients", "SELECT " + numbered("COUNT(DISTINCT patient_id) FILTER (WHERE age > %d)", 20, ", ") + " FROM visits"},
		{"dry-arithmetic", count + "WHERE " + numbered("cost + %d * wait_minutes > 77 * age", 40, " OR ")},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				plan, err := prepare(c.sql, visits, threeYears, modestRho)
				if (err != nil) != strings.HasPrefix(c.name, "refuse") {
					b.Fatalf("got %v", err)
				} else if err == nil {
					must(plan.Rehearse())
				}
			}
		})
	}
}

// BenchmarkRelease has a million rows behind each answer.
func BenchmarkRelease(b *testing.B) {
	visits := must(synth.New(synth.Spec{From: threeYears.First, Days: 1, Rows: 1000, Seed: 1}))
	rows := visits.Day(threeYears.First)
	data := newDataset(synth.Schema(), threeYears, func(day.Day) column.Rows { return rows })
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			plan := data.plan(b, shape.sql, modestRho)
			exact := data.scan(plan)
			b.ReportAllocs()
			for b.Loop() {
				plan.Release(exact, privacy.NewSeed(), nil)
			}
		})
	}
}

// BenchmarkWholeQuery plans, scans and releases each shape over 60 million rows, on one core.
func BenchmarkWholeQuery(b *testing.B) {
	visits := must(synth.New(synth.Spec{From: threeYears.First, Days: threeYears.Len(), Rows: 60_000_000, Seed: 1}))
	data := newDataset(synth.Schema(), threeYears, visits.Day)
	data.Stored()
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			for b.Loop() {
				plan := data.plan(b, shape.sql, modestRho)
				plan.Release(data.scan(plan), privacy.NewSeed(), nil)
			}
		})
	}
}
