package query

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestEveryJobPaysForItsTime(t *testing.T) {
	visits := synth.Schema()
	count := must(prepare("SELECT COUNT(*) FROM visits WHERE age >= 65 AND visit_type = 'emergency'", visits, clinic.Days, privacy.Ask{Error: "100"}))
	if count.TimeCost == 0 || count.TimeCost > count.Cost/40 {
		t.Errorf("a count within 100 costs %v, and %v of that is for time", count.Cost, count.TimeCost)
	}
	for _, rho := range []json.Number{"1e-4", "0.001", "0.01", "0.1", "100"} {
		plan := must(prepare("SELECT COUNT(*) FROM visits WHERE age >= 65", visits, clinic.Days, privacy.Ask{Rho: rho}))
		ratio := float64(plan.Scan.Shift(visits)) / float64(plan.Scan.Jitter)
		if told := float64(max(1, mergedDays(visits.Unit, clinic.Days, nil))) * ratio * ratio / 2; told > plan.TimeCost.Float64() {
			t.Errorf("at rho = %s, a jitter of %v tells %g, and %v was paid for time", rho, plan.Scan.Jitter, told, plan.TimeCost)
		}
	}
	const products = "SELECT SUM(cost*age), SUM(wait_minutes*age) FROM visits GROUP BY GREATEST(FLOOR(cost/81.92), 540)"
	_, err := prepare(products, visits, clinic.Days, privacy.Ask{Rho: "1e-12"})
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.CostTooLow {
		t.Errorf("a nearly free job: got %v", err)
	}
}

const patientCount = "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE age >= 65"

// usualVisits has the cap (10, 1e-7), with 24 days a year.
func usualVisits() *schema.Schema { return must(schema.Parse(synth.SchemaFile(synth.DaysPerYear))) }

func TestACapBuysThousandsOfPatientCounts(t *testing.T) {
	visits := usualVisits()
	plan := must(prepare(patientCount, visits, threeYears, privacy.Ask{Error: "500"}))
	if jobs := visits.DayCap() / plan.Cost; jobs < 7000 || plan.TimeCost > plan.Cost/50 {
		t.Errorf("a cap buys %d, and each pays %v of %v for time", jobs, plan.TimeCost, plan.Cost)
	}
}

func TestWhoeverFinishesAJobGivesItTheJitterThatItPaidFor(t *testing.T) {
	visits, statement := usualVisits(), must(Parse(patientCount))
	finished := func(priced *Plan) time.Duration {
		return must(PrepareCharged(statement, schema.Of(visits), Charge{Sampler: Sampler, Days: priced.Days, Noises: priced.Noises, Cost: priced.Cost, Slice: priced.Slice})).Scan.Jitter
	}
	for _, ask := range []privacy.Ask{{Error: "500"}, {Error: "5"}, {Rho: "0.01"}, {Epsilon: "0.3"}} {
		if plan := must(Prepare(statement, schema.Of(visits), threeYears, ask)); finished(plan) != plan.Scan.Jitter {
			t.Errorf("%+v paid for %v and gets %v", ask, plan.Scan.Jitter, finished(plan))
		}
	}
}

func TestAJobThatPaidForDayBlocksLosesNoMoreOnSegments(t *testing.T) {
	visits, statement := synth.Schema(), must(Parse("SELECT COUNT(*) FROM visits"))
	priced := must(prepareAs030(statement, schema.Of(visits), threeYears, privacy.Ask{Rho: "1e-6"}))
	scan := must(PrepareCharged(statement, schema.Of(visits), Charge{Sampler: priced.Sampler(), Days: priced.Days, Noises: priced.Noises, Cost: priced.Cost})).Scan
	if r := float64(scan.Shift(visits)) / float64(scan.Jitter); r*r/2 > priced.TimeCost.Float64() {
		t.Errorf("it paid %v for time, and loses %g", priced.TimeCost, r*r/2)
	}
}

func TestARepeatedRequestTakesItsEarlierAnswerButNoWorseNewOne(t *testing.T) {
	visits, statement := usualVisits(), must(Parse(patientCount))
	takes := func(job, source *Plan) bool { return answers(source, job) }
	for _, ask := range []privacy.Ask{{Error: "500"}, {Rho: "0.004"}, {Epsilon: "0.1"}} {
		if !takes(must(Prepare(statement, schema.Of(visits), threeYears, ask)), must(prepareAs030(statement, schema.Of(visits), threeYears, ask))) {
			t.Errorf("%+v pays again after the upgrade", ask)
		}
	}
	at := func(rho json.Number) *Plan {
		return must(Prepare(statement, schema.Of(visits), threeYears, privacy.Ask{Rho: rho}))
	}
	if takes(at("0.004"), at("0.003")) || !takes(at("0.003"), at("0.004")) {
		t.Error("only the dearer of two new answers may stand in for the other")
	}
}

func TestAScanThatNeedsSecondsOfJitterIsRefused(t *testing.T) {
	visits := *usualVisits()
	visits.Unit.RowsPerDay = 1000
	_, err := prepare(patientCount+" GROUP BY facility, age", &visits, threeYears, hugeRho)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.TooSlow {
		t.Errorf("got %v", err)
	}
}

func TestAJobThatWasChargedBeforeItsDatasetMigratedLosesNoMoreThanItPaid(t *testing.T) {
	visits := usualVisits()
	visits.OnBlocks = true
	for _, sql := range []string{patientCount, "SELECT facility, wait_minutes, COUNT(*) FROM visits GROUP BY 1, 2"} {
		for _, rho := range []json.Number{"1e-6", "1e-4", "1e-2"} {
			statement := must(Parse(sql))
			var paid privacy.Rho
			priced := must(planThen(statement, schema.Of(visits), threeYears, func(p *planner) {
				p.pricer().price(privacy.Ask{Rho: rho}, p.pricer().timePriceOf(p.pricer().exposureOnBlocks()))
				paid = p.TimeCost
			}))
			scan := must(PrepareCharged(statement, schema.Of(visits), Charge{Sampler: priced.Sampler(), Days: priced.Days, Noises: priced.Noises, Cost: priced.Cost})).Scan
			if r := float64(scan.Shift(visits)) / float64(scan.Jitter); float64(mergedDays(visits.Unit, threeYears, nil))*r*r/2 > paid.Float64() {
				t.Errorf("%s at %s paid %v for time, and has too short a jitter of %v", sql, rho, paid, scan.Jitter)
			}
		}
	}
}
