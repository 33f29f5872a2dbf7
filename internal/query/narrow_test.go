package query

import (
	"math/rand/v2"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/testing/clinic"
)

func TestConditionsAndCapsNarrowEverySum(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for item, want := range map[string]float64{ // the most that a row adds, in units
		"SUM(LEAST(age / 10, 6)) FROM visits":                                     6,
		"SUM(LEAST(FLOOR(cost / 100), 10)) FROM visits":                           10,
		"SUM(FLOOR(cost / 100)) FROM visits WHERE cost <= 1000":                   10,
		"SUM(age * age) FROM visits WHERE age <= 17":                              289,
		"SUM(age * age) FILTER (WHERE age IN (3, 9)) FROM visits":                 81,
		"SUM(cost * stay) FROM visits WHERE stay <= 3":                            15_000_000,
		"SUM(CASE WHEN sex = 'F' THEN 1 ELSE 99 END) FROM visits WHERE sex = 'F'": 1,
		"SUM(LEAST(age * (stay / 4), 100)) FROM visits":                           100,
		"SUM(age * stay) FROM visits WHERE age * stay <= 200":                     200,
		"SUM(age + stay) FROM visits WHERE age + stay <= 20":                      20,
		"SUM(LEAST(age + 2 * stay, 30)) FROM visits":                              30,
		"SUM(GREATEST(stay - age, -20)) FROM visits":                              20,
	} {
		plan := must(prepare("SELECT "+item, clinic.Visits, clinic.Days, hugeRho))
		if got := plan.Noises[0].Sensitivity / 3; got != want {
			t.Errorf("%s: a row adds up to %v, want %v", item, got, want)
		}
		checkSensitivities(t, random, item, plan)
	}
}

func TestAProductOfColumnsCanBeCapped(t *testing.T) {
	table := synth.Schema()
	for item, want := range map[string]float64{
		"SUM(LEAST(cost * length_of_stay, 1000))": 100_000, "SUM(LEAST(1000, length_of_stay * wait_minutes))": 1000, "SUM(LEAST(age * length_of_stay, 300))": 300,
	} {
		plan, err := prepare("SELECT "+item+" FROM visits", table, threeYears, hugeRho)
		if err != nil || plan.Noises[0].Sensitivity != want*float64(table.Unit.RowsPerDay) {
			t.Errorf("%s: got %v", item, err)
		}
	}
}
