package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
)

func days(first, last day.Day) day.Range { return day.Range{First: first, Last: last} }

func claim(analyst budget.Analyst, first, last day.Day, cost privacy.Rho) budget.Claim {
	return budget.Claim{Analyst: analyst, Days: days(first, last), Cost: cost}
}

// openBook returns a book with days 0 to 99 loaded.
func openBook(limit privacy.Rho, settings *budget.Settings) *budget.Book {
	book := budget.NewBook(limit, 0, 1)
	book.Configure(settings)
	book.Open(days(0, 99), 1, 99)
	return book
}

// naivePass ranks every job again before each grant.
func naivePass(book *budget.Book, waiting []Job) (granted []int) {
	key := keyOf(book.Settings().PolicyName())
	for {
		best := -1
		for i, job := range waiting {
			if !slices.Contains(granted, i) && book.Fits(job.Claim) && (best < 0 || key(book, job.Claim) < key(book, waiting[best].Claim)) {
				best = i
			}
		}
		if best < 0 {
			return granted
		}
		book.Charge(waiting[best].Claim)
		granted = append(granted, best)
	}
}

func TestPassAgreesWithNaiveTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, policy := range budget.Policies {
		var waiting []Job
		for i := range 200 {
			first := day.Day(random.IntN(90))
			waiting = append(waiting, Job{claim(budget.Analyst(random.IntN(9)), first, first+day.Day(random.IntN(10)), privacy.Rho(1+random.IntN(3000))), int64(i)})
		}
		settings := &budget.Settings{Policy: policy, Analysts: 9, Weights: map[uint32]uint32{3: 300}}
		fast, naive := openBook(10_000, settings), openBook(10_000, settings)
		fast.UnlockEarly(fast.Span(), 600_000)
		naive.UnlockEarly(naive.Span(), 600_000)
		candidates := Candidates(budget.Assemble(fast.Survey(false)), waiting)
		got, want := Pass(fast, waiting), naivePass(naive, waiting)
		if !slices.Equal(got, want) || len(got) == 0 || len(got) == len(waiting) || len(candidates) != 9 {
			t.Errorf("%s: granted %v, want %v; candidates %v", policy, got, want, candidates)
		}
	}
}

func TestPassRanksAnalystsByWeight(t *testing.T) {
	book := openBook(40, &budget.Settings{Immediate: true, Weights: map[uint32]uint32{2: 300}})
	Pass(book, slices.Concat(slices.Repeat([]Job{{Claim: claim(1, 0, 0, 1)}}, 100), slices.Repeat([]Job{{Claim: claim(2, 0, 0, 2)}}, 100)))
	if first, second := book.Spend(1, days(0, 0))[0], book.Spend(2, days(0, 0))[0]; first != 10 || second != 30 {
		t.Errorf("got %d and %d, want 10 and 30", first, second)
	}
}

func BenchmarkPassOver100000Waiting(b *testing.B) {
	book, waiting := openBook(privacy.One, &budget.Settings{Analysts: 900}), make([]Job, 100_000)
	for i := range waiting {
		waiting[i].Claim = claim(budget.Analyst(i%900), day.Day(i%90), 99, privacy.One/2)
	}
	for b.Loop() {
		Pass(book, waiting)
	}
}
