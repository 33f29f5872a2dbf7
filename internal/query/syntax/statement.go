package syntax

import (
	"crypto/sha256"
	"strconv"
	"strings"
)

// Parse reads one SELECT statement. Its error is an *Error.
func Parse(sql string) (statement *Select, err error) {
	defer Catch(sql, &err)
	p := parser{tokens: lex(sql)}
	statement = p.statement()
	statement.SQL = sql
	canonical := make([]byte, 0, 512)
	for _, t := range p.tokens {
		if !t.is(";") {
			canonical = t.appendCanonical(canonical)
		}
	}
	statement.Digest = sha256.Sum256(canonical)
	return statement, nil
}

type parser struct {
	tokens []token
	next   int // never past the end token
	depth  int
	spare  []Expr // allocated in batches
}

// is reports whether t is the given keyword or symbol.
func (t token) is(text string) bool { return t.text == text && (t.kind == word || t.kind == symbol) }

func (t token) isName() bool { return t.kind == quotedName || t.kind == word && !reserved(t.text) }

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

func (p *parser) expected(what string) {
	switch t := p.peek(); {
	case t.is("select") || t.is("with") || t.is("lateral"):
		Refuse(Subquery, t.offset, "subqueries and WITH are not supported: write one SELECT on the dataset, with FILTER (WHERE ...) on an aggregate that needs its own rows, or run two queries")
	case t.is("union") || t.is("intersect") || t.is("except"):
		Refuse(Unsupported, t.offset, "%s is not supported: run the queries one by one, or merge them with GROUP BY or FILTER (WHERE ...)", strings.ToUpper(t.text))
	default:
		Refuse(BadSyntax, t.offset, "expected %s", what)
	}
}

func (p *parser) name(what string) string {
	if !p.peek().isName() {
		p.expected(what)
	}
	return p.take().text
}

func (p *parser) statement() *Select {
	if !p.accept("select") {
		p.expected("SELECT, as in SELECT COUNT(*) FROM visits; no other statement is supported")
	}
	if p.peek().is("distinct") {
		Refuse(RawRows, p.peek().offset, "SELECT DISTINCT would show which values occur: use GROUP BY with COUNT(*), which lists every declared value")
	}
	p.accept("all")
	s := &Select{Limit: NoLimit, Items: make([]Item, 0, 4)}
	p.terms(func() { s.Items = append(s.Items, p.item()) })
	if !p.accept("from") {
		p.expected("a comma or FROM")
	}
	p.table(s)
	if p.accept("where") {
		s.Where = p.expr(lowest)
	}
	if p.accept("group") {
		p.expect("by")
		p.terms(func() { s.GroupBy = append(s.GroupBy, p.key()) })
	}
	if p.accept("having") {
		s.Having = p.expr(lowest)
	}
	if p.accept("order") {
		p.expect("by")
		p.terms(func() { s.OrderBy = append(s.OrderBy, p.order()) })
	}
	p.limits(s)
	for p.accept(";") {
	}
	if p.peek().kind != end {
		p.expected("the end of the query; clauses go in the order WHERE, GROUP BY, HAVING, ORDER BY, LIMIT")
	}
	return s
}

// key reads one term of GROUP BY.
func (p *parser) key() *Expr {
	if t := p.peek(); t.is("grouping") && p.second().is("sets") || (t.is("rollup") || t.is("cube")) && p.second().is("(") {
		Refuse(Unsupported, t.offset, "ROLLUP, CUBE and GROUPING SETS are not supported: run one query for each level. "+
			"A patient can be in several groups, and a level's distinct patients, means and percentiles do not follow from those of a finer one")
	}
	return p.expr(lowest)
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

func (p *parser) table(s *Select) {
	p.accept("(") // so that a subquery is refused as one
	s.TableOffset = p.peek().offset
	s.Table = p.name("the name of a dataset")
	if p.tokens[p.next-2].is("(") {
		Refuse(BadSyntax, s.TableOffset, "name the dataset without parentheses")
	}
	if s.Alias = s.Table; p.accept("as") || p.peek().isName() {
		s.Alias = p.name("an alias for the dataset")
	}
	switch t := p.peek(); t.text {
	case ",", "join", "inner", "left", "right", "full", "cross", "natural":
		Refuse(Join, t.offset, "joins are not supported: query one dataset, and ask its steward to add the columns that you need when it is loaded")
	}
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
