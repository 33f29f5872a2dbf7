package policysim

import (
	"math"
	"math/rand/v2"
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
)

const hour = 3600.0

// rush has so many of 900 analysts each send four jobs within some hours, at costs between two numbers of shares.
func rush(analysts int, hours, fewestShares, mostShares float64) *Workload {
	const accounts, blocks = 900, 365
	w := &Workload{Header: workload.Header{Blocks: blocks, DaySeconds: 24 * hour}, Cap: privacy.One, Analysts: make([]string, accounts)}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 4 * analysts {
		at := hours * hour * float64(i) / float64(4*analysts)
		shares := fewestShares * math.Pow(mostShares/fewestShares, random.Float64())
		days := day.Range{First: day.Day(blocks - []int{7, 30, 90}[random.IntN(3)]), Last: blocks - 1}
		claim := budget.Claim{Analyst: budget.Analyst(random.IntN(analysts)), Days: days, Cost: privacy.Rho(shares * float64(w.share()))}
		w.Jobs = append(w.Jobs, Job{Claim: claim, At: at, Deadline: at + 30*hour})
	}
	return w
}

func TestARushOnANewDatasetIsPromisedNoTime(t *testing.T) {
	for i, w := range []*Workload{rush(899, 1, 0.3, 2.4), rush(899, 1, 3, 20), rush(100, 4, 0.3, 2.4), rush(20, 4, 3, 20), rush(899, 24, 3, 20)} {
		score := w.Score(Run(w, budget.DefaultSettings()), 1100)
		if score.Answered.Part == score.Answered.Of || score.Sooner.Of > 0 {
			t.Errorf("rush %d: %+v were answered, and %d were told a time", i, score.Answered, score.Sooner.Of)
		}
	}
}

func TestNoJobRunsBeforeItsLeastWait(t *testing.T) {
	for _, policy := range []string{budget.PolicyFair, budget.PolicyDPFT, budget.PolicyDPack} {
		ran := 0
		for _, w := range []*Workload{rush(1, 1, 200, 400), rush(2, 100, 100, 300), rush(20, 500, 1, 200)} {
			for i := range w.Jobs {
				w.Jobs[i].Deadline += 60 * 24 * hour
			}
			outcome := Run(w, &budget.Settings{Policy: policy, Parameter: 50, HorizonDays: 1})
			for i, job := range w.Jobs {
				if least := float64(outcome.Estimates[i]); least > 0 && outcome.GrantedAt[i] != Never {
					if ran++; outcome.GrantedAt[i] < job.At+least {
						t.Errorf("%s: %+v was told of at least %v s, and ran at %v", policy, job, least, outcome.GrantedAt[i])
					}
				}
			}
		}
		if ran == 0 {
			t.Errorf("%s: no job that was told a time ran", policy)
		}
	}
}
