package query

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/privacy"
	"ration/internal/query/bounding"
	"ration/internal/scan"
	"ration/internal/schema"
)

// rowCounter returns a function that counts a node's rows, or nil if the executor finds the node too large.
func rowCounter(dataset *schema.Dataset, node *cohort.Node) func(cohort.Memory) float64 {
	checked, err := cohort.Check(dataset.Tables, &cohort.Program{Root: node, Scan: &scan.Scan{Days: searchDays, Measures: []scan.Measure{{Kind: scan.Count}}}})
	if err != nil {
		return nil
	}
	return func(patient cohort.Memory) float64 {
		partial := checked.Result().NewPartial()
		return float64(must(partial, checked.Add(partial, patient, func() bool { return true })).Cells(0)[0].Low)
	}
}

// probesOf returns nodes that put a random question to a node. The first has the node's rows, or its different values in some columns.
// The second has a row only if a column leaves its domain, or if too many of the first's rows agree on some columns.
func probesOf(node *cohort.Node, analysis *bounding.Analysis, random *rand.Rand) (counted, impossible *cohort.Node) {
	someColumns := func(of *cohort.Node) (columns []*cohort.Expr) {
		width := len(analysis.Columns(of))
		for _, position := range random.Perm(width)[:min(width, random.IntN(3))] {
			columns = append(columns, cohort.At(position))
		}
		return columns
	}
	if counted = node; random.IntN(2) == 0 {
		counted = &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{node}, Values: someColumns(node)}
	}
	classes := &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{counted}, Values: someColumns(counted), Aggregates: []cohort.Aggregate{{Function: cohort.Count}}}
	var outside []*cohort.Expr
	for position, domain := range analysis.Columns(classes) {
		outside = append(outside, cohort.Apply(cohort.Not, &cohort.Expr{Kind: cohort.In, Args: []*cohort.Expr{cohort.At(position)}, Spans: domain.Spans}))
		if domain.Null == bounding.NeverNull {
			outside = append(outside, cohort.Apply(cohort.IsNull, cohort.At(position)))
		}
	}
	return counted, &cohort.Node{Op: cohort.Filter, Inputs: []*cohort.Node{classes}, Where: cohort.Apply(cohort.Or, outside...)}
}

// variedPatients have from one day to all that the limits allow.
func variedPatients(dataset *schema.Dataset) (patients []cohort.Memory) {
	random := rand.New(rand.NewPCG(0, 0))
	for len(patients) < 1000 {
		patient := make(cohort.Memory, len(dataset.Tables))
		for range 30 {
			patient = changed(dataset, patient, random)
		}
		if days := keptDaysOf(patient); len(days) > 0 {
			only := days[random.IntN(len(days))]
			patients = append(patients, patient, withoutRows(patient, func(row cohort.Row) bool { return row.Day != only }))
		}
	}
	return patients
}

// A price is a product of many bounds, so one that is too low can hide behind another that is too high. This checks each by itself.
func TestNoPatientPassesABoundOfAnyOperator(t *testing.T) {
	t.Parallel()
	datasets := []*schema.Dataset{wardWith(24, 2), wardWith(183, 1)}
	patients := [][]cohort.Memory{variedPatients(datasets[0]), variedPatients(datasets[1])}
	for seed := *searchFrom; seed < *searchFrom+*searchQueries; seed++ {
		random, dataset := rand.New(rand.NewPCG(uint64(seed), 1)), datasets[seed%2]
		sql, analysis := awkwardQuery(random), bounding.New(dataset, func(int) {})
		plan, err := Prepare(must(Parse(sql)), dataset, searchDays, privacy.Ask{Rho: "0.01"})
		if err != nil || plan.Program == nil {
			continue
		}
		for _, node := range bounding.Nodes(plan.Program.Root) {
			counted, impossible := probesOf(node, analysis, random)
			bound, count, countImpossible := analysis.Rows(counted), rowCounter(dataset, counted), rowCounter(dataset, impossible)
			if count == nil || countImpossible == nil {
				continue
			}
			inRead := map[*cohort.Node]func(cohort.Memory) float64{}
			for _, read := range bounding.Reads(node) {
				inRead[read] = rowCounter(dataset, read)
			}
			for _, patient := range patients[seed%2][random.IntN(980):][:20] {
				rows := count(patient)
				isPassed := func(anchor bounding.Anchor) bool {
					allowed := 0.0
					for _, read := range anchor.Reads {
						allowed += anchor.Each * inRead[read](patient)
					}
					return rows > allowed
				}
				if rows > 0 && (rows > min(bound.Total, bound.PerDay*float64(len(keptDaysOf(patient)))) || slices.ContainsFunc(bound.Anchors, isPassed) || countImpossible(patient) > 0) {
					t.Fatalf("seed %d: %s\noperator %d has the bound %+v, and gives this patient %g rows and %g impossible ones: %v", seed, sql, node.Op, bound, rows, countImpossible(patient), patient)
				}
			}
		}
	}
}

// The patients have the same days and the same IDs, so their rows tie in every order.
func TestAResultIsTheSumOfEachPatientsOwn(t *testing.T) {
	t.Parallel()
	patients := variedPatients(ward)
	for seed := *searchFrom; seed < *searchFrom+*searchQueries; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		sql := awkwardQuery(random)
		job, err := Prepare(must(Parse(sql)).Within(Limits{random.IntN(3), random.IntN(3), random.IntN(3)}), ward, searchDays, privacy.Ask{Rho: "0.01"})
		if err != nil || job.Cells > 5000 {
			continue
		}
		for _, part := range job.Parts() {
			checked, everybody := must(cohort.Check(ward.Tables, programOf(part))), make(cohort.Memory, len(ward.Tables))
			apart, together, spread := checked.Result().NewPartial(), checked.Result().NewPartial(), 1+seed%2*random.IntN(300)
			for _, number := range random.Perm(30) {
				patient := patients[random.IntN(len(patients))]
				must(0, checked.Add(apart, patient, func() bool { return true }))
				for table, rows := range patient {
					for _, row := range rows {
						row.Patient = uint32(number * spread)
						everybody[table] = append(everybody[table], row)
					}
				}
			}
			must(0, checked.Add(together, everybody, func() bool { return true }))
			if !slices.Equal(must(apart.MarshalBinary()), must(together.MarshalBinary())) {
				t.Fatalf("seed %d: one patient changes what another adds to %s", seed, sql)
			}
		}
	}
}
