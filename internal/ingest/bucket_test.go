package ingest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// fitsEverywhere is the limit as prices assume it, tried on every interval.
func fitsEverywhere(unit schema.Unit, sorted []day.Day) bool {
	for i := range sorted {
		for j := i; j < len(sorted); j++ {
			if j-i+1 > unit.MostDays(int(sorted[j]-sorted[i])+1) {
				return false
			}
		}
	}
	return true
}

// findFault loads one patient's random days in random order, and describes the first load after
// which the kept days pass the limit, or which dropped a day that had room.
func findFault(admit func(schema.Unit, []patientDay)) string {
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		unit := schema.Unit{DaysPerYear: []int{1, 2, 12, 24, 52, 200, 365}[random.IntN(7)]}
		unit.Burst = []int{1, schema.DefaultBurst(unit.DaysPerYear), 1 + random.IntN(unit.DaysPerYear)}[random.IntN(3)]
		var ever []day.Day
		for range 6 {
			first, length, share := day.Day(random.IntN(800)-100), 1+random.IntN(1<<random.IntN(10)), random.Float64()
			var days []patientDay
			for of := day.Day(-100); of < 1300; of++ {
				one := patientDay{day: of, kept: slices.Contains(ever, of)}
				if first <= of && of < first+day.Day(length) && random.Float64() < share*share {
					one.rows = 1
				}
				if one.kept || one.rows > 0 {
					days = append(days, one)
				}
			}
			wasKept := slices.Clone(ever)
			admit(unit, days)
			for _, one := range days {
				if one.passes && !slices.Contains(wasKept, one.day) {
					ever = append(ever, one.day)
				}
			}
			slices.Sort(ever)
			if !fitsEverywhere(unit, ever) {
				return "too many days"
			}
			for _, one := range days {
				if !one.passes && random.IntN(8) == 0 && fitsEverywhere(unit, slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(ever), one.day))))) {
					return "a day dropped needlessly"
				}
			}
		}
	}
	return ""
}

func TestEveryIntervalKeepsTheLimitAndNoDayIsDroppedNeedlessly(t *testing.T) {
	if fault := findFault(func(unit schema.Unit, days []patientDay) { newBucket(unit).admit(days) }); fault != "" {
		t.Error(fault)
	}
}

func TestAStaggeredBucketKeepsTheLimitAndTheFirstBurst(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 500 {
		unit := schema.Unit{DaysPerYear: 1 + random.IntN(schema.YearDays)}
		unit.Burst = 1 + random.IntN(min(unit.DaysPerYear, 8))
		days := make([]patientDay, 100)
		for i := range days {
			days[i] = patientDay{day: day.Day(i), rows: 1}
		}
		newBucket(unit).admit(days)
		plain := len(slices.DeleteFunc(slices.Clone(days), func(one patientDay) bool { return !one.passes }))
		newBucket(unit).staggered(random.Uint64(), day.Day(random.IntN(60)-30)).admit(days)
		var kept []day.Day
		for _, one := range days {
			if one.passes {
				kept = append(kept, one.day)
			}
		}
		if !fitsEverywhere(unit, kept) || !days[unit.Burst-1].passes || len(kept) < plain-1 {
			t.Fatalf("%+v keeps %v", unit, kept)
		}
	}
}

func TestARestoreKeepsTheLimitWhicheverDaysWereKeptBefore(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 2000 {
		unit := schema.Unit{DaysPerYear: 8 + random.IntN(100), Burst: 1 + random.IntN(4)}
		lost := day.Range{First: day.Day(random.IntN(60)), Last: day.Day(40 + random.IntN(80))}
		var days []patientDay
		for of := day.Day(0); of < 120; of += day.Day(1 + random.IntN(15)) {
			days = append(days, patientDay{day: of, rows: 1})
		}
		var ever []day.Day
		with := func(of day.Day) []day.Day {
			return slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(ever), of))))
		}
		for _, i := range random.Perm(len(days)) {
			one := &days[i]
			if one.doubted = lost.Contains(one.day); random.IntN(4) > 0 && fitsEverywhere(unit, with(one.day)) {
				ever, one.kept = with(one.day), !one.doubted
			}
		}
		newBucket(unit).admit(days)
		for _, one := range days {
			if one.passes {
				ever = with(one.day)
			}
		}
		if !fitsEverywhere(unit, ever) {
			t.Fatalf("%+v keeps %v", unit, ever)
		}
	}
}

func TestPlantedErrorsInTheLimitAreCaught(t *testing.T) {
	altered := func(alter func(*dayLimit)) func(schema.Unit, []patientDay) {
		return func(unit schema.Unit, days []patientDay) {
			b := newBucket(unit)
			alter(&b)
			b.admit(days)
		}
	}
	within := func(keep func(one, firstNew, lastNew patientDay) bool) func(schema.Unit, []patientDay) {
		return func(unit schema.Unit, days []patientDay) {
			fresh := slices.DeleteFunc(slices.Clone(days), func(one patientDay) bool { return one.rows == 0 })
			if len(fresh) == 0 {
				newBucket(unit).admit(days)
				return
			}
			var seen []patientDay
			var places []int
			for i, one := range days {
				days[i].passes = true
				if keep(one, fresh[0], fresh[len(fresh)-1]) {
					seen, places = append(seen, one), append(places, i)
				}
			}
			newBucket(unit).admit(seen)
			for i, place := range places {
				days[place] = seen[i]
			}
		}
	}
	for name, admit := range map[string]func(schema.Unit, []patientDay){
		"one more day in a burst":    altered(func(b *dayLimit) { b.size += b.cost }),
		"a slightly faster refill":   altered(func(b *dayLimit) { b.refill++ }),
		"a slightly smaller burst":   altered(func(b *dayLimit) { b.size-- }),
		"later days are ignored":     within(func(one, _, last patientDay) bool { return one.day <= last.day }),
		"only a year is looked back": within(func(one, first, _ patientDay) bool { return one.day > first.day-schema.YearDays }),
		"a replaced day is forgotten": within(func(one, first, last patientDay) bool {
			return one.rows > 0 || one.day < first.day || one.day > last.day
		}),
		"earlier loads are all unseen": within(func(one, _, _ patientDay) bool { return one.rows > 0 }),
	} {
		if findFault(admit) == "" {
			t.Errorf("not caught: %s", name)
		}
	}
}

// keptByMonth gives each patient a rate of visits from a log-normal, with a few on dialysis, and
// returns the share of visit days that is kept in each period of 30 days.
func keptByMonth(limit dayLimit) (shares [36]float64) {
	random := rand.New(rand.NewPCG(3, 4))
	var all [len(shares)]float64
	for patient := range 500_000 {
		perYear := min(150, 2.5*math.Exp(1.1*random.NormFloat64()))
		if patient%500 == 0 {
			perYear = 150
		}
		var days []patientDay
		for at := random.ExpFloat64() * 365 / perYear; at < float64(30*len(shares)); at += random.ExpFloat64() * 365 / perYear {
			if len(days) == 0 || days[len(days)-1].day != day.Day(at) {
				days = append(days, patientDay{day: day.Day(at), rows: 1})
			}
		}
		limit.staggered(random.Uint64(), 0).admit(days)
		for _, one := range days {
			all[one.day/30]++
			if one.passes {
				shares[one.day/30]++
			}
		}
	}
	for month := range shares {
		shares[month] /= all[month]
	}
	return shares
}

func TestTheLimitMakesNoFalseSeason(t *testing.T) {
	for _, daysPerYear := range []int{12, 24, 52} {
		shares := keptByMonth(newBucket(schema.Unit{DaysPerYear: daysPerYear, Burst: schema.DefaultBurst(daysPerYear)}))
		if spread := slices.Max(shares[2:]) - slices.Min(shares[2:]); spread >= 0.01 {
			t.Errorf("at %d days a year the kept share varies by %.4f: %.3f", daysPerYear, spread, shares)
		}
	}
}
