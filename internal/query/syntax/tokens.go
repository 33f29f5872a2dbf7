package syntax

import "strings"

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

// Tokens splits what a PostgreSQL client sends. Its error is an *Error.
func Tokens(sql string) (tokens []Token, err error) {
	defer Catch(sql, &err)
	checkText(sql)
	lower := lowerASCII(sql)
	for at, start := 0, skipSpace(sql, 0); start < len(sql); start = skipSpace(sql, at) {
		next := Token{Spaced: start > at}
		at = start + 1
		switch c, digitFollows := sql[start], at < len(sql) && isDigit(sql[at]); {
		case strings.HasPrefix(lower[start:], "e'"):
			next.Kind = TextToken
			next.Text, at = unquote(sql, at)
			if strings.Contains(strings.ReplaceAll(next.Text, `\\`, ""), `\`) {
				Refuse(Unsupported, start, `the only escape in E'...' is \\: write the character itself, in plain quotes`)
			}
			next.Text = strings.ReplaceAll(next.Text, `\\`, `\`)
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
	return tokens, nil
}
