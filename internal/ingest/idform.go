package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"unicode"
	"unicode/utf8"
)

// An IDForm is what a dataset's IDs look like. No ID may look like another with something added
// that the dataset's spelling keeps, since Patient/17 or 123-45-6789 beside 17 or 123456789 would
// be a second patient. It comes from the rows, so only stewards see it.
type IDForm struct {
	// Exact says that case and leading zeros tell patients apart. It never changes.
	Exact  bool      `json:"exact,omitempty"`
	Shapes []idShape `json:"shapes,omitempty"` // none until a row is loaded
}

// An idShape is what is left of an ID without its particular letters and digits.
type idShape struct {
	Marks   uint64     `json:"marks,omitempty"`  // a bit for each kind of punctuation
	Breaks  uint8      `json:"breaks,omitempty"` // how many marks it has
	Letters letterCase `json:"letters,omitempty"`
	Inner   letterCase `json:"inner,omitempty"` // of the letters after a digit, which are no mere prefix
	Head    idPart     `json:"head,omitzero"`   // up to and with the last mark
	Tail    idPart     `json:"tail,omitzero"`
	NotHex  bool       `json:"not_hex,omitempty"` // it has a letter beyond F
	Radix   bool       `json:"radix,omitempty"`   // it is 0x and then hexadecimal; the x counts as no letter
	Word    bool       `json:"word,omitempty"`    // it has letters and no digit

	beyondASCII bool // never set in a shape that is kept
}

type idPart struct {
	Width   uint8   `json:"width,omitempty"`
	Padding padding `json:"padding,omitempty"`
	// Last is the width of its last number, if that has all of its padding and it is no hash.
	Last uint8 `json:"last,omitempty"`
	// Hash says that it has the letters A to F among its digits in two places or more. Few hashes
	// don't, so one such ID shows what the dataset has there.
	Hash bool `json:"hash,omitempty"`
}

type letterCase uint8

const (
	lowerCase letterCase = 1 << iota
	upperCase
	eitherCase // of a script that has no case, or of hexadecimal that release 0.2 stores alike in both
)

// A padding says where a part has a zero that another export might leave out.
type padding uint8

const (
	zeroAfterLetter padding = iota + 1 // P017
	zeroFirst                          // 017 or 0a7
)

// maxShapes keeps the form small enough for the catalog. Text that has more is no ID.
const maxShapes = 2000

// A byte's traits are its case, its being beyond ASCII or a letter beyond F, or its bit in Marks.
const (
	traitCases       = uint64(lowerCase | upperCase)
	traitBeyondASCII = 1 << 2
	traitNotHex      = 1 << 3
	traitOtherMark   = 1 << 4 // a control character, or punctuation beyond ASCII
	traitUUIDHyphens = 1 << 5
	traitFirstMark   = 1 << 6
	traitMarks       = ^uint64(traitOtherMark - 1)
)

var traits = func() (of [256]uint64) {
	mark := uint64(traitFirstMark)
	for b := range of {
		switch r := rune(b); {
		case r >= utf8.RuneSelf:
			of[b] = traitBeyondASCII | traitNotHex
		case unicode.IsLower(r):
			of[b] = uint64(lowerCase)
		case unicode.IsUpper(r):
			of[b] = uint64(upperCase)
		case unicode.IsControl(r):
			of[b] = traitOtherMark
		case !unicode.IsDigit(r):
			of[b], mark = mark, mark<<1
		}
		if charsets[b] == otherLetters {
			of[b] |= traitNotHex
		}
	}
	return of
}()

func shapeOf(id []byte) (shape idShape) {
	if len(id) > 1 && id[0] == '-' && allDigits(id[1:]) {
		id = id[1:] // IDs that are hashes are often signed
	}
	var scratch [2 * uuidBytes]byte
	if joined := joinUUID(scratch[:0], id); len(joined) < len(id) {
		id, shape.Marks = joined, traitUUIDHyphens
	}
	width := len(id)
	if shape.Radix = len(id) > len("0x") && id[0] == '0' && id[1] == 'x' && charsetOf(id[2:])&^hexLetters == 0; shape.Radix {
		id = id[len("0x"):]
	}
	var all, inner, afterDigit uint64
	head, breaks := 0, 0
	for i, b := range id {
		all, inner = all|traits[b], inner|traits[b]&afterDigit
		switch {
		case traits[b] == 0:
			afterDigit = traitCases
		case traits[b]&traitMarks != 0:
			head, breaks = i+1, breaks+1
		}
	}
	shape.Marks, shape.Letters, shape.Inner = shape.Marks|all&traitMarks, letterCase(all&traitCases), letterCase(inner)
	shape.NotHex, shape.beyondASCII = all&traitNotHex != 0, all&traitBeyondASCII != 0
	if shape.beyondASCII {
		breaks += shape.addBeyondASCII(id)
	}
	shape.Word, shape.Breaks = afterDigit == 0 && shape.Letters != 0, capped(breaks)
	shape.Head, shape.Tail = partOf(id[:head]), partOf(id[head:])
	shape.Tail.Width = capped(width - head)
	return shape
}

func capped(n int) uint8 { return uint8(min(n, math.MaxUint8)) }

// addBeyondASCII returns how many marks it found.
func (s *idShape) addBeyondASCII(id []byte) (breaks int) {
	var caseless letterCase
	for _, r := range string(id) {
		switch {
		case r < utf8.RuneSelf:
		case unicode.IsUpper(r):
			s.Letters |= upperCase
		case unicode.IsLower(r):
			s.Letters |= lowerCase
		case unicode.IsLetter(r):
			caseless = eitherCase
		default:
			s.Marks |= traitOtherMark
			if unicode.IsPunct(r) || unicode.IsSpace(r) {
				breaks++
			}
		}
	}
	s.Letters = cmp.Or(s.Letters, caseless)
	return breaks
}

func partOf(text []byte) idPart {
	part := idPart{Width: capped(len(text))}
	places, last, padsEarlier, before := 0, 0, false, uint64(traitOtherMark)
	for i, b := range text {
		if traits[b] == 0 {
			if before != 0 {
				last, padsEarlier = 0, part.Padding != 0
			}
			last++
		}
		if b == '0' && before != 0 && i+1 < len(text) {
			switch next := traits[text[i+1]]; {
			case before&traitMarks != 0 && next&traitMarks == 0:
				part.Padding = zeroFirst
			case next == 0:
				part.Padding = max(part.Padding, zeroAfterLetter)
			}
		}
		if traits[b]&^traitCases != 0 {
			places = 0
		} else if before == 0 && traits[b] != 0 {
			places++
		}
		part.Hash, before = part.Hash || places > 1, traits[b]
	}
	if !part.Hash && !padsEarlier {
		part.Last = capped(last)
	}
	return part
}

// agrees reports whether IDs of two shapes are not the same ID with a difference in punctuation,
// letters, case or padding. all holds every shape of the dataset.
func (a idShape) agrees(b idShape, all []idShape) bool {
	if a.Letters == 0 && b.Word || b.Letters == 0 && a.Word {
		return true // no spelling turns a number into a word
	}
	return !a.addsTo(b, all) && !b.addsTo(a, all)
}

func (a idShape) addsTo(b idShape, all []idShape) bool {
	return a.Marks != b.Marks || a.Breaks > b.Breaks || a.addsLetters(b, all) || a.changesCase(b, all) ||
		addsZeros(a, b, all, func(s idShape) idPart { return s.Head }) || addsZeros(a, b, all, func(s idShape) idPart { return s.Tail })
}

// addsLetters reports whether a may be the number or hash b with a prefix or a check letter.
func (a idShape) addsLetters(b idShape, all []idShape) bool {
	switch {
	case a.Radix && !b.Radix:
		return !slices.ContainsFunc(all, func(s idShape) bool { return s.NotHex && !s.Word }) // where 0x comes by chance
	case a.NotHex && !b.NotHex && b.Head.Width == 0 && b.Tail.Width >= uuidDigits && b.Tail.Width%8 == 0: // a bare digest
		return a.Tail.Width > b.Tail.Width
	case a.Letters == 0 || b.Letters != 0 || a.Radix || !a.NotHex && hasHashes(all):
		return false
	}
	// A letter may take the place of a digit, as in 1235-K beside 1234-5, but not follow a number as wide as b.
	return a.Tail.Last == b.Tail.Width && a.Tail.Width > b.Tail.Width ||
		!slices.ContainsFunc(all, func(s idShape) bool { return s.Inner != 0 && s.Tail.Width == a.Tail.Width }) ||
		!slices.ContainsFunc(all, func(s idShape) bool { return s.Letters == 0 && s.Tail.Width == a.Tail.Width })
}

// changesCase passes over a hash that has no letter after a digit, as its case is that of its prefix.
func (a idShape) changesCase(b idShape, all []idShape) bool {
	switch {
	case a.Letters == 0 || b.Letters == 0 || a.Letters == eitherCase || b.Letters == eitherCase:
		return false
	case a.Inner != 0 && b.Inner != 0:
		return a.Letters != b.Letters || a.Inner&b.Inner == 0
	}
	return a.Letters != b.Letters && a.Inner == b.Inner && !hasHashes(all)
}

func hasHashes(all []idShape) bool {
	return slices.ContainsFunc(all, func(s idShape) bool { return s.Head.Hash || s.Tail.Hash })
}

// addsZeros reports whether a part of a may be that of b with zeros. A hash has them by chance:
// inside it, and in front of a long one if the dataset's narrow ones can start with one too, and its wide ones needn't.
func addsZeros(a, b idShape, all []idShape, part func(idShape) idPart) bool {
	wide, narrow := part(a), part(b)
	if wide.Padding == 0 || wide.Width <= narrow.Width || wide.Last != 0 && wide.Last <= narrow.Last {
		return false
	}
	has := func(is func(idPart) bool) bool {
		return slices.ContainsFunc(all, func(s idShape) bool { return is(part(s)) })
	}
	byChance := wide.Padding == zeroAfterLetter || narrow.Width >= uuidDigits &&
		has(func(p idPart) bool { return p.Width == narrow.Width && p.Padding == zeroFirst }) &&
		has(func(p idPart) bool { return p.Width == wide.Width && p.Padding != zeroFirst })
	return !byChance || !has(func(p idPart) bool { return p.Hash })
}

// A sighting is the first ID of some shape.
type sighting struct {
	id   string
	line int64
	in   *layout
}

func (s sighting) String() string {
	return fmt.Sprintf("%.60q on %s", s.id, s.in.where(s.line))
}

// sightings are the shapes that some rows have.
type sightings struct {
	first map[idShape]sighting
	last  idShape // most IDs have the shape of the one before
}

func newSightings() sightings {
	return sightings{first: map[idShape]sighting{}}
}

func (s *sightings) note(shape idShape, id []byte, line int64, in *layout) {
	shape.beyondASCII = false
	if shape == s.last && len(s.first) > 0 {
		return
	}
	s.last = shape
	if _, seen := s.first[shape]; !seen && len(s.first) <= maxShapes {
		s.first[shape] = sighting{string(id), line, in}
	}
}

func (s *sightings) merge(other *sightings) {
	for shape, seen := range other.first {
		if mine, found := s.first[shape]; !found || seen.in == mine.in && seen.line < mine.line {
			s.first[shape] = seen
		}
	}
}

// extend returns a dataset's form with these IDs in it. Unless they are vouched for, it
// refuses a new shape that disagrees with any other.
func (s *sightings) extend(form IDForm, vouched bool) (IDForm, error) {
	const advice = "so one person could be stored as two patients. Write every ID in one form, " +
		"or give --exact-ids if IDs that differ in any way are different people"
	fresh := slices.SortedFunc(maps.Keys(s.first), func(a, b idShape) int { return cmp.Compare(s.first[a].line, s.first[b].line) })
	fresh = slices.DeleteFunc(fresh, func(shape idShape) bool { return slices.Contains(form.Shapes, shape) })
	all := slices.Concat(form.Shapes, fresh)
	if len(all) > maxShapes && !vouched {
		return form, errors.New("the IDs have too many forms to be identifiers; check the unit's column in the schema, " +
			"or give --exact-ids if they are raw bytes")
	}
	for i := 0; i < len(fresh) && !vouched; i++ {
		disagrees := func(other idShape) bool { return !fresh[i].agrees(other, all) }
		if slices.ContainsFunc(form.Shapes, disagrees) {
			return form, fmt.Errorf("the ID %v has another form than those of earlier loads, %s", s.first[fresh[i]], advice)
		}
		if at := slices.IndexFunc(fresh[:i], disagrees); at >= 0 {
			return form, fmt.Errorf("the IDs %v and %v have different forms, %s", s.first[fresh[at]], s.first[fresh[i]], advice)
		}
	}
	form.Shapes = all[:min(len(all), maxShapes)]
	return form, nil
}
