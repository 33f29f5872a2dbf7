// Package querytest plans and answers queries on made-up rows, for the tests of the packages around the planner.
package querytest

import (
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// HugeRho buys next to no noise.
var HugeRho = privacy.Ask{Rho: "1e6"}

// Data can plan and answer those queries of its table that need no cohort program.
type Data clinic.Data

// Random returns clinic.RandomData.
func Random(seed uint64, patientsPerDay int) *Data {
	return (*Data)(clinic.RandomData(seed, patientsPerDay))
}

// Prepare plans a query of a table and the clinic's lookups.
func Prepare(sql string, table *schema.Schema, days day.Range, ask privacy.Ask) (*query.Plan, error) {
	statement, err := query.Parse(sql)
	if err != nil {
		return nil, err
	}
	return query.Prepare(statement, clinic.WithLookups(table), days, ask)
}

// Plan plans a query over all the days, and ends the test if it is refused.
func (d *Data) Plan(t testing.TB, sql string, ask privacy.Ask) *query.Plan {
	t.Helper()
	plan, err := Prepare(sql, d.Table, d.Days, ask)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return plan
}

// Scan returns the exact result of a plan's scan.
func (d *Data) Scan(plan *query.Plan) *scan.Partial {
	exact, err := d.Stored().Scan(plan.Scan)
	if err != nil {
		panic(err)
	}
	return exact
}

// Exactly answers a query without noise.
func (d *Data) Exactly(t testing.TB, sql string) clinic.Answer {
	t.Helper()
	plan := d.Plan(t, sql, HugeRho)
	var exact []*scan.Partial
	for _, part := range plan.Parts() {
		exact = append(exact, d.Scan(part))
	}
	return clinic.DecodeAnswer(Silenced(plan).ReleaseParts(exact, privacy.NewSeed(), nil))
}

// Silenced returns a plan whose noise is so narrow that it is always 0.
func Silenced(plan *query.Plan) *query.Plan {
	quiet := *plan
	quiet.Noises = slices.Clone(plan.Noises)
	for i := range quiet.Noises {
		quiet.Noises[i].Scale = 0x1p-20
	}
	return &quiet
}
