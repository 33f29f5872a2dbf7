package query

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

var (
	lanesQueries = flag.Uint64("lanes.queries", 60, "of each kind, to run both in lanes and on segments")
	lanesFrom    = flag.Uint64("lanes.from", 0, "the seed of the first of those")
)

// A twofoldBucket has the same rows as segments, and as slabs of the ladder's classes.
type twofoldBucket struct {
	segments cohort.Segments
	layout   *slab.Layout
	classes  [][]int
	slabs    []slab.Slab
	most     lanes.Quote
}

// newTwofoldBucket puts each patient into the lowest class that has room, so some fill theirs.
func newTwofoldBucket(dataset *schema.Dataset, days day.Range, rows cohort.Memory, most lanes.Quote) *twofoldBucket {
	ladder := shape.NewLadder(dataset)
	b := &twofoldBucket{layout: slab.NewLayout(dataset.Tables, days), classes: ladder.Classes(days), most: most}
	for _, table := range dataset.Tables {
		header, byDay := segment.Header{Table: table.Position, Patients: uint32(rows.Patients())}, map[day.Day]segment.Rows{}
		must(0, slab.Memory(b.layout, rows).Batches(table.Position, func(batch slab.Batch) error {
			byDay[batch.Day] = segment.Rows{Patients: batch.Patients, Values: batch.Values}
			return nil
		}))
		var segments []*segment.Segment
		for of, rows := range byDay {
			header.Days = day.Range{First: of, Last: of}
			segments = append(segments, must(segment.Build(table, header, map[day.Day]segment.Rows{of: rows})))
		}
		b.segments = append(b.segments, segments)
	}
	// Patients would move up into spare lanes. So each class is built apart from the others.
	counts := must(slab.Count(b.layout, slab.Segments(b.segments)))
	heights := make([][]int, counts.Patients())
	for patient := range heights {
		heights[patient] = ladder.Heights(max(1, ladder.ClassOf(counts.Of(patient))), days)
	}
	for _, class := range slices.CompactFunc(slices.Clone(b.classes), slices.Equal) {
		own := make(cohort.Memory, len(rows))
		for table := range rows {
			own[table] = slices.DeleteFunc(slices.Clone(rows[table]), func(row cohort.Row) bool { return !slices.Equal(heights[row.Patient], class) })
		}
		b.slabs = append(b.slabs, must(slab.FromMemory(b.layout, own, class, [32]byte{}))...)
	}
	return b
}

func (b *twofoldBucket) inLanes(tables []*schema.Schema, p *cohort.Program, kernels circuit.Kernels) (*scan.Partial, error) {
	job, err := lanes.Compile(tables, p, b.layout, b.classes, b.most)
	if err != nil {
		return nil, err
	}
	var totals circuit.Totals
	machine, partial := circuit.NewMachine(kernels), job.Result().NewPartial()
	if err := job.Run(machine, b.slabs, &totals); err != nil {
		return nil, err
	}
	return partial, job.Finish(machine, &totals, partial)
}

// compare plans a query for a revision that may be older than the rows, and reports whether it counted anything.
func (b *twofoldBucket) compare(t *testing.T, planned *schema.Dataset, days day.Range, sql string, limits Limits, kernels circuit.Kernels) (counted bool) {
	plan, err := Prepare(must(Parse(sql)).Within(limits), planned, days, hugeRho)
	if err != nil {
		return false
	}
	for _, part := range plan.Parts() {
		want := must(cohort.Run(planned.Tables, programOf(part), b.segments))
		got, err := b.inLanes(planned.Tables, programOf(part), kernels)
		if errors.Is(err, cohort.ErrTooLarge) && !errors.Is(err, cohort.ErrOverflow) {
			return false
		} else if err != nil {
			t.Fatalf("%v: %s", err, sql)
		}
		for measure := range part.Scan.Measures {
			if counted = counted || slices.ContainsFunc(want.Cells(measure), func(c scan.Cell) bool { return c.Low > 0 }); !slices.Equal(got.Cells(measure), want.Cells(measure)) {
				t.Errorf("with %s, on %v and within %+v, measure %d differs: %s", kernels, days, limits, measure, sql)
				break
			}
		}
	}
	return counted
}

// withLaterCodes returns a dataset in which each category has more codes, which take a further bit, and each table a further column.
func withLaterCodes(dataset *schema.Dataset) *schema.Dataset {
	later := dataset.Pack().Unpack()
	for _, table := range later.Tables {
		table.Columns = append(slices.Clone(table.Columns), schema.Column{Name: "added", Type: schema.Integer, Max: 9, Nullable: true})
		code := &table.Columns[table.Index("code")]
		code.Values = append(slices.Clip(code.Values), "aa", "bb", "cc", "dd")
	}
	later.NumberColumns()
	return later
}

func TestPlannedProgramsGiveTheSameTotalsInLanesAsOnSegments(t *testing.T) {
	t.Parallel()
	for name, stored := range map[string]*schema.Dataset{"one revision": members, "later codes": withLaterCodes(members)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rows, random := make(cohort.Memory, len(stored.Tables)), rand.New(rand.NewPCG(*lanesFrom, 21))
			for patient := range uint32(300) {
				if random.IntN(8) > 0 {
					addPatient(rows, stored, wardDays, patient, random)
				}
				for _, table := range stored.Tables[patientsTable:] {
					addMember(rows, table, memberDays, patient, random)
				}
			}
			b, counted := newTwofoldBucket(stored, memberDays, rows, lanes.Quote{Gates: 50e6, ScratchBytes: 128 << 20}), uint64(0)
			for seed := *lanesFrom; seed < *lanesFrom+*lanesQueries; seed++ {
				random := rand.New(rand.NewPCG(seed, 22))
				limit := func() int { return []int{0, 0, 1, 1, 2, 3, 8}[random.IntN(7)] }
				for _, sql := range []string{randomCohortQuery(seed), randomMemberQuery(seed), awkwardQuery(random)} {
					days, limits := memberDays, Limits{}
					if random.IntN(2) == 0 {
						limits = Limits{RowsPerDay: limit(), Days: limit(), Groups: limit()}
					}
					if random.IntN(2) == 0 {
						days.First = wardDays.First + day.Day(random.IntN(60))
						days.Last = days.First + day.Day(random.IntN(60))
					}
					if b.compare(t, members, days, sql, limits, circuit.Available()[random.IntN(len(circuit.Available()))]) {
						counted++
					}
				}
			}
			if counted < *lanesQueries {
				t.Errorf("only %d queries counted anything", counted)
			}
		})
	}
}

func TestStudiesGiveTheSameTotalsInLanesAsOnSegments(t *testing.T) {
	t.Parallel()
	health, days := synth.WholeHealthSchema(), day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2026, 12, 31)}
	rows, random := make(cohort.Memory, len(health.Tables)), rand.New(rand.NewPCG(1, 2))
	for patient := range uint32(200) {
		own := make(cohort.Memory, len(health.Tables))
		if patient%3 == 0 {
			addPatient(own, health, days, patient, random)
		} else {
			from := days.First + day.Day(random.IntN(900))
			addPatient(own, health, day.Range{First: from, Last: from + day.Day(random.IntN(190))}, patient, random)
		}
		for _, table := range health.Tables[3:] {
			addMember(own, table, days, patient, random)
		}
		for i := range own {
			rows[i] = append(rows[i], own[i]...)
		}
	}
	b := newTwofoldBucket(health, days, rows, lanes.Quote{Gates: 1e9, ScratchBytes: 512 << 20})
	var covariates, flags []string
	for i := range 40 {
		from := []string{"visits x WHERE diagnosis IN ('A00.0%d', 'B%02d.01') AND visit_date", "prescriptions x WHERE drug IN ('M000.0%d', 'M0%02d.01') AND fill_date", "labs x WHERE test = 'T000%d' AND value > %d AND lab_date"}[i%3]
		covariates = append(covariates, fmt.Sprintf("EXISTS (SELECT 1 FROM "+from+" BETWEEN started - %d AND started - 1 AND x.patient_id = u.patient_id)", i/3%3, i, 30+i*8))
		flags = append(flags, "("+covariates[i]+")::int")
	}
	const users = `WITH firsts AS (SELECT patient_id, MIN(fill_date) AS started FROM prescriptions WHERE drug = 'M000.01' GROUP BY 1),
	 u AS (SELECT f.* FROM firsts f WHERE NOT EXISTS (SELECT 1 FROM prescriptions p WHERE p.patient_id = f.patient_id AND drug = 'M000.02' AND fill_date BETWEEN started - 365 AND started - 1)
	 AND EXISTS (SELECT 1 FROM enrolment e WHERE e.patient_id = f.patient_id AND start_date <= started - 30 AND end_date >= started)) `
	const eras = `WITH f AS (SELECT patient_id, fill_date AS s, fill_date + days_supply + 30 AS e FROM prescriptions WHERE drug LIKE 'M000%'),
	 g AS (SELECT *, CASE WHEN s <= MAX(e) OVER (PARTITION BY patient_id ORDER BY s, e ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) THEN 0 ELSE 1 END AS new FROM f),
	 h AS (SELECT *, SUM(new) OVER (PARTITION BY patient_id ORDER BY s, e) AS era FROM g), eras AS (SELECT patient_id, MIN(s) AS s, MAX(e) AS e, COUNT(*) AS n FROM h GROUP BY patient_id, era) `
	for i, sql := range []string{
		users + "SELECT COUNT(*), AVG(" + strings.Join(flags, "), AVG(") + ") FROM u",
		users + "SELECT COUNT(*) FILTER (WHERE " + strings.Join(covariates[:12], "), COUNT(*) FILTER (WHERE ") + ") FROM u",
		users + "SELECT " + strings.Join(flags, " + ") + " AS score, COUNT(*) FROM u GROUP BY 1",
		users + "SELECT sex, (started - birth_date) / 3650, COUNT(*) FROM u JOIN patients USING (patient_id) GROUP BY 1, 2",
		users + "SELECT LEAST((SELECT MIN(visit_date) FROM visits v WHERE v.patient_id = u.patient_id AND visit_date > started AND visit_type = 'inpatient') - started, 400) / 30, COUNT(*) FROM u GROUP BY 1",
		users + "SELECT AVG(x.value), VARIANCE(x.value) FROM u JOIN LATERAL (SELECT value FROM labs l WHERE l.patient_id = u.patient_id AND test = 'T0001' AND lab_date <= started ORDER BY lab_date DESC, value LIMIT 1) x ON TRUE",
		users + "SELECT date_trunc('month', visit_date), visit_type, SUM(cost), COUNT(DISTINCT patient_id) FROM u JOIN visits USING (patient_id) WHERE visit_date BETWEEN started AND started + 365 GROUP BY 1, 2",
		users + "SELECT diagnosis, COUNT(DISTINCT patient_id) FROM u JOIN visits USING (patient_id) WHERE visit_date < started GROUP BY 1",
		users + "SELECT chapter, COUNT(DISTINCT patient_id), COUNT(*) FROM u JOIN visits USING (patient_id) JOIN codes ON code = diagnosis WHERE NOT is_chronic GROUP BY 1",
		users + "SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY value) FROM u JOIN labs USING (patient_id) WHERE lab_date > started",
		eras + "SELECT COUNT(*), AVG(LEAST(e - s, 400)), AVG(LEAST(n, 20)) FROM eras",
		eras + "SELECT date_trunc('year', s), COUNT(*) FROM eras r WHERE EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = r.patient_id AND visit_date BETWEEN s AND e) GROUP BY 1",
		"SELECT AVG((SELECT MAX(age) - MIN(age) FROM visits v WHERE v.patient_id = p.patient_id AND visit_date BETWEEN fill_date - 90 AND fill_date + 7)) FROM prescriptions p",
		"SELECT test, AVG(value) FROM (SELECT DISTINCT ON (patient_id, test) test, value FROM labs ORDER BY patient_id, test, lab_date DESC, value) t GROUP BY 1",
		"SELECT m, plan, COUNT(DISTINCT patient_id) FROM enrolment JOIN generate_series(DATE '2026-01-01', DATE '2026-12-01', INTERVAL '1 month') g(m) ON m BETWEEN start_date AND end_date GROUP BY 1, 2",
		"SELECT plan, p.region, COUNT(*), SUM(cost) FROM visits v JOIN enrolment e ON e.patient_id = v.patient_id AND visit_date BETWEEN start_date AND end_date JOIN patients p ON p.patient_id = v.patient_id GROUP BY 1, 2",
		"SELECT sex, COUNT(*) FROM patients p WHERE patient_id IN (SELECT patient_id FROM enrolment) AND NOT EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id AND diagnosis NOT LIKE 'A%') GROUP BY 1",
		"SELECT visit_date, COUNT(*) FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date = visit_date WHERE diagnosis = 'A00.01' GROUP BY 1",
	} {
		asked := []day.Range{days, {First: days.First + 366, Last: days.Last - 1}, {First: days.Last - 364, Last: days.Last}}[i%3]
		if i < 3 { // the planner still refuses longer ones for the delay of the other executor
			asked = day.Range{First: days.First + 366, Last: days.First + 426}
		}
		for _, limits := range []Limits{{}, []Limits{{Groups: 2}, {RowsPerDay: 1, Days: 5}}[i%2]} {
			if !b.compare(t, health, asked, sql, limits, circuit.Available()[0]) && limits == (Limits{}) {
				t.Errorf("nothing was counted: %s", sql)
			}
		}
	}
}
