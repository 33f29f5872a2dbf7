package query

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A query with several aggregates, or with an outer query that one SELECT cannot express, has a plan of parts. Each part is
// the whole plan of one aggregate: it is priced, scanned and given noise as a job of its own would be. The job pays the sum of their costs
// on every day that any of them reads. The outer query then sees only their noisy results. See journal/binding.md.

// maxParts allows a CUBE of four keys.
const maxParts = syntax.MaxSets

const acrossRowsNote = "The outer query sees a row for every group that the schema and WHERE allow, also for one that has no patients."

// Parts returns the plans whose scans a job must run. That is the plan itself, unless its Scan is nil.
func (p *Plan) Parts() []*Plan {
	if p.parts == nil {
		return []*Plan{p}
	}
	return p.parts
}

// parts returns a statement for each aggregate of a bound statement.
func (s *Statement) parts() (parts []*Statement) {
	if len(s.bound.Aggregates) > maxParts {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "a query has at most %d SELECTs of aggregates across patients: merge some, with GROUP BY or FILTER (WHERE ...)", maxParts)
	}
	joint, countsGroups := s.bound.outline().Joint, s.bound.CountsGroups()
	for _, a := range s.bound.Aggregates {
		part := *s.bound
		if part.Query, part.isPart = (&tree.Query{Aggregates: []*tree.Aggregate{a}, Lookups: part.Lookups, Vocabulary: part.Vocabulary}), true; joint {
			part.jointParts = len(s.bound.Aggregates)
		}
		part.countsGroups = countsGroups
		own := *s
		own.bound, parts = &part, append(parts, &own)
	}
	return parts
}

// outline compiles the outer query before the sizes of its inputs are known.
func (s *boundStatement) outline() *tree.Program {
	return s.Compile(func(*tree.Aggregate) int { return 1 }, s.pauser.count)
}

// prepareParts is Prepare for a bound statement that has an outer query.
func prepareParts(statement *Statement, asked day.Range, ask privacy.Ask) (_ *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	statements := statement.parts()
	parts := make([]*Plan, len(statements))
	prepare := func(i int) {
		parts[i], err = Prepare(statements[i], statement.bound.dataset, asked, shareOf(ask, i, len(parts)))
		syntax.Abandon(err)
	}
	steps := 0
	for i := range parts {
		prepare(i)
		if steps += parts[i].planningSteps; steps > maxParts/2*stepsFor(parts[i].table) {
			syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "together, the query's aggregates would take too long to plan: split it in two")
		}
	}
	// A charge has at most one slice.
	if slices.ContainsFunc(parts, func(part *Plan) bool { return part.Slice != parts[0].Slice }) {
		for i, part := range parts {
			if statements[i] = statements[i].Unsliced(); part.Slice != "" {
				prepare(i)
			}
		}
	}
	plan := combine(statement, parts)
	// A charged job is planned again from all the days that it paid for. A cohort can find other days among those than in a wider range.
	for i, part := range parts {
		if part.Program != nil && part.Days != plan.Days && plan.Days != asked {
			if again, err := Prepare(statements[i], statement.bound.dataset, plan.Days, shareOf(ask, i, len(parts))); err != nil || again.Days != part.Days {
				return prepareParts(statement, plan.Days, ask)
			}
		}
	}
	// A receipt lists the noises together, and an auditor prices them so. For Laplace noise that is more than the sum of the parts' prices.
	plan.Cost = max(plan.Cost, privacy.Price(plan.table.Cap, plan.Noises)+plan.TimeCost)
	plan.SliceIsDearer = slices.ContainsFunc(parts, func(part *Plan) bool { return part.SliceIsDearer })
	if plan.SliceIsDearer && plan.Cost > plan.table.DayCap() {
		return prepareParts(statement.Unsliced(), asked, ask)
	}
	plan.checkParts()
	plan.checkOuter(ask)
	plan.nameParts()
	return plan, nil
}

// nameParts sets the Searches and the Fingerprint of a plan of parts.
func (p *Plan) nameParts() {
	question := p.fingerprint("", "")
	p.Searches, p.Fingerprint = []Search{{Fingerprints: [][]byte{question[:]}}}, question
	for _, part := range p.parts {
		all, own := &p.Searches[0].Limits, part.Searches[0].Limits
		all.Gaussian, all.Laplace = append(all.Gaussian, own.Gaussian...), append(all.Laplace, own.Laplace...)
	}
}

// shareOf divides an offer of rho or epsilon equally among some parts. Each part is asked for the whole of an error.
func shareOf(ask privacy.Ask, part, parts int) privacy.Ask {
	if rho, err := privacy.ParseRho(string(ask.Rho)); err == nil {
		ask.Rho = json.Number(((rho + privacy.Rho(part)) / privacy.Rho(parts)).String())
	}
	if epsilon, err := ask.Epsilon.Float64(); err == nil && parts > 1 {
		ask.Epsilon = json.Number(strconv.FormatFloat(epsilon/float64(parts), 'g', -1, 64))
	}
	return ask
}

// prepareChargedParts is PrepareCharged for a bound statement that has an outer query.
func prepareChargedParts(statement *Statement, charge Charge) (_ *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	return prepareEachCharged(statement.parts(), charge, func(parts []*Plan) *Plan { return combine(statement, parts) })
}

// prepareEachCharged divides a charge among the statements of its parts, and returns the plan that they make together.
func prepareEachCharged(statements []*Statement, charge Charge, together func([]*Plan) *Plan) (*Plan, error) {
	var parts []*Plan
	if charge.Terms.parts != nil && len(charge.Terms.parts) != len(statements) {
		return nil, errOtherNoise
	}
	for _, own := range statements {
		part, err := PrepareCharged(own, own.bound.dataset, charge)
		if err != nil {
			return nil, err
		}
		parts, charge.Noises = append(parts, part), charge.Noises[len(part.Noises):]
		if charge.Terms.parts != nil {
			charge.Terms.parts = charge.Terms.parts[1:]
		}
	}
	if plan := together(parts); plan.Days == charge.Days && len(charge.Noises) == 0 {
		plan.DailyCost = charge.Terms.dailyCost
		return plan, nil
	}
	return nil, errOtherNoise
}

// forPart returns what the rest of a job's charge paid for its next part. That part's own cost was not stored. It was at least the
// price of its noises, and a lower cost only gets a longer jitter.
func (c Charge) forPart(part *Plan) Charge {
	c.Days, c.Noises = part.Days, c.Noises[:min(len(c.Noises), len(part.result.Statistics))]
	c.Cost = privacy.Price(part.table.Cap, c.Noises)
	return c
}

// planOfParts returns a plan that pays for some parts, and has no answer yet.
func planOfParts(s *boundStatement, parts []*Plan) *Plan {
	first := parts[0]
	p := &Plan{Days: first.Days, Slice: first.Slice, table: first.table, digest: s.digest, normalForm: s.normalForm, parts: parts}
	p.rules.Sampler = first.Sampler()
	for _, part := range parts {
		p.rules.Inherit(&part.rules)
		p.TrustedKeys = append(p.TrustedKeys, part.TrustedKeys...)
		hash := part.Hash()
		p.digest = sha256.Sum256(append(p.digest[:], hash[:]...))
		p.Days = day.Range{First: min(p.Days.First, part.Days.First), Last: max(p.Days.Last, part.Days.Last)}
		p.Cost, p.TimeCost, p.Noises = min(p.Cost+part.Cost, privacy.MaxRho+1), p.TimeCost+part.TimeCost, append(p.Noises, part.Noises...)
		for _, note := range part.Notes {
			if !slices.Contains(p.Notes, note) {
				p.Notes = append(p.Notes, note)
			}
		}
	}
	return p
}

// combine returns the plan that runs an outer query over its parts.
func combine(statement *Statement, parts []*Plan) *Plan {
	s, first := statement.bound, parts[0]
	p := planOfParts(s, parts)
	outer := s.Compile(func(a *tree.Aggregate) int { return parts[slices.Index(s.Aggregates, a)].Scan.Groups() }, s.pauser.count)
	if outer.MayRound {
		groups := map[*tree.Aggregate][]tree.Row{}
		for i, part := range parts {
			groups[s.Aggregates[i]] = part.result.KeysAlone()
		}
		s.CheckRounding(outer.Rules, func(a *tree.Aggregate) []tree.Row { return groups[a] }, s.pauser.count)
	}
	if p.rules.Inherit(outer.Rules); outer.AddsNoise {
		p.rules.ChangedIn(expr.Sampler050)
	}
	if outer.Computes && buysAny(p.table.Cap, leastOuterNoises) {
		p.rules.ChangedIn(expr.Sampler070)
	}
	if outer.ReadsAcrossRows {
		p.Notes = append(p.Notes, acrossRowsNote)
	}
	p.setOuter(outer, s.Query, first.result.UnitText)
	return p
}

// setOuter describes the answer of a plan that has its parts, which are in the order of a query's aggregates.
func (p *Plan) setOuter(outer *tree.Program, q *tree.Query, unitText string) {
	p.outer = &answer.Outer{Heading: answer.Heading{Unit: &p.table.Unit, UnitText: unitText, Rules: &p.rules}, Program: outer}
	p.form = p.outer
	for i, part := range p.parts {
		p.outer.Parts = append(p.outer.Parts, answer.Part{Select: part.result, Input: q.Aggregates[i]})
	}
	for _, c := range outer.Columns {
		isLong := func(n *expr.Node) bool { return n.Op != expr.Constant && len(n.Args) < 2 && n.MayLoseDigits() }
		if (!c.Noisy || c.Value.Find(isLong) != nil) && c.Value.MayLoseDigits() && p.rules.Mends(expr.Sampler050) {
			refuseLongKey(c.Value)
		}
		if (!c.Noisy || c.Value.Find(isLong) != nil) && c.Value.MayPass(1<<53) && p.rules.Mends(expr.Sampler060) {
			refuseLongKey(c.Value)
		}
		if c.Noisy && answer.IsRanked(c.Value) {
			p.rules.ChangedIn(expr.Sampler070)
		}
		p.outer.Columns = append(p.outer.Columns, answer.Column{Name: c.Name, Value: c.Value, Noisy: c.Noisy})
	}
	p.weighParts(q.Terms)
	p.outer.Cells = p.Cells
}

// weighParts sets the Work of a plan that has an outer query.
func (p *Plan) weighParts(terms int) {
	const cellWithIntervalBytes = 4 * valueBytes
	w := &p.Work
	w.AnswerBytes, p.resultSteps = p.outer.MostBytes(p.Notes), p.outer.Program.Steps
	w.PlanBytes = int64(p.outer.Program.PublicCells)*valueBytes + int64(terms)*nodeBytes
	w.ReleaseBytes, w.ReleaseTime = int64(p.outer.Program.Cells)*cellWithIntervalBytes+answerCopies*w.AnswerBytes, time.Duration(p.outer.Program.Steps)*stepTime
	p.addWorkOfParts()
}

// addWorkOfParts adds to the Work of the answer. The scans run one after another, and their results are all kept until the release.
func (p *Plan) addWorkOfParts() {
	w := &p.Work
	for _, part := range p.parts {
		own := part.Work
		w.Scan.Cells, w.Scan.WorkerBytes, w.Scan.Distinct = max(w.Scan.Cells, own.Scan.Cells), max(w.Scan.WorkerBytes, own.Scan.WorkerBytes), w.Scan.Distinct || own.Scan.Distinct
		w.ScanTime, w.PlanBytes, w.ReleaseTime = w.ScanTime+own.ScanTime, w.PlanBytes+own.PlanBytes, w.ReleaseTime+own.ReleaseTime
		w.ReleaseBytes, p.Cells, p.resultSteps = w.ReleaseBytes+int64(part.Cells)*noisyCellBytes+own.Scan.PartialBytes(), p.Cells+part.Cells, p.resultSteps+part.resultSteps
	}
}

// checkParts refuses a new job whose parts are each within the limits, but not all together.
func (p *Plan) checkParts() {
	if p.Cost > privacy.MaxRho {
		syntax.Refuse(syntax.BadCost, syntax.Nowhere, "this would cost more than rho = %v, the largest cap there is: accept more noise", privacy.MaxRho)
	}
	if scales := privacy.ScalesOf(p.Noises); scales.Gaussian != nil && scales.Laplace != nil {
		syntax.Refuse(syntax.ErrorTarget, syntax.Nowhere, "the query's aggregates would need two kinds of noise for so small an error: raise it, or give the cost as rho or epsilon")
	}
	if len(p.Noises) > maxMeasures {
		refuseMeasures(syntax.Nowhere)
	}
	if days := p.Days.Len(); p.Work.ScanTime > MaxScanTime {
		syntax.Refuse(syntax.TooSlow, syntax.Nowhere, "together the SELECTs are too much work for %d days, and can cover about %d: ask for fewer days, or send them as several jobs",
			days, p.Work.daysInTime(days))
	}
}

func (p *Plan) checkOuter(ask privacy.Ask) {
	p.checkOuterSize()
	for _, c := range p.outer.Program.Columns {
		if ask.Error != "" && c.Noisy && c.Shows == nil {
			syntax.Refuse(syntax.ErrorTarget, c.Value.Offset, "an error cannot be promised for what an outer query computes: select the aggregates themselves, or give the cost as rho or epsilon")
		}
	}
}

func (p *Plan) checkOuterSize() {
	checkResultCells(p.outer.Program.MostRows, len(p.outer.Columns))
	checkAnswerBytes(p.Work.AnswerBytes, p.outer.Program.MostRows)
}
