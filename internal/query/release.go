package query

import (
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// Sampler numbers the code that turns a plan, a scan's result and a seed into an
// answer's bytes. A charge pins it, and its answer may be computed again on any
// processor and by any later release. So a change to those bytes takes the next
// number, and keeps the old behaviour for the old one.
//
// Sampler 1 draws noise from the seed itself, and later ones from noiseKey. For their other differences, see expr.Rules.
const Sampler = expr.NewestSampler

// Sampler returns the sampler that the plan follows, which its charge must pin.
func (p *Plan) Sampler() uint32 { return p.rules.Sampler }

// Release adds a seed's noise to the result of the plan's Scan, and returns the
// answer as a canonical JSON object: columns, rows, intervals, partial (the
// indexes of the rows that cover part of a period, if any), unit and any notes.
//
// scanned names the data that the result came from. The same plan, result, seed and
// name give the same bytes. dataNotes follow the plan's notes, and must be public facts of that data.
func (p *Plan) Release(exact *scan.Partial, seed privacy.Seed, scanned []byte, dataNotes ...string) []byte {
	return p.ReleaseParts([]*scan.Partial{exact}, seed, scanned, dataNotes...)
}

// ReleaseParts is Release for any plan, given the result of each of its Parts.
func (p *Plan) ReleaseParts(exact []*scan.Partial, seed privacy.Seed, scanned []byte, dataNotes ...string) []byte {
	return p.release(exact, seed, scanned, slices.Concat(p.Notes, dataNotes))
}

func (p *Plan) release(exact []*scan.Partial, seed privacy.Seed, scanned []byte, notes []string) []byte {
	c := p.Compute(seed, scanned)
	for _, result := range exact {
		c.Add(result)
	}
	return c.release(notes)
}

// A Computation takes one job through its plan's parts. It is needed for a statistic, each of whose parts follows from the noisy totals of those before.
type Computation struct {
	plan *Plan
	job  answer.Job
}

// Compute starts one. Its arguments are those of Release.
func (p *Plan) Compute(seed privacy.Seed, scanned []byte) *Computation {
	return &Computation{p, answer.Job{Noises: p.Noises, Seed: seed, Data: scanned, Progress: &answer.Progress{}}}
}

// Next returns the part to run. Some part must still lack its result.
func (c *Computation) Next() *Plan {
	planned := c.plan.Parts()[len(c.job.Scans)]
	form, isStudy := c.plan.form.(*answer.Study)
	if !isStudy || len(c.job.Scans) == 0 {
		return planned
	}
	part := *planned
	part.Program = planned.pass.program(form.NextRow(c.job))
	part.Program.Scan = planned.Scan
	return &part
}

// Add takes that part's result.
func (c *Computation) Add(exact *scan.Partial) {
	c.job.Scans = append(c.job.Scans, answer.Scanned{Exact: exact, PlanHash: c.plan.Parts()[len(c.job.Scans)].Hash()})
}

// Release is that of Plan, once every part has its result.
func (c *Computation) Release(dataNotes ...string) []byte {
	return c.release(slices.Concat(c.plan.Notes, dataNotes))
}

func (c *Computation) release(notes []string) []byte {
	c.job.Notes = notes
	return c.plan.form.Release(c.job)
}

// ColumnError is the accuracy of a noisy column.
type ColumnError = answer.ColumnError

// Errors returns the accuracy of each noisy column.
func (p *Plan) Errors() []ColumnError { return p.form.Errors(p.Noises) }

// PicksRows reports whether noisy values decide which rows the answer has, so that its intervals are widened.
func (p *Plan) PicksRows() bool { return p.form.PicksRows() }
