package schema

import (
	"strconv"
	"strings"
	"unicode"
)

// ValueInWords returns the value of a code for use in a sentence, such as F001, 12.50 or NULL.
// A text that could be mistaken for NULL, a list or a range is put in quotes.
func (c *Column) ValueInWords(code uint32) string {
	if code >= c.Null() {
		return "NULL"
	}
	text := string(c.AppendText(nil, code))
	confuses := func(r rune) bool { return r == ',' || r == '"' || r == ' ' || !unicode.IsPrint(r) }
	if text == "" || strings.EqualFold(text, "NULL") || strings.ContainsFunc(text, confuses) {
		return strconv.Quote(text)
	}
	return text
}
