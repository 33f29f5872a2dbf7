package workload

import (
	"cmp"
	"encoding/json"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
)

// speed is the standard mix, or a departure from it.
type speed struct {
	widths lottery
	query  func(*rand.Rand) string
	// question, if it is set, draws a query with its number of days, in place of those two.
	question func(*rand.Rand) (sql string, width int)
	// bursty gives one second in ten, ten times the rate of the others.
	bursty bool
	// The chances that a line repeats a recent job, and that it is the flooder's.
	retries, flood float64
}

func speedWorkloads() []Workload {
	return []Workload{
		{Name: "mix", Summary: "the standard mix", generate: speed{}.generate},
		{Name: "ledger", Summary: "one cheap query with an answer of about 500 bytes", generate: speed{query: ledgerQuery}.generate},
		{Name: "bursts", Summary: "one second in ten at ten times the rate of the others", generate: speed{bursty: true}.generate},
		{Name: "wide", Summary: "a third of jobs span three years", generate: speed{widths: wideWidths}.generate},
		{Name: "filters", Summary: "five-term filters with long IN lists", generate: speed{query: filterQuery}.generate},
		{Name: "cells", Summary: "results of thousands of cells", generate: speed{query: cellsQuery}.generate},
		{Name: "shapes", Summary: "every aggregate and grouping", generate: speed{query: shapeQuery}.generate},
		{Name: "varied", Summary: "any conditions, keys and aggregates", generate: speed{query: variedQuery, widths: variedWidths}.generate},
		{Name: "cohorts", Summary: "the cohort mix, for the tables of ration synth health", generate: cohorts},
		{Name: "health-mix", Summary: "the standard mix, for the visits of ration synth health", generate: healthMix},
		{Name: "pages", Summary: "the standard mix, and bursts of dashboards at --rate", generate: pages},
		{Name: "retries", Summary: "three lines in four retry a recent job", generate: speed{retries: 0.75}.generate},
		{Name: "flood", Summary: "one analyst sends two jobs in three", generate: speed{flood: 2.0 / 3}.generate},
	}
}

const (
	// Flooder and Splitter name the analysts who misbehave.
	Flooder  = "flooder"
	Splitter = "splitter"

	retriedJobs = 64
)

func (s speed) generate(o Options) (Header, iter.Seq[Job]) {
	header := Header{Blocks: cmp.Or(o.Blocks, 1100), DaySeconds: DefaultPatience, Cap: Cap{Rho: "1000000"}, Warmup: o.Warmup}
	rate, end := cmp.Or(o.Rate, 200), o.Warmup+cmp.Or(o.Seconds, 60)
	rho := json.Number(strconv.FormatFloat(cmp.Or(o.Rho, 0.001), 'g', -1, 64))
	analysts := newLottery(zipf(cmp.Or(o.Analysts, 900), 1)...)
	if s.widths == nil {
		s.widths = standardWidths
	}
	if s.query == nil {
		s.query = standardQuery
	}
	if s.question == nil {
		s.question = func(random *rand.Rand) (string, int) { return s.query(random), 0 }
	}
	peak := rate
	if s.bursty {
		peak = rate * 100 / 19 // so that the mean stays at rate
	}
	return header, func(yield func(Job) bool) {
		random := rand.New(rand.NewPCG(o.Seed, 1))
		ids := names{seed: o.Seed}
		var recent []Job
		for at := random.ExpFloat64() / peak; at < end; at += random.ExpFloat64() / peak {
			if s.bursty && math.Mod(at, 10) < 9 && random.IntN(10) > 0 {
				continue
			}
			var job Job
			if len(recent) > 0 && random.Float64() < s.retries {
				job = pick(random, recent)
			} else {
				job = Job{Analyst: analystName(analysts.draw(random)), Rho: rho, Patience: DefaultPatience}
				var width int
				job.SQL, width = s.question(random)
				if random.Float64() < s.flood {
					job.Analyst = Flooder
				}
				job.ID = ids.id(job.Analyst)
				if width == 0 {
					width = widths[s.widths.draw(random)]
				}
				job.First, job.Last = place(random, width, header.Blocks-1, 0.85)
				recent = append(recent[max(0, len(recent)+1-retriedJobs):], job)
			}
			job.At = microseconds(at)
			if !yield(job) {
				return
			}
		}
	}
}
