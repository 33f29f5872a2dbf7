package bounding

import "ration/internal/cohort"

// distance returns the values that one column less another can have, where a condition is true.
// For b BETWEEN a AND a + 30 they are 0 to 30.
func (a *Analysis) distance(condition *cohort.Expr, to, from int, row []Domain) Domain {
	allowed := anyNumber
	switch {
	case condition == nil:
	case condition.Kind == cohort.And:
		for _, term := range condition.Args {
			allowed = allowed.Within(a.distance(term, to, from, row))
		}
	case condition.Kind == cohort.Less || condition.Kind == cohort.AtMost:
		// The condition is factors·(to, from) + rest ≤ 0. It is true only where neither column is NULL.
		factors, rest := a.linear(cohort.Apply(cohort.Subtract, condition.Args...), to, from, row)
		least, _ := rest.Ends()
		if condition.Kind == cohort.Less {
			least++
		}
		switch factors {
		case [2]int{1, -1}:
			allowed = Between(-beyond, -least)
		case [2]int{-1, 1}:
			allowed = Between(least, beyond)
		}
	}
	return allowed
}

// linear splits a sum into multiples of two columns, and the domain of all its other terms.
func (a *Analysis) linear(e *cohort.Expr, first, second int, row []Domain) (factors [2]int, rest Domain) {
	switch {
	case e.Kind == cohort.Field && e.Value == int64(first):
		return [2]int{1, 0}, Between(0, 0)
	case e.Kind == cohort.Field && e.Value == int64(second):
		return [2]int{0, 1}, Between(0, 0)
	case e.Kind != cohort.Add && e.Kind != cohort.Subtract:
		return factors, a.Of(e, row)
	}
	factors, rest = a.linear(e.Args[0], first, second, row)
	others, more := a.linear(e.Args[1], first, second, row)
	if e.Kind == cohort.Subtract {
		others, more = [2]int{-others[0], -others[1]}, more.negated()
	}
	return [2]int{factors[0] + others[0], factors[1] + others[1]}, rest.plus(more)
}
