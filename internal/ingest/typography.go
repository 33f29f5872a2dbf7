package ingest

import (
	"strings"
	"unicode/utf8"

	"ration/internal/schema"
)

// plainText is schema.PlainText, but quick for the usual text.
func plainText(text []byte) []byte {
	if charsetOf(text)&unusualBytes == 0 {
		return text
	}
	return schema.PlainText(text)
}

// looseKey is the same for spellings of a category's value that differ only in typography.
func looseKey(text []byte, ignoreCase bool) string {
	return schema.LooseKey(plainText(text), ignoreCase)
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
