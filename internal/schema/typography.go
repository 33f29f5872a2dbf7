package schema

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// PlainText undoes what keyboards and exports do to text without changing how
// it reads: full-width forms, decomposed accents, and invisible characters such
// as a byte-order mark or the NULs that pad a fixed width.
func PlainText(text []byte) []byte {
	if !utf8.Valid(text) {
		return text
	}
	visible := bytes.Map(func(r rune) rune {
		if r == 0 || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
	return bytes.TrimSpace(norm.NFC.Bytes(width.Fold.Bytes(visible)))
}

// LooseKey is the same for plain texts that differ only in the punctuation that word processors put in.
func LooseKey(text []byte, ignoreCase bool) string {
	return string(bytes.Map(func(r rune) rune {
		switch {
		case r == '‘' || r == '’':
			return '\''
		case r == '“' || r == '”':
			return '"'
		case unicode.Is(unicode.Pd, r):
			return '-'
		case unicode.IsSpace(r):
			return ' '
		case ignoreCase:
			return unicode.ToLower(r)
		}
		return r
	}, text))
}
