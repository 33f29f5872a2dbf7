package tree

import (
	"fmt"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A statistic is bound as an aggregate of its relation, with a MIN of each of its inputs. MIN takes any type, and nothing rewrites it.

// inputSeparator stands between an argument's name and an input's in the name of such an item. No name can have it.
const inputSeparator = "\x00"

// InputName returns the argument and the name of the input that an item of a statistic's aggregate stands for.
func InputName(item syntax.Item) (argument, name string) {
	argument, name, _ = strings.Cut(item.Name, inputSeparator)
	return argument, name
}

// asAggregate returns the statement that stands for a statistic.
func (b *binder) asAggregate(statement *syntax.Select) *syntax.Select {
	call, aggregate := statement.Statistic, *statement
	aggregate.Items, aggregate.Limit = nil, syntax.NoLimit
	add := func(argument string, item syntax.Item) {
		least := &Expr{Kind: syntax.Call, Offset: item.Expr.Offset, Text: "min", Args: []*Expr{item.Expr}}
		aggregate.Items = append(aggregate.Items, syntax.Item{Expr: least, Name: argument + inputSeparator + item.Name})
	}
	b.query.statistic = fmt.Sprintf("%s limit %d", call.Name, statement.Limit)
	b.query.countsEveryRow = b.rules.Has(expr.Sampler070)
	for _, argument := range slices.SortedFunc(slices.Values(call.Arguments), func(a, b syntax.Argument) int { return strings.Compare(a.Name, b.Name) }) {
		for _, item := range argument.Items {
			if argument.IsSetting() {
				b.query.statistic += " " + argument.Name + " " + item.Expr.Text
			} else {
				add(argument.Name, item)
			}
		}
	}
	if call.TakesOtherColumns() {
		for _, name := range b.otherColumns(statement) {
			add(syntax.Covariates, syntax.Item{Expr: &Expr{Kind: syntax.Column, Offset: call.Offset, Text: name}, Name: name})
		}
	}
	if aggregate.Items == nil {
		syntax.Refuse(syntax.BadSyntax, call.Offset, "%s reads no column of these rows: name some in its arguments", call.Name)
	}
	return &aggregate
}

// otherColumns returns the columns of a statistic's relation that are no identifier or date, and that none of its arguments reads.
func (b *binder) otherColumns(statement *syntax.Select) (names []string) {
	isRead := func(name string) bool {
		return slices.ContainsFunc(statement.Statistic.Arguments, func(argument syntax.Argument) bool {
			return slices.ContainsFunc(argument.Items, func(item syntax.Item) bool {
				return item.Expr.Find(func(e *Expr) bool { return e.Kind == syntax.Column && e.Text == name }) != nil
			})
		})
	}
	apart, whole := newBinder(b.dataset, b.rules, b.spent), *statement
	whole.Limit = syntax.NoLimit
	for _, item := range apart.selection(&whole, nil).Items {
		if RoleOf(item.Expr) == Plain && apart.typeOf(item.Expr).Type != expr.Date && !isRead(item.Name) {
			names = append(names, item.Name)
		}
	}
	return names
}

// HoldsConcepts reports whether the input that an item of a statistic's aggregate stands for is a concept's ID.
func (a *Aggregate) HoldsConcepts(item syntax.Item) bool {
	return slices.ContainsFunc(a.conceptInputs, func(input *Expr) bool { return Same(input, item.Expr) })
}

// checkStatistic refuses one whose relation is not patients' rows.
func (q *Query) checkStatistic(call *syntax.Statistic) {
	if q.Outer != nil {
		syntax.Refuse(syntax.Unsupported, call.Offset, "%s needs one row for each patient, and not totals across patients: give it the rows that those came from", call.Name)
	}
}
