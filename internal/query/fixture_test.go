package query

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/internal/cohort"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// clinic has a column of each kind, with and without a NULL group.
var clinic = &schema.Schema{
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

// clinicLookups have a unique key, and none. Both lack some diagnoses, and have others and NULL.
var clinicLookups = func() []*schema.Lookup {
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

func withLookups(table *schema.Schema) *schema.Dataset {
	dataset := schema.Of(table)
	dataset.Lookups = clinicLookups
	return dataset
}

// clinicDays span a new year with an ISO week 53.
var clinicDays = day.Range{First: day.Date(2026, 12, 17), Last: day.Date(2027, 2, 3)}

// dataset is a table's rows, by day.
type dataset struct {
	table  *schema.Schema
	days   day.Range
	rows   []column.Rows
	stored func() *segment.Table
}

func newDataset(table *schema.Schema, days day.Range, rowsOf func(day.Day) column.Rows) *dataset {
	d := &dataset{table: table, days: days}
	for today := days.First; today <= days.Last; today++ {
		d.rows = append(d.rows, rowsOf(today))
	}
	d.stored = sync.OnceValue(func() *segment.Table {
		stored, first := segment.NewTable(table), days.First
		for period := range slices.Chunk(d.rows, day.RunDays) {
			if err := stored.Put(first, period...); err != nil {
				panic(err)
			}
			first += day.RunDays
		}
		return stored
	})
	return d
}

// scanDays scans some rows, each of which count on the day at the same position. A day may come several times.
func scanDays(table *schema.Schema, spec *scan.Scan, days []day.Day, rows ...column.Rows) *scan.Partial {
	stored := segment.NewTable(table)
	if len(rows) > 0 {
		if err := stored.Put(0, rows...); err != nil {
			panic(err)
		}
	}
	return must(stored.ScanAs(spec, func(yield func(stored, counted day.Day) bool) {
		for i := 0; i < len(days) && yield(day.Day(i), days[i]); i++ {
		}
	}))
}

// clinicData has patients who return, skewed costs, and values at the bounds.
func clinicData(seed uint64, patientsPerDay int) *dataset {
	random := rand.New(rand.NewPCG(seed, 1))
	return newDataset(clinic, clinicDays, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, len(clinic.Columns))}
		for _, patient := range random.Perm(10 * patientsPerDay)[:patientsPerDay] {
			for range 1 + random.IntN(clinic.Unit.RowsPerDay) {
				appendRow(&rows, uint64(patient), randomCodes(random))
			}
		}
		return rows
	})
}

func randomCodes(random *rand.Rand) (codes []uint32) {
	for i := range clinic.Columns {
		c := &clinic.Columns[i]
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

func appendRow(rows *column.Rows, patient uint64, codes []uint32) {
	rows.Patients = append(rows.Patients, patient)
	for i, code := range codes {
		rows.Codes[i] = append(rows.Codes[i], code)
	}
}

var hugeRho = privacy.Ask{Rho: "1e6"}

// prepare also plans a query that no row can pass, since an earlier release may have charged one.
func prepare(sql string, table *schema.Schema, days day.Range, ask privacy.Ask) (plan *Plan, err error) {
	statement, err := Parse(sql)
	if err != nil {
		return nil, err
	}
	plan, err = Prepare(statement, withLookups(table), days, ask)
	if !isImpossible(err) || !statement.tree.Flat {
		return plan, err
	}
	defer syntax.Catch(sql, &err)
	p := newPlanner(statement, table, days)
	p.plan()
	p.price(ask, p.timePrice())
	return p.Plan, nil
}

func isImpossible(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && refusal.Code == syntax.NoRows
}

func (d *dataset) plan(t testing.TB, sql string, ask privacy.Ask) *Plan {
	t.Helper()
	plan, err := prepare(sql, d.table, d.days, ask)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return plan
}

func (d *dataset) scan(plan *Plan) *scan.Partial {
	if plan.Program != nil {
		return run(plan, withLookups(d.table), d.byPatient())
	}
	return must(d.stored().Scan(plan.Scan))
}

func (d *dataset) byPatient() cohort.Memory {
	var all []cohort.Row
	for offset, rows := range d.rows {
		for i, patient := range rows.Patients {
			row := cohort.Row{Patient: uint32(patient), Day: d.days.First + day.Day(offset)}
			for _, codes := range rows.Codes {
				row.Codes = append(row.Codes, codes[i])
			}
			all = append(all, row)
		}
	}
	slices.SortStableFunc(all, func(a, b cohort.Row) int { return cmp.Compare(a.Patient, b.Patient) })
	return cohort.Memory{all}
}

func (d *dataset) scanParts(plan *Plan) (results []*scan.Partial) {
	for _, part := range plan.Parts() {
		results = append(results, d.scan(part))
	}
	return results
}

type answer struct {
	Columns   []string
	Rows      [][]any
	Intervals [][]*[2]*float64
	Unit      string
	Partial   []int
	Noisy     []int
	Notes     []string
}

func decodeAnswer(text []byte) (a answer) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&a); err != nil {
		panic(fmt.Sprintf("%v in %s", err, text))
	}
	return a
}

// silenced returns a plan whose noise is so narrow that it is always 0.
func silenced(plan *Plan) *Plan {
	quiet := *plan
	quiet.Noises, quiet.parts = nil, nil
	for _, part := range plan.parts {
		quiet.parts = append(quiet.parts, silenced(part))
	}
	for _, noise := range plan.Noises {
		noise.Scale = 0x1p-20
		quiet.Noises = append(quiet.Noises, noise)
	}
	return &quiet
}

// exactly answers a query without noise.
func (d *dataset) exactly(t testing.TB, sql string) answer {
	t.Helper()
	plan := d.plan(t, sql, hugeRho)
	return decodeAnswer(silenced(plan).ReleaseParts(d.scanParts(plan), privacy.NewSeed(), nil))
}

// covers reports whether a cell's interval holds a value, up to float rounding.
func covers(interval *[2]*float64, value float64) bool {
	slack := 1e-9 * (1 + math.Abs(value))
	return (interval[0] == nil || *interval[0] <= value+slack) && (interval[1] == nil || value-slack <= *interval[1])
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-7*(1+math.Abs(b)) }

func newPlanner(statement *Statement, table *schema.Schema, days day.Range) *planner {
	return statement.bind(schema.Of(table)).planner(days)
}
