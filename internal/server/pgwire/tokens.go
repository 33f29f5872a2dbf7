package pgwire

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/pgcatalog"
)

// tokens is a statement, or a part of one. A parameter's value is always one token of text, so it can never be read as SQL.
type tokens []syntax.Token

// tokenBytes is the size of a syntax.Token without its text.
const tokenBytes = 24

func word(text string) syntax.Token {
	return syntax.Token{Kind: syntax.WordToken, Spaced: true, Text: text}
}

func literal(text string) syntax.Token {
	return syntax.Token{Kind: syntax.TextToken, Spaced: true, Text: text}
}

func symbol(text string) syntax.Token { return syntax.Token{Text: text} }

// at returns an empty symbol for a place outside t.
func (t tokens) at(i int) syntax.Token {
	if i < 0 || i >= len(t) {
		return syntax.Token{}
	}
	return t[i]
}

// cut returns what follows some keywords or symbols, or else all of t and false.
func (t tokens) cut(prefix ...string) (tokens, bool) {
	for i, text := range prefix {
		if !t.at(i).Is(text) {
			return t, false
		}
	}
	return t[len(prefix):], true
}

// afterCasts skips such as ::integer and ::text[].
func (t tokens) afterCasts() tokens {
	for t.at(0).Is("::") && t.at(1).Kind == syntax.WordToken {
		t, _ = t[2:].cut("[", "]")
	}
	return t
}

func (t tokens) String() string {
	var sql strings.Builder
	for i, token := range t {
		if token.Spaced && i > 0 {
			sql.WriteByte(' ')
		}
		sql.WriteString(token.String())
	}
	return sql.String()
}

// offsets returns where each token starts in String.
func (t tokens) offsets() []int {
	offsets, next := make([]int, len(t)), 0
	for i, token := range t {
		if token.Spaced && i > 0 {
			next++
		}
		offsets[i], next = next, next+len(token.String())
	}
	return offsets
}

// byIndex returns a map by tokens' offsets as one by their indexes.
func (t tokens) byIndex(byOffset map[int]string) map[int]string {
	byIndex := map[int]string{}
	for i, offset := range t.offsets() {
		if value, ok := byOffset[offset]; ok {
			byIndex[i] = value
		}
	}
	return byIndex
}

func (t tokens) bytes() (size int) {
	for _, token := range t {
		size += tokenBytes + len(token.Text)
	}
	return size
}

func isName(token syntax.Token) bool {
	return token.Kind == syntax.WordToken || token.Kind == syntax.QuotedNameToken
}

// split returns the statements of a text, without the empty ones.
func split(sql string) (statements []tokens, err error) {
	all, err := syntax.Tokens(sql)
	for len(all) > 0 {
		end := slices.IndexFunc(all, func(token syntax.Token) bool { return token.Is(";") })
		if end < 0 {
			return append(statements, all), nil
		}
		if end > 0 {
			statements = append(statements, all[:end])
		}
		all = all[end+1:]
	}
	return statements, err
}

// withoutDecoration drops what means nothing here: the catalog's schema before a name, OPERATOR() around an operator, and COLLATE "C".
func withoutDecoration(sql tokens) tokens {
	plain, space := make(tokens, 0, len(sql)), syntax.Token{Spaced: true}
	for len(sql) > 0 {
		operator, isOperator := sql.cut("operator", "(")
		operator, _ = operator.cut(pgcatalog.CatalogSchema, ".")
		collation, isCollation := sql.cut("collate")
		collation, _ = collation.cut(pgcatalog.CatalogSchema, ".")
		switch name := sql.at(2); {
		case isOperator && operator.at(0).Kind == syntax.SymbolToken && operator.at(1).Is(")") && !regroups(operator[0], plain, operator[2:]):
			plain, sql = append(plain, space, operator[0], space), operator[2:]
		case isCollation && isName(collation.at(0)) && slices.Contains([]string{"default", "C", "POSIX"}, collation[0].Text):
			plain, sql = append(plain, space), collation[1:]
		case isName(sql[0]) && sql.at(1).Is(".") && isName(name) &&
			(sql[0].Text == pgcatalog.CatalogSchema || sql[0].Text == pgcatalog.InformationSchema && sql.at(3).Is("(")):
			name.Spaced = true
			plain, sql = append(plain, name), sql[3:]
		default:
			plain, sql = append(plain, sql[0]), sql[1:]
		}
	}
	return plain
}

// forPlanner respells what drivers write and the planner does not read: decoration, a cast count of rows or end of a frame, and arrays.
func forPlanner(sql tokens) tokens {
	plain := make(tokens, 0, len(sql))
	for sql = withoutDecoration(sql); len(sql) > 0; {
		first, previous := sql[0], plain.at(len(plain)-1)
		if count, ok := rowCount(previous, first, sql[1:]); ok {
			plain, sql = append(plain, count), sql[1:].afterCasts()
		} else if first.Kind == syntax.TextToken && isFrameInterval(sql[1:]) {
			plain, sql = append(plain, word("interval"), first), sql[3:]
		} else if list, rest, isEmpty := membership(sql); isEmpty {
			plain, sql = testEmpty(plain, list), rest
		} else if list != nil {
			plain, sql = append(plain, list...), rest
		} else {
			plain, sql = append(plain, first), sql[1:]
		}
	}
	return plain
}

// countsRows reports whether a value is a number of rows, by what stands around it.
func countsRows(before syntax.Token, after tokens) bool {
	return slices.ContainsFunc([]string{"limit", "offset", "first", "next"}, before.Is) || endsFrame(after.at(0)) ||
		after.at(0).Is("::") && slices.ContainsFunc([]string{"int4", "int8", "numeric", "float8"}, after.at(1).Is) && countsRows(before, after[2:])
}

func endsFrame(word syntax.Token) bool { return word.Is("preceding") || word.Is("following") }

// isFrameInterval reports whether a value is cast to an interval that bounds a window's frame, by what follows it.
func isFrameInterval(after tokens) bool {
	return after.at(0).Is("::") && after.at(1).Is("interval") && endsFrame(after.at(2))
}

func rowCount(clause, count syntax.Token, after tokens) (syntax.Token, bool) {
	switch {
	case count.Kind != syntax.TextToken && !clause.Is("limit") && !clause.Is("offset") || clause.Is("interval") || !countsRows(clause, after):
		return count, false
	case count.Is("null") && clause.Is("limit"):
		return count, true
	case count.Is("null"):
		count.Text = "0"
	case count.Kind != syntax.TextToken:
		return count, false
	}
	return syntax.Token{Kind: syntax.NumberToken, Spaced: true, Text: count.Text}, count.Text != "" && strings.Trim(count.Text, "0123456789") == ""
}

// cutArray reads ARRAY[...] or an array's literal, and returns its elements and what follows it.
func cutArray(sql tokens) (elements []tokens, rest tokens, ok bool) {
	inside, ok := sql.cut("array", "[")
	if !ok {
		literals, ok := syntax.ArrayElements(sql.at(0))
		return slices.Collect(slices.Chunk(tokens(literals), 1)), sql[min(1, len(sql)):], ok
	}
	for i, start, depth := 0, 0, 0; i < len(inside) && !inside[i].Is("["); i++ {
		switch token := inside[i]; {
		case token.Is("("):
			depth++
		case token.Is(")"):
			depth--
		case token.Is(",") && depth == 0:
			elements, start = append(elements, inside[start:i]), i+1
		case token.Is("]") && i == 0:
			return nil, inside[1:], true
		case token.Is("]"):
			return append(elements, inside[start:i]), inside[i+1:], true
		}
	}
	return nil, nil, false
}

// membership turns "= ANY (array)" into "IN (list)", and "<> ALL (array)" into "NOT IN (list)".
// It returns nil if sql starts with neither. An empty list is written as NULL.
func membership(sql tokens) (test, rest tokens, isEmpty bool) {
	rest, isAny := sql.cut("=", "any", "(")
	if !isAny {
		var isAll bool
		if rest, isAll = sql.cut("<>", "all", "("); !isAll {
			return nil, nil, false
		}
		test = tokens{word("not")}
	}
	elements, rest, ok := cutArray(rest)
	if !ok {
		return nil, nil, false
	}
	const mostCasts = 3 // the parameter's type, the driver's and the analyst's
	var casts, list tokens
	for range mostCasts {
		if rest.at(0).Is("::") && rest.at(2).Is("[") && rest.at(3).Is("]") && len(rest[1].Text) <= maxNameBytes {
			casts, rest = append(casts, rest[:2]...), rest[4:]
		}
	}
	for i, element := range elements {
		if i > 0 {
			list = append(list, symbol(","))
		}
		if len(element) > 1 && casts != nil {
			element = slices.Concat(tokens{symbol("(")}, element, tokens{symbol(")")})
		}
		list = append(append(list, element...), casts...)
	}
	rest, closed := rest.cut(")")
	if !closed {
		return nil, nil, false
	}
	if len(list) == 0 {
		return append(test, word("in"), symbol("("), word("null"), symbol(")")), rest, true
	}
	return slices.Concat(test, tokens{word("in"), symbol("(")}, list, tokens{symbol(")")}), rest, false
}

// testEmpty appends a test against an empty array, given as IN (NULL) or NOT IN (NULL), since IN takes no empty list.
// That is always NULL, which IS NULL makes true and IS NOT NULL false. Of all that can stand before
// a comparison, only IS DISTINCT FROM binds as tightly as those, so only there does the test need parentheses.
func testEmpty(before, test tokens) tokens {
	if test = append(test, word("is")); !test[0].Is("not") {
		test = append(test, word("not"))
	}
	test = append(test, word("null"))
	if start, ok := afterDistinctFrom(before); ok {
		before, test = slices.Insert(before, start, symbol("(")), append(test, symbol(")"))
	}
	return append(append(before, test...), syntax.Token{Spaced: true})
}

// afterDistinctFrom returns where the last operand of some SQL starts, if that follows IS DISTINCT FROM.
func afterDistinctFrom(sql tokens) (start int, ok bool) {
	depth, ands := 0, 0
	for i := len(sql) - 1; i >= 0 && depth >= 0 && ands < 2; i-- {
		switch token := sql[i]; {
		case sql.at(i - 1).Is("."): // a column's name
		case token.Is(")") || token.Is("]") || token.Is("end"):
			depth++
		case token.Is("(") || token.Is("[") || token.Is("case"):
			depth--
		case depth > 0:
		case token.Is("and"):
			ands++
		case token.Is("between"):
			ands--
		case slices.ContainsFunc(startsOfTerms, token.Is):
			return i + 1, ands == 0 && token.Is("from") && sql.at(i-1).Is("distinct")
		}
	}
	return 0, false
}

var startsOfTerms = []string{",", "or", "is", "from", "select", "on", "where", "by", "having", "when", "then", "else"}
