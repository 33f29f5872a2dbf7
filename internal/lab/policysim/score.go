package policysim

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
)

const (
	promptSeconds = 5 * 60
	yearDays      = 365
	threeYearDays = 3 * yearDays
	// A block is exhausted when less than this part of an equal share is left.
	exhaustedShare = 0.01
)

// Count is a number of jobs out of a total.
type Count struct {
	Part int `json:"part"`
	Of   int `json:"of"`
}

func (c *Count) add(counts bool) {
	c.Of++
	if counts {
		c.Part++
	}
}

// Percent is 100 when there is nothing to count.
func (c Count) Percent() float64 {
	if c.Of == 0 {
		return 100
	}
	return 100 * float64(c.Part) / float64(c.Of)
}

// WidthLimits are the most blocks of each class of Score.ByWidth.
var WidthLimits = [...]int{7, 30, 90, 365, math.MaxInt}

// Score sums up an Outcome. Jobs before the warm-up count only as spend.
type Score struct {
	// AverageAnalyst is the mean over analysts of the percentage of their jobs
	// that were answered. Others leaves out a flooder or splitter.
	AverageAnalyst float64 `json:"average_analyst_percent"`
	Others         float64 `json:"average_other_analyst_percent"`
	OthersAnswered Count   `json:"others_answered"`

	ModestPrompt     Count `json:"modest_in_5_minutes"`
	ModestYearPrompt Count `json:"modest_year_or_more_in_5_minutes"`
	ModestThreeYears Count `json:"modest_three_years_answered"`
	Answered         Count `json:"answered"`
	// Large counts the jobs above an equal share whose analyst asked for at
	// most ten jobs a year.
	Large   Count                   `json:"rare_large_answered"`
	ByWidth [len(WidthLimits)]Count `json:"answered_by_width"`
	// Wide counts the jobs that ask for a wide charge, and Daily all others.
	Wide  Count `json:"wide_answered"`
	Daily Count `json:"daily_answered"`

	// Waits are the median, 90th and 99th percentile of answered jobs, in seconds.
	Waits [3]float64 `json:"wait_seconds"`
	// Sooner counts the queued jobs that ran before the time that they were told, among those who were told one.
	Sooner Count `json:"ran_before_named_time"`

	// Load is what was asked over the sum of all caps.
	Load float64 `json:"load"`
	// Unspent is a percentage of all blocks' caps, and Stranded of the caps of
	// the blocks that are past their horizon at the end.
	Unspent  float64 `json:"unspent_percent"`
	Stranded float64 `json:"unspent_past_horizon_percent"`
	// Time is the largest percentage of one block's cap that paid for scans' time.
	Time float64 `json:"time_percent"`
	// Unaskable counts the ranges of consecutive blocks that hold an exhausted one.
	Exhausted Count `json:"exhausted_blocks"`
	Unaskable Count `json:"unaskable_ranges"`

	// Saved is the percentage of the answered jobs' cost that reuse spared.
	Reused Count   `json:"reused"`
	Saved  float64 `json:"saved_by_reuse_percent"`
	// Shared counts the jobs that shared tables answered, and SharedSpend is the largest percentage of one block's cap that bought them.
	Shared      Count   `json:"from_shared_tables"`
	SharedSpend float64 `json:"shared_tables_percent"`
}

// Score scores an outcome, from the simulator or from a cluster.
func (w *Workload) Score(outcome Outcome, horizonDays int) Score {
	var s Score
	perAnalyst, jobsOf := make([]Count, len(w.Analysts)), w.jobsOf()
	rare := 10 * (1 + (w.blocks()-w.Header.Blocks)/yearDays)
	var waits []float64
	var asked, spent, saved float64
	for index := range w.Jobs {
		job := &w.Jobs[index]
		wait, width := outcome.GrantedAt[index]-job.At, job.Days.Len()
		answered, reused := wait != Never, outcome.Reused[index]
		area := float64(job.Cost) * float64(width)
		asked += area
		if reused {
			saved += area
		} else if answered {
			spent += area
		}
		if !w.scored(job) {
			continue
		}
		perAnalyst[job.Analyst].add(answered)
		s.Answered.add(answered)
		if job.IsWide() {
			s.Wide.add(answered)
		} else {
			s.Daily.add(answered)
		}
		s.Reused.add(reused)
		s.Shared.add(outcome.Shared[index])
		class, _ := slices.BinarySearch(WidthLimits[:], width)
		s.ByWidth[class].add(answered)
		if answered {
			waits = append(waits, wait)
		}
		if job.Modest {
			s.addModest(width, answered, wait <= promptSeconds)
		}
		if job.Cost > w.share() && jobsOf[job.Analyst] <= rare {
			s.Large.add(answered)
		}
		if named := float64(outcome.Estimates[index]); named > 0 {
			s.Sooner.add(wait < named)
		}
	}
	s.addAnalysts(w.Analysts, perAnalyst)
	if slices.Sort(waits); len(waits) > 0 {
		s.Waits = [3]float64{waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100]}
	}
	supply := float64(w.Cap) * float64(max(1, w.blocks()))
	s.Load, s.Saved = asked/supply, 100*saved/max(1, saved+spent)
	all, forTime := w.spend(outcome)
	for of := range day.Day(w.blocks()) {
		cost := outcome.SharedSpend[of]
		all.add(day.Range{First: of, Last: of}, cost)
		s.SharedSpend = max(s.SharedSpend, 100*float64(cost)/float64(w.Cap))
	}
	s.addBlocks(all, forTime, w.Cap, w.share(), horizonDays)
	return s
}

// changes has each block's amount, less that of the block before.
type changes []float64

func (c changes) add(days day.Range, amount privacy.Rho) {
	c[days.First] += float64(amount)
	c[days.Last+1] -= float64(amount)
}

// spend returns what the blocks have spent in the end, and the part of that which paid for time.
func (w *Workload) spend(outcome Outcome) (all, forTime changes) {
	var paid []int
	for index, at := range outcome.GrantedAt {
		if at != Never && !outcome.Reused[index] {
			paid = append(paid, index)
		}
	}
	slices.SortFunc(paid, func(a, b int) int { return cmp.Compare(outcome.GrantedAt[a], outcome.GrantedAt[b]) })
	all, forTime = make(changes, w.blocks()+1), make(changes, w.blocks()+1)
	var spent meter
	for _, index := range paid {
		job := &w.Jobs[index]
		spent.add(w, job.Claim, outcome.GrantedAt[index], all.add)
		forTime.add(job.Days, job.timeCost)
	}
	return all, forTime
}

// jobsOf counts each analyst's scored jobs.
func (w *Workload) jobsOf() []int {
	counts := make([]int, len(w.Analysts))
	for index := range w.Jobs {
		if w.scored(&w.Jobs[index]) {
			counts[w.Jobs[index].Analyst]++
		}
	}
	return counts
}

func (s *Score) addModest(width int, answered, prompt bool) {
	s.ModestPrompt.add(prompt)
	if width >= yearDays {
		s.ModestYearPrompt.add(prompt)
	}
	if width >= threeYearDays {
		s.ModestThreeYears.add(answered)
	}
}

func (s *Score) addAnalysts(names []string, counts []Count) {
	var all, others float64
	for analyst, count := range counts {
		if count.Of == 0 {
			continue
		}
		all++
		s.AverageAnalyst += count.Percent()
		if names[analyst] != workload.Flooder && names[analyst] != workload.Splitter {
			others++
			s.Others += count.Percent()
			s.OthersAnswered = Count{s.OthersAnswered.Part + count.Part, s.OthersAnswered.Of + count.Of}
		}
	}
	s.AverageAnalyst /= max(1, all)
	s.Others /= max(1, others)
}

func (s *Score) addBlocks(all, forTime changes, limit, share privacy.Rho, horizonDays int) {
	blocks := len(all) - 1
	spent, spentOnTime, sinceExhausted := 0.0, 0.0, 0
	for block := range blocks {
		spent, spentOnTime = spent+all[block], spentOnTime+forTime[block]
		left := float64(limit) - spent
		s.Unspent += 100 * left / float64(limit) / float64(blocks)
		s.Time = max(s.Time, 100*spentOnTime/float64(limit))
		if past := blocks - horizonDays; block < past {
			s.Stranded += 100 * left / float64(limit) / float64(past)
		}
		sinceExhausted++
		if left < exhaustedShare*float64(share) {
			sinceExhausted = 0
		}
		s.Exhausted.add(sinceExhausted == 0)
		s.Unaskable = Count{s.Unaskable.Part + block + 1 - sinceExhausted, s.Unaskable.Of + block + 1}
	}
}
