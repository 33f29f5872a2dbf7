package expr

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// Ration has no type for the interval between two dates. It takes only the parts of one, with EXTRACT.

// isPeriod reports whether e is AGE of two dates, or a difference of timestamps.
func isPeriod(e *syntax.Expr) bool {
	return isForm(e, syntax.Call, "age") || isForm(e, syntax.Operator, "-") && !IsTimestamp(e) && slices.ContainsFunc(e.Args, IsTimestamp)
}

// IsPartOfPeriod reports whether e takes a part of such an interval, which has no value by itself.
func IsPartOfPeriod(e *syntax.Expr) bool {
	return (e.Text == "extract" || e.Text == "date_part") && len(e.Args) == 2 && isPeriod(e.Args[1])
}

// partOfPeriod binds such as EXTRACT(year FROM AGE(later, earlier)).
func (b Binder) partOfPeriod(e *syntax.Expr) *Node {
	dates, isAge := b.all(e.Args[1].Args), e.Args[1].Kind == syntax.Call
	if len(dates) != 2 {
		refuseAge(e.Offset)
	}
	by := func(operator string, n *Node, constant int64) *Node {
		return arithmetic(operator, n, integer(constant, e.Offset))
	}
	difference := func(of func(date *Node) *Node) *Node {
		return arithmetic("-", of(Coerce(dates[0], Date)), of(Coerce(dates[1], Date)))
	}
	asItIs := func(date *Node) *Node { return date }
	var part *Node
	switch field := strings.TrimSuffix(strings.ToLower(e.Args[0].Text), "s"); {
	case isAge && field == "year": // with both dates as numbers such as 20261201, that is their difference in ten thousands
		part = by("/", difference(func(date *Node) *Node { return apply(dateDigits, Integer, date) }), 10_000)
	case isAge && field == "month": // likewise, with a count of months before the two digits of the day
		part = by("%", by("/", difference(func(date *Node) *Node {
			return arithmetic("-", apply(dateDigits, Integer, date), by("*", apply(fields["year"], Integer, date), 10_000-12*100))
		}), 100), 12)
	case !isAge && field == "day":
		part = difference(asItIs)
	case !isAge && field == "epoch":
		part = by("*", convert(difference(asItIs), Bigint), 24*60*60)
	default:
		refuseAge(e.Offset)
	}
	if e.Text == "extract" {
		return convert(part, Numeric)
	}
	return convert(part, Float)
}

func refuseAge(offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "only the year and the month can be taken from AGE, and the day or the epoch from a difference of timestamps: "+
		"write EXTRACT(year FROM AGE(day, birth_date)), or subtract the dates")
}
