package lower

import (
	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// deriveInputs is derive for the aggregate that stands for a statistic. The program gets a column for each input, and the table none.
func (l *lowering) deriveInputs(root rows, aggregate *syntax.Select) *Derived {
	d := l.newDeriver(root, nil)
	derived := &Derived{Program: d.program, TableDays: d.chooseDay(nil), Aggregate: &tree.Aggregate{Input: tree.NewTable(d.table), Select: aggregate}}
	for _, item := range aggregate.Items {
		input := study.Input{Offset: item.Expr.Offset, IsConcept: l.aggregate.HoldsConcepts(item)}
		if input.Argument, input.Name = tree.InputName(item); !tree.IsAggregate(item.Expr) {
			syntax.Refuse(syntax.WrongType, input.Offset, "%.80q is the same for every patient: leave it out", input.Name)
		}
		if input.Argument == syntax.LogOdds && l.rules.Has(expr.Sampler070) {
			derived.Inputs = append(derived.Inputs, d.inputsOfScore(item.Expr.Args[0], input)...)
		} else {
			derived.Inputs = append(derived.Inputs, d.addInput(item.Expr.Args[0], input))
		}
	}
	d.program.Root = d.root.node
	return derived
}

// addInput completes an input, and gives the program its column.
func (d *deriver) addInput(e *tree.Expr, input study.Input) study.Input {
	d.program.Columns = append(d.program.Columns, cohort.Column{Value: d.describeInput(e, &input)})
	return input
}

// describeInput completes an input, and returns its integer.
func (d *deriver) describeInput(e *tree.Expr, input *study.Input) *cohort.Expr {
	d.noteUndeclared(e)
	c, n := d.on(d.root), d.bind(e)
	v := c.node(n)
	switch {
	case v.role != tree.Plain:
		refuseIdentifier(e.Offset)
	case d.isEndless(v):
		d.refuseEndless(e.Offset)
	case v.cut && v.scale > usualColumnScale:
		v = rounded(v, usualColumnScale)
	}
	domain := v.named(c.domainOf(v))
	input.Type, input.Scale = n.Type, v.scale
	input.MayBeNull, input.ShowsNull = domain.Null != bounding.NeverNull, domain.Null == bounding.DeclaredNull
	if isOperator(e, "is null") || isOperator(e, "not") && isOperator(e.Args[0], "is null") { // whose domain can't tell, once it is a table of its column
		input.MayBeNull, input.ShowsNull = false, false
	}
	if n.Type == expr.Boolean {
		input.High, input.Levels = 1, []study.Level{{Number: 0, Value: expr.Bool(false)}, {Number: 1, Value: expr.Bool(true)}}
		return v.number
	}
	input.Low, input.High = domain.Ends()
	if domain.Null = bounding.NeverNull; domain.Size() <= study.MaxLevels {
		for _, number := range domain.Values() {
			input.Levels = append(input.Levels, study.Level{Number: number, Value: v.decode(number)})
		}
	}
	return v.number
}
