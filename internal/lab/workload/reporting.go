package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// reporting is routine reporting on the synthetic visits, under a cap that protects patients.
// Each analyst has a subject, such as their own facility, and a few standing questions about it.
type reporting struct {
	subjects lottery // see subject
	// details are the odds of each of details. They move by one place every shiftDays.
	details   []float64
	shiftDays int
	measures  lottery // see measures
	windows   []int   // in days; all are equally likely, as are errors
	errors    []int
	// The chances that a job is a question never asked before, that a standing question is
	// replaced when it is asked, that its window ends before the newest day, and that it is a series.
	oneOff, replaced, earlier, series float64
	// fresh, if set, draws the questions that were never asked before. They then have no subject.
	fresh func(reporting, *rand.Rand) question
	// blocks and intruder are the defaults of those Options.
	blocks   int
	intruder string
	// studiesPerDay is how many studies begin on a day, beside the reporting. The dataset then has a patient share.
	studiesPerDay float64
}

func reportingWorkloads() []Workload {
	routine := reporting{
		subjects: newLottery(40, 15, 15, 10, 10, 10), details: []float64{50, 8, 8, 8, 6, 6, 5, 4, 3, 2}, shiftDays: 1000,
		measures: newLottery(94, 3, 3), windows: []int{7, 7, 14, 30, 30, 90}, errors: []int{50, 100, 150, 200, 300, 500},
		oneOff: 0.05, replaced: 0.01, earlier: 0.15, series: 0.15,
	}
	flooded, oneOffs := routine, routine
	flooded.intruder, oneOffs.oneOff = "flood", 1
	exploring, feasibility := oneOffs, oneOffs
	exploring.fresh, exploring.blocks = reporting.variedQuestion, 1100
	feasibility.fresh, feasibility.blocks = reporting.feasibilityQuestion, 1100
	research := routine
	research.studiesPerDay, research.blocks = 1, 1100
	shifting := reporting{
		subjects: newLottery(25, 25, 10, 20, 15, 5), details: []float64{35, 20, 12, 8, 6, 5, 5, 4, 3, 2}, shiftDays: 14,
		measures: newLottery(86, 8, 6), windows: []int{7, 10, 14, 28, 60, 91}, errors: []int{60, 120, 250, 400, 500},
		oneOff: 0.1, replaced: 0.05, earlier: 0.3, series: 0.25,
	}
	return []Workload{
		{"reporting", "900 analysts report on their own facility, region, disease or payer", true, routine.generate},
		{"shifting", "reporting with more breakdowns and one-off questions, and new interests every fortnight", true, shifting.generate},
		{"flooded", "reporting, and one analyst who sends as much as all the others", true, flooded.generate},
		{"one-offs", "reporting in which no question is asked twice", true, oneOffs.generate},
		{"exploring", "the conditions, keys and days of varied, at the accuracies of reporting", true, exploring.generate},
		{"feasibility", "counts of the patients with a disease over one to three years, within 10 to 200", true, feasibility.generate},
		{"research", "reporting, and each day a new study of 30 counts of patients over years, under a patient share of 0.5", true, research.generate},
	}
}

const ageBands = "CASE WHEN age < 18 THEN 'child' WHEN age < 65 THEN 'adult' ELSE 'older' END"

// A detail is a breakdown, or the conditions that pick one of its parts.
var details = []struct {
	key        string
	conditions []string
}{
	{},
	{"sex", []string{"sex = 'F'", "sex = 'M'"}},
	{ageBands, []string{"age < 18", "age >= 65", "age BETWEEN 18 AND 64"}},
	{"visit_type", []string{"visit_type = 'emergency'", "visit_type = 'inpatient'", "visit_type IN ('emergency', 'urgent_care')"}},
	{"payer", []string{"payer = 'medicaid'", "payer IN ('medicare', 'medicaid')", "payer = 'self_pay'"}},
	{"readmitted", []string{"readmitted"}},
	{"FLOOR(age / 10)", []string{"age < 5", "age >= 50", "age >= 75", "age BETWEEN 40 AND 59"}},
	{"length_of_stay > 7", []string{"length_of_stay > 3", "length_of_stay >= 14"}},
	{"wait_minutes > 240", []string{"wait_minutes > 60", "wait_minutes > 240"}},
	{"cost >= 10000", []string{"cost >= 10000", "cost < 500"}},
}

// measures are what a question selects, with what its error is multiplied by.
var measures = []struct {
	selected string
	scale    int
}{{"COUNT(*)", 1}, {"SUM(length_of_stay)", 30}, {"SUM(cost)", 25_000}}

// subject returns the condition for a facility, a region, a chapter of diseases, a disease, a payer or everything.
func subject(random *rand.Rand, kind int) string {
	letter := 'A' + rune(random.IntN(26))
	return []string{
		fmt.Sprintf("facility = 'F%03d'", 1+random.IntN(200)),
		fmt.Sprintf("region = 'R%02d'", 1+random.IntN(12)),
		fmt.Sprintf("diagnosis LIKE '%c%%'", letter),
		fmt.Sprintf("diagnosis = '%c%02d'", letter, random.IntN(20)),
		fmt.Sprintf("payer = '%s'", pick(random, []string{"medicare", "medicaid", "commercial", "self_pay", "military"})),
		"true",
	}[kind]
}

// question is a job, but for when it is asked.
type question struct {
	sql              string
	window, lag, err int
}

func (r reporting) question(random *rand.Rand, about string, today int) question {
	measure := measures[r.measures.draw(random)]
	q := question{window: pick(random, r.windows), err: pick(random, r.errors) * measure.scale}
	if random.Float64() < r.earlier {
		q.lag = 1 + random.IntN(30)
	}
	which := newLottery(r.details...).draw(random)
	if which > 0 {
		which = 1 + (which-1+today/r.shiftDays)%(len(details)-1)
	}
	var keys []string
	switch detail := details[which]; {
	case which == 0:
	case random.IntN(2) == 0:
		keys = append(keys, detail.key)
	default:
		about += " AND " + pick(random, detail.conditions)
	}
	if random.Float64() < r.series {
		keys = append(keys, pick(random, []string{"visit_date", "date_trunc('week', visit_date)"}))
	}
	q.sql = "SELECT " + strings.Join(append(keys, measure.selected), ", ") + " FROM visits WHERE " + about
	if keys != nil {
		q.sql += " GROUP BY " + strings.Join(keys, ", ")
	}
	return q
}

func (r reporting) oneOffQuestion(random *rand.Rand, about string, today int) question {
	if r.fresh != nil {
		return r.fresh(r, random)
	}
	from := random.IntN(90)
	about += pick(random, []string{
		fmt.Sprintf(" AND age BETWEEN %d AND %d AND cost > %d", from, from+1+random.IntN(20), random.IntN(20_000)),
		fmt.Sprintf(" AND wait_minutes > %d AND length_of_stay > %d", random.IntN(600), random.IntN(30)),
		fmt.Sprintf(" AND %s AND cost < %d", subject(random, 3), 1+random.IntN(20_000)),
	})
	q := r.question(random, about, today)
	if random.IntN(3) == 0 {
		q.sql = strings.Replace(q.sql, "COUNT(*)", "COUNT(DISTINCT patient_id)", 1)
	}
	return q
}

// variedQuestion selects a count or a sum, since only those have an accuracy that is known beforehand.
func (r reporting) variedQuestion(random *rand.Rand) question {
	const newest = 1099
	measure := measures[r.measures.draw(random)]
	first, last := place(random, widths[variedWidths.draw(random)], newest, 1-r.earlier)
	return question{
		sql: variedAround(random, []string{measure.selected}, 1), window: last - first + 1, lag: newest - last,
		err: pick(random, r.errors) * measure.scale,
	}
}

var commonDiseases = newLottery(zipf(len(diagnoses), 1)...)

func (reporting) feasibilityQuestion(random *rand.Rand) question {
	sql := fmt.Sprintf("SELECT COUNT(DISTINCT patient_id) FROM visits WHERE diagnosis = '%s' AND %s", diagnoses[commonDiseases.draw(random)], ageBand(random))
	return question{sql: sql, window: 365 * (1 + random.IntN(3)), err: pick(random, []int{10, 20, 50, 100, 200})}
}

// researcher begins the name of each analyst who runs a study.
const researcher = "researcher"

// A studyJob is one count of a study.
type studyJob struct {
	question
	at      float64
	analyst string
}

// studies returns, in time order, the jobs of researchers who each ask about one range of years for a week. Like most
// cohorts, they have no slice. A calm run has none.
func (r reporting) studies(o Options, days, daySeconds float64) (jobs []studyJob) {
	const counts, lastsDays = 30, 7
	random := rand.New(rand.NewPCG(o.Seed, 5))
	for study := 0; !o.Calm && float64(study) < r.studiesPerDay*days; study++ {
		begins, window := random.Float64()*days, 365*(1+random.IntN(3))
		for range counts {
			q := question{window: window, err: pick(random, []int{50, 100, 200, 500}), sql: fmt.Sprintf(
				"SELECT COUNT(DISTINCT patient_id) FROM visits WHERE diagnosis = '%s' OR cost > %d", diagnoses[commonDiseases.draw(random)], random.IntN(20_000))}
			jobs = append(jobs, studyJob{q, (begins + lastsDays*random.Float64()) * daySeconds, fmt.Sprint(researcher, study)})
		}
	}
	slices.SortFunc(jobs, func(a, b studyJob) int { return cmp.Compare(a.at, b.at) })
	return jobs
}

func (r reporting) generate(o Options) (Header, iter.Seq[Job]) {
	const fullDay, standing, warmupDays = 24 * 60 * 60, 5, 21
	days, analysts, daySeconds := cmp.Or(o.Days, 56), cmp.Or(o.Analysts, 900), cmp.Or(o.DaySeconds, fullDay)
	header := Header{
		Blocks: cmp.Or(o.Blocks, r.blocks, 365), DaySeconds: daySeconds, Cap: Cap{Epsilon: 10, Delta: 1e-7}, DaysPerYear: 24,
		Warmup: float64(min(warmupDays, days/2)) * daySeconds,
	}
	if r.studiesPerDay > 0 {
		header.PatientShare, header.Reserve = 0.5, o.Reserve
	}
	return header, func(yield func(Job) bool) {
		studies := r.studies(o, float64(days), daySeconds)
		random, floodRandom, ids := rand.New(rand.NewPCG(o.Seed, 3)), rand.New(rand.NewPCG(o.Seed, 4)), names{seed: o.Seed}
		subjects, questions, busy := make([]string, analysts), make([][standing]question, analysts), newLottery(zipf(analysts, 0.5)...)
		for analyst := range analysts {
			subjects[analyst] = subject(random, r.subjects.draw(random))
			for i := range standing {
				questions[analyst][i] = r.question(random, subjects[analyst], 0)
			}
		}
		send := func(at float64, analyst string, q question) bool {
			last := max(0, header.Newest(at)-q.lag)
			return yield(Job{
				At: at, ID: ids.id(analyst), Analyst: analyst, First: max(0, last-q.window+1), Last: last,
				Error: json.Number(strconv.Itoa(q.err)), Patience: daySeconds / 24, SQL: q.sql,
				InProject: header.Reserve > 0 && strings.HasPrefix(analyst, researcher),
			})
		}
		jobsPerDay, intrude := cmp.Or(o.JobsPerDay, 30_000), intruders[cmp.Or(o.Intruder, r.intruder)]
		gap := daySeconds / jobsPerDay
		for at := 0.0; at < float64(days)*daySeconds; at += random.ExpFloat64() * gap {
			for ; len(studies) > 0 && studies[0].at <= at; studies = studies[1:] {
				if !send(microseconds(studies[0].at), studies[0].analyst, studies[0].question) {
					return
				}
			}
			analyst, today := busy.draw(random), int(at/daySeconds)
			own := &questions[analyst][random.IntN(standing)]
			if random.Float64() < r.replaced {
				*own = r.question(random, subjects[analyst], today)
			}
			q := *own
			if random.Float64() < r.oneOff {
				q = r.oneOffQuestion(random, subjects[analyst], today)
			}
			if !send(microseconds(at), analystName(analyst), q) {
				return
			}
			if intrude == nil || o.Calm {
				continue
			}
			for _, q := range intrude(floodRandom, jobsPerDay) {
				if !send(microseconds(at), Flooder, q) {
					return
				}
			}
		}
	}
}
