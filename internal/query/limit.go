package query

import (
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Limits on a query, beside those on its text.
const (
	MaxGroups = 250_000
	// MaxResultCells bounds columns times rows, after LIMIT.
	MaxResultCells = 500_000
	MaxAggregates  = 100
	// MaxFilterTerms bounds the tests that a scan makes of each row. A list of
	// one column's values is one test.
	MaxFilterTerms = 2_000

	maxMeasures = 400
	// maxBindSteps and maxSteps bound the work of planning, in nodes bound and
	// nodes evaluated, and maxResultSteps that of the expressions in a result.
	// Planning is free, so its limits are tight.
	maxBindSteps   = 50_000
	maxSteps       = 150_000
	maxResultSteps = 8_000_000

	// An expression of a category is evaluated for each value, so a schema with
	// long lists of values is allowed more steps, up to a ceiling.
	stepsPerValue, maxStepsForValues = 12, 2_000_000
	// acceptedSteps is for a job that is stored already, perhaps by a release that counted steps otherwise.
	acceptedSteps = 100_000_000
	// Long values earn one more step each for every bytesPerExtraStep.
	bytesPerExtraStep = 8
	// Binding a node takes the time of stepsPerBinding.
	stepsPerBinding = 3
)

func stepsFor(table *schema.Schema) int {
	longest := 0
	for c := range table.Columns {
		longest = max(longest, len(table.Columns[c].Values))
		if table.Columns[c].Type == schema.Date { // whose day of the month, say, is also worked out for each value
			longest = max(longest, 2*int(table.Columns[c].Size()))
		}
	}
	return maxSteps + min(stepsPerValue*longest, maxStepsForValues)
}

// stepsForConcepts allows for the long sets that the vocabulary gives.
func (s *boundStatement) stepsForConcepts() int {
	if s.Vocabulary == nil {
		return 0
	}
	return maxStepsForValues
}

// stepsFactor gives more steps to a statement that can have joins, since a public table becomes a function of a whole column.
func (s *boundStatement) stepsFactor() int {
	if s.flat {
		return 1
	}
	return 3
}

// allowance counts down the work that planning may still take.
type allowance struct {
	steps     int  // left
	seeksDays bool // among all days, as no range was given
	accepted  bool // the job is stored already, so the limits on a new one do not hold
	pauser    pauser
}

// spend accounts for work on n.
func (p *allowance) spend(n *expr.Node, steps int) {
	if p.steps -= steps; p.steps < 0 {
		if p.seeksDays {
			syntax.Refuse(syntax.TooComplex, n.Offset, "it would take too long to work out the days from this condition: give from and to as well")
		}
		syntax.Refuse(syntax.TooComplex, n.Offset, "this expression has too many cases to plan: compare wide columns with constants, and band them with FLOOR or CASE")
	}
	p.pauser.count(steps)
}

// checkLimits counts the Cells, and refuses a plan whose scan or answer would be too large.
func (p *planner) checkLimits(keys []*expr.Node) {
	groups := p.Scan.Groups()
	if !p.statement.isPart {
		checkResultCells(min(p.result.DeclaredGroups(), p.result.Limit), len(p.result.Columns))
	}
	terms := filterTerms(MaxFilterTerms)
	terms.add(p.Scan.Where, 1)
	for _, key := range p.Scan.Keys {
		for _, c := range key.Cases {
			terms.add(c.When, 1)
		}
	}
	for _, measure := range p.Scan.Measures {
		terms.add(measure.Where, 1)
		if p.Cells += groups; measure.Bins != nil {
			p.Cells += groups * (measure.Bins.Groups - 1)
			for _, c := range measure.Bins.Cases {
				terms.add(c.When, 1)
			}
		}
	}
	if p.resultSteps = groups * p.stepsPerGroup(keys); p.Cells > max(scan.MaxCells030, mostGroups(p.result)) || p.resultSteps > maxResultSteps*(mostGroups(p.result)/MaxGroups) && !p.accepted {
		syntax.Refuse(syntax.TooLarge, syntax.Nowhere, "%d groups are too many for these columns: group more coarsely, or ask for fewer aggregates; percentiles weigh most", groups)
	}
}

func checkResultCells(rows, columns int) {
	if rows*columns > MaxResultCells {
		syntax.Refuse(syntax.TooLarge, syntax.Nowhere, "the answer would have %d rows of %d columns and the limit is %d cells: group more coarsely, or add LIMIT", rows, columns, MaxResultCells)
	}
}

// stepsPerGroup weighs the time and memory of a release, in nodes evaluated.
func (p *planner) stepsPerGroup(keys []*expr.Node) int {
	const perSortKey, perQuantile, termsPerStep = 3, 50, 4
	steps := len(p.binding.aggregates)
	for _, o := range p.result.Columns {
		steps += o.Value.Size
	}
	for _, o := range p.result.Order {
		steps += o.Value.Size + perSortKey
	}
	for _, key := range keys {
		steps += key.Size
	}
	for _, test := range p.result.GroupTests {
		steps += test.Size
	}
	if p.result.Having != nil {
		steps += p.result.Having.Size
	}
	for i := range p.result.Trees {
		steps += perQuantile * len(p.result.Trees[i].Aggregates)
	}
	for i := range p.result.Statistics {
		steps += len(p.result.Statistics[i].Terms) / termsPerStep
	}
	return steps
}

// filterTerms counts down the terms that a scan may still have.
type filterTerms int

func (left *filterTerms) add(f *scan.Filter, depth int) {
	if f == nil {
		return
	}
	if *left--; *left < 0 || depth >= scan.MaxFilterDepth {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the conditions come to more than %d tests of each row: use IN for lists, and keep expressions to one column where you can", MaxFilterTerms)
	}
	for _, child := range f.Children {
		left.add(child, depth+1)
	}
}

// nowhere takes the blame for work that belongs to no one expression.
var nowhere = expr.NewConstant(expr.Null, expr.Untyped, syntax.Nowhere)
