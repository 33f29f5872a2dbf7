package syntax

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
)

// Parse reads one query. Its error is an *Error.
func Parse(sql string) (*Select, error) { return ParseWith(sql, nil) }

// ParseWith is Parse for a query that may read views. Each becomes one of its WITH queries.
func ParseWith(sql string, views Views) (*Select, error) { return parse(sql, views, nil, false) }

// ParseOnPath is ParseWith for a query whose own names are first given their datasets by a path, which may be nil.
func ParseOnPath(sql string, views Views, path Path) (*Select, error) {
	return parse(sql, views, path, false)
}

func parse(sql string, views Views, path Path, ofCatalog bool) (statement *Select, err error) {
	p := parser{flat: true, ofCatalog: ofCatalog, expansion: expansion{find: views, path: path, text: sql}}
	defer func() { report(recover(), p.expansion.text, &err) }()
	p.tokens = lex(sql)
	statement = p.wholeQuery()
	statement.Digest, statement.Overlaps = digestOf(p.tokens), p.periodEnds
	statement.Tables, statement.Counted, statement.Flat = p.tables, p.counted, p.flat && len(p.tables) == 1
	statement.ReadsClock, statement.IsNew, statement.CountsHours = p.readsClock, p.isNew || p.readsClock, p.countsHours
	if statement.Statistic = p.statistic; p.statistic != nil {
		p.statistic.checkAlone(statement, p.described)
	}
	p.expansion.addTo(statement)
	return statement, nil
}

// wholeQuery reads a query that ends its text.
func (p *parser) wholeQuery() *Select {
	statement := p.query()
	for p.accept(";") {
	}
	if p.peek().kind != end {
		p.expected("the end of the query; clauses go in the order WHERE, GROUP BY, HAVING, ORDER BY, LIMIT")
	}
	return statement
}

func digestOf(tokens []token) [sha256.Size]byte {
	canonical := make([]byte, 0, 512)
	for _, t := range tokens {
		if !t.is(";") {
			canonical = t.appendCanonical(canonical)
		}
	}
	return sha256.Sum256(canonical)
}

// input is one text that is being parsed: the statement's, or a view's.
type input struct {
	tokens  []token
	next    int    // never past the end token
	dataset string // of the names that give none; empty in the statement itself

	commons []*Common // that a name in FROM can mean here, innermost last
	windows []*Window // of this SELECT, that name another
}

type parser struct {
	input
	depth     int
	parts     int32  // of the expressions so far; see mostParts
	spare     []Expr // allocated in batches
	expansion expansion
	ofCatalog bool // see ParseCatalog
	// statistic is the one that the statement calls, and described is the relation that it takes.
	statistic *Statistic
	described *FromItem

	// See the fields of Select.
	tables                         []*FromItem
	counted                        []*Expr
	periodEnds                     map[*Expr][]*Expr
	flat                           bool
	readsClock, isNew, countsHours bool
}

// is reports whether t is the given keyword or symbol.
func (t token) is(text string) bool { return t.text == text && (t.kind == word || t.kind == symbol) }

func (t token) isName() bool { return t.kind == quotedName || t.kind == word && !reserved[t.text] }

func (p *parser) peek() token { return p.tokens[p.next] }

func (p *parser) second() token { return p.tokens[min(p.next+1, len(p.tokens)-1)] }

func (p *parser) take() token {
	t := p.peek()
	if t.kind != end {
		p.next++
	}
	return t
}

func (p *parser) accept(text string) bool {
	found := p.peek().is(text)
	if found {
		p.next++
	}
	return found
}

func (p *parser) expect(text string) {
	if !p.accept(text) {
		p.expected(strings.ToUpper(text))
	}
}

func (p *parser) expected(what string) { Refuse(BadSyntax, p.peek().offset, "expected %s", what) }

func (p *parser) name(what string) string {
	if !p.peek().isName() {
		p.expected(what)
	}
	return p.take().text
}

// query reads a whole query, from WITH to LIMIT.
func (p *parser) query() *Select {
	outer := len(p.commons)
	if p.accept("with") {
		p.with()
	}
	s := p.combination(p.intersection, "union", "except")
	if t := p.peek(); (s.Limit != NoLimit || s.Skip > 0 || s.OrderBy != nil && t.is("order")) && t.endsQuery() {
		Refuse(BadSyntax, t.offset, "the query in parentheses has its own ORDER BY or LIMIT: write SELECT * FROM (...) t around it")
	}
	if p.accept("order") {
		s.OrderBy = p.orderBy()
	}
	p.limits(s)
	s.With, p.commons = append(s.With, p.commons[outer:]...), p.commons[:outer]
	return s
}

func (t token) endsQuery() bool {
	return t.is("order") || t.is("limit") || t.is("offset") || t.is("fetch")
}

func (p *parser) with() {
	if p.flat = false; p.peek().is("recursive") && p.second().isName() {
		Refuse(Unsupported, p.peek().offset, "WITH RECURSIVE is not supported: use generate_series for a run of numbers or dates, and LAG to compare a patient's rows")
	}
	outer := len(p.commons)
	p.terms(func() {
		offset := p.peek().offset
		common := &Common{Name: p.name("a name for the query"), Columns: p.names()}
		if slices.ContainsFunc(p.commons[outer:], func(other *Common) bool { return other.Name == common.Name }) {
			Refuse(BadSyntax, offset, "WITH has two queries of this name: rename one")
		}
		if p.expect("as"); p.accept("not") || p.peek().is("materialized") {
			p.expect("materialized")
		}
		common.Query = p.subquery()
		p.commons = append(p.commons, common)
	})
}

// names reads a list of columns in parentheses, if one follows.
func (p *parser) names() (names []string) {
	if p.accept("(") {
		p.flat = false
		p.terms(func() { names = append(names, p.name("the name of a column")) })
		p.expect(")")
	}
	return names
}

// subquery reads a query in parentheses.
func (p *parser) subquery() *Select {
	p.flat = false
	p.deepen()
	p.expect("(")
	s := p.query()
	p.expect(")")
	p.depth--
	return s
}

// atSubquery reports whether the next token opens a query. In ((SELECT 1) + 2), only the second parenthesis does.
func (p *parser) atSubquery() bool {
	rest, open := p.tokens[p.next:], 0
	for open <= MaxDepth && rest[open].is("(") {
		open++
	}
	if first := rest[open]; open == 0 || !first.is("select") && !first.is("with") && (!first.is("values") || !rest[open+1].is("(")) {
		return false
	}
	for at, depth := open, open; open > 1 && rest[at].kind != end; at++ {
		if rest[at].is("(") {
			depth++
		} else if rest[at].is(")") {
			depth--
		}
		if next := rest[at+1]; depth < open && !next.is(")") && !next.is("union") && !next.is("intersect") && !next.is("except") && !next.endsQuery() {
			return false
		}
		open = min(open, depth)
	}
	return true
}

// combination reads operands that are joined by set operators of one precedence.
func (p *parser) combination(operand func() *Select, operators ...string) *Select {
	s := operand()
	for slices.ContainsFunc(operators, p.peek().is) {
		t := p.take()
		c := &Combination{Operator: t.text, Offset: t.offset, Left: s, All: !p.accept("distinct") && p.accept("all")}
		c.Right, p.flat = operand(), false
		s = &Select{Combination: c, Limit: NoLimit}
	}
	return s
}

func (p *parser) intersection() *Select { return p.combination(p.operand, "intersect") }

func (p *parser) operand() *Select {
	switch {
	case p.accept("select"):
		return p.selection()
	case p.peek().is("("):
		return p.subquery()
	case !p.accept("values"):
		p.expected("SELECT, as in SELECT COUNT(*) FROM visits; CREATE VIEW and DROP VIEW have no quote or dry run, and no other statement is supported")
	}
	s := &Select{Limit: NoLimit}
	for more := true; more; more = p.accept(",") {
		p.expect("(")
		s.Values = append(s.Values, p.list(nil))
		p.expect(")")
	}
	return s
}

// selection reads what follows the word SELECT, up to ORDER BY.
func (p *parser) selection() *Select {
	s, outerWindows := &Select{Limit: NoLimit, Items: make([]Item, 0, 4)}, p.windows
	p.windows = nil
	if !p.accept("all") && p.accept("distinct") {
		if p.flat, s.Distinct = false, !p.accept("on"); !s.Distinct {
			p.expect("(")
			p.terms(func() { s.DistinctOn = append(s.DistinctOn, p.expr(lowest)) })
			p.expect(")")
		}
	}
	if t := p.peek(); t.is("from") && p.depth > 0 && p.tokens[max(p.next-3, 0)].is("exists") {
		s.Items = append(s.Items, Item{Expr: p.node(Null, t.offset, "")})
	} else if p.atUnnest() { // which means SELECT * FROM unnest(...)
		s.Items, s.From = append(s.Items, Item{Expr: p.node(Star, t.offset, "")}), p.unnest()
	} else {
		p.terms(func() { s.Items = append(s.Items, p.item()) })
	}
	if s.From == nil && p.accept("from") {
		s.From = p.from()
	} else if t := p.peek(); t.kind != end && t.kind != symbol && (t.kind != word || t.isName()) {
		p.expected("a comma or FROM")
	}
	if p.accept("where") {
		s.Where = p.expr(lowest)
	}
	if p.accept("group") {
		p.groupBy(s)
	}
	if p.accept("having") {
		s.Having = p.expr(lowest)
	}
	s.Windows = p.namedWindows()
	p.windows = outerWindows
	return s
}

// terms reads a clause's list.
func (p *parser) terms(read func()) {
	for count := 0; count == 0 || p.accept(","); count++ {
		if count == MaxTerms {
			Refuse(TooLong, p.peek().offset, "a clause has at most %d terms: split the query in two", MaxTerms)
		}
		read()
	}
}

func (p *parser) item() Item {
	item := Item{Expr: p.expr(lowest)}
	item.Name, _ = item.Expr.name()
	if p.accept("as") && p.peek().kind == word {
		item.Name = p.take().text
	} else if p.tokens[p.next-1].is("as") || p.peek().isName() {
		item.Name = p.name("a name for the column, in double quotes if it has spaces")
	}
	return item
}

func (p *parser) orderBy() (terms []Order) {
	p.expect("by")
	p.terms(func() { terms = append(terms, p.order()) })
	return terms
}

func (p *parser) order() Order {
	order := Order{Expr: p.expr(lowest)}
	order.Descending = !p.accept("asc") && p.accept("desc")
	order.NullsFirst = order.Descending
	if p.accept("nulls") {
		if order.NullsFirst = p.accept("first"); !order.NullsFirst {
			p.expect("last")
		}
	}
	return order
}

// limits reads LIMIT or FETCH FIRST, and OFFSET, in either order.
func (p *parser) limits(s *Select) {
	for limited, skipped := false, false; ; {
		switch {
		case !limited && p.accept("limit"):
			if limited = true; !p.accept("all") && !p.accept("null") {
				s.Limit = p.rowCount()
			}
		case !limited && p.accept("fetch"):
			if !p.accept("next") {
				p.expect("first")
			}
			if limited, s.Limit = true, 1; p.peek().kind == number {
				s.Limit = p.rowCount()
			}
			if !p.accept("row") {
				p.expect("rows")
			}
			p.expect("only")
		case !skipped && p.accept("offset"):
			skipped, s.Skip = true, p.rowCount()
			if !p.accept("row") {
				p.accept("rows")
			}
		default:
			return
		}
	}
}

func (p *parser) rowCount() int {
	count, err := strconv.Atoi(p.peek().text)
	if p.peek().kind != number || err != nil {
		p.expected("a whole number of rows")
	}
	p.take()
	return min(count, NoLimit-1)
}
