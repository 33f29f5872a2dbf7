package studytest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/query/study"
)

// naiveVector takes one patient at a time, through the twin that both engines are compared with.
func naiveVector(pass study.Pass, row study.Row, columns []Column) []float64 {
	totals := make([]int64, pass.Cells*pass.Measures())
	for patient := range columns[0].Values {
		var own []int64
		for _, column := range columns {
			own = append(own, column.Values[patient])
		}
		for _, added := range slices.Concat(row.Steps...) {
			own = append(own, cohorttest.Value(added, own))
		}
		cell, values := cohorttest.Value(row.Cell, own), []int64(nil)
		if cell == cohort.Null {
			continue
		}
		for i, size := range pass.Sizes {
			values = append(values, min(max(cohorttest.Value(row.Values[i], own), 0), int64(size)-1))
		}
		for _, partial := range pass.Partial {
			values = append(values, values[partial.Value]*values[partial.Tests[0]]*values[partial.Tests[len(partial.Tests)-1]])
		}
		for i, value := range append([]int64{1}, values...) {
			totals[pass.Total(int(cell), i-1)] += value
		}
	}
	vector := make([]float64, pass.Released)
	row.Weigh(func(released, total int, weight int64) { vector[released] += float64(weight) * float64(totals[total]) })
	return vector
}

func TestEveryPassAgreesWithTheNaiveTwin(t *testing.T) {
	for seed, patients := range []int{blockSize + 50, 300} {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		c := NewCohort(patients, random)
		c.Covariates = append(c.Covariates[:9], c.Band)
		if seed > 0 {
			for _, column := range []*Column{&c.Covariates[0], &c.Covariates[4], &c.Time, &c.Event} {
				column.MayBeNull, column.Values[random.IntN(patients)] = true, cohort.Null
			}
		}
		for _, call := range c.Calls() {
			call.Run(1, random, func(pass study.Pass, row study.Row) {
				if !slices.Equal(Vector(pass, row, call.Columns), naiveVector(pass, row, call.Columns)) {
					t.Errorf("%s of %d patients differs", call.Name, patients)
				}
			})
		}
	}
}
