// Command coverage counts how often the intervals of a study's statistics hold the truth, on fresh made-up cohorts.
// It runs the methods with Gaussian noise, and no cluster.
package main

import (
	"flag"
	"fmt"
	"runtime"
	"strings"

	"ration/internal/testing/studytest"
)

func main() {
	trial := studytest.Trial{Workers: runtime.GOMAXPROCS(0), Rho: map[string]float64{}}
	flag.Uint64Var(&trial.Seed, "seed", 1, "of the cohorts and the noise")
	flag.IntVar(&trial.Cohorts, "cohorts", 5000, "how many are drawn")
	flag.IntVar(&trial.Patients, "patients", 20_000, "in each cohort")
	flag.IntVar(&trial.Population, "population", 4_000_000, "patients whose statistics are taken for the truth")
	times := flag.Float64("times", 1, "multiplies each statistic's usual rho")
	only := flag.String("only", "", "a part of the names of the statistics to try")
	flag.Parse()

	for name, rho := range studytest.UsualRho {
		if strings.Contains(name, *only) {
			trial.Rho[name] = *times * rho
		}
	}
	fmt.Printf("%-20s %-14s %9s %7s %6s\n", "statistic", "column", "rho", "held", "wider")
	for _, c := range trial.Run() {
		fmt.Printf("%-20s %-14s %9.2g %6.1f%% %6.2f\n", c.Statistic, c.Column, trial.Rho[c.Statistic], 100*c.Share(), c.Widening())
	}
}
