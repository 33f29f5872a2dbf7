package query

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/testing/clinic"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dataset is data that can plan and answer queries.
type dataset clinic.Data

func newDataset(table *schema.Schema, days day.Range, rowsOf func(day.Day) column.Rows) *dataset {
	return (*dataset)(clinic.NewData(table, days, rowsOf))
}

func clinicData(seed uint64, patientsPerDay int) *dataset {
	return (*dataset)(clinic.RandomData(seed, patientsPerDay))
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

var hugeRho = privacy.Ask{Rho: "1e6"}

// prepare also plans a query that no row can pass, since an earlier release may have charged one.
func prepare(sql string, table *schema.Schema, days day.Range, ask privacy.Ask) (plan *Plan, err error) {
	statement, err := Parse(sql)
	if err != nil {
		return nil, err
	}
	plan, err = Prepare(statement, clinic.WithLookups(table), days, ask)
	if !isImpossible(err) || !statement.tree.Flat {
		return plan, err
	}
	defer syntax.Catch(sql, &err)
	p := newPlanner(statement, table, days)
	p.plan()
	p.pricer().price(ask, p.pricer().timePrice())
	return p.Plan, nil
}

func isImpossible(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && refusal.Code == syntax.NoRows
}

func (d *dataset) plan(t testing.TB, sql string, ask privacy.Ask) *Plan {
	t.Helper()
	plan, err := prepare(sql, d.Table, d.Days, ask)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return plan
}

func (d *dataset) scan(plan *Plan) *scan.Partial {
	if plan.Program != nil {
		return run(plan, clinic.WithLookups(d.Table), d.byPatient())
	}
	return must(d.Stored().Scan(plan.Scan))
}

func (d *dataset) byPatient() cohort.Memory {
	var all []cohort.Row
	for offset, rows := range d.Rows {
		for i, patient := range rows.Patients {
			row := cohort.Row{Patient: uint32(patient), Day: d.Days.First + day.Day(offset)}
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
func (d *dataset) exactly(t testing.TB, sql string) clinic.Answer {
	t.Helper()
	plan := d.plan(t, sql, hugeRho)
	return clinic.DecodeAnswer(silenced(plan).ReleaseParts(d.scanParts(plan), privacy.NewSeed(), nil))
}

func newPlanner(statement *Statement, table *schema.Schema, days day.Range) *planner {
	return statement.bind(schema.Of(table)).planner(days)
}
