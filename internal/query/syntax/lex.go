package syntax

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

type tokenKind uint8

const (
	end        tokenKind = iota
	word                 // a keyword or an unquoted name, in lower case
	symbol               // an operator or punctuation
	quotedName           // without its quotes
	number
	text // without its quotes
)

type token struct {
	kind   tokenKind
	offset int
	text   string
}

// appendCanonical appends an unambiguous spelling of t.
func (t token) appendCanonical(canonical []byte) []byte {
	canonical = binary.AppendUvarint(append(canonical, byte(t.kind)), uint64(len(t.text)))
	return append(canonical, t.text...)
}

// lex splits sql into tokens, the last of which is an end.
func lex(sql string) []token {
	checkText(sql)
	return lexFrom(sql, 0)
}

// lexFrom is lex for the rest of a text that has been checked.
func lexFrom(sql string, start int) []token {
	tokens, lower := make([]token, 0, (len(sql)-start)/3+2), lowerASCII(sql[start:])
	for at := skipSpace(sql, start); at < len(sql); at = skipSpace(sql, at) {
		next := token{offset: at}
		switch c := sql[at]; {
		case isLetter(c):
			for at++; at < len(sql) && (isLetter(sql[at]) || isDigit(sql[at])); at++ {
			}
			next.kind, next.text = word, lower[next.offset-start:at-start]
		case isDigit(c) || c == '.' && at+1 < len(sql) && isDigit(sql[at+1]):
			at = endOfNumber(sql, at)
			next.kind, next.text = number, sql[next.offset:at]
		case c == '\'':
			next.kind = text
			next.text, at = unquote(sql, at)
		case c == '"':
			next.kind = quotedName
			next.text, at = unquote(sql, at)
		default:
			at = endOfSymbol(sql, at)
			if next.kind, next.text = symbol, sql[next.offset:at]; next.text == "!=" {
				next.text = "<>"
			}
		}
		tokens = append(tokens, next)
	}
	return append(tokens, token{kind: end, offset: len(sql)})
}

func checkText(sql string) {
	if len(sql) > MaxBytes {
		Refuse(TooLong, Nowhere, "the query has %d bytes and the limit is %d: shorten its lists with LIKE or BETWEEN", len(sql), MaxBytes)
	}
	if !utf8.ValidString(sql) || strings.IndexByte(sql, 0) >= 0 {
		Refuse(BadSyntax, Nowhere, "the query must be UTF-8 text without zero bytes")
	}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' || c >= utf8.RuneSelf }

// lowerASCII folds case as PostgreSQL does, leaving other alphabets alone.
func lowerASCII(text string) string {
	lower := []byte(text)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] = c | 0x20
		}
	}
	return string(lower)
}

// skipSpace returns the offset of the next token.
func skipSpace(sql string, at int) int {
	for at < len(sql) {
		switch c := sql[at]; {
		case c == ' ' || '\t' <= c && c <= '\r':
			at++
		case strings.HasPrefix(sql[at:], "--"):
			for at < len(sql) && sql[at] != '\n' && sql[at] != '\r' {
				at++
			}
		case strings.HasPrefix(sql[at:], "/*"):
			at = endOfComment(sql, at)
		default:
			return at
		}
	}
	return at
}

// endOfComment skips a block comment. They nest.
func endOfComment(sql string, start int) int {
	at := start + 2
	for open := 1; open > 0; {
		switch {
		case at == len(sql):
			Refuse(BadSyntax, start, "this comment never ends: close it with */")
		case strings.HasPrefix(sql[at:], "/*"):
			open, at = open+1, at+2
		case strings.HasPrefix(sql[at:], "*/"):
			open, at = open-1, at+2
		default:
			at++
		}
	}
	return at
}

func endOfNumber(sql string, start int) int {
	digits := func(at int) int {
		for at < len(sql) && isDigit(sql[at]) {
			at++
		}
		return at
	}
	at := digits(start)
	if at < len(sql) && sql[at] == '.' {
		at = digits(at + 1)
	}
	if at+1 < len(sql) && sql[at]|0x20 == 'e' {
		exponent := at + 1
		if sql[exponent] == '+' || sql[exponent] == '-' {
			exponent++
		}
		if after := digits(exponent); after > exponent {
			at = after
		}
	}
	if at < len(sql) && isLetter(sql[at]) {
		Refuse(BadSyntax, start, "a number runs into a word: add a space, or quote text as in '1A'")
	}
	return at
}

func endOfSymbol(sql string, at int) int {
	if rest, isMatch := strings.CutPrefix(strings.TrimPrefix(sql[at:], "!"), "~"); isMatch {
		return len(sql) - len(strings.TrimPrefix(rest, "*"))
	}
	switch sql[at:min(at+2, len(sql))] {
	case "<=", ">=", "=>", "<>", "!=", "||", "::", "@>", "<@", "&&":
		return at + 2
	}
	switch sql[at] {
	case '(', ')', ',', '.', ';', '+', '-', '*', '/', '%', '^', '<', '>', '=', '[', ']', '&', '|':
	case '`':
		Refuse(BadSyntax, at, "quote names with double quotes, and text with single quotes")
	default:
		Refuse(BadSyntax, at, "this character has no meaning here: remove it, or put it inside quotes")
	}
	return at + 1
}

// unquote reads a quoted string, in which a doubled quote stands for one.
func unquote(sql string, start int) (content string, after int) {
	quote := sql[start : start+1]
	for at, doubled := start+1, false; ; at, doubled = at+1, true {
		length := strings.Index(sql[at:], quote)
		if length < 0 {
			Refuse(BadSyntax, start, "this quote is never closed: add a %s", quote)
		}
		if at += length + 1; !strings.HasPrefix(sql[at:], quote) {
			if content = sql[start+1 : at-1]; doubled {
				content = strings.ReplaceAll(content, quote+quote, quote)
			}
			return content, at
		}
	}
}

// ReservedWords returns those that need quotes to serve as names, in order.
func ReservedWords() []string { return slices.Sorted(maps.Keys(reserved)) }

// IsReserved reports whether a word is one of them.
func IsReserved(word string) bool { return reserved[word] }

var reserved = func() map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(`all and any array as asc between case cast collate cross desc distinct else end except false fetch for from full group
		having ilike in inner intersect into is isnull join lateral left like limit natural not notnull null offset on or order right select similar some tablesample then true union using when where window with`) {
		set[word] = true
	}
	return set
}()
