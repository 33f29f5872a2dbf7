package query

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func nest(format, inner string, depth int) string {
	for range depth {
		inner = fmt.Sprintf(format, inner)
	}
	return inner
}

func listOf(term string, times int) string { return term + strings.Repeat(", "+term, times-1) }

func distinctCounts(count int) string {
	return "SELECT " + everyOther(count, func(i int) string {
		return fmt.Sprintf("COUNT(DISTINCT patient_id) FILTER (WHERE wait_minutes > %d)", i)
	}) + " FROM visits"
}

// rereading binds a term 900 times.
func rereading(term string) string {
	return nest("CASE %s"+strings.Repeat(" WHEN 1 THEN 1", 30)+" END", term, 2)
}

func TestTooMuchWorkIsRefusedFromThePlan(t *testing.T) {
	long := func(bytes int) string { return "'" + strings.Repeat("a", bytes) + "'" }
	const groups = " FROM visits GROUP BY diagnosis, facility"
	slowMatch := " LIKE '%" + strings.Repeat("a", 250) + "b'"
	for name, c := range map[string]struct{ sql, code string }{
		"a long constant":       {"SELECT COUNT(*), " + long(700) + " FROM visits GROUP BY diagnosis, age, sex", syntax.TooLarge},
		"escapes":               {"SELECT COUNT(*), '" + strings.Repeat("\x01", 120) + "'" + groups, syntax.TooLarge},
		"a long key":            {"SELECT COUNT(*), sex || " + long(2000) + " FROM visits GROUP BY 2, diagnosis, age", syntax.TooLarge},
		"long noisy text":       {"SELECT (COUNT(*) * 1e300)::bigint::text || (COUNT(*) * 1e300)::bigint::text" + groups, syntax.TooLarge},
		"many distinct counts":  {distinctCounts(100) + " GROUP BY diagnosis", syntax.TooSlow},
		"a slow match":          {"SELECT (COUNT(*)::text || " + long(6000) + ")" + slowMatch + " FROM visits", syntax.TooComplex},
		"a slow match of a key": {"SELECT COUNT(*) FROM visits WHERE (diagnosis || " + long(400) + ")" + slowMatch, syntax.TooComplex},
		"slow constants": {
			"SELECT COUNT(*), " + long(4000) + slowMatch + " FROM visits ORDER BY " + listOf("2", 250), syntax.TooComplex,
		},
		"deep orderings": {
			"SELECT " + nest("COALESCE(%s, 1) * 1.1", "AVG(cost)", 11) + " FROM visits ORDER BY " + listOf("1", 250),
			syntax.TooComplex,
		},
		"a long number, read for each arm": {"SELECT COUNT(*) FROM visits WHERE age > " + rereading("1."+strings.Repeat("0", 50_000)+"1"), syntax.TooComplex},
		"a tiny number, read for each arm": {"SELECT COUNT(*) FROM visits WHERE age > " + rereading("1e-320"), syntax.TooComplex},
		"a long interval, read for each arm": {
			"SELECT COUNT(*) FROM visits WHERE age > " + rereading("EXTRACT(day FROM DATE '2026-01-01' + INTERVAL '1"+strings.Repeat(" ", 50_000)+"day')"),
			syntax.TooComplex,
		},
		"numbers through text": {"SELECT COUNT(*)" + groups + " ORDER BY ('0." + strings.Repeat("0", 315) + "' || COUNT(*)::int::text)::float", syntax.Unsupported},
		"one long argument":    {"SELECT COUNT(*), GREATEST(" + long(9000) + ", " + listOf("''", 9000) + ") FROM visits", syntax.TooComplex},
	} {
		_, err := prepare(c.sql, synth.Schema(), threeYears, modestRho)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != c.code {
			t.Errorf("%s: got %.200v, want %s", name, err, c.code)
		}
	}
}

func TestAChargedJobIsPlannedPastTheLimitsOnWork(t *testing.T) {
	short := threeYears
	short.First = short.Last
	noises := must(prepare(distinctCounts(100), synth.Schema(), short, hugeRho)).Noises
	if _, err := PrepareCharged(must(Parse(distinctCounts(100))), schema.Of(synth.Schema()), Charge{Sampler, threeYears, noises, false, 0, "", Terms{}}); err != nil {
		t.Error(err)
	}
}

func TestLargeRealQueriesAreWithinTheLimits(t *testing.T) {
	counts := everyOther(100, func(i int) string { return fmt.Sprintf("COUNT(*) FILTER (WHERE wait_minutes > %d)", i) })
	queries := []string{
		distinctCounts(20),
		"SELECT region, " + counts + " FROM visits GROUP BY 1",
		"SELECT diagnosis, facility, COUNT(*), AVG(cost) FROM visits GROUP BY 1, 2",
		"SELECT facility, COUNT(*) FROM visits GROUP BY 1, visit_date",
		"SELECT age / 10 * 10 || ' to ' || age / 10 * 10 + 9, diagnosis, COUNT(*) FROM visits GROUP BY 1, 2",
	}
	for _, shape := range shapes {
		queries = append(queries, shape.sql)
	}
	for _, sql := range queries {
		if _, err := prepare(sql, synth.Schema(), threeYears, privacy.Ask{Rho: "1"}); err != nil {
			t.Errorf("%.80s: %v", sql, err)
		}
	}
}

func TestNoAnswerIsLongerThanItsBound(t *testing.T) {
	data := clinicData(3, 1)
	queries := []string{
		`SELECT COUNT(*) * 9e52, COUNT(*) * 1.234567e-35, SUM(cost), SUM(age / 7.0), VARIANCE(cost) FROM visits`,
		`SELECT (COUNT(*) * 1e290)::bigint::text, ('"' || sex || '\') AS "a""b" FROM visits GROUP BY sex`,
		`SELECT to_char(visit_date, 'Day Month DDD Q'), visit_date, visit_date::text, COUNT(*) FROM visits GROUP BY 2`,
	}
	for seed := range uint64(300) {
		queries = append(queries, clinic.RandomQuery(seed))
	}
	answered := 0
	for i, sql := range queries {
		plan, err := prepare(sql, clinic.Visits, clinic.Days, privacy.Ask{Rho: "1"})
		if err != nil && i < 3 {
			t.Errorf("%s: %v", sql, err)
		}
		if err != nil || plan.Cells > 5000 {
			continue
		}
		answered++
		if answer := plan.Release(data.scan(plan), privacy.NewSeed(), nil); int64(len(answer)) > plan.Work.AnswerBytes {
			t.Errorf("%s: %d bytes, above the bound of %d", sql, len(answer), plan.Work.AnswerBytes)
		}
	}
	if answered < 100 {
		t.Errorf("only %d queries were answered", answered)
	}
}

// countingSharer counts its calls, and fails the pause numbered failAt.
type countingSharer struct{ pauses, computes, failAt int }

var errInterrupted = errors.New("interrupted")

func (*countingSharer) User() uint32 { return 0 }

func (s *countingSharer) Pause() error {
	s.pauses++
	if s.pauses == s.failAt {
		return errInterrupted
	}
	return nil
}

func (s *countingSharer) Compute(_ time.Duration, work func()) error {
	s.computes++
	work()
	return nil
}

func TestLongPlanningPausesAndCanBeEnded(t *testing.T) {
	plan := func(sql string, sharer *countingSharer) error {
		_, err := Prepare(must(ParseSharing(sql, nil, sharer)), schema.Of(synth.Schema()), threeYears, modestRho)
		return err
	}
	var short, long, intricate countingSharer
	const bands = "SELECT COUNT(*) FROM visits GROUP BY FLOOR(cost / 10)"
	if err := errors.Join(plan(shapes[0].sql, &short), plan(bands, &long)); err != nil || short.pauses > 0 || long.pauses < 10 {
		t.Errorf("a short query paused %d times and a long one %d (%v)", short.pauses, long.pauses, err)
	}
	if err := plan(bands, &countingSharer{failAt: 2}); err != errInterrupted {
		t.Errorf("got %v", err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	costs := everyOther(4000, func(int) string { return fmt.Sprintf("%.2f", 50_000*random.Float64()) })
	if err := plan("SELECT COUNT(*) FROM visits WHERE cost IN ("+costs+")", &intricate); err != nil || intricate.computes != 3 { // it is compiled again with its slice
		t.Errorf("parsing and compiling an intricate scan took %d turns (%v)", intricate.computes, err)
	}
}

// hungryQueries took hundreds of megabytes each, or gigabytes, for a result of a few cells.
func hungryQueries() []string {
	const products = "SUM(cost * age), SUM(wait_minutes * age), SUM(cost * length_of_stay), SUM(wait_minutes * length_of_stay)"
	filtered := everyOther(100, func(i int) string { return fmt.Sprintf("SUM(cost) FILTER (WHERE age > %d)", i/2) })
	scattered := everyOther(130, func(i int) string { return fmt.Sprint(100 * i) })
	return []string{
		"SELECT " + products + " FROM visits GROUP BY wait_minutes % 2, (200 - age) % 3",
		"SELECT " + products + " FROM visits WHERE sex IS NOT NULL GROUP BY FLOOR(cost / 50)::int * 633 % 1024, sex",
		"SELECT " + filtered + " FROM visits GROUP BY FLOOR(cost / 50)::int * 633 % 1024",
		"SELECT " + everyOther(40, func(i int) string {
			return fmt.Sprintf("COUNT(*) FILTER (WHERE cost IN (%s, %d.5))", scattered, i)
		}) + " FROM visits",
		"SELECT " + products + " FROM visits GROUP BY RIGHT(diagnosis, 1), LEFT(diagnosis, 1), (200 - age) % 3",
		"SELECT MEDIAN(cost) FROM visits GROUP BY diagnosis, region",
	}
}

func TestAScanTakesTheMemoryThatItsPlanReserves(t *testing.T) {
	table, today := synth.Schema(), day.Range{First: threeYears.Last, Last: threeYears.Last}
	stored := newDataset(table, today, func(day.Day) column.Rows { return column.Rows{} }).Stored()
	for _, sql := range hungryQueries() {
		plan := must(prepare(sql, table, today, hugeRho))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(stored.Scan(plan.Scan))
		runtime.ReadMemStats(&after)
		// What was allocated includes garbage, such as the earlier copies of lists that grew.
		allocated, reserved := int64(after.TotalAlloc-before.TotalAlloc), plan.Work.Scan.WorkerBytes+plan.Work.Scan.PartialBytes()
		if allocated > 3*reserved || reserved > 64<<20 {
			t.Errorf("%.150s: %d KiB were allocated, and %d reserved", sql, allocated>>10, reserved>>10)
		}
	}
}

func TestARefusalOfManyKeysAllocatesLittle(t *testing.T) {
	sql := "SELECT COUNT(*) FROM visits GROUP BY visit_date"
	for year := range 255 {
		sql += fmt.Sprintf(", visit_date = '%d-01-01'", 1000+year)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := prepare(sql, synth.Schema(), day.Range{First: threeYears.First, Last: threeYears.First + 36_000}, modestRho)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > 64<<20 {
		t.Errorf("got %v, after allocating %d MiB", err, allocated>>20)
	}
}

func TestAPlanKeepsNoMoreMemoryThanItSays(t *testing.T) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	table, long := synth.Schema(), strings.Repeat("a", 1000)
	for _, sql := range append(hungryQueries(),
		"SELECT SUM(wait_minutes * wait_minutes * (1 + age % 9)) FROM visits WHERE wait_minutes < 2",
		"SELECT COUNT(*) FROM visits GROUP BY LEFT(diagnosis || '"+long+"', 3)",
		"SELECT COUNT(*) FROM visits WHERE wait_minutes * length_of_stay = 1",
		"SELECT MEDIAN(wait_minutes * wait_minutes) FROM visits WHERE age < 2",
	) {
		plans, before := make([]*Plan, 8), live()
		for i := range plans {
			plans[i] = must(prepare(sql, table, day.Range{First: threeYears.Last, Last: threeYears.Last}, hugeRho))
		}
		const slack = 32 << 10
		if kept, said := (live()-before)/int64(len(plans)), plans[0].Work.PlanBytes; kept > 2*said+slack {
			t.Errorf("%.100s: it keeps %d bytes, and says %d", sql, kept, said)
		}
	}
}
