package studytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Coverage is how one column's intervals did on fresh cohorts.
type Coverage struct {
	Statistic, Column string
	Cells, Held       int
	// widening adds up the logarithm of an interval's width over its width with no noise, for so many that were compared.
	widening float64
	compared int
}

// Widening returns how many times wider noise makes an interval, as a geometric mean.
func (c Coverage) Widening() float64 { return math.Exp(c.widening / float64(c.compared)) }

// Share returns the part of the intervals that held the truth.
func (c Coverage) Share() float64 { return float64(c.Held) / float64(c.Cells) }

// UsualRho is what a study of 20,000 patients spends on each statistic.
var UsualRho = map[string]float64{
	"table_one": 0.006, "incidence_rate": 0.012, "kaplan_meier": 0.008, "adjusted_effect": 0.02,
	"logistic_regression": 0.05, "poisson_regression": 0.3, "linear_regression": 0.5,
}

// Trial describes a test of intervals.
type Trial struct {
	Seed              uint64
	Cohorts, Patients int
	// Population is the size of the cohort whose exact statistics are taken for the truth.
	Population int
	Rho        map[string]float64 // of each statistic that is tried
	Workers    int
}

// ofTheCohort names the columns that describe the patients at hand, and no population.
var ofTheCohort = []string{"events", "person_years", "at_risk"}

// Run returns the coverage of each column with an interval.
func (t Trial) Run() (all []Coverage) {
	exactly := func(c Call) Result { return c.Run(math.Inf(1), rand.New(rand.NewPCG(0, 0)), nil) }
	callsOf := func(c Cohort) []Call {
		return slices.DeleteFunc(c.Calls(), func(call Call) bool { return t.Rho[call.Name] == 0 })
	}
	var truths []Result
	for _, call := range callsOf(NewCohort(t.Population, rand.New(rand.NewPCG(t.Seed, 0)))) {
		truths = append(truths, exactly(call))
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for worker := range t.Workers {
		workers.Go(func() {
			for cohort := worker; cohort < t.Cohorts; cohort += t.Workers {
				random := rand.New(rand.NewPCG(t.Seed, uint64(1+cohort)))
				for i, call := range callsOf(NewCohort(t.Patients, random)) {
					const eachCompared = 10 // since a fit is slow
					noisy, exact := call.Run(t.Rho[call.Name], random, nil), Result{}
					if cohort%eachCompared == 0 || len(call.Method().Passes()) == 1 {
						exact = exactly(call)
					}
					mutex.Lock()
					all = tally(all, call.Name, noisy, exact, truths[i])
					mutex.Unlock()
				}
			}
		})
	}
	workers.Wait()
	return all
}

func tally(all []Coverage, statistic string, noisy, exact, population Result) []Coverage {
	for c, column := range noisy.Columns {
		if !column.HasInterval {
			continue
		}
		at := slices.IndexFunc(all, func(known Coverage) bool { return known.Statistic == statistic && known.Column == column.Name })
		if at < 0 {
			at, all = len(all), append(all, Coverage{Statistic: statistic, Column: column.Name})
		}
		for r, row := range noisy.Rows {
			truth := population.Rows[r][c].Value
			if slices.Contains(ofTheCohort, column.Name) || row[0].Value.Text() == "patients" {
				truth = exact.Rows[r][c].Value
			}
			if truth.IsNull() {
				continue
			}
			if all[at].Cells++; row[c].Low <= truth.Float() && truth.Float() <= row[c].High {
				all[at].Held++
			}
			if exact.Rows == nil {
				continue
			}
			if ratio := (row[c].High - row[c].Low) / (exact.Rows[r][c].High - exact.Rows[r][c].Low); ratio > 0 && !math.IsInf(ratio, 0) {
				all[at].widening, all[at].compared = all[at].widening+math.Log(ratio), all[at].compared+1
			}
		}
	}
	return all
}
