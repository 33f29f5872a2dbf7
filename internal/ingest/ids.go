package ingest

import (
	"bytes"
	"encoding/binary"
	"math"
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
//   - a UUID is in lower case, with hyphens and without braces;
//   - letters are in lower case;
//   - a word with one run of digits, such as 017 or p017 in h1-p017, has no leading zeros
//     there, unless it follows a point.
//
// Only the first holds if the dataset's IDs are exact. Any other difference makes another
// patient, so IDForm stops a load whose IDs differ in a way that may be mere spelling.

// An idSpeller gives IDs the spelling that is hashed. Each goroutine has its own.
type idSpeller struct {
	rules     schema.IDRules
	exact     bool // IDForm.Exact
	vouched   bool // Options.ExactIDs
	reencoded bool // the file is read through a named encoding

	buffer []byte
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
		if s.rules == schema.WideIDRules && shape.Letters != 0 && isHexadecimal(spelled, charsetOf(spelled)) {
			shape.Letters = eitherCase
		}
		return spelled, shape, err
	}
	shape := shapeOf(id)
	if shape.Marks != 0 || shape.beyondASCII {
		var err error
		id, err = s.undoExport(id)
		if err != nil {
			return nil, shape, err
		}
		shape = shapeOf(id)
	}
	if s.exact {
		return id, shape, nil
	}
	if shape.UUID {
		return s.spellUUID(id), idShape{UUID: true}, nil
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
	id = s.cutPadding(id)
	if shape.Padded != 0 {
		shape.Padded &= paddingOf(id)
	}
	return id, shape, nil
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
	if !s.exact && len(id) == uuidBytes+len("{}") && id[0] == '{' && id[len(id)-1] == '}' {
		return id[1 : len(id)-1], nil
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

func (s *idSpeller) spellUUID(id []byte) []byte {
	if len(id) == uuidBytes {
		return s.lower(id)
	}
	s.buffer = s.buffer[:0]
	for i, b := range id {
		if i == 8 || i == 12 || i == 16 || i == 20 {
			s.buffer = append(s.buffer, '-')
		}
		s.buffer = append(s.buffer, b|caseBit)
	}
	return s.buffer
}

// lower puts hexadecimal in lower case.
func (s *idSpeller) lower(id []byte) []byte {
	s.buffer = append(s.buffer[:0], id...)
	const wordBytes, caseBits = 8, caseBit * 0x0101010101010101
	rest := s.buffer
	for ; len(rest) >= wordBytes; rest = rest[wordBytes:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)|caseBits)
	}
	for i := range rest {
		rest[i] |= caseBit
	}
	return s.buffer
}

// cutPadding turns 0017 into 17, and h01-p0017 into h1-p17. It leaves a word with several runs of
// digits alone, or the hexadecimal 0a01b and 00a1b would be one, and so it does after a point,
// where 17.01 is not 17.1. The ID may be in the buffer.
func (s *idSpeller) cutPadding(id []byte) []byte {
	if bytes.IndexByte(id, '0') < 0 {
		return id
	}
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
		s.buffer, id = append(append(s.buffer, id[:start]...), id[rest:end]...), id[end:]
	}
	return s.buffer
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
