// Package clinic has the schema, rows and random queries on which the planner and the answers are tested.
package clinic

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/segment"
)

// Visits has a column of each kind, with and without a NULL group.
var Visits = &schema.Schema{
	Name: "visits",
	Cap:  privacy.Cap{Rho: privacy.MaxRho},
	Unit: schema.Unit{Column: "patient_id", RowsPerDay: 3},
	Day:  schema.Day{Column: "visit_date", Zone: "UTC"},
	Columns: []schema.Column{
		{Name: "age", Type: schema.Integer, Max: 110, Nullable: true},
		{Name: "sex", Type: schema.Category, Values: []string{"M", "F", "X"}},
		{Name: "diagnosis", Type: schema.Category, Nullable: true, Values: []string{"A00", "A01", "B10", "J09", "J10", "J11", "J18", "a_b", "Z99", "é1", "it's"}},
		{Name: "stay", Type: schema.Integer, Max: 12},
		{Name: "change", Type: schema.Integer, Min: -20, Max: 30, Nullable: true},
		{Name: "cost", Type: schema.Decimal, Max: 5_000_000, Places: 2, Nullable: true},
		{Name: "fever", Type: schema.Decimal, Min: 350, Max: 420, Places: 1},
		{Name: "readmitted", Type: schema.Boolean, Nullable: true},
	},
}

// Lookups have a unique key, and none. Both lack some diagnoses, and have others and NULL.
var Lookups = func() []*schema.Lookup {
	column := func(name string, t schema.Type, values string) schema.LookupColumn {
		return schema.LookupColumn{Name: name, Type: t, Values: strings.Split(values, ",")}
	}
	return []*schema.Lookup{
		{Name: "codes", Columns: []schema.LookupColumn{
			column("code", schema.Text, "J10,A00,A01,B10,J09,J11,Q00,"), column("chapter", schema.Text, "J,A,A,,J,J,Q,N"),
			column("weight", schema.Integer, "3,1,,2,3,-4,5,6"), column("price", schema.Decimal, "1.50,0.25,2.00,,9.75,1.50,3.00,4.00"),
			column("chronic", schema.Boolean, "true,false,true,false,,true,true,true"), column("since", schema.Date, "2027-01-05,2026-12-20,,2027-01-01,2027-01-05,2020-01-01,,"),
		}},
		{Name: "sets", Columns: []schema.LookupColumn{column("name", schema.Text, "A,A,A,F,F,F,F,J10,J10"), column("code", schema.Text, "A00,A01,J10,J10,J11,J11,zz,Z99,")}},
	}
}()

// WithLookups returns a dataset of one table and Lookups.
func WithLookups(table *schema.Schema) *schema.Dataset {
	dataset := schema.Of(table)
	dataset.Lookups = Lookups
	return dataset
}

// Days span a new year with an ISO week 53.
var Days = day.Range{First: day.Date(2026, 12, 17), Last: day.Date(2027, 2, 3)}

// Data is a table's rows, by day.
type Data struct {
	Table  *schema.Schema
	Days   day.Range
	Rows   []column.Rows
	Stored func() *segment.Table // builds it once
}

// NewData makes the rows of each day.
func NewData(table *schema.Schema, days day.Range, rowsOf func(day.Day) column.Rows) *Data {
	d := &Data{Table: table, Days: days}
	for today := days.First; today <= days.Last; today++ {
		d.Rows = append(d.Rows, rowsOf(today))
	}
	d.Stored = sync.OnceValue(func() *segment.Table {
		stored, first := segment.NewTable(table), days.First
		for period := range slices.Chunk(d.Rows, day.RunDays) {
			if err := stored.Put(first, period...); err != nil {
				panic(err)
			}
			first += day.RunDays
		}
		return stored
	})
	return d
}

// RandomData has patients who return, skewed costs, and values at the bounds.
func RandomData(seed uint64, patientsPerDay int) *Data {
	random := rand.New(rand.NewPCG(seed, 1))
	return NewData(Visits, Days, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, len(Visits.Columns))}
		for _, patient := range random.Perm(10 * patientsPerDay)[:patientsPerDay] {
			for range 1 + random.IntN(Visits.Unit.RowsPerDay) {
				AppendRow(&rows, uint64(patient), RandomCodes(random))
			}
		}
		return rows
	})
}

// RandomCodes returns those of one row of Visits.
func RandomCodes(random *rand.Rand) (codes []uint32) {
	for i := range Visits.Columns {
		c := &Visits.Columns[i]
		code := random.Uint32N(c.Size())
		switch draw := random.IntN(40); {
		case draw < 4 && c.Nullable:
			code = c.Null()
		case draw == 4:
			code = uint32(random.IntN(2)) * (c.Size() - 1)
		case c.Name == "cost":
			code = uint32(min(math.Exp(11+1.5*random.NormFloat64()), float64(c.Max)))
		}
		codes = append(codes, code)
	}
	return codes
}

// AppendRow adds a row of a patient.
func AppendRow(rows *column.Rows, patient uint64, codes []uint32) {
	rows.Patients = append(rows.Patients, patient)
	for i, code := range codes {
		rows.Codes[i] = append(rows.Codes[i], code)
	}
}

// OnePatientDay is a dataset of one patient's rows on one day. The rows are
// often alike, and their codes often extreme or NULL, declared or not.
func OnePatientDay(random *rand.Rand, today day.Day) *Data {
	return NewData(Visits, day.Range{First: today, Last: today}, func(day.Day) column.Rows {
		rows, codes := column.Rows{Codes: make([][]uint32, len(Visits.Columns))}, []uint32(nil)
		for i := range Visits.Unit.RowsPerDay {
			if i == 0 || random.IntN(3) == 0 {
				codes = RandomCodes(random)
				for c := range codes {
					size := Visits.Columns[c].Size()
					codes[c] = []uint32{0, size - 1, size, codes[c], codes[c], codes[c]}[random.IntN(6)]
				}
			}
			AppendRow(&rows, 1, codes)
		}
		return rows
	})
}

// VisitsWith returns Visits with another cap, and a limit on a patient's days.
// VisitsWith returns the clinic's schema with a cap for patients.
func VisitsWith(limit privacy.Cap, daysPerYear, burst int) *schema.Schema {
	table := *Visits
	table.Cap, table.Unit.DaysPerYear, table.Unit.Burst = limit, daysPerYear, burst
	return &table
}
