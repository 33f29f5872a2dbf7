package syntax

// Tools ask about PostgreSQL's catalog with forms that no job may have: arrays as values, lists of rows, and functions of any name in FROM.

// ParseCatalog is ParseWith for a query that may have those forms. They become:
//
//	ARRAY[a, b]                 a Call of "array"
//	ARRAY(query)                a Nested "array"
//	a[i]                        a Call of "[]"
//	(a).name                    a Call of "." with a and a String
//	a = ANY (b)                 a Call of "any" or "all" with a, b and the operator as a String
//	a::text[]                   a Cast to "_text"
//	string_agg(a, b ORDER BY c) a Call whose Over is OfGroup
func ParseCatalog(sql string, views Views) (*Select, error) { return parse(sql, views, nil, true) }

// arrayValue reads what follows the word ARRAY.
func (p *parser) arrayValue(offset int) *Expr {
	if p.atSubquery() {
		return p.nested(offset, "array")
	}
	e := p.node(Call, offset, "array")
	if p.expect("["); !p.peek().is("]") {
		e.Args = p.list(nil)
	}
	p.expect("]")
	return e
}

// partOf reads the rest of a subscript, or of a field's name.
func (p *parser) partOf(whole *Expr, opening token) *Expr {
	if opening.is(".") {
		return p.node(Call, opening.offset, ".", whole, p.node(String, opening.offset, p.name("the name of a field")))
	}
	e := p.node(Call, opening.offset, "[]", whole, p.expr(lowest))
	p.expect("]")
	return e
}

// amongElements reads the rest of a comparison with ANY or ALL of an array.
func (p *parser) amongElements(left *Expr, operator token, all, negated bool) *Expr {
	e := p.node(Call, operator.offset, "any", left, p.expr(lowest), p.node(String, operator.offset, operator.text))
	if p.expect(")"); all != negated {
		e.Text = "all"
	}
	return p.notIf(negated, e)
}

var trimmedSides = map[string]string{"both": "btrim", "leading": "ltrim", "trailing": "rtrim"}

// trimOfSide reads the rest of TRIM(BOTH 'x' FROM text).
func (p *parser) trimOfSide(call *Expr) {
	if call.Text = trimmedSides[p.take().text]; !p.peek().is("from") {
		call.Args = []*Expr{p.expr(lowest)}
	}
	p.expect("from")
	call.Args = append([]*Expr{p.expr(lowest)}, call.Args...)
}
