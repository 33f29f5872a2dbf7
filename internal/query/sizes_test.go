package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"ration/internal/privacy"
	"ration/internal/schema"
)

// Jobs that are all alike fill a day's cap. A patient then loses to their noise, to their time, and to the counts that size the storage.
func TestJobsThatFillACapLeaveRoomForTheSizesOfStorage(t *testing.T) {
	t.Parallel()
	const doublings = 16
	for _, limit := range []privacy.Cap{must(privacy.EpsilonCap(10, 1e-7)), must(privacy.EpsilonCap(1, 1e-6)), must(privacy.EpsilonCap(0.1, 1e-7)), must(privacy.RhoCap("1e-5"))} {
		dataset := wardWith(24, 3)
		for _, table := range dataset.Tables {
			dataset.Cap, table.Cap = limit, limit
		}
		sizing, dayCap := dataset.Tables[0].Sizing(), dataset.DayCap()
		lossToSizes := func(days float64) float64 {
			ofPatients, ofRows := 1/float64(sizing.PatientScale()), 2*days*float64(dataset.Unit.RowsPerDay)/sizing.LeastRowScale(dataset.Unit.RowsPerDay)
			return (9+2.5*doublings)*ofPatients*ofPatients + ofRows*ofRows/2*16/15
		}
		for _, ask := range []privacy.Ask{{Rho: json.Number(dayCap.String())}, {Epsilon: "0.001"}, {Error: "5000"}} {
			for _, sql := range []string{"SELECT COUNT(*) FROM visits", "SELECT COUNT(*) FROM visits WHERE code = 'a'", cohortPatients} {
				plan := must(Prepare(must(Parse(sql)), dataset, searchDays, ask))
				toJob := privacy.Price(limit, plan.Noises).Float64() + float64(dataset.Unit.MostDays(searchDays.Len()))*math.Pow(jittersMoved(plan, dataset), 2)/2
				toJobs := toJob * dayCap.Float64() / plan.Cost.Float64()
				for _, days := range []float64{1, 24, 100_000} {
					if share := (days*toJobs + lossToSizes(days)) / (days * dayCap.Float64()); share > 1 {
						t.Errorf("%s for %+v under %+v: a patient with %g days loses %g of their caps", sql, ask, limit, days, share)
					}
				}
				if limit.Epsilon >= 1 && toJobs < 0.9979*dayCap.Float64() {
					t.Errorf("%s for %+v under %+v: jobs can use only %g of %v", sql, ask, limit, toJobs, dayCap)
				}
			}
		}
	}
}

func TestTheSmallestCapThatANewDatasetMayHaveTakesAJob(t *testing.T) {
	const text = "name: visits\ncap: {rho: %s}\nunit: {column: id, rows_per_day: 1, days_per_year: 24}\nday: {column: day}\ncolumns: {ill: {type: boolean}}"
	parse := func(rho string) *schema.Dataset { return must(schema.ParseDataset(fmt.Appendf(nil, text, rho))) }
	if err := parse("1.1e-5").ValidateNew(); err == nil || !strings.Contains(err.Error(), "raise the cap") {
		t.Errorf("a smaller cap gives %v", err)
	}
	least := parse("1.2e-5")
	_, err := Prepare(must(Parse("SELECT COUNT(*) FROM visits")), least, searchDays, privacy.Ask{Rho: "1e-7"})
	if err = errors.Join(least.ValidateNew(), err); err != nil {
		t.Error(err)
	}
}

// An earlier release may have created such a dataset.
func TestACapThatTheSizesWouldUseUpTakesNoJob(t *testing.T) {
	dataset := wardWith(24, 3)
	dataset.Tables[0].Cap = must(privacy.RhoCap("5e-6"))
	if _, err := Prepare(must(Parse("SELECT COUNT(*) FROM visits")), dataset, searchDays, privacy.Ask{Rho: "1e-7"}); err == nil || !strings.Contains(err.Error(), "larger cap") {
		t.Errorf("got %v", err)
	}
}
