package pipeline

import (
	"encoding/binary"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes"
	"ration/internal/lanes/compiled"
	"ration/internal/lanes/slab"
	"ration/internal/query"
	"ration/internal/schema"
)

// A new job's engine and kind of charge follow from the catalog. Its charge pins both, so neither changes afterwards. See journal/set-bits.md.

// asNewJob returns a request's statement with all that the request and its dataset's newest state decide beside its SQL.
func asNewJob(statement *query.Statement, newest *catalog.Dataset, request apitypes.JobRequest) *query.Statement {
	statement = statement.Within(limitsOf(request)).On(lanesOf(newest))
	if request.Project != "" { // a reserve is the project's alone, so a slice would share room with nobody
		statement = statement.Unsliced()
	}
	if request.Daily {
		return statement.Daily()
	}
	return statement
}

// lanesOf returns nil if a dataset, which may be nil, has no lanes. The store finds what they compile, and does not compile it again.
func lanesOf(newest *catalog.Dataset) query.Lanes {
	if newest == nil {
		return nil
	}
	public := newest.Lanes()
	if public == nil {
		return nil
	}
	return func(tables []*schema.Schema, program *cohort.Program, pause func() error) (int64, error) {
		layout := slab.NewLayout(newest.Schema.Tables, public.Days)
		job, err := compiled.For(newest.Settings)(tables, program, layout, public.Classes(), lanes.MostForNewJob, pause)
		if err != nil {
			return 0, err
		}
		return job.Gates, nil
	}
}

// daysOfSlabs returns all that a dataset's lanes follow from, beside its schema.
func daysOfSlabs(dataset *catalog.Dataset) (days day.Range) {
	if dataset.HasShapes() {
		days = dataset.UnretiredDays()
	}
	return days
}

// claimOf returns what a plan asks of the ledger.
func claimOf(plan *query.Plan, analyst budget.Analyst) budget.Claim {
	return budget.Claim{Analyst: analyst, Days: plan.Days, Cost: plan.Cost, Sliced: plan.Sliced(), Wide: budget.Wide(plan.Wide)}
}

// nameOf returns what a job stores of its plan: the plan's hash, the schema's revision and the plan's terms. The revision is left out if it is 0 and last.
func nameOf(plan *query.Plan, dataset *catalog.Dataset) []byte {
	hash, terms := plan.Hash(), plan.Terms()
	if dataset.Revision == 0 && terms == nil {
		return hash[:]
	}
	return append(binary.AppendUvarint(hash[:], dataset.Revision), terms...)
}

// termsIn reads the terms in what nameOf returned.
func termsIn(name []byte) (query.Terms, error) {
	const hashBytes = 16
	rest := name[min(len(name), hashBytes):]
	_, revisionBytes := binary.Uvarint(rest)
	return query.ReadTerms(rest[max(0, revisionBytes):])
}
