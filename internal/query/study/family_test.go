package study_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/internal/testing/studytest"
)

var (
	familyWorlds  = flag.Int("worlds", 2, "how many hard worlds are drawn for each statistic")
	familyCohorts = flag.Int("cohorts", 12, "how many cohorts are drawn of each world")
	familySeed    = flag.Uint64("seed", 1, "of the worlds")
)

// familyCosts multiply a statistic's usual rho.
var familyCosts = [...]float64{1, 30, 1000}

// A record is how some intervals did.
type record struct {
	// Of all, of those with two ends, and of the log-rank tests between equal arms, some are right.
	all, bounded, tests share
	// open is of the estimates that R can make, and widths has their widths over R's.
	open   share
	widths []float64
}

type share struct{ some, of float64 }

func (s *share) count(isOne bool) { s.some, s.of = s.some+is(isOne), s.of+1 }
func (s share) value() float64    { return s.some / s.of }

// isBelow reports whether a share is under a limit by more than chance explains. Cells of one cohort go together, so they count as a quarter as many.
func (s share) isBelow(limit float64) bool { return s.isBelowBy(4, limit) }

// isBelowBy allows for a multiple of the variance that independent cells would have.
func (s share) isBelowBy(variances, limit float64) bool {
	return s.value() < limit-2*math.Sqrt(variances*limit*(1-limit)/s.of)
}

func (r *record) add(other record) {
	for s, more := range map[*share]share{&r.all: other.all, &r.bounded: other.bounded, &r.tests: other.tests, &r.open: other.open} {
		s.some, s.of = s.some+more.some, s.of+more.of
	}
	r.widths = append(r.widths, other.widths...)
}

// try returns a world's record at each cost. It also compares the first cohort's estimates with R's.
func try(t *testing.T, statistic string, number int) (records [len(familyCosts)]record) {
	random := rand.New(rand.NewPCG(*familySeed, uint64(number)<<8+uint64(len(statistic))+uint64(statistic[1])))
	q := questions[statistic](newWorld(random), func(w world) []person { return w.people(30*w.Patients, random) })
	var ofR []float64
	held := make([][len(familyCosts)][2]int, len(q.truths))
	for range *familyCohorts {
		call, isFirst := q.call(statistic, q.people(q.Patients, random)), ofR == nil
		if isFirst {
			ofR = inR(t, ratesInR+q.inR, call.Columns...)
			exact := call.Run(infinite, random, nil)
			for i, want := range q.truths[:len(ofR)/2] {
				got, value, reach := exact.At(want.row, want.column), ofR[2*i], ofR[2*i+1]
				if reach > 0 && !(got.Low <= value && value <= got.High && math.Abs(got.Value.Float()-value) < 0.25*(got.High-got.Low)) {
					t.Errorf("with no noise, %s of row %d is %.4g (%.4g to %.4g), and R's %.4g ± %.4g", want.column, want.row, got.Value.Float(), got.Low, got.High, value, reach)
				}
			}
		}
		for cost, times := range familyCosts {
			r, result := &records[cost], call.Run(times*studytest.UsualRho[statistic], random, nil)
			checkCells(t, statistic, result)
			for i, want := range q.truths {
				got := result.At(want.row, want.column)
				isBounded := !math.IsInf(got.High-got.Low, 0)
				held[i][cost][0], held[i][cost][1] = held[i][cost][0]+int(is(want.isIn(got))), held[i][cost][1]+int(is(isBounded))
				if want.column == "log_rank_p" {
					r.tests.count(want.isIn(got))
					continue
				}
				if r.all.count(want.isIn(got)); isBounded {
					r.bounded.count(want.isIn(got))
				}
				if reach := ofR[2*i+1]; reach > 0 {
					if r.open.count(!isBounded); isFirst && isBounded {
						r.widths = append(r.widths, (got.High-got.Low)/2/reach)
					}
				}
			}
		}
	}
	t.Logf("%+v: so many of each truth held, and were bounded, at each cost: %v", q.world, held)
	for cost, r := range records {
		if r.all.isBelow(0.85) || r.tests.isBelow(0.85) {
			t.Errorf("at %v times the usual cost, %v intervals held and %v tests were right", familyCosts[cost], r.all, r.tests)
		}
	}
	return records
}

// The manual's figures are those of -worlds 30 -cohorts 15.
func TestIntervalsHoldInAFamilyOfHardWorlds(t *testing.T) {
	t.Parallel()
	for _, statistic := range slices.Sorted(maps.Keys(questions)) {
		t.Run(statistic, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			var worlds [len(familyCosts)][]record
			t.Cleanup(func() { judge(t, statistic, worlds) })
			for number := range *familyWorlds {
				t.Run(fmt.Sprint(number), func(t *testing.T) {
					t.Parallel()
					records := try(t, statistic, number)
					mutex.Lock()
					defer mutex.Unlock()
					for cost, r := range records {
						worlds[cost] = append(worlds[cost], r)
					}
				})
			}
		})
	}
}

func judge(t *testing.T, statistic string, worlds [len(familyCosts)][]record) {
	const manyWorlds = 30 // fewer say little of the usual width, or of the share that is open
	for cost, records := range worlds {
		var sum record
		worst, width := 1.0, math.NaN()
		for _, r := range records {
			sum.add(r)
			worst = min(worst, r.all.value())
		}
		if slices.Sort(sum.widths); sum.widths != nil {
			width = sum.widths[len(sum.widths)/2]
		}
		var line strings.Builder
		fmt.Fprintf(&line, "%-19s at %4v times: %.1f%% held, %.1f%% of the bounded, %.1f%% in the worst world; %.1f%% open; %.2f times R's width",
			statistic, familyCosts[cost], 100*sum.all.value(), 100*sum.bounded.value(), 100*worst, 100*sum.open.value(), width)
		if sum.tests.of > 0 {
			fmt.Fprintf(&line, "; %.1f%% false alarms", 100-100*sum.tests.value())
		}
		mostOpen, widest := 0.03, 1.3
		if len(records) < manyWorlds {
			mostOpen, widest = 0.15, 2
		}
		report := t.Log
		if sum.all.isBelow(0.94) || sum.bounded.isBelow(0.93) || sum.tests.isBelow(0.94) || cost == len(worlds)-1 && (sum.open.value() > mostOpen || width > widest) {
			report = t.Error
		}
		report(line.String())
	}
}
