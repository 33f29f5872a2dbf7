package query

import (
	"errors"
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/schema"
)

// updatedWard returns the ward after the updates that some bits choose: for each table a value and a column, and for each lookup a row less.
func updatedWard(bits uint8) *schema.Dataset {
	dataset := *ward
	dataset.Tables, dataset.Lookups = nil, nil
	chosen := func() bool {
		bit := bits & 1
		bits >>= 1
		return bit == 1
	}
	for _, before := range ward.Tables {
		table := *before
		if table.Columns = slices.Clone(table.Columns); chosen() {
			code := &table.Columns[table.Index("code")]
			code.Values = append(slices.Clip(code.Values), "aa")
		}
		if chosen() {
			table.Columns = append(table.Columns, schema.Column{Name: "name", Type: schema.Integer, Max: 9, Nullable: true})
		}
		dataset.Tables = append(dataset.Tables, &table)
	}
	for _, lookup := range ward.Lookups {
		if chosen() {
			lookup = &schema.Lookup{Name: lookup.Name, Columns: slices.Clone(lookup.Columns)}
			for i := range lookup.Columns {
				lookup.Columns[i].Values = lookup.Columns[i].Values[1:]
			}
		}
		dataset.Lookups = append(dataset.Lookups, lookup)
	}
	return &dataset
}

// FuzzQueryAcrossAnUpdate plans one parsed statement before and after an update, as a waiting job's is. No plan may depend on an earlier one.
func FuzzQueryAcrossAnUpdate(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(randomCohortQuery(seed), uint8(37*seed))
	}
	ask := privacy.Ask{Rho: "0.5"}
	f.Fuzz(func(t *testing.T, sql string, update uint8) {
		statement, err := Parse(sql)
		if err != nil {
			return
		}
		later := updatedWard(update)
		for _, dataset := range []*schema.Dataset{ward, later, ward} {
			plan, err := Prepare(statement, dataset, wardDays, ask)
			if _, isRefusal := errors.AsType[*Error](err); err != nil && !isRefusal {
				t.Fatalf("got %#v", err)
			}
			fresh, freshErr := Prepare(must(Parse(sql)), dataset, wardDays, ask)
			if (err == nil) != (freshErr == nil) || err == nil && plan.Hash() != fresh.Hash() {
				t.Fatalf("a statement that was planned before has another plan: %v, %v", err, freshErr)
			}
			if err == nil && dataset == ward && plan.MayMissRows(statement, ward, later, plan.Days, ask) && plan.SameUnder(statement, ward, later, ask) != nil {
				t.Fatal("a job that may miss rows is taken to ask the same")
			}
		}
	})
}
