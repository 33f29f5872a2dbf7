package scheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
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

// naivePass ranks every job again before each turn. The default policy looks only at
// each analyst's next job, in the order of their keys at the start.
func naivePass(book *budget.Book, waiting []Job) (granted []int) {
	key, fair := keyOf(book.Settings().PolicyName()), book.Settings().PolicyName() == budget.PolicyFair
	byKey := func(a, b int) int {
		return cmp.Or(cmp.Compare(key(book, waiting[a].Claim), key(book, waiting[b].Claim)), a-b)
	}
	var open []int
	for i, job := range waiting {
		if book.Fits(job.Claim) {
			open = append(open, i)
		}
	}
	slices.SortFunc(open, byKey)
	for len(open) > 0 {
		var heads []int
		for _, i := range open {
			if !fair || !slices.ContainsFunc(heads, func(head int) bool { return waiting[head].Analyst == waiting[i].Analyst }) {
				heads = append(heads, i)
			}
		}
		best := slices.MinFunc(heads, byKey)
		if book.Grant(waiting[best].Claim) == nil {
			granted = append(granted, best)
		}
		open = slices.DeleteFunc(open, func(i int) bool { return i == best })
	}
	return granted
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
		got, want := slices.Collect(Pass(fast, waiting)), naivePass(naive, waiting)
		if !slices.Equal(got, want) || len(got) == 0 || len(got) == len(waiting) || len(candidates) != 9 {
			t.Errorf("%s: granted %v, want %v; candidates %v", policy, got, want, candidates)
		}
	}
}

func TestPassRanksAnalystsByWeight(t *testing.T) {
	book := openBook(40, &budget.Settings{Immediate: true, Weights: map[uint32]uint32{2: 300}})
	_ = slices.Collect(Pass(book, slices.Concat(slices.Repeat([]Job{{Claim: claim(1, 0, 0, 1)}}, 100), slices.Repeat([]Job{{Claim: claim(2, 0, 0, 2)}}, 100))))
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
		_ = slices.Collect(Pass(book, waiting))
	}
}

func BenchmarkPassGranting100000ThreeYearJobs(b *testing.B) {
	b.Run("all", func(b *testing.B) { benchmarkGrants(b, 100_000) })
	b.Run("as many as a cluster's pass", func(b *testing.B) { benchmarkGrants(b, 16_384) })
}

func benchmarkGrants(b *testing.B, most int) {
	waiting := make([]Job, 100_000)
	for i := range waiting {
		waiting[i].Claim = claim(budget.Analyst(i%1000), day.Day(i%7), 1099, privacy.One/1_000_000+privacy.Rho(i%13))
	}
	for b.Loop() {
		book := openBook(privacy.One, &budget.Settings{Analysts: 1000})
		book.Open(days(100, 1099), 1, 1099)
		book.UnlockEarly(book.Span(), 1_000_000)
		granted := 0
		for range Pass(book, waiting) {
			granted++
			if granted == most {
				break
			}
		}
		if granted != most {
			b.Fatalf("granted %d", granted)
		}
	}
}

func TestJobsOnDifferentValuesAreGrantedTogether(t *testing.T) {
	book := budget.Assemble(openBook(1000, &budget.Settings{Immediate: true}).Survey(false))
	var waiting []Job
	for value := range uint32(50) {
		job := Job{Claim: claim(budget.Analyst(value), 0, 6, privacy.Rho(600+value))}
		job.Sliced = slicing.Part{Slice: slicing.New(1, slicing.Range{First: value, Last: value}), Cost: job.Cost - 1}
		waiting = append(waiting, job)
	}
	if together := InAnyOrder(book, waiting, slices.Collect(Pass(book, waiting))); len(together) != 50 || book.Blocks(days(0, 0))[0].Spent != 698 {
		t.Errorf("%d of 50 go together, and leave %+v", len(together), book.Blocks(days(0, 0)))
	}
}
