package query

import (
	"ration/internal/day"
	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/lower"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
	"slices"
)

// planner takes a Plan through its stages, most of which have a type of their own. All of them report faults through syntax.Refuse.
type planner struct {
	*Plan
	*evaluator
	binding   *selectBinder
	statement *boundStatement
	tree      *syntax.Select
	source    rowOrigin
	// mayUseLanes says that a scan which follows patients runs in lanes.
	mayUseLanes bool

	keyTests []tree.KeyTest // see bindKeyTests
	// What lowering found, if the table is a derived one.
	rounded    []string // see statisticPlanner
	undeclared lower.Undeclared
}

// newPlanner returns the planner of an aggregate whose Input is a Table.
func (s *boundStatement) newPlanner(a *tree.Aggregate, days day.Range) *planner {
	table := a.Input.Table
	plan := &Plan{table: table, digest: s.digest, normalForm: s.normalForm, rules: s.rules, Days: days, Notes: slices.Clone(a.Notes)}
	plan.result = &answer.Select{
		Heading: answer.Heading{Unit: &table.Unit, UnitText: describeLimitedUnit(table), Rules: &plan.rules}, Variables: domain.Variables{Schema: table, TableDays: days},
		Limit: a.Select.Limit, Skip: a.Select.Skip,
	}
	plan.form = plan.result
	p := &planner{Plan: plan, statement: s, tree: a.Select}
	p.evaluator = newEvaluator(plan, a.Select.SQL, allowance{steps: (stepsFor(table) + s.stepsForConcepts()) * s.stepsFactor(), pauser: s.pauser})
	p.binding = &selectBinder{evaluator: p.evaluator, tree: a.Select, result: plan.result, named: make([]bool, len(table.Columns)), stepsLeft: maxBindSteps}
	p.source = storedRows{p}
	return p
}

// plan makes all of the plan but its price. The order of its stages decides that of the notes, and which refusal a query gets.
func (p *planner) plan() {
	if pass := p.statement.pass; pass != nil {
		pass.plan(p)
		return
	}
	where := p.binding.rowBinder("WHERE").Condition(p.tree.Where)
	p.binding.checkCasts()
	p.narrowDays(where)
	p.Days = p.TableDays
	p.binding.bindsWhole(where)
	keys := p.binding.bindResult()
	p.binding.checkCasts()

	p.where = p.condition(where)
	p.passing = p.where
	p.Scan = &scan.Scan{Days: p.Days, Where: orNil(p.where)}
	grouping := p.keyPlanner()
	grouping.planKeys(keys, where)
	p.bindKeyTests(keys)
	p.findRuledOut(keys, grouping.onlyNull)
	draft := p.draft()
	draft.checkDigits()
	draft.recheckResults()
	draft.findTinyResults()
	p.statisticPlanner().planAggregates()
	p.widenJointIntervals()
	p.noteUndeclared()
	p.markPartialRows(keys, where)
	p.widenPickedIntervals()
	p.checkLimits(keys)
	p.joinPasses()
	p.source.complete()
	p.lopsided = p.isLopsided
}

// draft is what the stages after WHERE work on: a scan and an answer in the making.
type draft struct {
	*evaluator
	Scan   *scan.Scan
	result *answer.Select
	where  *scan.Filter // of the scan, but for its slice; never nil
}

func (p *planner) draft() draft { return draft{p.evaluator, p.Scan, p.result, p.where} }

func (p *planner) keyPlanner() *keyPlanner {
	keys := &keyPlanner{draft: p.draft(), omitsGroups: !p.statement.flat, isPart: p.statement.isPart, onlyNull: map[int]int{}}
	if source, isDerived := p.source.(*derivedRows); isDerived {
		keys.daysWithRows = source.derived.DaysWithRows
	}
	return keys
}
