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

func TestARushOnANewDatasetIsPromisedNoTimeThatIsNotKept(t *testing.T) {
	for i, w := range []*Workload{rush(899, 1, 0.3, 2.4), rush(899, 1, 3, 20), rush(100, 4, 0.3, 2.4), rush(20, 4, 3, 20)} {
		score := w.Score(Run(w, budget.DefaultSettings()), 1100)
		if score.Answered.Part == score.Answered.Of || score.OnTime.Part < score.OnTime.Of {
			t.Errorf("rush %d: %+v were answered, and %+v by the time named", i, score.Answered, score.OnTime)
		}
	}
}
