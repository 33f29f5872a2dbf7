package ingest

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// plainText undoes what keyboards and exports do to text without changing how
// it reads: full-width forms, decomposed accents, and invisible characters such
// as a byte-order mark or the NULs that pad a fixed width.
func plainText(text []byte) []byte {
	if charsetOf(text)&unusualBytes == 0 || !utf8.Valid(text) {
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

// looseKey is the same for spellings of a category's value that differ only in
// plainText, or in the punctuation that word processors put in.
func looseKey(text []byte, ignoreCase bool) string {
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
	}, plainText(text)))
}
