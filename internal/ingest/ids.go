package ingest

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A patient is stored as the hash of one spelling of their ID, so a dataset's rules for that
// spelling can never change. Under schema.OneFormIDRules:
//
//   - a whole number is its digits, however a program wrote it: 17.0 and 1.7e+01 are 17;
//   - letters are in lower case;
//   - a UUID has no hyphens, and no braces around the ID;
//   - spaces in a row are one, and there is none beside punctuation;
//   - a word with one run of digits, such as 017 or p017 in h1-p017, has no leading zeros
//     there, unless it follows a point. Nor has a hash of 32 digits or more.
//
// Only the first holds if the dataset's IDs are exact. Any other difference makes another
// patient, so IDForm stops a load whose IDs differ in a way that may be mere spelling.

// An idSpeller gives IDs the spelling that is hashed. Each goroutine has its own.
type idSpeller struct {
	rules     schema.IDRules
	exact     bool // IDForm.Exact
	vouched   bool // Options.ExactIDs
	reencoded bool // the file is read through a named encoding

	buffer, tidied []byte
}

// A charset is the set of the kinds of byte in an ID, digits aside.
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

const (
	caseBit    = 0x20 // set in lower-case ASCII letters, and in digits and hyphens
	uuidBytes  = 36
	uuidDigits = 32
)

// uuidShape stands for every UUID, so that none of its digits need be looked at.
var uuidShape = idShape{Letters: lowerCase, Inner: lowerCase, Tail: idPart{Width: uuidDigits, Hash: true}}

// spell returns the spelling of an ID that is hashed, which is valid until the next call, and
// its shape. An error completes a sentence that starts with the ID.
func (s *idSpeller) spell(id []byte, kind table.Kind) ([]byte, idShape, error) {
	if kind > table.ExactNumber && !holdsExactly(kind, id) {
		return nil, idShape{}, errRounded
	}
	if s.reencoded && bytes.ContainsRune(id, utf8.RuneError) {
		return nil, idShape{}, errGarbled
	}
	if s.rules < schema.OneFormIDRules {
		spelled, err := s.spellAsBefore(id)
		shape := shapeOf(spelled)
		if s.rules == schema.WideIDRules && isHexadecimal(spelled, charsetOf(spelled)) {
			shape.Marks &^= traitUUIDHyphens // these rules add them
			if shape.Letters != 0 {
				shape.Letters = eitherCase
			}
		}
		return spelled, shape, err
	}
	if charsetOf(id)&^letters != 0 {
		var err error
		if id, err = s.undoExport(id); err != nil {
			return nil, idShape{}, err
		}
		if !s.exact {
			id = s.tidy(id)
		}
	}
	if !s.exact && len(id) == uuidDigits && charsetOf(id)&^hexLetters == 0 {
		return cutZeros(s.lower(id)), uuidShape, nil
	}
	shape := shapeOf(id)
	if s.exact {
		return id, shape, nil
	}
	switch {
	case shape.Letters&upperCase == 0:
	case shape.beyondASCII:
		id = bytes.ToLower(id)
	default:
		s.buffer = append(s.buffer[:0], id...)
		for i, b := range id {
			if b-'A' <= 'Z'-'A' {
				s.buffer[i] |= caseBit
			}
		}
		id = s.buffer
	}
	if shape.Letters == upperCase {
		shape.Letters = lowerCase
	}
	if shape.Inner == upperCase {
		shape.Inner = lowerCase
	}
	if shape.Head.Padding|shape.Tail.Padding != 0 {
		id = s.cutPadding(id)
		left := shapeOf(id)
		shape.Head.Padding, shape.Tail.Padding = left.Head.Padding, left.Tail.Padding
	}
	return id, shape, nil
}

// tidy takes out needless spaces, and a UUID's hyphens and braces.
func (s *idSpeller) tidy(id []byte) []byte {
	if bytes.IndexByte(id, ' ') >= 0 {
		s.tidied = s.tidied[:0]
		for word := range bytes.FieldsFuncSeq(id, func(r rune) bool { return r == ' ' }) {
			if n := len(s.tidied); n > 0 && (traits[s.tidied[n-1]]|traits[word[0]])&traitMarks == 0 {
				s.tidied = append(s.tidied, ' ')
			}
			s.tidied = append(s.tidied, word...)
		}
		id = s.tidied
	}
	if len(id) < uuidBytes {
		return id
	}
	s.tidied = slices.Grow(s.tidied[:0], len(id))
	id = joinUUID(s.tidied, id)
	if len(id) == uuidDigits+len("{}") && id[0] == '{' && id[len(id)-1] == '}' {
		return id[1 : len(id)-1]
	}
	return id
}

// joinUUID returns an ID without the hyphens of the first UUID in it. It may use the buffer, and the ID may be in that.
func joinUUID(buffer, id []byte) []byte {
	for at := 0; at+uuidBytes <= len(id); at++ {
		u := id[at : at+uuidBytes]
		if u[8] == '-' && u[13] == '-' && u[18] == '-' && u[23] == '-' && charsetOf(u)&^hexLetters == hyphens {
			for _, piece := range [...][]byte{id[:at+8], u[9:13], u[14:18], u[19:23], id[at+24:]} {
				buffer = append(buffer, piece...)
			}
			return buffer
		}
	}
	return id
}

// undoExport undoes what programs do to an ID on its way into a file.
func (s *idSpeller) undoExport(id []byte) ([]byte, error) {
	set := charsetOf(id)
	if set&unusualBytes != 0 {
		if !utf8.Valid(id) {
			return nil, errNotUTF8
		}
		id = plainText(id)
		set = charsetOf(id)
	}
	if set&numberMarks == 0 {
		return id, nil
	}
	if set&^(numberMarks|hyphens) == hexLetters {
		if number, found := readScientific(id); found {
			return number.id(s.vouched)
		}
	}
	return cutZeroFraction(id), nil
}

// cutPadding turns 0017 into 17, and h01-p0017 into h1-p17. It leaves a short word with several
// runs of digits alone, or the hexadecimal 0a01b and 00a1b would be one, and so it does after a point,
// where 17.01 is not 17.1. The ID may be in the buffer.
func (s *idSpeller) cutPadding(id []byte) []byte {
	isDigit := func(at int) bool { return at >= 0 && at < len(id) && id[at]-'0' <= 9 }
	s.buffer = s.buffer[:0]
	for len(id) > 0 {
		afterPoint := bytes.HasSuffix(s.buffer, []byte("."))
		var end, runs, start int
		for marked := false; end < len(id) && !marked; end++ {
			marked = traits[id[end]]&traitMarks != 0
			if isDigit(end) && !isDigit(end-1) {
				runs, start = runs+1, end
			}
		}
		rest := start
		for runs == 1 && !afterPoint && id[rest] == '0' && isDigit(rest+1) {
			rest++
		}
		if end >= uuidDigits && charsetOf(id[:uuidDigits])&^hexLetters == 0 {
			start, rest = 0, uuidDigits-len(cutZeros(id[:uuidDigits]))
		}
		s.buffer, id = append(append(s.buffer, id[:start]...), id[rest:end]...), id[end:]
	}
	return s.buffer
}

// cutZeros leaves at least one digit.
func cutZeros(hash []byte) []byte {
	return hash[len(hash)-max(len(bytes.TrimLeft(hash, "0")), 1):]
}

// holdsExactly reports whether a floating-point type has room for the whole numbers around an ID.
func holdsExactly(kind table.Kind, id []byte) bool {
	firstShared := [...]float64{table.Float16: 1 << 11, table.Float32: 1 << 24, table.Float64: 1 << 53}
	number, err := strconv.ParseFloat(string(id), 64)
	return err == nil && math.Abs(number) < firstShared[kind]
}

// cutZeroFraction turns 17.0 into 17. Data frames write whole numbers in that
// way once a column has a gap.
func cutZeroFraction(text []byte) []byte {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(whole) > 0 && allDigits(bytes.TrimPrefix(whole, []byte("-"))) && len(bytes.TrimRight(fraction, "0")) == 0 {
		return whole
	}
	return text
}
