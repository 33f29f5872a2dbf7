// Command coverage counts how often the intervals of a study's statistics hold the truth, on fresh made-up cohorts.
// It runs the methods with Gaussian noise, and no cluster.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"ration/internal/testing/studytest"
)

func main() {
	trial := studytest.Trial{Workers: runtime.GOMAXPROCS(0), Rho: map[string]float64{}}
	flag.Uint64Var(&trial.Seed, "seed", 1, "of the cohorts and the noise")
	flag.IntVar(&trial.Cohorts, "cohorts", 5000, "how many are drawn")
	flag.IntVar(&trial.Patients, "patients", 20_000, "in each cohort")
	flag.IntVar(&trial.Population, "population", 20_000_000, "patients whose statistics are the truth where none was planted")
	times := flag.Float64("times", 1, "multiplies each statistic's usual rho")
	only := flag.String("only", "", "a part of the names of the statistics to try")
	flag.Parse()

	for name, rho := range studytest.UsualRho {
		if strings.Contains(name, *only) {
			trial.Rho[name] = *times * rho
		}
	}
	fmt.Printf("%-20s %-19s %7s %7s %7s %6s  %s\n", "statistic", "column", "rho", "held", "open", "wider", "the lowest and highest row")
	for _, c := range trial.Run() {
		rows := slices.DeleteFunc(c.Rows, func(row studytest.Count) bool { return row.Cells == 0 })
		slices.SortStableFunc(rows, func(a, b studytest.Count) int { return cmp.Compare(a.Share(), b.Share()) })
		c.Rows = rows
		low, high := rows[0], rows[len(rows)-1]
		fmt.Printf("%-20s %-19s %7.2g %6.1f%% %6.2f%% %6.2f  %.1f%% %s, %.1f%% %s\n", c.Statistic, c.Column, trial.Rho[c.Statistic],
			100*c.All().Share(), 100*float64(c.All().Open)/float64(c.All().Cells), c.Widening(), 100*low.Share(), low.Name, 100*high.Share(), high.Name)
	}
}
