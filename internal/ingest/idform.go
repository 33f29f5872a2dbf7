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

// An IDForm is what a dataset's IDs look like. Its first load fixes it, and every later ID must
// agree with it, since Patient/17 or 123-45-6789 beside 17 or 123456789 would be a second
// patient. It comes from the rows, so only stewards see it.
type IDForm struct {
	// Exact says that case and leading zeros tell patients apart. It never changes.
	Exact  bool      `json:"exact,omitempty"`
	Shapes []idShape `json:"shapes,omitempty"` // sorted; none until a row is loaded
}

// An idShape is what is left of an ID without its particular letters and digits.
type idShape struct {
	Marks   uint64     `json:"marks,omitempty"` // a bit for each kind of punctuation
	Letters letterCase `json:"letters,omitempty"`
	Length  uint8      `json:"length,omitempty"`
	Head    uint8      `json:"head,omitempty"` // its length up to and with the last mark; the rest is its tail
	UUID    bool       `json:"uuid,omitempty"` // 32 hexadecimal digits, bare or with a UUID's hyphens
	Padded  padding    `json:"padded,omitempty"`
	Hex     bool       `json:"hex,omitempty"`   // it has letters, and is hexadecimal
	Inner   bool       `json:"inner,omitempty"` // it has a letter after a digit, so the letters are no mere prefix
	Word    bool       `json:"word,omitempty"`  // it has letters and no digit

	beyondASCII bool // never set in a shape that is kept
}

type letterCase uint8

const (
	lowerCase letterCase = 1 << iota
	upperCase
	eitherCase // of a script that has no case, or of hexadecimal that release 0.2 stores alike in both
)

// A padding says which parts of an ID have digits that start with a needless zero.
type padding uint8

const (
	paddedHead padding = 1 << iota
	paddedTail
)

// maxShapes keeps the form small enough for the catalog. Text that has more is no ID.
const maxShapes = 2000

// A byte's traits are its case, its being beyond ASCII or no hexadecimal digit, or its bit in Marks.
const (
	traitBeyondASCII = 1 << 2
	traitNotHex      = 1 << 3
	traitOtherMark   = 1 << 4 // a control character, or punctuation beyond ASCII
	traitFirstMark   = 1 << 5
	traitMarks       = ^uint64(traitOtherMark - 1)
)

var traits = func() (of [256]uint64) {
	mark := uint64(traitFirstMark)
	for b := range of {
		switch r := rune(b); {
		case r >= utf8.RuneSelf:
			of[b] = traitBeyondASCII
		case unicode.IsLower(r):
			of[b] = uint64(lowerCase)
		case unicode.IsUpper(r):
			of[b] = uint64(upperCase)
		case unicode.IsControl(r):
			of[b] = traitOtherMark
		case !unicode.IsDigit(r):
			of[b], mark = mark, mark<<1
		}
		if charsets[b]&^(hexLetters|hyphens) != 0 {
			of[b] |= traitNotHex
		}
	}
	return of
}()

func shapeOf(id []byte) idShape {
	if len(id) > 1 && id[0] == '-' && allDigits(id[1:]) {
		id = id[1:] // IDs that are hashes are often signed
	}
	var all uint64
	for _, b := range id {
		all |= traits[b]
	}
	shape := idShape{
		Marks: all & traitMarks, Letters: letterCase(all) & (lowerCase | upperCase),
		Length: uint8(min(len(id), math.MaxUint8)), beyondASCII: all&traitBeyondASCII != 0,
	}
	if shape.beyondASCII {
		var caseless letterCase
		for _, r := range string(id) {
			switch {
			case r < utf8.RuneSelf:
			case unicode.IsUpper(r):
				shape.Letters |= upperCase
			case unicode.IsLower(r):
				shape.Letters |= lowerCase
			case unicode.IsLetter(r):
				caseless = eitherCase
			default:
				shape.Marks |= traitOtherMark
			}
		}
		shape.Letters = cmp.Or(shape.Letters, caseless)
	}
	hyphenated := len(id) == uuidBytes && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-'
	shape.UUID = all&traitNotHex == 0 && (hyphenated || len(id) == uuidDigits && shape.Marks == 0)
	first := 0
	for first < len(id) && id[first]-'0' > 9 {
		first++
	}
	shape.Hex = shape.Letters != 0 && all&traitNotHex == 0
	shape.Inner = shape.Letters != 0 && slices.ContainsFunc(id[first:], func(b byte) bool { return charsets[b]&letters != 0 })
	shape.Padded, shape.Word = paddingOf(id), first == len(id) && shape.Letters != 0
	if shape.Marks != 0 && len(id) < uuidDigits {
		shape.Head = uint8(headOf(id))
	}
	return shape
}

func headOf(id []byte) int {
	head := len(id)
	for head > 0 && traits[id[head-1]]&traitMarks == 0 {
		head--
	}
	return head
}

// endsInHash reports whether an ID's tail is long and hexadecimal, as a UUID's is.
func endsInHash(id []byte) bool {
	const leastDigits = 12
	tail := id[headOf(id):]
	return len(tail) >= leastDigits && charsetOf(tail)&^hexLetters == 0
}

// paddingOf passes over the inside of a hash, and of an ID that is long enough to hold a UUID,
// as most of those have such a zero by chance.
func paddingOf(id []byte) (padded padding) {
	if len(id) >= uuidDigits {
		if id[0] == '0' && headOf(id) == 0 {
			return paddedTail
		}
		return 0
	}
	for i := range len(id) - 1 {
		if id[i] != '0' || id[i+1]-'0' > 9 || i > 0 && id[i-1]-'0' <= 9 {
			continue
		}
		switch head := headOf(id); {
		case i < head:
			padded = paddedHead
		case i == head || !endsInHash(id):
			return padded | paddedTail
		}
	}
	return padded
}

// agrees reports whether IDs of two shapes that differ are surely different people's.
// all holds every shape of the dataset.
func (a idShape) agrees(b idShape, all []idShape) bool {
	if a.Letters > b.Letters {
		a, b = b, a
	}
	if a.Letters == 0 && b.Word {
		return true // no spelling turns a number into a word
	}
	sameLetters := a.Letters == b.Letters || a.Letters != 0 && b.Letters == eitherCase
	if a.Letters == 0 && b.Letters != 0 && (b.Inner || b.Hex || a.Length == b.Length) {
		// A letter that makes an ID no longer stands for a digit, as in hexadecimal or a check character.
		sameLetters = slices.ContainsFunc(all, func(other idShape) bool { return other.Inner && other.Length <= a.Length })
	}
	padded := a.Padded | b.Padded
	sameWidths := (padded&paddedHead == 0 || a.Head == b.Head) && (padded&paddedTail == 0 || a.Length-a.Head == b.Length-b.Head)
	return a.UUID == b.UUID && a.Marks == b.Marks && sameLetters && sameWidths
}

func (a idShape) compare(b idShape) int {
	flags := func(s idShape) int {
		bits := 0
		for i, set := range [...]bool{s.UUID, s.Hex, s.Inner, s.Word} {
			if set {
				bits |= 1 << i
			}
		}
		return bits
	}
	return cmp.Or(cmp.Compare(a.Marks, b.Marks), cmp.Compare(a.Letters, b.Letters), cmp.Compare(a.Length, b.Length),
		cmp.Compare(a.Head, b.Head), cmp.Compare(a.Padded, b.Padded), flags(a)-flags(b))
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
	slices.SortFunc(form.Shapes, idShape.compare)
	return form, nil
}
