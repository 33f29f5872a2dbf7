package syntax

import (
	"cmp"
	"strings"
)

// PostgreSQL's precedences, loosest first.
const (
	none = iota
	lowest
	conjunction
	negation
	test
	comparison
	membership
	concatenation
	addition
	multiplication
	exponentiation
	sign
	conversion
)

// precedence returns how tightly the next token binds as an infix or postfix operator.
func (p *parser) precedence() int {
	t := p.peek()
	if t.is("not") {
		if t = p.second(); !t.is("between") && !t.is("in") && !t.is("like") && !t.is("ilike") && !t.is("similar") {
			return none
		}
	}
	if t.kind != word && t.kind != symbol {
		return none
	}
	switch t.text {
	case "operator":
		if p.second().is("(") {
			Refuse(Unsupported, t.offset, "OPERATOR() binds less tightly than arithmetic, and more than a comparison: write the bare operator, with parentheses")
		}
	case "or":
		return lowest
	case "and":
		return conjunction
	case "is", "isnull", "notnull":
		return test
	case "=", "<>", "<", "<=", ">", ">=":
		return comparison
	case "between", "in", "like", "ilike", "similar":
		return membership
	case "||", "~", "~*", "!~", "!~*", "@>", "<@", "&&":
		return concatenation
	case "+", "-":
		return addition
	case "*", "/", "%":
		return multiplication
	case "^":
		return exponentiation
	case "::":
		return conversion
	case "[", ".":
		if p.ofCatalog {
			return conversion
		}
	case "&", "|":
		if p.ofCatalog {
			return concatenation
		}
	}
	return none
}

func (p *parser) node(kind Kind, offset int, text string, args ...*Expr) *Expr {
	if len(p.spare) == 0 {
		p.spare = make([]Expr, (len(p.tokens)-p.next)/2+2)
	}
	e := &p.spare[0]
	p.spare = p.spare[1:]
	*e = Expr{Kind: kind, Offset: offset, Text: text, Args: args}
	return e
}

func (p *parser) deepen() {
	if p.depth++; p.depth > MaxDepth {
		Refuse(TooDeep, p.peek().offset, "expressions nest more than %d deep: flatten them, or use IN or CASE", MaxDepth)
	}
}

// expr reads an expression whose operators bind at least as tightly as least.
func (p *parser) expr(least int) *Expr {
	outer, before := p.depth, p.parts
	p.deepen()
	left := p.prefix()
	p.count(left, before)
	for level := p.precedence(); level >= least; level = p.precedence() {
		left = p.infix(left, level)
		p.count(left, before)
		if level == comparison && p.precedence() == comparison {
			Refuse(BadSyntax, p.peek().offset, "comparisons do not chain: use AND or BETWEEN")
		}
		if p.precedence() >= least {
			p.deepen()
		}
	}
	p.depth = outer
	return left
}

// list appends expressions that are separated by commas.
func (p *parser) list(exprs []*Expr) []*Expr {
	for more := true; more; more = p.accept(",") {
		exprs = append(exprs, p.expr(lowest))
	}
	return exprs
}

func (p *parser) notIf(negated bool, e *Expr) *Expr {
	if negated {
		return p.node(Operator, e.Offset, "not", e)
	}
	return e
}

func (p *parser) infix(left *Expr, level int) *Expr {
	negated := p.accept("not")
	t := p.take()
	switch level {
	case conversion:
		if !t.is("::") {
			return p.partOf(left, t)
		}
		return p.castTo(left)
	case test:
		return p.test(left, t)
	case membership:
		if (t.is("like") || t.is("ilike")) && p.atQuantifier() {
			return p.quantified(left, t, negated)
		}
		return p.notIf(negated, p.membership(left, t))
	}
	if t.is("@>") || t.is("<@") || t.is("&&") {
		return p.ranges(left, t, p.expr(level+1))
	}
	if level == concatenation && t.text != "||" {
		return p.notIf(t.text[0] == '!', p.node(Operator, t.offset, strings.TrimPrefix(t.text, "!"), left, p.expr(level+1)))
	}
	if level == comparison && p.atQuantifier() {
		return p.quantified(left, t, false)
	}
	e := p.binary(t.offset, t.text, left, p.expr(level+1))
	for level <= conjunction && p.accept(t.text) {
		e.Args = append(e.Args, p.expr(level+1))
	}
	return e
}

func (p *parser) test(left *Expr, t token) *Expr {
	negated := t.is("notnull") || t.is("is") && p.accept("not")
	switch {
	case !t.is("is") || p.accept("null") || p.accept("unknown"):
		return p.notIf(negated, p.node(Operator, t.offset, "is null", left))
	case p.peek().is("true") || p.peek().is("false"):
		return p.notIf(!negated, p.node(Operator, t.offset, "is distinct from", left, p.prefix()))
	case !p.accept("distinct"):
		p.expected("NULL, TRUE, FALSE or DISTINCT FROM after IS; compare other values with =")
	}
	p.expect("from")
	return p.notIf(negated, p.node(Operator, t.offset, "is distinct from", left, p.expr(test+1)))
}

func (p *parser) membership(left *Expr, t token) *Expr {
	e := p.node(Operator, t.offset, t.text, left)
	switch t.text {
	case "in":
		if p.atSubquery() {
			return p.nested(t.offset, "=", left)
		}
		p.expect("(")
		e.Args = p.list(e.Args)
		p.expect(")")
	case "between":
		low := p.expr(membership + 1)
		p.expect("and")
		e.Text, e.Args = "and", []*Expr{p.binary(t.offset, ">=", left, low), p.binary(t.offset, "<=", left, p.expr(membership+1))}
	case "similar":
		return p.similar(left, t.offset)
	default:
		if e.Args = append(e.Args, p.expr(membership+1)); p.peek().is("escape") {
			p.isNew = true
			e.Args[1] = p.node(Call, p.take().offset, "like_escape", e.Args[1], p.expr(membership+1))
		}
	}
	return e
}

func (p *parser) prefix() *Expr {
	if now := p.clock(); now != nil {
		return now
	}
	t := p.peek()
	switch {
	case t.kind == number:
		return p.node(Number, t.offset, p.take().text)
	case t.kind == text:
		return p.node(String, t.offset, p.take().text)
	case t.is("exists") && p.second().is("("):
		return p.nested(p.take().offset, "exists")
	case t.is("(") && p.atSubquery():
		return p.nested(t.offset, "")
	case p.atTypedLiteral():
		return p.typedLiteral()
	case p.ofCatalog && p.accept("array"):
		return p.arrayValue(t.offset)
	case p.second().is("(") && (t.isName() || t.is("left") || t.is("right")):
		return p.callOfTime(p.call())
	case t.isName():
		return p.column()
	case t.is("(") && p.second().is("array_agg") && !p.ofCatalog:
		return p.firstOfGroup()
	case p.accept("("):
		e := p.expr(lowest)
		if p.accept(",") {
			e, p.flat = p.node(Operator, t.offset, "row", p.list([]*Expr{e})...), false
		}
		if p.expect(")"); p.peek().is("overlaps") && p.second().is("(") {
			return p.overlaps(e)
		}
		return e
	case p.accept("not"):
		return p.node(Operator, t.offset, "not", p.expr(negation))
	case p.accept("-") || p.accept("+"):
		return p.node(Operator, t.offset, t.text, p.node(Number, t.offset, "0"), p.expr(sign))
	case p.accept("true") || p.accept("false"):
		return p.node(Boolean, t.offset, t.text)
	case p.accept("null"):
		return p.node(Null, t.offset, "")
	case p.accept("case"):
		return p.cases(t.offset)
	case p.accept("cast"):
		p.expect("(")
		e := p.expr(lowest)
		p.expect("as")
		e = p.castTo(e)
		p.expect(")")
		return e
	case p.accept("*"):
		p.flat = false
		return p.node(Star, t.offset, "")
	case t.is("any") || t.is("all") || t.is("some") || t.is("array"):
		Refuse(Unsupported, t.offset, "an array can stand only in ANY, ALL or unnest, as in code LIKE ANY (ARRAY['J1%%', 'J2%%']): elsewhere, write a term for each value")
	}
	p.expected("a value, a column or a function; a column that is named like a keyword needs double quotes")
	return nil
}

// nested reads a subquery that stands in an expression.
func (p *parser) nested(offset int, test string, args ...*Expr) *Expr {
	first, e := p.next, p.node(Nested, offset, test, args...)
	before := p.parts
	e.Clauses = &Clauses{Query: p.subquery()}
	e.size = sizeOf(e) + p.parts - before
	e.Query.Digest = digestOf(p.tokens[first:p.next])
	return e
}

func (p *parser) atQuantifier() bool {
	t := p.peek()
	return t.kind == word && (t.text == "any" || t.text == "some" || t.text == "all")
}

var opposites = map[string]string{"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}

// quantified reads the rest of a comparison with ANY or ALL of a subquery or an array.
func (p *parser) quantified(left *Expr, operator token, negated bool) *Expr {
	all := p.take().is("all")
	if opposite := opposites[operator.text]; opposite != "" && p.atSubquery() {
		if all {
			operator.text = opposite
		}
		return p.notIf(all, p.nested(operator.offset, operator.text, left))
	}
	if p.expect("("); p.ofCatalog {
		return p.amongElements(left, operator, all, negated)
	}
	e := p.node(Operator, operator.offset, "or")
	if all {
		e.Text = "and"
	}
	for _, element := range p.array() {
		e.Args = append(e.Args, p.notIf(negated, p.node(Operator, operator.offset, operator.text, left, element)))
	}
	p.expect(")")
	return e
}

// column reads such as age, v.age, health.visits.age or v.*.
func (p *parser) column() *Expr {
	t := p.take()
	e := p.node(Column, t.offset, t.text)
	for parts := 1; parts < 4 && e.Kind == Column && p.accept("."); parts++ {
		if p.peek().is("*") {
			e.Kind, p.flat = Star, false
		} else if p.peek().kind != word && p.peek().kind != quotedName {
			p.expected("the name of a column")
		}
		e.Table, e.Text, p.isNew = e.Text, p.take().text, p.isNew || parts == 3
	}
	return e
}

func (p *parser) atTypedLiteral() bool {
	t, next := p.peek(), p.second()
	return t.kind == word && (next.kind == text && (t.text == "date" || t.text == "timestamp" || t.text == "timestamptz" || t.text == "interval") ||
		t.text == "timestamp" && (next.is("with") || next.is("without")))
}

// typedLiteral reads such as DATE '2026-12-01' and INTERVAL '3' MONTH.
func (p *parser) typedLiteral() *Expr {
	p.isNew = p.isNew || p.peek().is("timestamptz") || p.second().kind != text
	kind, name := p.peek(), p.typeName()
	if p.peek().kind != text {
		p.expected("a time in quotes")
	}
	literal := p.take()
	cast := p.node(Cast, kind.offset, name, p.node(String, literal.offset, literal.text))
	if kind.is("interval") && (p.peek().is("day") || p.peek().is("month") || p.peek().is("year")) {
		unit := p.take()
		if len(strings.Fields(literal.text)) > 1 { // then the unit is also a modifier, which drops the smaller ones
			cast.Args = append(cast.Args, p.node(String, unit.offset, unit.text))
		}
		cast.Args[0].Text += " " + unit.text
	}
	return p.castOfTime(cast)
}

// typeNames gives PostgreSQL's own name for each type that has several.
var typeNames = map[string]string{
	"int": "int4", "integer": "int4", "smallint": "int2", "bigint": "int8", "decimal": "numeric",
	"float": "float8", "double": "float8", "real": "float4", "boolean": "bool",
}

// typeName reads the name of a type, which may have several words.
func (p *parser) typeName() string {
	name := p.name("a type, such as integer, numeric, text or date")
	if name == "double" {
		p.expect("precision")
	} else if name == "character" && p.accept("varying") {
		name = "varchar"
	}
	return p.withZone(cmp.Or(typeNames[name], name))
}

// withZone reads any WITH TIME ZONE or WITHOUT TIME ZONE after the name of a type.
func (p *parser) withZone(name string) string {
	if name == "timestamp" && p.second().is("time") && (p.peek().is("with") || p.peek().is("without")) {
		if p.take().is("with") {
			name, p.isNew = "timestamptz", true
		}
		p.expect("time")
		p.expect("zone")
	}
	return name
}

func (p *parser) castTo(value *Expr) *Expr {
	e := p.node(Cast, p.peek().offset, "", value)
	if e.Text = p.typeName(); p.accept("(") {
		e.Args = p.list(e.Args)
		p.expect(")")
		e.Text = p.withZone(e.Text)
	}
	if p.ofCatalog && p.second().is("]") && p.accept("[") {
		p.take()
		e.Text = "_" + e.Text
	}
	if e.Text == "interval" {
		return p.interval(e)
	}
	return p.castOfTime(e)
}

func (p *parser) cases(offset int) *Expr {
	var subject *Expr
	if !p.peek().is("when") {
		subject = p.expr(lowest)
	}
	e := p.node(Case, offset, "")
	p.expect("when")
	for more := true; more; more = p.accept("when") {
		condition := p.expr(lowest)
		if subject != nil {
			condition = p.node(Operator, condition.Offset, "=", subject, condition)
		}
		p.expect("then")
		e.Args = append(e.Args, condition, p.expr(lowest))
	}
	if p.accept("else") {
		e.Args = append(e.Args, p.expr(lowest))
	} else {
		e.Args = append(e.Args, p.node(Null, offset, ""))
	}
	p.expect("end")
	return e
}

func (p *parser) call() *Expr {
	t := p.take()
	p.expect("(")
	e := p.node(Call, t.offset, t.text)
	p.isNew = p.isNew || t.text == "like_escape"
	var clauses Clauses
	switch {
	case t.is("extract"):
		field := p.take()
		p.expect("from")
		e.Args = []*Expr{p.node(String, field.offset, field.text), p.expr(lowest)}
	case t.is("make_interval"):
		return p.makeInterval()
	case t.is("position"):
		sought := p.expr(membership + 1)
		p.expect("in")
		e.Args = []*Expr{p.expr(lowest), sought}
	case p.ofCatalog && t.is("trim") && p.peek().kind == word && trimmedSides[p.peek().text] != "":
		p.trimOfSide(e)
	case !p.ofCatalog && (t.is("array_agg") || t.is("string_agg")):
		refuseList(t.offset)
	case t.is("corr") || t.is("covar_samp") || t.is("covar_pop") || t.kind == word && strings.HasPrefix(t.text, "regr_"):
		Refuse(Unsupported, t.offset, "%s is not among the aggregates: for a slope with its interval, write "+
			"SELECT * FROM linear_regression(cohort, outcome => y, covariates => (x)), where the cohort has one row for each patient", t.text)
	case p.accept("*"):
		clauses.Star = true
	case !p.peek().is(")"):
		clauses.Distinct = !p.accept("all") && p.accept("distinct")
		if e.Args = p.list(nil); clauses.Distinct && t.is("count") {
			p.counted = append(p.counted, e.Args[0])
		}
		if t.is("substring") && len(e.Args) == 1 {
			p.substring(e)
		}
		if p.ofCatalog && p.accept("order") {
			clauses.Over = &Window{Order: p.orderBy(), OfGroup: true}
		}
	}
	if !p.accept(")") {
		p.expected("a comma or )")
	}
	if p.accept("within") {
		for _, keyword := range []string{"group", "(", "order", "by"} {
			p.expect(keyword)
		}
		clauses.Within = new(p.order())
		p.expect(")")
	}
	if p.accept("filter") {
		p.expect("(")
		p.expect("where")
		clauses.Filter = p.expr(lowest)
		p.expect(")")
	}
	if p.accept("over") {
		clauses.Over, p.flat = p.window(), false
	}
	if clauses != (Clauses{}) {
		e.Clauses = new(clauses)
	}
	return e
}

// substring reads the rest of SUBSTRING(text FROM start FOR length).
func (p *parser) substring(call *Expr) {
	start := p.node(Number, call.Offset, "1")
	if p.accept("from") {
		start = p.expr(lowest)
	}
	if call.Args = append(call.Args, start); p.accept("for") {
		call.Args = append(call.Args, p.expr(lowest))
	}
}
