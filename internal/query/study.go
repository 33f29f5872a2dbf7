package query

import (
	"crypto/sha256"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/bounding"
	"ration/internal/query/lower"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A statistic has a plan of parts, with one part for each of its passes. See journal/statistics.md.

// studyRows are the patients' rows that a statistic reads, and its method.
type studyRows struct {
	statement *boundStatement
	derived   *lower.Derived
	// patients has one row for each, with a column for each input.
	patients *cohort.Node
	method   study.Method
}

// A studyPass is what a part's statement is to plan.
type studyPass struct {
	*studyRows
	study.Pass
	number int
	// halfWidth is the 95% one of its noise, if the job asks for an error.
	halfWidth float64
}

func (s *boundStatement) isWholeStatistic() bool { return s.statistic != nil && s.pass == nil }

// studyRows lowers a statistic's relation.
func (s *boundStatement) studyRows(days day.Range) *studyRows {
	if s.limits != (Limits{}) {
		syntax.Refuse(syntax.BadLimit, syntax.Nowhere, "a statistic reads one row of each patient, so it takes no max_rows_per_day, max_days or max_groups")
	}
	r := &studyRows{statement: s, derived: s.lowered(s.Aggregates[0], days)}
	r.patients = &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{r.derived.Program.Root}}
	for _, column := range r.derived.Program.Columns {
		r.patients.Aggregates = append(r.patients.Aggregates, cohort.Aggregate{Function: cohort.Max, Value: column.Value})
	}
	r.method = study.New(s.statistic, r.derived.Inputs, &s.rules)
	return r
}

// checkOneRowEach refuses rows of which a patient could have several, since a statistic would have to choose among them.
func (r *studyRows) checkOneRowEach() {
	s := r.statement
	program := &cohort.Program{Root: r.derived.Program.Root, Scan: &scan.Scan{Days: r.derived.TableDays}}
	if rows := bounding.New(s.dataset, countingBounds(&s.pauser)).Reach(program, 1).Rows.Total; rows > 1 {
		syntax.Refuse(syntax.NeedsBound, s.statistic.Offset, "%s needs one row for each patient, and here one could have %.0f: "+
			"keep their first, with SELECT DISTINCT ON (%s) ... ORDER BY %[3]s and a date, or GROUP BY the patient", s.statistic.Name, rows, s.dataset.Unit.Column)
	}
}

// statements returns one for each pass.
func (r *studyRows) statements(whole *Statement) (parts []*Statement) {
	for i, pass := range r.method.Passes() {
		own, bound := *whole.Unsliced(), *whole.bound
		bound.isPart, bound.pass = true, &studyPass{studyRows: r, Pass: pass, number: i}
		own.bound, parts = &bound, append(parts, &own)
	}
	return parts
}

// planner returns that of a pass, whose derived table has the cell and then the values.
func (pass *studyPass) planner(s *boundStatement) *planner {
	table := *pass.derived.Aggregate.Input.Table
	table.Columns = nil
	for i, size := range append([]uint32{uint32(pass.Cells)}, pass.Sizes...) {
		table.Columns = append(table.Columns, schema.Column{Name: "derived " + strconv.Itoa(i), Type: schema.Integer, Max: int64(size) - 1})
	}
	if len(table.Columns) > schema.MaxColumns {
		syntax.Refuse(syntax.TooComplex, s.statistic.Offset, "this needs %d totals of each group, and may have %d: take fewer columns, or fewer of their values", len(pass.Sizes), schema.MaxColumns-1)
	}
	derived := *pass.derived
	derived.Program, derived.Notes = pass.program(pass.method.Row(pass.rehearsed())), slices.Clip(derived.Notes)
	p := s.newPlanner(&tree.Aggregate{Input: tree.NewTable(&table), Select: derived.Aggregate.Select}, derived.TableDays)
	p.source = &derivedRows{plan: p, dataset: s.dataset, derived: &derived}
	return p
}

// rehearsed stands for what the earlier passes will release. Only a program's constants follow from that.
func (pass *studyPass) rehearsed() []study.Noisy { return make([]study.Noisy, pass.number) }

// program returns the pass's, but for its scan.
func (pass *studyPass) program(row study.Row) *cohort.Program {
	program := &cohort.Program{Root: pass.patients, Columns: []cohort.Column{{Value: row.Cell, Size: uint32(pass.Cells)}}}
	width := len(pass.patients.Aggregates)
	for _, step := range row.Steps {
		program.Root = &cohort.Node{Op: cohort.Project, Inputs: []*cohort.Node{program.Root}}
		for column := range width {
			program.Root.Values = append(program.Root.Values, cohort.At(column))
		}
		program.Root.Values, width = append(program.Root.Values, step...), width+len(step)
	}
	for i, value := range row.Values {
		program.Columns = append(program.Columns, cohort.Column{Value: value, Size: pass.Sizes[i]})
	}
	return program
}

// plan is planner.plan for a pass.
func (pass *studyPass) plan(p *planner) {
	p.Scan = &scan.Scan{Days: p.Days, Keys: []scan.Key{{Groups: pass.Cells}}, Measures: []scan.Measure{{Kind: scan.Count}}}
	for i := range pass.Sizes {
		p.Scan.Measures = append(p.Scan.Measures, scan.Measure{Kind: scan.Sum, Column: 1 + i})
	}
	for _, partial := range pass.Partial {
		passesAll := &scan.Filter{Op: scan.OpAnd}
		for _, test := range partial.Tests {
			passesAll.Children = append(passesAll.Children, &scan.Filter{Op: scan.OpIn, Column: 1 + test, Spans: []scan.Span{{First: 1, Last: 1}}})
		}
		p.Scan.Measures = append(p.Scan.Measures, scan.Measure{Kind: scan.Sum, Column: 1 + partial.Value, Where: passesAll})
	}
	// The bound on the sum of the coordinates is so loose that no price would choose Laplace noise.
	const looseness = 100
	sensitivity := privacy.Sensitivity{L1: looseness * pass.Bound * math.Sqrt(float64(pass.Released)), L2: pass.Bound, HalfWidth: pass.halfWidth}
	p.where, p.pass, p.result.Statistics = everyRow, pass, []answer.Statistic{{Sensitivity: sensitivity}}
	p.source.complete()
}

// prepareStudy is Prepare for a bound statement that has a statistic.
func prepareStudy(statement *Statement, asked day.Range, ask privacy.Ask) (_ *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	rows := statement.bound.studyRows(asked)
	rows.checkOneRowEach()
	var parts []*Plan
	for _, own := range rows.statements(statement) {
		part, err := Prepare(own, statement.bound.dataset, rows.derived.Days, own.bound.pass.partOf(ask))
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	plan := rows.combine(parts)
	plan.form.(*answer.Study).GroupSize = ask.MinGroupSize
	plan.checkParts()
	checkAnswerBytes(plan.Work.AnswerBytes, rows.method.MostRows())
	plan.nameParts()
	return plan, nil
}

// partOf returns a pass's part of an offer. For an error it sets the pass's halfWidth.
func (pass *studyPass) partOf(ask privacy.Ask) privacy.Ask {
	switch size := ask.MinGroupSize; {
	case ask.Epsilon != "":
		syntax.Refuse(syntax.BadCost, syntax.Nowhere, "a statistic's intervals need Gaussian noise: give the cost as rho, or as error with min_group_size")
	case size < 0 || size > maxGroupSize:
		syntax.Refuse(syntax.BadCost, syntax.Nowhere, "min_group_size is a number of patients from 1 to %d", maxGroupSize)
	case ask.Error != "" && size == 0:
		syntax.Refuse(syntax.ErrorTarget, syntax.Nowhere, "a statistic's error depends on the size of its groups: give min_group_size, the fewest patients that you expect in one, or give the cost as rho")
	}
	own := privacy.Ask{Rho: ask.Rho, Error: ask.Error}
	if rho, err := privacy.ParseRho(string(ask.Rho)); err == nil && pass.Share < 1 {
		// It is a little less, since the shares may add up to just over 1 in floats.
		own.Rho = json.Number(max(1, privacy.Rho(pass.Share*float64(rho)*(1-1e-12))).String())
	}
	if target, err := ask.Error.Float64(); err == nil {
		passes := pass.method.Passes()
		last := passes[len(passes)-1]
		pass.halfWidth = target * float64(ask.MinGroupSize) / pass.method.Accuracy().PerPatient * pass.Bound / last.Bound * math.Sqrt(last.Share/pass.Share)
	}
	return own
}

// prepareChargedStudy is PrepareCharged for a bound statement that has a statistic.
func prepareChargedStudy(statement *Statement, charge Charge) (_ *Plan, err error) {
	defer syntax.Catch(statement.tree.SQL, &err)
	rows := statement.bound.studyRows(charge.Days)
	return prepareEachCharged(rows.statements(statement), charge, rows.combine)
}

// combine returns the plan whose parts are the passes.
func (r *studyRows) combine(parts []*Plan) *Plan {
	p := planOfParts(r.statement, parts)
	form := answer.NewStudy(answer.Heading{Unit: &p.table.Unit, UnitText: parts[0].result.UnitText, Rules: &p.rules}, r.method, r.statement.limit)
	p.form, p.Work.AnswerBytes = form, form.MostBytes(p.Notes)
	// A method may work on every pair of its released coordinates.
	const pairTime, pairBytes = 10 * time.Nanosecond, 16
	most := slices.MaxFunc(r.method.Passes(), func(a, b study.Pass) int { return a.Released - b.Released }).Released
	p.Work.ReleaseTime, p.Work.ReleaseBytes = time.Duration(most*min(most, 4*r.method.MostRows()))*pairTime, answerCopies*p.Work.AnswerBytes+int64(most)*noisyCellBytes*pairBytes
	p.addWorkOfParts()
	p.digest = sha256.Sum256(append(p.digest[:], p.normalForm[:]...))
	return p
}

// Expectation says what accuracy a statistic will have. It is empty for any other plan.
func (p *Plan) Expectation() string {
	if form, isStudy := p.form.(*answer.Study); isStudy {
		return form.Expectation(p.Noises)
	}
	return ""
}
