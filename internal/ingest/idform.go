package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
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
	return slices.ContainsFunc(forms, func(f form) bool { return f.matches(written, s.folds, false) || f.matches(spelled, s.folds, true) })
}

func (f form) matches(id []byte, folds, isSpelled bool) bool {
	if folds && isBraced(id) && f[0].class == "uuid" {
		id = id[1 : len(id)-1]
	} else if len(f) == 1 && f[0].class == "number" {
		id = bytes.TrimPrefix(id, []byte("-"))
	}
	for _, part := range f {
		width, found := part.width, 0 // how many bytes the part takes, and how many would suit it
		switch class := part.class; {
		case class == "":
			if start := id[:min(len(part.text), len(id))]; string(start) == part.text || folds && strings.EqualFold(string(start), part.text) {
				found = len(start)
			}
		case class == "any":
			return true
		case class == "digits" || class == "number":
			found = span(id, 0)
		case class == "hex":
			found = span(id, hexLetters)
		case class == "letters":
			found = len(id) - len(bytes.TrimLeftFunc(id, unicode.IsLetter))
		case class == "uuid" && startsWithUUID(id):
			found = uuidBytes
		case class == "uuid" && folds:
			width, found = uuidDigits, span(id, hexLetters)
		case class != "uuid" && !isSpelled: // alnum and base62. Spelling would hide the mixed case that tells them apart.
			found = span(id, letters)
		}
		width = cmp.Or(width, found)
		if width == 0 || found < width || !part.hasItsCase(id[:width], folds) || part.class == "number" && width > 1 && id[0] == '0' {
			return false
		}
		id = id[width:]
	}
	return len(id) == 0
}

// hasItsCase asks for the case of the placeholder's name. A dataset that folds case takes either, but
// not both at once in alnum, where aB and Ab may be two people.
func (p formPart) hasItsCase(text []byte, folds bool) bool {
	return p.class == "" || p.class == "base62" || folds && p.class != "alnum" ||
		(folds || p.upper) && !bytes.ContainsFunc(text, unicode.IsLower) || (folds || !p.upper) && !bytes.ContainsFunc(text, unicode.IsUpper)
}

var (
	plainParts = regexp.MustCompile(`^-\d+$|{?[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}}?|[[:xdigit:]]{32,}|\d+`)
	plainForm  = regexp.MustCompile(`^([\pL _/:-]*<(uuid|hex:\d+|digits:\d+)>)+\pL*$`)
	digitParts = regexp.MustCompile(`<digits:\d+>`)
)

// defaultForms returns the forms that a dataset which declares none may take from one ID, the best first. The ID must be made
// of numbers, UUIDs or long hashes, and fixed text. One number may have any length: so a counter can grow, and a moved hyphen
// still changes a fixed length. The first form frees every number, and is only for IDs that count up from one digit each.
func defaultForms(id string) (forms []string) {
	strict := plainParts.ReplaceAllStringFunc(id, func(part string) string {
		if part = strings.TrimPrefix(part, "-"); allDigits([]byte(part)) && len(part) != uuidDigits {
			return fmt.Sprintf("<digits:%d>", len(part))
		} else if strings.Contains(part, "-") {
			return "<uuid>"
		}
		return fmt.Sprintf("<hex:%d>", len(part))
	})
	if !plainForm.MatchString(strict) || strings.Contains(strings.ToLower(id), "xxx") {
		return nil
	}
	forms = []string{strings.ReplaceAll(digitParts.ReplaceAllString(strict, "<number>"), "<hex:32>", "<uuid>")}
	forms = append(forms, strings.Replace(strings.ReplaceAll(strict, "<hex:32>", "<uuid>"), "<digits:1>", "<number>", 1))
	if forms[1] == strict {
		forms = forms[:1]
	}
	for _, at := range slices.Backward(digitParts.FindAllStringIndex(strict, -1)) {
		forms = append(forms, strict[:at[0]]+"<number>"+strict[at[1]:])
	}
	return append(forms, strict)
}
