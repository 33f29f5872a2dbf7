package tree

import (
	"regexp"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// Loading respells a row's code as its category declares it: 9201.0 becomes 9201, and under ignore_case e11 becomes E11. A lookup's text
// stays as it is written, so two files that agree may no longer match. This file refuses a comparison that would miss rows for that reason.

// maxSpellingSteps is the checks' own allowance, so that they leave a job of an earlier sampler all of its steps.
const maxSpellingSteps = 10 * maxSteps

var floatedCode = regexp.MustCompile(`^[^.]*[0-9]\.0$`)

// areFloated reports whether all of some values are texts such as 9201.0, as pandas writes a column of codes with a gap.
func areFloated(values []expr.Value) bool {
	return len(values) > 0 && !slices.ContainsFunc(values, func(v expr.Value) bool { return !floatedCode.MatchString(v.Text()) })
}

// codes are what an expression makes of the declared values of one category.
type codes struct {
	category    string
	ignoresCase bool
	values      func() []string
}

// checkingSpelling runs a check on a binder of its own, and passes its refusal on unless the sampler is an earlier one.
func (b *binder) checkingSpelling(check func(*binder)) {
	checker := *b
	checker.steps = maxSpellingSteps - b.spellingSteps
	syntax.RefuseOnlyIf(func() bool { return b.rules.Mends(expr.Sampler050) }, func() { check(&checker) })
	b.spellingSteps = maxSpellingSteps - checker.steps
}

// checkSpelling checks each test in some conditions that equates a public text with a category.
func (b *binder) checkSpelling(conditions []*Expr) {
	b.checkingSpelling(func(b *binder) {
		for _, condition := range conditions {
			condition.Find(func(test *Expr) bool {
				for side := 0; side < 2 && isOperator(test, "=", "<>", "is distinct from", "in"); side++ {
					for _, other := range test.Args[1:] {
						pair := []*Expr{test.Args[0], other}
						if public := onlyPublicOf(pair[side]); public != nil {
							b.refuseRespelt(pair[1-side], func() *index { return b.indexBy(public, pair[side]) })
						}
					}
				}
				return false
			})
		}
	})
}

// onlyPublicOf returns the Public relation that has all columns of an expression, or nil.
func onlyPublicOf(e *Expr) *Relation {
	first := e.Find(func(part *Expr) bool { return ColumnOf(part) != nil })
	if first == nil {
		return nil
	}
	r := ColumnOf(first).Of
	if r.Op != Public || e.Find(func(part *Expr) bool { return ColumnOf(part) != nil && ColumnOf(part).Of != r }) != nil {
		return nil
	}
	return r
}

// refuseRespelt refuses to look an expression up among public values that have one of its codes only in another spelling.
func (b *binder) refuseRespelt(sought *Expr, among func() *index) {
	for _, source := range b.codesOf(sought) {
		x := among()
		if !x.floated && !source.ignoresCase {
			continue
		}
		values := source.values()
		b.spend(sought.Offset, 2*len(values))
		isListed := func(code string) bool { return x.rows[expr.String(code)] != nil }
		if x.floated && !slices.ContainsFunc(values, isListed) {
			if i := slices.IndexFunc(values, func(code string) bool { return isListed(code + ".0") }); i >= 0 {
				syntax.Refuse(syntax.Unsupported, sought.Offset, "%s declares %s where the lookup has %[2]s.0, so no row would match: "+
					"ask a steward to write the lookup's codes without .0", source.category, values[i])
			}
		}
		for _, code := range values {
			if !source.ignoresCase || isListed(code) {
				continue
			}
			// Two declared values can differ only in case, and loading then keeps them apart.
			if twin, found := x.byLowerCase()[strings.ToLower(code)]; found {
				if b.spend(sought.Offset, len(values)/8); !slices.Contains(values, twin) {
					syntax.Refuse(syntax.Unsupported, sought.Offset, "%s is loaded in any case and stored as %.40q, where the lookup has %.40q, so those rows would not match: "+
						"put both sides in LOWER", source.category, code, twin)
				}
			}
		}
	}
}

// codesOf follows an expression of text back to the stored categories that it is made from.
func (b *binder) codesOf(e *Expr) (sources []codes) {
	if column := ColumnOf(e); column != nil {
		return b.codesOfColumn(column)
	} else if b.typeOf(e).Type != expr.Text {
		return nil
	} else if IsAggregate(e) || isWindow(e) {
		return b.codesOf(subjectOf(e))
	}
	var read []*Column
	e.Find(func(part *Expr) bool {
		if column := ColumnOf(part); column != nil && !slices.Contains(read, column) {
			read = append(read, column)
		}
		return false
	})
	for position, column := range read {
		for _, source := range b.codesOfColumn(column) {
			sources = append(sources, codes{source.category, source.ignoresCase, func() (results []string) {
				node, row := b.compile(layoutOf(read), e)[0], slices.Repeat([]expr.Value{expr.Null}, len(read))
				for _, code := range source.values() {
					b.spend(e.Offset, stepsOf(node))
					row[position] = expr.String(code)
					if result := node.on(row); !result.IsNull() {
						results = append(results, result.Text())
					}
				}
				return results
			}})
		}
	}
	return sources
}

func (b *binder) codesOfColumn(c *Column) (sources []codes) {
	switch b.spend(c.Of.Offset, 1); {
	case c.Role != Plain || c.Variable.Type != expr.Text:
	case c.Of.Op == Table:
		declared := &c.Of.Table.Columns[c.Position-FirstDeclared]
		return []codes{{c.Name, declared.IgnoresCase(c.Of.Table.Unit.IDRules), func() []string { return declared.Values }}}
	case c.Of.Op == Noisy:
		return b.codesOf(c.Of.Aggregate.Select.Items[c.Position].Expr)
	case c.Value != nil:
		return b.codesOf(c.Value)
	default:
		for _, arm := range c.Of.Arms {
			sources = append(sources, b.codesOf(arm[c.Position])...)
		}
	}
	return sources
}
