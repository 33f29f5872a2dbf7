package ingest

import (
	"bytes"
	"strings"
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

// A charset is the set of the kinds of byte in a text, digits aside.
type charset uint8

const (
	hexLetters charset = 1 << iota
	otherLetters
	hyphens
	numberMarks  // those that a number may be written with, such as a point
	unusualBytes // NUL, and those beyond ASCII
	otherMarks

	letters = hexLetters | otherLetters
)

var charsets = func() (sets [256]charset) {
	for b := range sets {
		switch lower := b | caseBit; {
		case b >= '0' && b <= '9':
		case b == 0 || b >= utf8.RuneSelf:
			sets[b] = unusualBytes
		case lower >= 'a' && lower <= 'f':
			sets[b] = hexLetters
		case lower >= 'a' && lower <= 'z':
			sets[b] = otherLetters
		case b == '-':
			sets[b] = hyphens
		case strings.ContainsRune(".,+' ", rune(b)):
			sets[b] = numberMarks
		default:
			sets[b] = otherMarks
		}
	}
	return sets
}()

func charsetOf(id []byte) (set charset) {
	for _, b := range id {
		set |= charsets[b]
	}
	return set
}

const caseBit = 0x20 // set in lower-case ASCII letters, and in digits and hyphens

func lowerASCII(b byte) byte {
	if b-'A' <= 'Z'-'A' {
		return b | caseBit
	}
	return b
}

// span returns the length of the start of a text that has only digits and bytes of a charset.
func span(text []byte, of charset) (length int) {
	for length < len(text) && charsets[text[length]]&^of == 0 {
		length++
	}
	return length
}
