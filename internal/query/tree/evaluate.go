package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// The operators in this file run on public rows while a query is bound, and on noisy results when its answer is released.
// None ever sees a patient's row.

const (
	// maxCells bounds the rows times the columns of any one operator's output.
	maxCells = 1_000_000
	// maxOuterSteps bounds the work of an outer query, which is paid for.
	maxOuterSteps = 16_000_000
)

// Results gives the noisy rows of each Aggregate. The caller of a Results does not change them.
type Results func(*Aggregate) []Row

// step is an operator that is ready to run.
type step struct {
	layout
	rows        int // at most
	work, cells int // with those of its inputs
	run         func(Results) []Row
}

// Program is the Outer of a Query, ready to run. It is immutable.
type Program struct {
	Columns []ProgramColumn
	// MostRows bounds the answer's rows, Steps the work of Run, and Cells the values that it makes.
	MostRows, Steps, Cells int
	PublicCells            int // that it keeps
	// Joint says that the answer's intervals are right only if those of all the noisy results hold together.
	Joint bool
	// AddsNoise says that it adds the intervals of several counts or sums.
	AddsNoise bool
	// Computes says that it does arithmetic on noisy values.
	Computes bool
	// MayRound says that it needs CheckRounding.
	MayRound bool
	// ReadsAcrossRows says that it aggregates or numbers the rows of a result, so that a group without patients can matter.
	ReadsAcrossRows bool
	// Rules has the samplers that changed what it computes.
	Rules *expr.Rules
	// Run makes the answer. It cannot fail.
	Run func(Results) []Row
}

// ProgramColumn is a column of the answer.
type ProgramColumn struct {
	Name  string
	Value *expr.Node // for its type and width
	Noisy bool
	// Shows has the aggregates whose values it shows as they are. It is nil if it shows anything else that is noisy.
	Shows []*Column
}

// stepCompiler turns relations of public or noisy rows into the steps that compute them.
type stepCompiler struct{ *compiler }

// Compile prepares the query's Outer, given the number of rows that each Aggregate will have.
func (q *Query) Compile(rows func(*Aggregate) int, spent func(steps int)) *Program {
	return q.compile(&compiler{rules: &expr.Rules{Sampler: q.sampler}, spent: spent, steps: maxSteps, isOuter: true}, rows)
}

// CheckRounding refuses a query if going on in floats could change what its Outer makes of keys or public rows. Once the job is paid for, that would be too late.
// So it runs the Outer now, on rows that have each group's keys and no totals. All rows stay where noise would choose among them.
func (q *Query) CheckRounding(rules *expr.Rules, groups Results, spent func(steps int)) {
	syntax.RefuseOnlyIf(func() bool { return rules.Mends(expr.Sampler070) }, func() {
		cc := &compiler{rules: rules, spent: spent, steps: maxSteps, isOuter: true, rehearses: true}
		p := q.compile(cc, func(a *Aggregate) int { return len(groups(a)) })
		spent(p.Steps)
		p.Run(groups)
	})
}

func (q *Query) compile(cc *compiler, rows func(*Aggregate) int) *Program {
	b := &stepCompiler{cc}
	last := b.stepOf(q.Outer.Input, rows)
	items := b.project(last, q.Outer.expressions())
	p := &Program{MostRows: last.rows, Steps: last.work, Cells: last.cells, Joint: last.joint, AddsNoise: b.addsNoise, Computes: b.computes, MayRound: b.mayRound, Rules: b.rules, Run: last.run}
	for i, item := range items {
		p.Columns = append(p.Columns, ProgramColumn{q.Outer.Items[i].Name, item.Node, item.noise != exact, shownBy(q.Outer.Items[i].Expr)})
	}
	for r := range q.Outer.Input.Walk {
		if r.lookup == nil {
			p.PublicCells += len(r.Rows) * (1 + len(r.Columns))
		}
	}
	if p.ReadsAcrossRows = q.Outer.Input.has(Group) || q.Outer.Input.has(Window); p.Steps > maxOuterSteps {
		refuseLarge(q.Outer.Input.Offset)
	}
	return p
}

func shownBy(e *Expr) (shown []*Column) {
	switch column := ColumnOf(e); {
	case column == nil:
	case column.Of.Op == Noisy && column.Position >= column.Of.Keys:
		return []*Column{column}
	case column.Of.Op == Union:
		for _, arm := range column.Of.Arms {
			own := shownBy(arm[column.Position])
			if shown = append(shown, own...); own == nil && !isConstant(arm[column.Position]) {
				return nil
			}
		}
	}
	return shown
}

func refuseLarge(offset int) {
	syntax.Refuse(syntax.TooLarge, offset, "this can have too many rows for the query around it: group more coarsely, or join on equal columns")
}

// project makes a step give the values of some expressions in place of its rows.
func (cc *stepCompiler) project(s *step, expressions []*Expr) []formula {
	formulas, input := cc.compile(&s.layout, expressions...), s.run
	s.work, s.cells = s.work+s.rows*stepsOf(formulas...), s.cells+s.rows*len(formulas)
	s.run = func(results Results) (rows []Row) {
		for _, row := range input(results) {
			rows = append(rows, evaluate(formulas, row))
		}
		return rows
	}
	return formulas
}

func (cc *stepCompiler) stepOf(r *Relation, rows func(*Aggregate) int) *step {
	s := cc.stepWithHidden(r, rows)
	if all := s.run; s.paid && (r.Op == Noisy || r.passesHidden()) {
		s.run = func(results Results) []Row { return slices.DeleteFunc(slices.Clone(all(results)), isHidden) }
	}
	return s
}

func isHidden(row Row) bool { return row.Hidden }

// passesHidden reports whether r takes hidden rows, and so may give some.
func (r *Relation) passesHidden() bool {
	return r.Op == Filter || r.Op == Compute || r.Op == Group || r.Op == Top && r.onlySorts()
}

// stepWithHidden is stepOf for an operator that can take hidden rows.
func (cc *stepCompiler) stepWithHidden(r *Relation, rows func(*Aggregate) int) *step {
	if r.isLateralTotal() && cc.rules.Has(expr.Sampler060) {
		return cc.lateralStep(r, rows)
	}
	// It starts as its inputs side by side, with the rows of the first.
	s, inputs := &step{}, make([]*step, len(r.Inputs))
	stepOfInput := cc.stepOf
	if r.passesHidden() {
		stepOfInput = cc.stepWithHidden
	}
	for i, input := range r.Inputs {
		in := stepOfInput(input, rows)
		inputs[i], s.work, s.cells = in, s.work+in.work, s.cells+in.cells
		s.layout = layout{slices.Concat(s.columns, in.columns), slices.Concat(s.noises, in.noises), s.paid || in.paid, s.doubtful || in.doubtful, s.joint || in.joint, nil}
		s.rows = inputs[0].rows
	}
	switch r.Op {
	case Public:
		s.layout, s.rows, s.run = *layoutOf(r.Columns), len(r.Rows), func(Results) []Row {
			rows := make([]Row, len(r.Rows))
			for i := range rows {
				rows[i].Values = r.Rows[i]
			}
			return rows
		}
		if cc.isOuter {
			s.known = r.Rows
		}
		return s
	case Noisy:
		s.noises, s.paid, s.rows = noisesOf(r), true, rows(r.Aggregate)
		s.run = func(results Results) []Row { return results(r.Aggregate) }
	case Filter:
		cc.filterStep(r, s, inputs[0])
	case Compute:
		cc.computeStep(r, s, inputs[0])
	case Top:
		cc.topStep(r, s, inputs[0])
	case Union:
		cc.unionStep(r, s, inputs)
	case Join:
		cc.joinStep(r, s, inputs[0], inputs[1])
	case Group:
		cc.groupStep(r, s, inputs[0])
	case Window:
		cc.windowStep(r, s, inputs[0])
	}
	if s.columns = r.Visible(); r.Op != Filter {
		cells := s.rows * max(1, len(s.columns))
		if s.work, s.cells = s.work+cells, s.cells+cells; cells > maxCells {
			refuseLarge(r.Offset)
		}
	}
	return s
}

func noisesOf(noisy *Relation) []noise {
	noises := make([]noise, noisy.Keys)
	for _, item := range noisy.Aggregate.Select.Items[noisy.Keys:] {
		if item.Expr.Text == "count" || item.Expr.Text == "sum" {
			noises = append(noises, additive)
		} else {
			noises = append(noises, derived)
		}
	}
	return noises
}

// choosesBy notes that some formulas decide which rows there are.
func (l *layout) choosesBy(formulas ...formula) {
	if isNoisy(formulas...) {
		l.doubtful, l.joint = true, true
	}
}

func (cc *stepCompiler) filterStep(r *Relation, s, input *step) {
	test := cc.compileCondition(&s.layout, r.Offset, r.Conditions...)
	s.choosesBy(test)
	s.work += s.rows * test.Size
	s.run = func(results Results) (rows []Row) {
		for _, row := range input.run(results) {
			if test.passes(row) || cc.rehearses && isNoisy(test) {
				rows = append(rows, row)
			}
		}
		return rows
	}
}

func (cc *stepCompiler) computeStep(r *Relation, s, input *step) {
	formulas := cc.compile(&s.layout, r.definitions()...)
	for _, f := range formulas {
		s.noises = append(s.noises, f.noise)
	}
	s.work += s.rows * stepsOf(formulas...)
	s.run = func(results Results) (rows []Row) {
		for _, row := range input.run(results) {
			rows = append(rows, row.beside(evaluate(formulas, row)))
		}
		return rows
	}
}

func (cc *stepCompiler) topStep(r *Relation, s, input *step) {
	sorted := cc.newSorter(&s.layout, r.Partition, r.Order)
	if !r.onlySorts() {
		s.choosesBy(sorted.keys...)
	}
	skip, limit := r.Skip, r.Limit
	if cc.rehearses && isNoisy(sorted.keys...) {
		skip, limit = 0, syntax.NoLimit
	}
	if s.work += s.rows * sorted.steps(); len(r.Partition) == 0 {
		s.rows = min(s.rows, limit)
	}
	s.run = func(results Results) (rows []Row) {
		for partition := range sorted.split(input.run(results)) {
			partition = partition[min(skip, len(partition)):]
			for _, row := range partition[:min(limit, len(partition))] {
				rows = append(rows, row.Row)
			}
		}
		return rows
	}
}

func (cc *stepCompiler) unionStep(r *Relation, s *step, inputs []*step) {
	s.rows, s.work, s.noises = 0, 0, make([]noise, len(r.Columns))
	for i, input := range inputs {
		for position, f := range cc.project(input, r.Arms[i]) {
			s.noises[position] = max(s.noises[position], f.noise)
		}
		s.rows, s.work, s.joint = s.rows+input.rows, s.work+input.work, s.joint || input.joint
	}
	s.run = func(results Results) (rows []Row) {
		for _, input := range inputs {
			rows = append(rows, input.run(results)...)
		}
		return rows
	}
}
