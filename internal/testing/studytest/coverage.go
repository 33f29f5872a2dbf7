package studytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"ration/internal/query/expr"
	"ration/internal/query/study"
)

// Coverage is how one column's intervals did on fresh cohorts.
type Coverage struct {
	Statistic, Column string
	// Rows has a count for each row of the result.
	Rows []Count
	// widening adds up the logarithm of an interval's width over its width with no noise, for so many that were compared.
	widening float64
	compared int
}

// A Count is of some intervals, and those of them that held the truth. An Open one lacks an end, and may do that too.
type Count struct {
	Name              string
	Cells, Held, Open int
}

// Share returns the part of the intervals that held the truth.
func (c Count) Share() float64 { return float64(c.Held) / float64(c.Cells) }

// Widening returns how many times wider noise makes an interval, as a geometric mean.
func (c Coverage) Widening() float64 { return math.Exp(c.widening / float64(c.compared)) }

// All returns the count of all rows.
func (c Coverage) All() (all Count) {
	for _, row := range c.Rows {
		all.Cells, all.Held, all.Open = all.Cells+row.Cells, all.Held+row.Held, all.Open+row.Open
	}
	return all
}

// UsualRho is what a study of 20,000 patients spends on each statistic.
var UsualRho = map[string]float64{
	"table_one": 0.006, "incidence_rate": 0.012, "kaplan_meier": 0.008, "adjusted_effect": 0.02,
	"logistic_regression": 0.05, "poisson_regression": 0.3, "linear_regression": 0.5,
}

// Trial describes a test of intervals. A cell's truth is the effect that was planted, or its value in a population. An adjusted ratio has both,
// and they differ a little, since the ratio of two whole arms is nearer 1 than each patient's own.
type Trial struct {
	Seed              uint64
	Cohorts, Patients int
	Population        int
	Rho               map[string]float64 // of each statistic that is tried
	Workers           int
}

// ofTheCohort names the columns that describe the patients at hand, and no population.
var ofTheCohort = []string{"events", "person_years", "at_risk"}

func (t Trial) callsOf(c Cohort) []Call {
	return slices.DeleteFunc(c.Calls(), func(call Call) bool { return t.Rho[call.Name] == 0 })
}

// inParallel does some pieces of work, each with a random source of its own.
func (t Trial) inParallel(pieces int, firstStream uint64, do func(piece int, random *rand.Rand)) {
	var workers sync.WaitGroup
	for worker := range t.Workers {
		workers.Go(func() {
			for piece := worker; piece < pieces; piece += t.Workers {
				do(piece, rand.New(rand.NewPCG(t.Seed, firstStream+uint64(piece))))
			}
		})
	}
	workers.Wait()
}

// truthsOf returns the planted values of a call's cells, and its result for the population. That is drawn again for each pass, in parts that fit in memory.
func (t Trial) truthsOf(call int) []Result {
	const partSize, firstStream = 50_000, 1 << 32
	random := rand.New(rand.NewPCG(0, 0))
	sample := NewCohort(1, random)
	own := t.callsOf(sample)[call]
	size := t.Population
	if strings.HasSuffix(own.Name, "_regression") { // every coefficient is planted
		size = 1
	}
	population := own.RunOn(math.Inf(1), random, func(pass study.Pass, row study.Row) []float64 {
		parts := make([][]float64, (size+partSize-1)/partSize)
		t.inParallel(len(parts), firstStream, func(part int, random *rand.Rand) {
			parts[part] = Vector(pass, row, t.callsOf(NewCohort(partSize, random))[call].Columns)
		})
		for _, part := range parts[1:] {
			for i, x := range part {
				parts[0][i] += x
			}
		}
		return parts[0]
	})
	planted := Result{Columns: slices.Clone(population.Columns)}
	for r, row := range population.Rows {
		planted.Rows = append(planted.Rows, slices.Repeat([]study.Cell{{Value: expr.Null}}, len(row)))
		for c, column := range population.Columns {
			if value, isPlanted := sample.planted(own.Name, column.Name, row[0].Value.Text()); isPlanted {
				planted.Rows[r][c].Value, planted.Columns[c].Name = expr.Real(value), "planted "+column.Name
			}
		}
	}
	if size == 1 {
		return []Result{planted}
	}
	return []Result{population, planted}
}

// Run returns the coverage of each column with an interval.
func (t Trial) Run() (all []Coverage) {
	var truths [][]Result
	for call := range len(t.Rho) {
		truths = append(truths, t.truthsOf(call))
	}
	var mutex sync.Mutex
	t.inParallel(t.Cohorts, 1, func(cohort int, random *rand.Rand) {
		for i, call := range t.callsOf(NewCohort(t.Patients, random)) {
			const eachCompared = 20 // since a fit is slow
			noisy, exact := call.Run(t.Rho[call.Name], random, nil), Result{}
			if cohort%eachCompared == 0 || len(call.Method().Passes()) == 1 {
				exact = call.Run(math.Inf(1), random, nil)
			}
			mutex.Lock()
			for _, truth := range truths[i] {
				all = tally(all, call.Name, noisy, exact, truth)
			}
			mutex.Unlock()
		}
	})
	return all
}

func tally(all []Coverage, statistic string, noisy, exact, population Result) []Coverage {
	for c, column := range population.Columns {
		if !column.HasInterval || !slices.ContainsFunc(population.Rows, func(row []study.Cell) bool { return !row[c].Value.IsNull() }) {
			continue
		}
		at := slices.IndexFunc(all, func(known Coverage) bool { return known.Statistic == statistic && known.Column == column.Name })
		if at < 0 {
			at, all = len(all), append(all, Coverage{Statistic: statistic, Column: column.Name, Rows: make([]Count, len(noisy.Rows))})
		}
		for r, row := range noisy.Rows {
			truth, count := population.Rows[r][c].Value, &all[at].Rows[r]
			if slices.Contains(ofTheCohort, column.Name) || row[0].Value.Text() == "patients" {
				truth = exact.Rows[r][c].Value
			}
			if truth.IsNull() {
				continue
			}
			count.Name = row[0].Value.Text()
			if count.Cells++; row[c].Low <= truth.Float() && truth.Float() <= row[c].High {
				count.Held++
			}
			if math.IsInf(row[c].High-row[c].Low, 0) {
				count.Open++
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
