package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes"
	"ration/internal/lanes/lanestest"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// varied returns a copy of a dataset with another unit, and with or without the reserve for shapes.
func varied(dataset *schema.Dataset, reservesShapes bool, change func(*schema.Unit)) *schema.Dataset {
	other := *dataset
	other.Tables = nil
	change(&other.Unit)
	for _, table := range dataset.Tables {
		own := *table
		change(&own.Unit)
		own.ReservesShapes, other.Tables = reservesShapes, append(other.Tables, &own)
	}
	return &other
}

var (
	shapedWard = varied(ward, true, func(*schema.Unit) {})
	wardDecade = day.Range{First: wardDays.Last - 3649, Last: wardDays.Last}
)

func lanesOn(dataset *schema.Dataset, loaded day.Range) Lanes {
	return func(tables []*schema.Schema, program *cohort.Program, pause func() error) (int64, error) {
		layout, classes := slab.NewLayout(dataset.Tables, loaded), shape.NewLadder(dataset).Classes(loaded)
		job, err := lanes.CompilePausing(tables, program, layout, classes, lanes.MostForNewJob, pause)
		if err != nil {
			return 0, err
		}
		return job.Gates, nil
	}
}

func lanesThatSay(gates int64, err error) Lanes {
	return func([]*schema.Schema, *cohort.Program, func() error) (int64, error) { return gates, err }
}

// chargeFor returns what the ledger stores of a plan.
func chargeFor(plan *Plan) Charge {
	return Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice, Terms: must(ReadTerms(plan.Terms()))}
}

const (
	plainPatients = "SELECT COUNT(DISTINCT patient_id) FROM visits"
	// mixedParts has one aggregate that follows patients, and one that does not.
	mixedParts = plainPatients + " UNION ALL SELECT COUNT(*) FROM labs"
)

func enginesOf(plan *Plan) (inLanes []bool) {
	for _, part := range plan.Parts() {
		inLanes = append(inLanes, part.Scan.InLanes())
	}
	return inLanes
}

func TestScansThatFollowPatientsRunInLanesAndTheirChargeKeepsThemThere(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string][]bool{
		cohortPatients: {true}, visitsOfCohort: {true}, plainPatients: {true}, "SELECT COUNT(*) FROM visits": {false}, mixedParts: {true, false},
	} {
		for _, ask := range []privacy.Ask{{Rho: "0.001"}, {Epsilon: "0.05"}, {Error: "100"}} {
			plan := must(Prepare(must(Parse(sql)).On(lanesOn(shapedWard, wardDecade)), shapedWard, wardDays, ask))
			charged := must(PrepareCharged(must(Parse(sql)), shapedWard, chargeFor(plan)))
			if !slices.Equal(enginesOf(plan), want) || !slices.Equal(enginesOf(charged), want) || !slices.Equal(charged.Terms(), plan.Terms()) {
				t.Errorf("%s runs in lanes %v, and %v once it is charged; want %v", sql, enginesOf(plan), enginesOf(charged), want)
			}
			for i, part := range plan.Parts() {
				if again := charged.Parts()[i].Scan.Jitter; again != part.Scan.Jitter {
					t.Errorf("%s has the jitter %v, and %v once it is charged", sql, part.Scan.Jitter, again)
				}
			}
			// A job that was charged before the dataset had lanes stays out of them.
			earlier := must(Prepare(must(Parse(sql)), shapedWard, wardDays, ask))
			if again := must(PrepareCharged(must(Parse(sql)).On(lanesThatSay(1, nil)), shapedWard, chargeFor(earlier))); slices.Contains(enginesOf(again), true) {
				t.Errorf("%s has moved into lanes after its charge", sql)
			}
		}
	}
}

func TestAPlainCountOfPatientsHasTheSameTotalsInLanes(t *testing.T) {
	t.Parallel()
	rows := randomPatients(ward, wardDays, 60, 1)
	for _, sql := range []string{
		plainPatients, plainPatients + " WHERE code = 'a' AND day > '2027-01-01'",
		"SELECT date_trunc('month', day), code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1, 2",
		"SELECT day, COUNT(DISTINCT patient_id) FILTER (WHERE urgent), SUM(amount), STDDEV(amount), MEDIAN(amount) FROM labs GROUP BY 1",
		"SELECT CASE WHEN amount > 3 OR day < '2026-12-01' THEN 1 END, COUNT(DISTINCT patient_id), COUNT(*) FROM labs WHERE code IS NOT NULL GROUP BY 1",
	} {
		plan := must(Prepare(must(Parse(sql)).On(lanesOn(shapedWard, wardDays)), shapedWard, wardDays, privacy.Ask{Rho: "0.001"}))
		program := must(plan.ProgramToRun())
		want, got := run(plan, ward, rows), must(cohort.Run(ward.Tables, program, rows))
		for measure := range plan.Scan.Measures {
			if !slices.Equal(got.Cells(measure), want.Cells(measure)) {
				t.Errorf("%s: as a program, measure %d has other totals", sql, measure)
			}
		}
		if err := lanestest.Agree(ward, program, rows); err != nil || plan.Program != nil || !program.Scan.InLanes() {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

// tableOne counts patients by whether they have each of some covariates.
func tableOne(covariates int) string {
	var columns []string
	for i := range covariates {
		columns = append(columns, fmt.Sprintf("COUNT(DISTINCT patient_id) FILTER (WHERE EXISTS "+
			"(SELECT 1 FROM labs l WHERE l.patient_id = v.patient_id AND l.amount = %d AND l.day BETWEEN v.day - %d AND v.day))", i%20, 30+i))
	}
	return "SELECT " + strings.Join(columns, ", ") + " FROM visits v"
}

func TestLanesRefuseByGatesAndFallBackOnTheOtherExecutor(t *testing.T) {
	t.Parallel()
	dense := varied(ward, true, func(u *schema.Unit) { u.DaysPerYear, u.Burst = 104, 8 })
	prepare := func(sql string, lanes Lanes) (*Plan, error) {
		return Prepare(must(Parse(sql)).On(lanes), dense, wardDecade, privacy.Ask{Rho: "0.001"})
	}
	hasCode := func(err error, code string) bool {
		refusal, isRefused := errors.AsType[*Error](err)
		return isRefused && refusal.Code == code
	}
	if _, err := prepare(tableOne(40), nil); !hasCode(err, syntax.TooSlow) || !strings.Contains(err.Error(), "too high for them") {
		t.Fatalf("the other executor should find the table too slow, and tell why it has no lanes, but says %v", err)
	}
	if plan, err := prepare(tableOne(40), lanesOn(dense, wardDecade)); err != nil || !plan.Scan.InLanes() {
		t.Errorf("lanes refuse the table: %v", err)
	}
	tooLarge := lanesThatSay(0, fmt.Errorf("%w: it needs 600 MB", cohort.ErrTooLarge))
	if _, err := prepare(tableOne(40), tooLarge); !hasCode(err, syntax.TooComplex) || !strings.Contains(err.Error(), "600 MB") {
		t.Errorf("a query that neither engine runs gets %v", err)
	}
	for _, sql := range []string{cohortPatients, plainPatients} {
		got, want := must(prepare(sql, tooLarge)), must(prepare(sql, nil))
		if got.Scan.InLanes() || got.Terms() != nil || got.Scan.Jitter != want.Scan.Jitter || !slices.Equal(got.Noises, want.Noises) {
			t.Errorf("%s falls back with the jitter %v and the noise %v, want %v and %v", sql, got.Scan.Jitter, got.Noises, want.Scan.Jitter, want.Noises)
		}
	}
}

// pausesUntil ends planning at its last pause.
type pausesUntil struct{ left int }

var errLastPause = errors.New("no more pauses")

func (*pausesUntil) User() uint32 { return 0 }

func (p *pausesUntil) Pause() error {
	if p.left--; p.left < 0 {
		return errLastPause
	}
	return nil
}

func (*pausesUntil) Compute(_ time.Duration, work func()) error { work(); return nil }

func TestCompilingPausesAndHappensOnce(t *testing.T) {
	t.Parallel()
	compilations, onDecade := 0, lanesOn(shapedWard, wardDecade)
	counting := func(tables []*schema.Schema, program *cohort.Program, pause func() error) (int64, error) {
		compilations++
		return onDecade(tables, program, pause)
	}
	pausesOf := func(lanes Lanes, most int) (int, error) {
		sharer := &pausesUntil{most}
		_, err := Prepare(must(ParseSharing(cohortPatients, nil, sharer)).On(lanes), shapedWard, wardDays, privacy.Ask{Rho: "0.001"})
		return most - sharer.left, err
	}
	planning, compiling := must(pausesOf(lanesThatSay(1, nil), 1000)), must(pausesOf(counting, 1000))
	if compilations != 1 || compiling <= planning {
		t.Errorf("a sliced program was compiled %d times, with %d pauses", compilations, compiling-planning)
	}
	if _, err := pausesOf(counting, planning); !errors.Is(err, errLastPause) {
		t.Errorf("compiling went on after its pause had failed: %v", err)
	}
}

func TestAJobInLanesPaysForItsSetBitsWhateverItsGates(t *testing.T) {
	t.Parallel()
	const shiftPerGate, usable = 4 * 0.007 / 512 * 3, 0.98
	for _, days := range []day.Range{wardDecade, wardDays, {First: wardDays.Last, Last: wardDays.Last}} {
		for _, ask := range []privacy.Ask{{Rho: "0.01"}, {Rho: "1e-6"}, {Rho: "2e-8"}, {Error: "100"}, {Error: "20000"}} {
			prepare := func(gates int64) *Plan {
				return must(Prepare(must(Parse(cohortPatients)).On(lanesThatSay(gates, nil)), shapedWard, days, ask))
			}
			small := prepare(1000)
			for _, gates := range []int64{1000, 3_000_000} {
				plan := prepare(gates)
				if plan.Cost != small.Cost || !slices.Equal(plan.Noises, small.Noises) || !slices.Equal(plan.Terms(), small.Terms()) {
					t.Errorf("%+v: the price follows the gates", ask)
				}
				moved := shiftPerGate * float64(gates) / float64(plan.Scan.JitterFor(gates))
				if paid := usable * plan.TimeCost.Float64() * min(1, float64(days.Len())/365); moved*moved/2 > paid || moved*(ward.Cap.Order+3) > 1.0/20 {
					t.Errorf("%+v on %v: time loses %g, and %g is paid", ask, days, moved*moved/2, paid)
				}
			}
			if onBase := small.Cost - small.Sliced().Cost; onBase < small.TimeCost || small.TimeCost > max(small.Cost/8+1, privacy.One/1e9) {
				t.Errorf("%+v: time takes %v of %v", ask, small.TimeCost, small.Cost)
			}
		}
	}
}

func TestEveryJobLeavesRoomForShapes(t *testing.T) {
	t.Parallel()
	usedPart := func(plan *Plan) float64 {
		return privacy.Price(ward.Cap, plan.Noises).Float64() / (plan.Cost - plan.TimeCost).Float64()
	}
	for dataset, want := range map[*schema.Dataset]float64{ward: 0.998, shapedWard: 0.998 - shape.ReservedShare} {
		table := &CrossTable{Name: "codes", Table: dataset.Tables[1], Axes: []Axis{{Starts: []uint32{0, 1, 2, 3}}}, Measures: 1}
		plans := []*Plan{must(table.Prepare(wardDays.First, privacy.One/1000))}
		for _, sql := range []string{cohortPatients, plainPatients, "SELECT AVG(amount) FROM labs", mixedParts} {
			for _, ask := range []privacy.Ask{{Rho: "0.001"}, {Error: "100"}} {
				for _, lanes := range []Lanes{nil, lanesThatSay(1000, nil)} {
					if plan, err := Prepare(must(Parse(sql)).On(lanes), dataset, wardDays, ask); err == nil {
						plans = append(plans, plan)
					}
				}
			}
		}
		for i, plan := range plans {
			if used := usedPart(plan); math.Abs(used-want) > 1e-4 || len(plans) != 15 {
				t.Errorf("plan %d of %d uses %g of its charge, want %g", i, len(plans), used, want)
			}
		}
	}
}

func TestARefusalOfACheapJobInLanesNamesAnOfferThatRuns(t *testing.T) {
	t.Parallel()
	tooSlowElsewhere, dense := tableOne(40), varied(ward, true, func(u *schema.Unit) { u.DaysPerYear, u.Burst = 104, 8 })
	offer := func(rho string) error {
		statement := must(Parse(tooSlowElsewhere)).On(lanesThatSay(lanes.MostForNewJob.Gates, nil))
		_, err := Prepare(statement, dense, wardDecade, privacy.Ask{Rho: json.Number(rho)})
		return err
	}
	err := offer("2e-9")
	named := regexp.MustCompile(`give at least rho = ([^,]+),`).FindStringSubmatch(fmt.Sprint(err))
	if named == nil {
		t.Fatalf("the refusal names no offer: %v", err)
	}
	if err := offer(named[1]); err != nil {
		t.Errorf("an offer of %s gets %v", named[1], err)
	}
	if less := fmt.Sprintf("%.2g", 0.8*must(json.Number(named[1]).Float64())); offer(less) == nil {
		t.Errorf("%s was named, but %s runs too", named[1], less)
	}
}
