package lower

import (
	"reflect"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// This file adds columns to the derived table.

// fewValues is the most values of a key that are numbered one by one, so that the gaps between them get no groups.
const fewValues = 5000

func fitsColumn(domain bounding.Domain) bool {
	low, high := domain.Ends()
	return high-low < schema.MaxSize && max(-low, high) <= schema.MaxMagnitude
}

// newColumn returns an expression of the derived table that has the value and the type of n. It returns nil if no column can hold so many values.
func (d *deriver) newColumn(v value, n *expr.Node, purpose use) *tree.Expr {
	c := d.on(d.root)
	domain := v.named(c.domainOf(v))
	switch {
	case v.role != tree.Plain:
		refuseIdentifier(n.Offset)
	case n.Type == expr.Boolean:
		return d.booleanColumn(v.number, n.Offset)
	case v.texts != nil:
		return d.textColumn(v, domain, n.Offset)
	case purpose == asKey && len(domain.Spans) > 1 && (domain.Size() <= fewValues || d.dataset.Vocabulary != nil && domain.Size() <= tree.MostConceptGroups+1):
		return d.sparseColumn(v, domain, n)
	}
	// A quotient is not exact anyway, and a percentile's bins are far wider than a cent.
	exact, finest := v, int64(usualColumnScale)
	if purpose == asAmount && v.cut {
		finest = c.scaleOfAmount(v)
	}
	for scale := finest; scale >= 1 && (exact.cut || purpose == asRank); scale /= 10 {
		if v.scale > scale && (v.cut || !fitsColumn(domain)) {
			v = rounded(exact, scale)
			domain = c.domainOf(v)
		}
	}
	if !fitsColumn(domain) {
		return nil
	}
	e := d.numberColumn(v, domain, n)
	if purpose == asRank && v.scale < exact.scale {
		d.noteRounded(d.references[len(d.references)-1].Text, v.scale, exact.cut)
	}
	return e
}

// noteRounded records that a column for percentiles has fewer digits than its values.
func (d *deriver) noteRounded(name string, scale int64, isQuotient bool) {
	if d.rounded = append(d.rounded, name); isQuotient && scale < coarsestScale && d.rules.Mends(expr.Sampler050) {
		d.note("A quotient here can be so large that its percentile is taken in steps of %s, which the interval covers. Cap it with LEAST for finer steps.",
			expr.AppendNumber(nil, expr.Fraction(1, scale)))
	}
}

func (d *deriver) numberColumn(v value, domain bounding.Domain, n *expr.Node) *tree.Expr {
	declared := schema.Column{Type: schema.Integer}
	declared.Min, declared.Max = domain.Ends()
	for n.Type >= expr.Numeric && v.scale%10 == 0 && declared.Places < schema.MaxPlaces {
		v.scale, declared.Places = v.scale/10, declared.Places+1
	}
	if n.Type == expr.Date {
		declared.Type = schema.Date
	} else if n.Type >= expr.Numeric {
		declared.Type = schema.Decimal
	}
	e := d.column(declared, minus(v.number, cohort.Number(declared.Min)), n.Offset)
	if v.scale > 1 {
		divisor := &tree.Expr{Kind: syntax.Number, Offset: n.Offset, Text: strconv.FormatInt(v.scale, 10)}
		e = &tree.Expr{Kind: syntax.Operator, Offset: n.Offset, Text: "/", Args: []*tree.Expr{e, divisor}}
	}
	if name, isCast := map[expr.Type]string{expr.Float: "float8", expr.Bigint: "int8"}[n.Type]; isCast {
		e = &tree.Expr{Kind: syntax.Cast, Offset: n.Offset, Text: name, Args: []*tree.Expr{e}}
	}
	return e
}

func (d *deriver) booleanColumn(test *cohort.Expr, offset int) *tree.Expr {
	return d.column(schema.Column{Type: schema.Boolean}, test, offset)
}

// textColumn lists only the texts that a row can have, if those are few or at most half of all.
func (d *deriver) textColumn(v value, domain bounding.Domain, offset int) *tree.Expr {
	list := v.texts.list
	if count := int(bounding.Domain{Spans: domain.Spans}.Size()); count > 0 && count < len(list) && count <= max(fewValues, len(list)/2) {
		list = nil
		for _, position := range domain.Values() {
			list = append(list, v.texts.list[position])
		}
		v.number = renumber(v.number, domain.Values())
	}
	if len(list) == 0 {
		list = []string{""}
	}
	return d.column(schema.Column{Type: schema.Category, Values: list}, v.number, offset)
}

// sparseColumn holds the position of a value, such as the first day of a month, among those that it can have.
func (d *deriver) sparseColumn(v value, domain bounding.Domain, n *expr.Node) *tree.Expr {
	numbers := domain.Values()
	values := make([]expr.Value, len(numbers))
	for i, number := range numbers {
		if values[i] = v.decode(number); n.Type == expr.Float {
			values[i] = expr.Real(values[i].Float())
		}
	}
	position := d.column(schema.Column{Type: schema.Integer, Max: int64(len(values) - 1)}, renumber(v.number, numbers), n.Offset)
	return expr.ComputedFunction(expr.Digest(values), n.StandIn(0), func(at expr.Value) expr.Value { return values[at.Int()] }).Of(n.Offset, position)
}

func renumber(e *cohort.Expr, numbers []int64) *cohort.Expr {
	steps := make([]cohort.Span, len(numbers))
	for position, number := range numbers {
		steps[position] = cohort.Span{First: number, Last: number, Value: int64(position)}
	}
	return mapped(e, steps)
}

// column returns a reference to the column with a declaration and a code, which it adds unless the table has it.
func (d *deriver) column(declared schema.Column, code *cohort.Expr, offset int) *tree.Expr {
	null := d.analysis.Of(code, d.analysis.Columns(d.root.node)).Null
	declared.Nullable = null == bounding.DeclaredNull
	for i, other := range d.table.Columns {
		if declared.Name = other.Name; reflect.DeepEqual(d.program.Columns[i].Value, code) && reflect.DeepEqual(other, declared) {
			return d.reference(declared.Name, offset)
		}
	}
	if len(d.table.Columns) == schema.MaxColumns {
		syntax.Refuse(syntax.TooComplex, offset, "the aggregates read more than %d different values of a row: ask for fewer", schema.MaxColumns)
	}
	declared.Name = "derived " + strconv.Itoa(len(d.table.Columns))
	d.table.Columns, d.neverNull = append(d.table.Columns, declared), append(d.neverNull, null == bounding.NeverNull)
	d.program.Columns = append(d.program.Columns, cohort.Column{Value: code, Size: declared.Size(), Listed: declared.Type == schema.Category})
	return d.reference(declared.Name, offset)
}

func (d *deriver) reference(name string, offset int) *tree.Expr {
	d.references = append(d.references, &tree.Expr{Kind: syntax.Column, Offset: offset, Text: name})
	return d.references[len(d.references)-1]
}
