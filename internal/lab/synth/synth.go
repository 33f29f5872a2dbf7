// Package synth invents the visits of a health exchange. The rows depend only
// on a Spec, and not on the number of cores or the file format.
package synth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"ration/internal/column"
	"ration/internal/day"
)

// Limits on a Spec.
const (
	MaxDays = 100_000
	MaxRows = 2_000_000_000
)

// A Spec says which visits to generate.
type Spec struct {
	From day.Day
	Days int
	Rows int // over all days
	Seed uint64
}

// A Generator produces the visits of one Spec. No patient has two on one day.
// It is safe for concurrent use.
type Generator struct {
	spec Spec
	ends []int // ends[i] counts the rows of days 0 to i
}

// New checks a spec and shares its rows out among its days.
func New(spec Spec) (*Generator, error) {
	if spec.Days < 1 || spec.Days > MaxDays {
		return nil, fmt.Errorf("can't generate %d days; ask for 1 to %d", spec.Days, MaxDays)
	}
	if spec.Rows < 0 || spec.Rows > MaxRows {
		return nil, fmt.Errorf("can't generate %d rows; ask for 0 to %d", spec.Rows, MaxRows)
	}
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	sums := make([]float64, spec.Days)
	total := 0.0
	for i := range sums {
		total += volume(spec.From+day.Day(i)) * (0.96 + 0.08*random.Float64())
		sums[i] = total
	}
	g := &Generator{spec: spec, ends: make([]int, spec.Days)}
	for i, sum := range sums {
		g.ends[i] = int(math.Round(sum / total * float64(spec.Rows)))
	}
	return g, nil
}

// volume is a day's relative number of visits.
func volume(d day.Day) float64 {
	weekly := [7]float64{0.55, 1.22, 1.18, 1.14, 1.12, 1.09, 0.7}[d.Time().Weekday()]
	if _, month, dayOfMonth := d.Time().Date(); month == time.December && dayOfMonth == 25 || month == time.January && dayOfMonth == 1 {
		weekly = 0.5
	}
	return weekly * (0.88 + 0.24*winter(d))
}

// winter runs from 1 in mid-January to 0 in mid-July.
func winter(d day.Day) float64 {
	return (1 + math.Cos(2*math.Pi*float64(d.Time().YearDay()-15)/365.25)) / 2
}

// Days returns the days of the spec.
func (g *Generator) Days() day.Range {
	return day.Range{First: g.spec.From, Last: g.spec.From + day.Day(g.spec.Days-1)}
}

func (g *Generator) rowsOn(d day.Day) int {
	i := int(d - g.spec.From)
	if i == 0 {
		return g.ends[0]
	}
	return g.ends[i] - g.ends[i-1]
}

// Day returns the visits of one of the spec's days, coded against Schema.
// A plain hash stands in for the keyed one.
func (g *Generator) Day(d day.Day) column.Rows {
	var rows column.Rows
	for _, part := range g.parts(day.Range{First: d, Last: d}) {
		g.generate(part, &rows)
	}
	for i, patient := range rows.Patients {
		rows.Patients[i] = mix(patient)
	}
	return rows
}

// A part is a run of one day's rows with its own random stream, so that parts
// can be generated in any order and a huge day needs little memory.
type part struct {
	day         day.Day
	first, rows int
}

const partRows = 1 << 15

func (g *Generator) parts(days day.Range) (parts []part) {
	for d := days.First; d <= days.Last; d++ {
		for first, rows := 0, g.rowsOn(d); first == 0 || first < rows; first += partRows {
			parts = append(parts, part{d, first, min(partRows, rows-first)})
		}
	}
	return parts
}

// generate appends a part's visits to rows, with patients' numbers for hashes.
func (g *Generator) generate(p part, rows *column.Rows) {
	if rows.Codes == nil {
		rows.Codes = make([][]uint32, columnCount)
	}
	random := rand.NewPCG(mix(g.spec.Seed), uint64(uint32(p.day))<<32|uint64(p.first))
	today := newCalendar(p.day)
	rowsToday := g.rowsOn(p.day)
	for i := range p.rows {
		// Stepping by a prime above MaxRows visits each slot once, and mixes regulars with the rest.
		slot := int(uint64(p.first+i) * 2_654_435_761 % uint64(rowsToday))
		low, high := g.slotStart(slot, rowsToday), g.slotStart(slot+1, rowsToday)
		rank := low + random.Uint64()%(high-low)
		rows.Patients = append(rows.Patients, (rank+1)*1_000_000_007%patientNumbers)
		for c, code := range visit(mix(rank^mix(g.spec.Seed)), today, random) {
			rows.Codes[c] = append(rows.Codes[c], code)
		}
	}
}

// patientNumbers bounds ranks, and is coprime to the factor that scatters them.
const patientNumbers = 10_000_000_000

// slotStart divides the patients into as many disjoint slots as the day has
// rows, and each row picks a patient from its own slot. The first slots hold
// three patients, who come every few days; the last hold hundreds.
func (g *Generator) slotStart(slot, slots int) uint64 {
	x := float64(slot) / float64(slots)
	return uint64(3*slot) + uint64(float64(g.population())*x*math.Sqrt(x))
}

// population is about how many patients the exchange serves: one for every six visits of three years.
// A shorter spec is an excerpt of such an exchange, so its patients come no more often.
func (g *Generator) population() int {
	const threeYears = 1100
	return min(g.spec.Rows*max(threeYears, g.spec.Days)/g.spec.Days/6, patientNumbers-3*MaxRows)
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x + 0x9e3779b97f4a7c15)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
