package syntax

import "slices"

// A dateRange is daterange(first, last, bounds), with both ends included. A NULL end is open.
type dateRange struct{ first, last *Expr }

// ranges respells range @> date, date <@ range and range && range as comparisons.
func (p *parser) ranges(left *Expr, operator token, right *Expr) *Expr {
	at := operator.offset
	if operator.is("<@") {
		left, right = right, left
	}
	inOrder := func(first, last *Expr) *Expr {
		return p.node(Operator, at, "or", p.node(Operator, at, "is null", first), p.node(Operator, at, "is null", last), p.node(Operator, at, "<=", first, last))
	}
	a := p.dateRange(left)
	if operator.is("&&") {
		b := p.dateRange(right)
		return p.node(Operator, at, "and", inOrder(a.first, b.last), inOrder(b.first, a.last), inOrder(a.first, a.last), inOrder(b.first, b.last))
	}
	date := p.node(Cast, right.Offset, "date", right)
	contains := p.node(Operator, at, "and", inOrder(a.first, date), inOrder(date, a.last))
	return p.node(Case, at, "", p.node(Operator, at, "is null", date), p.node(Null, at, ""), contains)
}

func (p *parser) dateRange(call *Expr) dateRange {
	bounds := "[)"
	if len(call.Args) == 3 && call.Args[2].Kind == String {
		bounds = call.Args[2].Text
	} else if len(call.Args) != 2 {
		bounds = ""
	}
	if call.Kind != Call || call.Text != "daterange" || call.Clauses != nil || !slices.Contains([]string{"[]", "[)", "(]", "()"}, bounds) {
		Refuse(Unsupported, call.Offset, "this operator needs a range of dates here, as in daterange(start_date, end_date, '[]') @> day")
	}
	end := func(i int, inwards string) *Expr {
		date := p.node(Cast, call.Args[i].Offset, "date", call.Args[i])
		if bounds[i] == "[]"[i] {
			return date
		}
		return p.node(Operator, date.Offset, inwards, date, p.node(Number, date.Offset, "1"))
	}
	return dateRange{end(0, "+"), end(1, "-")}
}
