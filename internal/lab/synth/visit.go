package synth

import (
	"math"
	"math/rand/v2"

	"ration/internal/day"
)

// The codes of visit_type.
const (
	emergency = iota
	inpatient
	outpatient
	urgentCare
	telehealth
	wellness
)

// A wheel is a distribution laid out so that a draw is one look-up.
type wheel [1 << wheelBits]uint16

const wheelBits = 13

// dice are random bits, enough for four draws.
type dice uint64

func (d *dice) roll() int {
	value := int(*d & (1<<wheelBits - 1))
	*d >>= wheelBits
	return value
}

func (d *dice) draw(t *wheel) uint32 { return uint32(t[d.roll()]) }

func (d *dice) chance(percent uint32) bool { return uint32(d.roll())*100 < percent<<wheelBits }

func weighted(weights ...float64) *wheel {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	t, sum, next := new(wheel), 0.0, 0
	for value, weight := range weights {
		for sum += weight; next < int(math.Round(sum/total*float64(len(t)))); next++ {
			t[next] = uint16(value)
		}
	}
	return t
}

func shaped(count int, weight func(value float64) float64) *wheel {
	weights := make([]float64, count)
	for value := range weights {
		weights[value] = weight(float64(value))
	}
	return weighted(weights...)
}

func zipf(count int, exponent float64) *wheel {
	return shaped(count, func(rank float64) float64 { return math.Pow(rank+2, -exponent) })
}

func bell(x, centre, width float64) float64 {
	return math.Exp(-(x - centre) * (x - centre) / (2 * width * width))
}

var (
	ages = shaped(111, func(years float64) float64 {
		return 0.8*bell(years, 1, 7) + 0.7*bell(years, 31, 13) + bell(years, 66, 14)
	})
	sexes          = weighted(53.5, 45.7, 0.8)
	facilityRanks  = zipf(facilities, 0.9)
	diagnosisRanks = zipf(diagnoses, 1.0)
	withinLetter   = zipf(codesPerLetter, 1.2)

	// These are indexed by age group: children, adults, and 65 or older.
	payers     = [3]*wheel{weighted(0.3, 42, 48, 4, 3, 2.7), weighted(5, 19, 59, 10, 3, 4), weighted(84, 4, 8, 1, 2, 1)}
	visitTypes = [2][3]*wheel{
		{weighted(11, 2, 40, 15, 8, 24), weighted(11, 4, 47, 11, 15, 12), weighted(11, 11, 52, 5, 10, 11)},
		{weighted(32, 5, 13, 40, 7, 3), weighted(33, 9, 15, 30, 11, 2), weighted(33, 22, 19, 16, 8, 2)}, // at weekends
	}

	// spread holds the quantiles of a log-normal factor with median 1, in 256ths.
	spread = func() (t wheel) {
		for i := range t {
			normal := math.Sqrt2 * math.Erfinv((2*float64(i)+1)/float64(len(t))-1)
			t[i] = uint16(256 * math.Exp(0.7*normal))
		}
		return t
	}()

	// These are indexed by visit type.
	medianWaitMinutes = [...]uint32{85, 45, 18, 32, 6, 11}
	medianCostCents   = [...]uint32{140_000, 450_000, 26_000, 18_000, 8_000, 21_000}
	readmittedPercent = [...]uint32{7, 12, 1, 2, 1, 0}
)

// A calendar holds what a visit depends on in its day.
type calendar struct {
	sinceEpochDays     int
	weekend            int
	respiratoryPercent uint32
}

// Ages follow their distribution on this day, and patients grow older from it.
var epoch = day.Date(2025, 1, 1)

func newCalendar(d day.Day) calendar {
	c := calendar{sinceEpochDays: int(d - epoch), respiratoryPercent: uint32(3 + 17*math.Pow(winter(d), 3))}
	if weekday := d.Time().Weekday(); weekday == 0 || weekday == 6 {
		c.weekend = 1
	}
	return c
}

// visit invents one row. What stays the same for a patient is drawn from
// traits, and the rest from random.
func visit(traits uint64, today calendar, random *rand.PCG) (row [columnCount]uint32) {
	body, habits := dice(traits), dice(mix(traits))
	const lifeDays = 111 * 365
	ageDays := int(body.draw(ages))*365 + body.roll()%365 + today.sinceEpochDays
	// Someone who isn't born yet, or is past 110, stands for another person.
	if ageDays < 0 || ageDays >= lifeDays {
		ageDays = int(mix(traits^1)%(60*365)) + (today.sinceEpochDays%(30*365)+30*365)%(30*365)
	}
	row[age] = uint32(ageDays / 365)
	row[sex] = body.draw(sexes)
	group := min(row[age]/18, 1) + min(row[age]/65, 1)
	row[payer] = habits.draw(payers[group])

	where, what, outcome := dice(random.Uint64()), dice(random.Uint64()), dice(random.Uint64())
	rank := habits.draw(facilityRanks)
	if where.chance(20) {
		rank = where.draw(facilityRanks)
	}
	row[facility] = rank * 37 % facilities
	row[region] = row[facility] * regions / facilities
	kind := where.draw(visitTypes[today.weekend][group])
	row[visitType] = kind

	switch {
	case kind == wellness && what.chance(80):
		row[diagnosis] = ('Z'-'A')*codesPerLetter + what.draw(withinLetter)
	case what.chance(today.respiratoryPercent):
		row[diagnosis] = ('J'-'A')*codesPerLetter + what.draw(withinLetter)
	case what.chance(35):
		row[diagnosis] = (habits.draw(diagnosisRanks)*149 + 91*group + 170) % diagnoses
	default:
		row[diagnosis] = (what.draw(diagnosisRanks)*149 + 91*group + 170) % diagnoses
	}

	if kind == inpatient {
		row[lengthOfStay] = min(60, 1+outcome.draw(&spread)*(3+group)/256)
	} else if kind == emergency && outcome.chance(12) {
		row[lengthOfStay] = 1
	}
	crowding := 80 + 60/(1+rank/8)
	row[waitMinutes] = min(600, medianWaitMinutes[kind]*crowding*outcome.draw(&spread)/(100*256))
	cents := uint64(medianCostCents[kind]+row[lengthOfStay]*120_000) * uint64(outcome.draw(&spread)) / 256
	row[cost] = uint32(min(5_000_000, cents+uint64(where.roll()%1000)))
	if outcome.chance(readmittedPercent[kind] * (2 + group + row[lengthOfStay]/7) / 3) {
		row[readmitted] = 1
	}
	return row
}
