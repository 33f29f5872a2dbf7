package bounding

import (
	"maps"
	"slices"

	"ration/internal/cohort"
)

// The domains of single columns allow a span's length to be far below 0. This file bounds such a value by the rule that a span does not end before it starts.

// linear is a number that is at least least, plus some fields of a row, each times a factor that is not 0.
type linear struct {
	factors map[int64]int64
	least   int64
}

// mostLinears bounds the choices that are followed through an expression.
const mostLinears = 64

func (l linear) plus(other linear) linear {
	sum := linear{map[int64]int64{}, limited(l.least + other.least)}
	maps.Copy(sum.factors, l.factors)
	for field, factor := range other.factors {
		if sum.factors[field] += factor; sum.factors[field] == 0 {
			delete(sum.factors, field)
		}
	}
	return sum
}

// linearsOf returns some forms, of which one is at most an expression times a sign, on any row where that is not NULL.
func (a *Analysis) linearsOf(e *cohort.Expr, sign int64, row []Domain) (forms []linear) {
	a.spend(1)
	if stored, _, isOpenEnd := asOpenEnd(e); isOpenEnd && sign > 0 {
		return a.linearsOf(stored, sign, row)
	}
	switch e.Kind {
	case cohort.Field:
		return []linear{{factors: map[int64]int64{e.Value: sign}}}
	case cohort.Add, cohort.Subtract:
		second := sign
		if e.Kind == cohort.Subtract {
			second = -sign
		}
		forms = sums(a.linearsOf(e.Args[0], sign, row), a.linearsOf(e.Args[1], second, row))
	case cohort.Case, cohort.Coalesce, cohort.Least, cohort.Greatest:
		for i, arm := range e.Args {
			if isTest := e.Kind == cohort.Case && i%2 == 0 && i < len(e.Args)-1; !isTest {
				forms = append(forms, a.linearsOf(arm, sign, row)...)
			}
		}
	default:
	}
	if 0 < len(forms) && len(forms) <= mostLinears {
		return forms
	} else if values := a.Of(e, row); values.HasValues() {
		return []linear{{least: leastTimes(values, sign)}}
	}
	return nil
}

func sums(these, those []linear) (forms []linear) {
	for _, one := range these {
		for _, other := range those {
			forms = append(forms, one.plus(other))
		}
	}
	return forms
}

func leastTimes(values Domain, factor int64) int64 {
	low, high := values.Ends()
	return min(limitedProduct(low, factor), limitedProduct(high, factor))
}

// leastOver returns a lower bound on all of some forms, whose fields are the columns of some nodes side by side.
func (a *Analysis) leastOver(forms []linear, inputs []*cohort.Node) int64 {
	least := int64(beyond)
	for _, form := range forms {
		sum, offset := form.least, int64(0)
		for _, input := range inputs {
			own, width := linear{factors: map[int64]int64{}}, int64(len(a.Columns(input)))
			for field, factor := range form.factors {
				if offset <= field && field < offset+width {
					own.factors[field-offset] = factor
				}
			}
			sum, offset = limited(sum+a.leastOf(own, input)), offset+width
		}
		least = min(least, sum)
	}
	return least
}

// leastOf returns a lower bound on a form over a node's rows.
func (a *Analysis) leastOf(form linear, node *cohort.Node) int64 {
	a.spend(1 + len(form.factors))
	least, fields := form.least, slices.Sorted(maps.Keys(form.factors))
	for _, field := range fields {
		if values := a.Columns(node)[field]; values.HasValues() {
			least = limited(least + leastTimes(values, form.factors[field]))
		}
	}
	switch {
	case len(fields) == 0:
		return least
	case node.Op == cohort.Read:
		table := a.dataset.Tables[node.Table]
		start, end, lasts := table.Ends()
		length := map[int64]int64{int64(slices.Index(node.Columns, end)): 1, int64(slices.Index(node.Columns, start)): -1}
		if lasts && maps.Equal(form.factors, length) {
			return max(least, limited(form.least+table.Columns[start].Min-table.Columns[end].Min))
		}
		if lasts && maps.Equal(form.factors, map[int64]int64{int64(slices.Index(node.Columns, end)): 1}) { // it lasts into the first year that is read
			return max(least, limited(form.least+int64(node.Days.First.NewYear(0))-table.Columns[end].Min))
		}
		return least
	case node.Op == cohort.Union:
		ofArms := int64(beyond)
		for _, arm := range node.Inputs {
			ofArms = min(ofArms, a.leastOf(form, arm))
		}
		return max(least, ofArms)
	}
	forms := []linear{{least: form.least}}
	for _, field := range fields {
		factor := form.factors[field]
		source := a.sourceOf(node, field, factor)
		if source == nil || factor*factor != 1 {
			return least
		}
		if forms = sums(forms, a.linearsOf(source, factor, a.inputDomains(node))); len(forms) > mostLinears {
			return least
		}
	}
	return max(least, a.leastOver(forms, node.Inputs))
}

// sourceOf returns an expression of a node's inputs that bounds one of its columns from the side of a sign, on some row that is the same for all columns. It is nil if there is none.
func (a *Analysis) sourceOf(node *cohort.Node, field, sign int64) *cohort.Expr {
	switch keys := int64(len(node.Values)); {
	case node.Op == cohort.Project, node.Op == cohort.Group && field < keys:
		return node.Values[field]
	case node.Op == cohort.Group:
		aggregate := node.Aggregates[field-keys]
		if (aggregate.Function == cohort.Max && sign > 0 || aggregate.Function == cohort.Min && sign < 0) && aggregate.Value != nil && aggregate.Value.Kind != cohort.Case {
			return aggregate.Value
		}
	case field < int64(len(a.Columns(node.Inputs[0]))), node.Op == cohort.Join, node.Op == cohort.LeftJoin, node.Op == cohort.FullJoin:
		return cohort.At(int(field))
	}
	return nil
}

func (a *Analysis) inputDomains(node *cohort.Node) (row []Domain) {
	for _, input := range node.Inputs {
		row = append(row, a.Columns(input)...)
	}
	return row
}

// ifNoSpanIsBackward narrows the values of an expression of a node's inputs.
func (a *Analysis) ifNoSpanIsBackward(values Domain, e *cohort.Expr, node *cohort.Node) Domain {
	least := func(sign int64) int64 { return a.leastOver(a.linearsOf(e, sign, a.inputDomains(node)), node.Inputs) }
	return values.Within(Between(min(0, least(1)), max(0, -least(-1))))
}
