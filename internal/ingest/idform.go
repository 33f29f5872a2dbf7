package ingest

import (
	"bytes"
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// A form is a pattern such as MRN<digits:8>, which leaves each person one ID. Every ID of a dataset
// must have its form, so an export that writes IDs in another way stops the load.
type form []formPart

// A formPart is a placeholder, or else fixed text.
type formPart struct {
	text, class string // such as <HEX:8> and hex; the class of fixed text is empty
	width       int    // 0 for any
	upper       bool
}

var formParts = regexp.MustCompile(`<(\w+):?(\d*)>|[^<]+`)

// parseForms takes text that has passed schema.CheckIDForm.
func parseForms(text string) (forms []form) {
	for one := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '|' }) {
		var parsed form
		for _, found := range formParts.FindAllStringSubmatch(one, -1) {
			width, _ := strconv.Atoi(found[2])
			class := strings.ToLower(found[1])
			parsed = append(parsed, formPart{found[0], class, width, class != found[1]})
		}
		forms = append(forms, parsed)
	}
	return forms
}

// fits reports whether an ID has one of the forms, as it is written or as it is hashed. The second
// lets P017 pass for P<number> in just those datasets that store it as P17.
func (s *idSpeller) fits(forms []form, written, spelled []byte) bool {
	for _, f := range forms {
		if f.matches(written, s.folds, false) || f.matches(spelled, s.folds, true) {
			return true
		}
	}
	return false
}

func (f form) matches(id []byte, folds, isSpelled bool) bool {
	if folds && isBraced(id) && f[0].class == "uuid" {
		id = id[1 : len(id)-1]
	} else if len(f) == 1 && f[0].class == "number" {
		return isNumber(id)
	}
	for _, part := range f {
		width, found := part.width, 0 // how many bytes the part takes, and how many would suit it
		switch part.class {
		case "":
			width = len(part.text)
			if start := string(id[:min(width, len(id))]); start == part.text || folds && strings.EqualFold(start, part.text) {
				found = width
			}
		case "any":
			return true
		case "number":
			if width = span(id, 0); isNumber(id[:width]) {
				found = width
			}
		case "digits":
			found = span(id, 0)
		case "hex":
			found = span(id, hexLetters)
		case "letters":
			found = len(id) - len(bytes.TrimLeftFunc(id, unicode.IsLetter))
			width = cmp.Or(width, found)
		case "uuid":
			if startsWithUUID(id) {
				width, found = uuidBytes, uuidBytes
			} else if folds {
				width, found = uuidDigits, span(id, hexLetters)
			}
		default: // alnum and base62. Spelling would hide the mixed case that tells them apart.
			if !isSpelled {
				found = span(id, letters)
			}
		}
		if width == 0 || found < width || !part.hasItsCase(id[:width], folds) {
			return false
		}
		id = id[width:]
	}
	return len(id) == 0
}

// hasItsCase asks for the case of the placeholder's name. A dataset that folds case takes either, but
// not both at once in alnum, where aB and Ab may be two people.
func (p formPart) hasItsCase(text []byte, folds bool) bool {
	if p.class == "" || p.class == "base62" || folds && p.class != "alnum" {
		return true
	}
	return (folds || p.upper) && !bytes.ContainsFunc(text, unicode.IsLower) || (folds || !p.upper) && !bytes.ContainsFunc(text, unicode.IsUpper)
}

// isNumber reports whether text is a whole number with no leading zero.
func isNumber(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("-"))
	return len(text) > 0 && allDigits(text) && (text[0] != '0' || len(text) == 1)
}
