package synth

import (
	"math"
	"math/rand/v2"

	"ration/internal/day"
)

// A history is generated a year at a time, each from its own random stream. These years are whole weeks, counted from 1970.
const yearDays = 364

// spillDays is more than an episode of care can last past the end of the year in which it began.
const spillDays = 180

// history generates one patient's rows of the health dataset.
type history struct {
	spec   HealthSpec
	tables *[healthTables]Rows
	stream *rand.PCG
	random *rand.Rand

	number, person uint64
	sex, region    uint32
	born           day.Day
	frailty        float64 // multiplies the use of care; its mean is 1, and its tail is heavy
	chronic        []illness
}

type illness struct {
	disease uint32
	onset   day.Day
}

var healthVisitTypes = weighted(12, 8, 50, 10, 12, 8)

func newHistory(spec HealthSpec, number uint64, tables *[healthTables]Rows) *history {
	h := &history{spec: spec, tables: tables, number: (number + 1) * 1_000_000_007 % patientNumbers, person: mix(number ^ mix(spec.Seed))}
	h.stream = rand.NewPCG(h.person, 0)
	h.random = rand.New(h.stream)
	h.sex, h.region = uint32(h.random.IntN(201)/100), uint32(h.zipf(healthRegions))
	h.born = day.Date(1930, 1, 1) + day.Day(h.random.IntN(85*365))
	const spread = 0.9
	h.frailty = math.Exp(spread*h.random.NormFloat64() - spread*spread/2)
	for range min(h.poisson(1.2*h.frailty), 8) {
		disease := diseaseOfRank(h.zipf(diseases))
		for !isChronic(disease) {
			disease = diseaseOfRank(h.zipf(diseases))
		}
		h.chronic = append(h.chronic, illness{disease, day.Date(1995, 1, 1) + day.Day(h.random.IntN(35*365))})
	}
	return h
}

// zipf returns a rank below count, with a chance of about 1/(rank+1).
func (h *history) zipf(count int) int {
	return min(int(math.Pow(float64(count+1), h.random.Float64()))-1, count-1)
}

func (h *history) poisson(mean float64) (count int) {
	for mean -= h.random.ExpFloat64(); mean > 0; mean -= h.random.ExpFloat64() {
		count++
	}
	return count
}

func (h *history) chance(percent int) bool { return h.random.IntN(100) < percent }

func (h *history) generate() {
	first := math.Floor(float64(h.spec.Days.First-spillDays) / yearDays)
	for start := day.Day(first) * yearDays; start <= h.spec.Days.Last; start += yearDays {
		h.stream.Seed(h.person, mix(uint64(start)))
		for range h.poisson(5.4 * h.frailty) {
			on := start + day.Day(h.random.IntN(yearDays))
			if weekday := (on - start) % 7; (weekday == 2 || weekday == 3) && h.chance(50) { // a year starts on a Thursday
				on += day.Day(2 + h.random.IntN(4))
			}
			h.episode(on)
		}
		for _, ill := range h.chronic {
			if h.chance(50) {
				h.refills(ill, start)
			}
		}
	}
}

// episode adds a visit, and the drugs, tests and readmissions that follow from it.
func (h *history) episode(on day.Day) {
	disease := diseaseOfRank(h.zipf(diseases))
	if len(h.chronic) > 0 && h.chance(50) {
		if ill := h.chronic[h.random.IntN(len(h.chronic))]; ill.onset <= on {
			disease = ill.disease
		}
	}
	kind := uint32(healthVisitTypes[h.random.IntN(len(healthVisitTypes))])
	for range 3 {
		stay := 0
		if kind == inpatient {
			stay = min(1+int(2.3*h.random.ExpFloat64()), 30)
		}
		h.visit(on, disease, kind, stay)
		for range stay {
			h.panel(on, disease)
			on++
		}
		if h.chance(30) {
			h.add(prescriptionsTable, on, firstDrugFor(disease)+uint32(h.zipf(drugsPerClass)), []uint32{5, 7, 10, 14, 30}[h.random.IntN(5)])
		}
		if stay == 0 || !h.chance(15) {
			return
		}
		on += day.Day(1 + h.random.IntN(30))
	}
}

func (h *history) visit(on day.Day, disease, kind uint32, stay int) {
	const inRegion = healthFacilities / healthRegions
	facility := h.region*inRegion + uint32(h.zipf(inRegion))
	years := uint32(min(max(on-h.born, 0)/365, 110))
	cents := min(float64(15_000+250_000*stay)*math.Exp(0.6*h.random.NormFloat64()), 5_000_000)
	h.add(visitsTable, on, facility, h.region, h.sex, years, kind, uint32(cents), disease*codesPerDisease+uint32(h.zipf(codesPerDisease)))
}

// panel adds 8 to 14 results. Each test has a usual level, and each patient their own level near it.
func (h *history) panel(on day.Day, disease uint32) {
	first := firstTestFor(disease)
	if h.chance(40) {
		first = 0 // the routine panel
	}
	for test := first; test < first+8+uint32(mix(h.person+uint64(on))%7); test++ {
		level := float64(500+mix(uint64(test))%20_000) * (0.7 + float64(mix(h.person^uint64(test))%600)/1000)
		h.add(labsTable, on, test, uint32(max(0, level*(1+0.12*h.random.NormFloat64()))))
	}
}

// refills adds a year's course of one drug, with late fills, and perhaps an early end.
func (h *history) refills(ill illness, start day.Day) {
	drug := firstDrugFor(ill.disease) + uint32(h.person%drugsPerClass)
	supply := []int{30, 90}[h.random.IntN(2)]
	for on := start + day.Day(h.random.IntN(90)); on < start+yearDays+45 && !h.chance(8); on += day.Day(supply + int(8*h.random.ExpFloat64())) {
		if ill.onset <= on {
			h.add(prescriptionsTable, on, drug, uint32(supply))
		}
	}
}

func (h *history) add(table int, on day.Day, codes ...uint32) {
	if on < h.spec.Days.First || on > h.spec.Days.Last {
		return
	}
	rows := &h.tables[table]
	rows.Patients, rows.Days = append(rows.Patients, h.number), append(rows.Days, on)
	for c, code := range codes {
		rows.Codes[c] = append(rows.Codes[c], code)
	}
}
