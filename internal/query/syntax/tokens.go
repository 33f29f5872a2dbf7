package syntax

import (
	"regexp"
	"strings"
)

// TokenKind says what a Token is.
type TokenKind uint8

// The kinds of Token.
const (
	SymbolToken TokenKind = iota
	WordToken
	QuotedNameToken
	NumberToken
	TextToken
	ParameterToken // such as $1
)

// Token is a piece of any PostgreSQL statement, also of one that Parse would refuse.
type Token struct {
	Kind TokenKind
	// Spaced says that space or a comment came before it.
	Spaced bool
	// Text has no quotes and no $. A word is in lower case.
	Text string
}

// Fold returns a name that has no quotes as SQL reads it.
func Fold(name string) string { return lowerASCII(name) }

// Is reports whether t is the given keyword or symbol.
func (t Token) Is(text string) bool {
	return t.Text == text && (t.Kind == WordToken || t.Kind == SymbolToken)
}

// String writes t as SQL.
func (t Token) String() string {
	switch t.Kind {
	case TextToken:
		return "'" + strings.ReplaceAll(t.Text, "'", "''") + "'"
	case QuotedNameToken:
		return `"` + strings.ReplaceAll(t.Text, `"`, `""`) + `"`
	case ParameterToken:
		return "$" + t.Text
	}
	return t.Text
}

var (
	knownEscapes = regexp.MustCompile(`^(?:[^\\]|\\[\\nrt])*$`)
	unescape     = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// Tokens splits what a PostgreSQL client sends. Its error is an *Error.
func Tokens(sql string) (tokens []Token, err error) {
	defer Catch(sql, &err)
	checkText(sql)
	return tokensOf(sql, func(int) {}), nil
}

// Tokens splits the definition, and gives each token's offset in Select.SQL.
func (e Expanded) Tokens() (tokens []Token, offsets []int, err error) {
	defer Catch(e.SQL, &err)
	tokens = tokensOf(e.SQL, func(start int) { offsets = append(offsets, e.Offset+start) })
	return tokens, offsets, nil
}

func tokensOf(sql string, noteStart func(int)) (tokens []Token) {
	lower := lowerASCII(sql)
	for at, start := 0, skipSpace(sql, 0); start < len(sql); start = skipSpace(sql, at) {
		next := Token{Spaced: start > at}
		noteStart(start)
		at = start + 1
		switch c, digitFollows := sql[start], at < len(sql) && isDigit(sql[at]); {
		case strings.HasPrefix(lower[start:], "e'"):
			next.Kind = TextToken
			next.Text, at = unquote(sql, at)
			if !knownEscapes.MatchString(next.Text) {
				Refuse(Unsupported, start, `the escapes in E'...' are \\, \n, \r and \t: write any other character itself, in plain quotes`)
			}
			next.Text = unescape.Replace(next.Text)
		case c == '\'':
			next.Kind = TextToken
			next.Text, at = unquote(sql, start)
		case c == '"':
			next.Kind = QuotedNameToken
			next.Text, at = unquote(sql, start)
		case isLetter(c):
			for at < len(sql) && (isLetter(sql[at]) || isDigit(sql[at])) {
				at++
			}
			next.Kind, next.Text = WordToken, lower[start:at]
		case isDigit(c) || c == '.' && digitFollows:
			at = endOfNumber(sql, start)
			next.Kind, next.Text = NumberToken, sql[start:at]
		case c == '$' && digitFollows:
			at = endOfNumber(sql, at)
			next.Kind, next.Text = ParameterToken, sql[start+1:at]
		default:
			at = endOfSymbol(sql, start)
			next.Text = strings.Replace(sql[start:at], "!=", "<>", 1)
		}
		tokens = append(tokens, next)
	}
	return tokens
}

var (
	arrayElement = regexp.MustCompile(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|([^"\\{},\s][^"\\{},]*?))\s*,`)
	escaped      = regexp.MustCompile(`(?s)\\(.)`)
)

// ArrayElements reads an array such as '{F,"M",NULL}'. To ANY and ALL, a NULL array is the same as an array of one NULL.
func ArrayElements(array Token) (elements []Token, ok bool) {
	text := strings.TrimSpace(array.Text)
	if array.Kind != TextToken || !strings.HasPrefix(text, "{") || !strings.HasSuffix(text, "}") {
		return []Token{array}, array.Is("null")
	}
	if text == "{}" {
		return nil, true
	}
	for text = text[1:len(text)-1] + ","; text != ""; {
		match := arrayElement.FindStringSubmatch(text)
		switch {
		case match == nil:
			return nil, false
		case strings.EqualFold(match[2], "null"):
			elements = append(elements, Token{WordToken, true, "null"})
		default:
			elements = append(elements, Token{TextToken, true, escaped.ReplaceAllString(match[1], "$1") + match[2]})
		}
		text = text[len(match[0]):]
	}
	return elements, true
}
