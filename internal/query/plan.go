// Package query turns SQL into a priced plan: a scan, a cost, noises and a description of the answer. It has no clock, disk or network.
//
// Every column has a finite, public domain, so the planner never needs a row: it evaluates an expression over the
// domain (tabulate.go), and hands the scan plain sets of codes (filter.go) and maps from codes to groups (key.go). An
// aggregate becomes a few statistics, which are integers with known sensitivities (aggregate.go, quantile.go), and those are priced (price.go).
// Package answer adds noise to them, and computes all else from the noisy integers. Package free works answers out from released ones.
package query

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/slicing"
)

// Error is the type of every refusal that the package returns.
type Error = syntax.Error

// Plan is a priced query. It is immutable, and depends on no row.
type Plan struct {
	// Days are the days that pay: those asked for, narrowed by WHERE. Never empty.
	Days day.Range
	Cost privacy.Rho // on each of Days
	// Wide, unless it is zero, is the part of Cost that pays for Noises. It is paid on other days too. See wide.go.
	Wide WideCharge
	// DailyCost is the Cost with no wide charge. It is the rho that buys Noises.
	DailyCost privacy.Rho
	// TimeCost is the part of Cost that pays for the scan's time, which every row of the days can move.
	// The rest pays for Noises.
	TimeCost privacy.Rho
	Noises   []privacy.Noise
	Scan     *scan.Scan
	// Program is set for a cohort plan. It runs in place of Scan, which is then the scan of its derived table.
	Program *cohort.Program
	Cells   int // in the result of Scan
	Work    Work
	// Slice, if set, has every row that can add to the answer. See Sliced.
	Slice slicing.Slice
	// SliceIsDearer says that the Unsliced statement has a lower Cost, all of it on the base.
	SliceIsDearer bool
	// Searches describe the stored answers that can stand in for this plan's. Its own is filed under the first's only fingerprint.
	Searches []Search
	// Fingerprint is what release 0.3.0 would file its answer under. It is used only if there are no Searches.
	Fingerprint [32]byte
	// TrustedKeys has the tables whose key's values are each taken to be one patient's, which holds only within a source, unless the key is global.
	TrustedKeys []*schema.Schema
	// Notes tell the analyst what may surprise them.
	Notes []string

	form answer.Form
	// result is the answer of the plan's own scan, which is the form of a plain SELECT. It is nil in a plan of parts.
	result *answer.Select

	table       *schema.Schema
	columns     []storedColumn    // see ReadsColumn
	lookups     []*schema.Lookup  // see ReadsLookup
	digest      [sha256.Size]byte // see boundStatement
	normalForm  [sha256.Size]byte
	rules       expr.Rules
	where       *scan.Filter // of the scan, but for its slice
	pricedError json.Number  // see PricedError
	lopsided    bool         // it has a comparison that earlier releases gave to two evaluators, which could leak

	forTime privacy.TimePrice
	// wholeLoss is the most that a patient with all their days can lose to Noises. It is 0 unless the plan is charged wide, or is a part of one that is.
	wholeLoss privacy.Rho
	// wholeDays has, for each statistic, how many times its daily price a whole patient can lose to it. It does not hold for a Slice.
	wholeDays []float64
	// declaredDays is a cohort's wholeDaysWithoutStrays, if it has a stray group.
	declaredDays []float64
	gates        int64           // of the dearest circuit, if a new job runs in lanes
	restated     *cohort.Program // that was compiled for it; a wide charge has changed the jitter since

	resultSteps   int // the work of a release
	planningSteps int

	// Only a plan of parts has these, and it has no Scan. See outer.go.
	parts []*Plan
	outer *answer.Outer
	// pass is set for a part of a statistic's plan.
	pass *studyPass
}

// Prepare plans and prices a statement over the days asked for.
func Prepare(statement *Statement, dataset *schema.Dataset, asked day.Range, ask privacy.Ask) (plan *Plan, err error) {
	if statement, err = statement.boundTo(dataset); err != nil {
		return nil, err
	} else if DropsEveryRow(statement.tree) {
		return nil, &Error{Code: syntax.NoRows, Message: "no row can pass the last WHERE, so the answer would be empty: remove that condition"}
	} else if statement.bound.Outer != nil {
		plan, err = prepareParts(statement, asked, ask)
	} else if statement.bound.isWholeStatistic() {
		plan, err = prepareStudy(statement, asked, ask)
	} else {
		plan, err = prepareScan(statement, dataset, asked, ask)
	}
	if err == nil {
		plan.columns, plan.lookups = statement.bound.columns(), statement.bound.Lookups
	}
	if err != nil || statement.bound.isPart {
		return plan, err
	}
	former, err := statement.formerSearches(dataset, asked, ask)
	if err != nil {
		return nil, err
	}
	plan.Searches = append(plan.Searches, former...)
	if plan.DailyCost = plan.Cost; !statement.daily {
		plan.widen(dataset)
	}
	return plan, nil
}

// prepareScan plans a statement of one aggregate. A slice only serves to charge less, so it is left out if it would get the query refused.
func prepareScan(statement *Statement, dataset *schema.Dataset, asked day.Range, ask privacy.Ask) (*Plan, error) {
	var onBase privacy.Rho // stays 0 unless a slice is tried
	plan, err := planThen(statement, dataset, asked, func(p *planner) {
		p.pricer().price(ask, p.pricer().timePrice())
		slice, dearer := p.pricer().worthwhileSlice()
		if slice != "" && !statement.unsliced && (statement.daily || !p.wideBeats(dataset, sliceWeight(dearer, p.source.breadth(slice)))) {
			onBase = p.Cost
			syntax.Abandon(p.source.restrictTo(slice))
			p.pricer().price(ask, p.pricer().timePrice())
			p.SliceIsDearer = p.Cost > onBase
		}
		p.compileFor(statement.lanes, dataset, &p.pauser)
	})
	if tooLarge, isRefused := errors.AsType[notInLanes](err); isRefused {
		return tooLarge.fallBack(statement, dataset, asked, ask)
	}
	if _, isRefused := errors.AsType[*Error](err); onBase > 0 && (isRefused || err == nil && plan.SliceIsDearer && plan.Cost > plan.table.DayCap()) {
		return prepareScan(statement.Unsliced(), dataset, asked, ask)
	}
	return plan, err
}

func planThen(statement *Statement, dataset *schema.Dataset, asked day.Range, price func(*planner)) (plan *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	// JSON libraries put this character in place of bytes that are not UTF-8.
	if at := strings.IndexRune(statement.tree.SQL, utf8.RuneError); at >= 0 {
		syntax.Refuse(syntax.BadSyntax, at, "a character here was lost on its way, since the query was not UTF-8 text: save it as UTF-8")
	}
	p := statement.bind(dataset).planner(asked)
	p.mayUseLanes = statement.lanes != nil
	p.plan()
	if p.pass == nil {
		p.refuseImpossible()
	}
	price(p)
	p.planningSteps = p.pauser.total - p.statement.pauser.total
	return p.Plan, nil
}

// Charge is what a charge pinned of its plan.
type Charge struct {
	Sampler uint32
	Days    day.Range // those that paid
	Noises  []privacy.Noise
	// Waited is set for a job that was priced under sampler 1, and charged by a release with
	// sampler 2. No answer of the earlier one can have been sent, so the job need not keep its faults.
	Waited bool
	// Cost is the whole charge on each day. It decides the jitter, and no release paid less for time out of the same cost.
	Cost  privacy.Rho
	Slice slicing.Slice
	Terms Terms
}

const earlierRulesNote = "This job was priced before an upgrade, and is answered by the earlier release's rules, which were wrong for some queries like it. See the changelog of 0.3.0."

// PrepareCharged plans a job that has been charged, and does not price it again,
// so the plan has no Cost or Fingerprint. Such a job must be finished, even if it
// came in under an earlier release's limits on work. It fails unless the noises
// were made for this plan, since they might then protect too little.
func PrepareCharged(statement *Statement, dataset *schema.Dataset, charge Charge) (*Plan, error) {
	statement, err := statement.Under(charge.Sampler).boundTo(dataset)
	if err != nil {
		return nil, err
	} else if statement.bound.Outer != nil {
		return prepareChargedParts(statement, charge)
	} else if statement.bound.isWholeStatistic() {
		return prepareChargedStudy(statement, charge)
	} else if len(charge.Terms.parts) > 1 && !statement.bound.isPart {
		return nil, errOtherNoise
	}
	priced, err := prepareUnder(charge.Sampler, statement, dataset, charge)
	if err == nil && priced.lopsided && charge.Sampler == 1 && !charge.Waited {
		return nil, errOtherScan
	}
	if err != nil || !charge.Waited {
		return priced, err
	}
	mended, err := prepareUnder(expr.Sampler030, statement, dataset, charge)
	if err == nil && sameNoises(mended, priced) {
		return mended, nil
	}
	if _, refused := errors.AsType[*Error](err); err != nil && !refused && !errors.Is(err, errOtherNoise) {
		return nil, err
	}
	priced.Notes = append(priced.Notes, earlierRulesNote)
	return priced, nil
}

var (
	errOtherNoise = errors.New("the job was charged under a plan that this version of Ration does not make")
	errOtherScan  = errors.New("an earlier release may have sent the job another answer with the same noise, and the two would give the noise away")
)

func prepareUnder(sampler uint32, statement *Statement, dataset *schema.Dataset, charge Charge) (plan *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	p := statement.bind(dataset).planner(charge.Days)
	p.rules.Sampler, p.unchecked = sampler, !charge.Waited || sampler == charge.Sampler
	p.accepted, p.binding.stepsLeft, p.steps = true, acceptedSteps, acceptedSteps
	p.mayUseLanes = charge.Terms.parts != nil && charge.Terms.parts[0].inLanes
	p.plan()
	if p.statement.isPart {
		charge = charge.forPart(p.Plan)
	}
	if charge.Slice != "" {
		if err := p.source.restrictTo(charge.Slice); err != nil {
			return nil, err
		}
	}
	covers := func(noise privacy.Noise, s answer.Statistic) bool {
		bound := s.Sensitivity.Bound(noise.Mechanism) // which a later sampler may have narrowed
		return (noise.Sensitivity == bound || noise.Sensitivity > bound && sampler > charge.Sampler) && noise.Days >= s.Sensitivity.Days
	}
	if charge.Sampler < 1 || charge.Sampler > Sampler || charge.Days != p.Days || !slices.EqualFunc(charge.Noises, p.result.Statistics, covers) {
		return nil, errOtherNoise
	}
	if charge.Sampler == 1 { // such a job paid nothing for time, and gets the jitter of the cheapest
		charge.Cost = 0
	}
	if p.Noises = charge.Noises; charge.Terms.parts != nil {
		return p.Plan, p.pricer().keepTo(charge.Terms)
	}
	p.Scan.Jitter = p.pricer().chargedJitter(charge)
	return p.Plan, nil
}

// Table returns the table that the plan scans, which is a derived one if it has a Program. For a plan of parts it is the first's.
func (p *Plan) Table() *schema.Schema { return p.table }

// Form describes the plan's answer. Nobody may change it.
func (p *Plan) Form() answer.Form { return p.form }

// Conditions returns the filters that each row of the plan's Scan must pass, but for its slice.
func (p *Plan) Conditions() []*scan.Filter {
	switch {
	case p.where == everyRow:
		return nil
	case p.where.Op == scan.OpAnd:
		return p.where.Children
	}
	return []*scan.Filter{p.where}
}

// IsOutdated reports whether a later sampler than the plan's mends its answer. No new job may run under such a plan.
func (p *Plan) IsOutdated() bool { return p.rules.Outdated() }

// Mends reports whether an older sampler answers the plan's query wrongly.
func (p *Plan) Mends(sampler uint32) bool { return max(sampler, expr.Sampler010) < p.rules.Oldest() }
