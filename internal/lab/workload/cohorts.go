package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"ration/internal/lab/synth"
)

// cohortShape is one kind of question in the cohort mix, which asks about the tables of synth.HealthSchema.
type cohortShape struct {
	name   string
	share  float64 // in percent
	widths []int   // in days, all equally likely
	// A query is one of these, with the placeholders that cohortQuery fills in.
	spellings []string
}

const year, healthDays = 365, 10*year + 2

var (
	recentDays  = []int{7, 30, 90, year, 3 * year}
	historyDays = []int{2 * year, 3 * year, 5 * year, 10 * year}
	eventDays   = []int{year, 3 * year, 5 * year, 10 * year}
	figureDays  = []int{year, 2 * year}
)

var cohortShapes = []cohortShape{
	{"trend", 9, recentDays, []string{
		"SELECT date_trunc('week', visit_date) AS week, COUNT(*) FROM visits WHERE {disease} GROUP BY 1",
		"SELECT m, COUNT(*) FROM (SELECT date_trunc('month', fill_date) AS m FROM prescriptions WHERE {drug}) t GROUP BY m",
	}},
	{"rate", 6, recentDays, []string{"SELECT region, AVG((visit_type = 'inpatient')::int) FROM visits WHERE {disease} GROUP BY 1"}},
	{"top-codes", 5, recentDays, []string{"SELECT diagnosis, COUNT(*) AS n FROM visits WHERE {age} GROUP BY 1 ORDER BY n DESC LIMIT 20"}},
	{"median", 5, recentDays, []string{"SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY value) FROM labs WHERE {test}"}},
	{"chapters", 5, recentDays, []string{"SELECT c.chapter, SUM(cost) FROM visits v JOIN codes c ON c.code = v.diagnosis WHERE {age} GROUP BY 1"}},

	{"patients", 12, historyDays, []string{
		"SELECT COUNT(DISTINCT patient_id) FROM visits WHERE {disease}",
		"SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM prescriptions WHERE {drug}) t",
	}},
	{"patients-by", 8, historyDays, []string{
		"SELECT region, COUNT(DISTINCT patient_id) FROM visits WHERE {disease} GROUP BY 1",
		"SELECT sex, region, COUNT(*) FROM (SELECT DISTINCT patient_id, sex, region FROM visits WHERE {disease}) t GROUP BY 1, 2",
	}},

	{"include-exclude", 12, historyDays, []string{
		`SELECT COUNT(DISTINCT patient_id) FROM visits WHERE {disease} AND patient_id IN (SELECT patient_id FROM prescriptions WHERE {drug})
		 AND patient_id NOT IN (SELECT patient_id FROM labs WHERE {test} AND {value})`,
		`SELECT COUNT(*) FROM (SELECT patient_id FROM visits WHERE {disease} INTERSECT SELECT patient_id FROM prescriptions WHERE {drug}
		 EXCEPT SELECT patient_id FROM visits WHERE {other}) t`,
		`WITH treated AS (SELECT DISTINCT patient_id FROM prescriptions WHERE {drug})
		 SELECT sex, COUNT(DISTINCT v.patient_id) FROM visits v LEFT JOIN treated t ON t.patient_id = v.patient_id WHERE {disease} AND t.patient_id IS NULL GROUP BY 1`,
		`SELECT COUNT(*) FROM (SELECT patient_id FROM visits WHERE {disease} UNION SELECT patient_id FROM prescriptions WHERE {drug}) c
		 WHERE NOT EXISTS (SELECT 1 FROM labs x WHERE x.patient_id = c.patient_id AND {test})`,
	}},
	{"criteria", 8, historyDays, []string{"SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM visits WHERE {disease}) c WHERE {criteria}"}},

	{"then", 8, eventDays, []string{
		`SELECT COUNT(DISTINCT v.patient_id) FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id
		 AND fill_date BETWEEN visit_date AND visit_date + 30 WHERE {disease} AND {drug}`,
		`SELECT COUNT(*), COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM labs x WHERE x.patient_id = p.patient_id AND {test}
		 AND lab_date > fill_date AND lab_date - fill_date <= 90)) FROM prescriptions p WHERE {drug}`,
	}},
	{"readmission", 6, eventDays, []string{
		`SELECT COUNT(*) FROM visits a WHERE visit_type = 'inpatient' AND {age} AND EXISTS (SELECT 1 FROM visits b WHERE b.patient_id = a.patient_id
		 AND b.visit_type = 'inpatient' AND b.visit_date BETWEEN a.visit_date + 1 AND a.visit_date + 30)`,
		`SELECT COUNT(*) FROM (SELECT visit_date - LAG(visit_date) OVER (PARTITION BY patient_id ORDER BY visit_date) AS gap
		 FROM visits WHERE visit_type = 'inpatient' AND {age}) t WHERE gap BETWEEN 1 AND 30`,
	}},
	{"new-use", 6, eventDays, []string{
		`WITH fills AS (SELECT patient_id, fill_date FROM prescriptions WHERE {drug}) SELECT COUNT(*) FROM fills a
		 WHERE NOT EXISTS (SELECT 1 FROM fills b WHERE b.patient_id = a.patient_id AND b.fill_date BETWEEN a.fill_date - 180 AND a.fill_date - 1)`,
		`SELECT COUNT(*) FROM (SELECT patient_id, MIN(fill_date) AS started FROM prescriptions WHERE {drug} GROUP BY 1) s
		 JOIN (SELECT patient_id, MIN(visit_date) AS onset FROM visits WHERE {disease} GROUP BY 1) d USING (patient_id) WHERE started > onset + 90`,
	}},

	{"bands-of-use", 4, figureDays, []string{
		`SELECT CASE WHEN n = 1 THEN 'one' WHEN n < 5 THEN 'few' ELSE 'many' END AS band, COUNT(*)
		 FROM (SELECT patient_id, COUNT(*) AS n FROM visits WHERE {age} GROUP BY 1) t GROUP BY 1`,
	}},
	{"last-value", 3, figureDays, []string{
		"SELECT AVG(value) FROM (SELECT DISTINCT ON (patient_id) value FROM labs WHERE {test} ORDER BY patient_id, lab_date DESC, value) t",
		`SELECT COUNT(*) FROM (SELECT value, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY lab_date DESC, value) AS k
		 FROM labs WHERE {test}) t WHERE k = 1 AND {value}`,
	}},
	{"adherence", 3, figureDays, []string{
		`SELECT AVG((10 * supplied >= 8 * days)::int) FROM (SELECT patient_id, SUM(days_supply) AS supplied, MAX(fill_date) - MIN(fill_date) + 30 AS days
		 FROM prescriptions WHERE {drug} GROUP BY 1 HAVING COUNT(*) > 1) t`,
	}},
}

// CohortShapes lists the values of Options.Shape.
func CohortShapes() (names []string) {
	for _, shape := range cohortShapes {
		names = append(names, shape.name)
	}
	return names
}

// CohortSpelling names the shape of one of the mix's queries, with the number of its spelling if it has several.
func CohortSpelling(sql string) string {
	placeholder := regexp.MustCompile(`\\\{(\w+)\\\}`)
	for _, shape := range cohortShapes {
		for i, spelling := range shape.spellings {
			pattern := placeholder.ReplaceAllStringFunc(regexp.QuoteMeta(strings.Join(strings.Fields(spelling), " ")), func(name string) string {
				if strings.Contains(name, "criteria") {
					return "EXISTS.*"
				}
				return `\S+ \S+ \S+`
			})
			if matches := regexp.MustCompile("^" + pattern + "$").MatchString(sql); matches && len(shape.spellings) > 1 {
				return fmt.Sprint(shape.name, "/", i+1)
			} else if matches {
				return shape.name
			}
		}
	}
	return ""
}

// askedDiseases are the odds of asking about a disease, by its rank: common diseases are asked about most.
var askedDiseases = newLottery(zipf(1000, 1)...)

func hasDisease(rank int) string { return fmt.Sprintf("diagnosis LIKE '%s%%'", synth.Disease(rank)) }
func hasDrug(rank int) string    { return fmt.Sprintf("drug LIKE '%s%%'", synth.DrugClass(rank)) }
func hasTest(rank int) string    { return fmt.Sprintf("test = '%s'", synth.LabTest(rank)) }

// cohortQuery fills in a spelling with a disease, and the drugs and a test that go with it.
func cohortQuery(random *rand.Rand, spelling string) string {
	rank := askedDiseases.draw(random)
	return strings.NewReplacer(
		"{disease}", hasDisease(rank), "{drug}", hasDrug(rank), "{test}", hasTest(rank), "{other}", hasDisease(askedDiseases.draw(random)),
		"{age}", fmt.Sprint("age >= ", random.IntN(80)), "{value}", fmt.Sprint("value > ", 10+random.IntN(150)), "{criteria}", criteria(random, rank),
	).Replace(strings.Join(strings.Fields(spelling), " "))
}

// criteria returns a trial's other criteria, of which there are up to 20 in all: a treatment, and then exclusions.
func criteria(random *rand.Rand, rank int) string {
	const exists = "EXISTS (SELECT 1 FROM %s x WHERE x.patient_id = c.patient_id AND %s)"
	tests := []string{fmt.Sprintf(exists, "prescriptions", hasDrug(rank))}
	for range pick(random, []int{2, 4, 8, 18}) {
		other := rank + 1 + askedDiseases.draw(random)
		source := pick(random, [][]any{{"visits", hasDisease(other)}, {"visits", hasDisease(other)}, {"prescriptions", hasDrug(other)}, {"labs", hasTest(other)}})
		tests = append(tests, fmt.Sprintf(exists, source...))
	}
	return strings.Join(tests, " AND NOT ")
}

func cohorts(o Options) (Header, iter.Seq[Job]) {
	o.Blocks, o.Rate = cmp.Or(o.Blocks, healthDays), cmp.Or(o.Rate, 50)
	shapes := slices.DeleteFunc(slices.Clone(cohortShapes), func(s cohortShape) bool { return o.Shape != "" && s.name != o.Shape })
	var shares []float64
	for _, shape := range shapes {
		shares = append(shares, shape.share)
	}
	odds := newLottery(shares...)
	header, jobs := speed{question: func(random *rand.Rand) (string, int) {
		shape := shapes[odds.draw(random)]
		return cohortQuery(random, pick(random, shape.spellings)), pick(random, shape.widths)
	}}.generate(o)
	header.Dataset = "health"
	return header, jobs
}
