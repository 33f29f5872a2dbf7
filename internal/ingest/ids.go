package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A patient is stored as the hash of one spelling of their ID, so a dataset's
// rules for that spelling can never change. Under either set of rules, 17.0 is
// stored as 17 and a UUID in lower case. schema.WideIDRules adds the other
// spellings that can only be the same ID. Spellings that may or may not be the
// same ID are left apart, and twins refuses a load that has both.

// An idSpeller gives IDs the spelling that is hashed. Each goroutine has its own.
type idSpeller struct {
	wide      bool // the dataset has schema.WideIDRules
	exact     bool // the steward vouches for the IDs as they are written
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
	caseBit   = 0x20 // set in lower-case ASCII letters, and in digits and hyphens
	uuidBytes = 36
	// leastHexDigits keeps short codes such as a1 and A1 from being taken for one hexadecimal number.
	leastHexDigits = 8
)

// These complete a sentence that starts with the ID.
var (
	errRounded = errors.New("an ID that a spreadsheet or a floating-point number may have rounded, " +
		"so patients can't be told apart; export the column as text or as 64-bit integers, from the original source")
	errOldScientific = errors.New("and this dataset, being from release 0.1, stores that as another patient than the " +
		"number written in full; write IDs as its earlier loads did, and give --exact-ids if that was in this way")
	errOldEncoding = errors.New("and this dataset, being from release 0.1, stores that as another patient in each " +
		"encoding; give --exact-ids if its earlier loads were UTF-8")
)

// spell returns the spelling of an ID that is hashed, which is valid until the
// next call, and whether the same ID in another case would be spelled otherwise.
func (s *idSpeller) spell(id []byte, kind table.Kind) (spelled []byte, keepsCase bool, err error) {
	if kind > table.ExactNumber && !holdsExactly(kind, id) {
		return nil, false, errRounded
	}
	if s.wide && len(id) == uuidBytes+len("{}") && id[0] == '{' && id[len(id)-1] == '}' {
		id = id[1 : len(id)-1]
	}
	if len(id) == uuidBytes && id[8] == '-' && id[23] == '-' {
		return s.lower(id), false, nil
	}
	set := charsetOf(id)
	if s.wide && set&unusualBytes != 0 {
		if plain := plainText(id); len(plain) > 0 && !bytes.Equal(plain, id) {
			return s.spell(plain, kind)
		}
	}
	if set&(numberMarks|unusualBytes) != 0 {
		spelled, err = s.spellUnusual(id, set)
		return spelled, charsetOf(spelled)&(letters|unusualBytes) != 0, err
	}
	if set&letters == 0 {
		return id, false, nil
	}
	if s.wide && isHexadecimal(id, set) {
		return s.spellHexadecimal(id, set), false, nil
	}
	return id, true, nil
}

func (s *idSpeller) spellUnusual(id []byte, set charset) ([]byte, error) {
	if set&unusualBytes != 0 {
		switch {
		case s.wide && !s.exact && !utf8.Valid(id):
			return nil, errNotUTF8
		case !s.wide && !s.exact && s.reencoded:
			return nil, errOldEncoding
		}
	}
	if set&^(numberMarks|hyphens) == hexLetters {
		if parts := scientific.FindSubmatch(id); parts != nil {
			return s.spellScientific(id, parts)
		}
	}
	if s.wide {
		return plainSpelling(id), nil
	}
	return cutZeroFraction(id), nil
}

func (s *idSpeller) spellScientific(id []byte, parts [][]byte) ([]byte, error) {
	full, whole, rounded := inFull(parts)
	// The narrow rules hash every spelling as it is, but for 1.5e+07, which they have never let in.
	storedAsWritten := !s.wide && (string(parts[markPart]) != "." || len(parts[plusPart]) == 0)
	switch {
	case storedAsWritten && s.exact || !whole:
		return id, nil
	case rounded:
		return nil, errRounded
	case storedAsWritten:
		return nil, errOldScientific
	}
	return full, nil
}

var scientific = regexp.MustCompile(`^(-?)([1-9])(?:([.,])(\d+))?([eE])(\+?)(\d{1,3})$`)

// The parts of a match of scientific.
const (
	signPart = iota + 1
	firstDigitPart
	markPart
	fractionPart
	letterPart
	plusPart
	exponentPart
)

// inFull writes out a match of scientific. Zeros that have to be added are
// trusted only in the spellings of programs that never drop a digit.
func inFull(parts [][]byte) (full []byte, whole, rounded bool) {
	const (
		exactDigits = 15 // a double holds every whole number of this length
		// printf's %g and spreadsheets round to this many digits.
		roundedDigits = 6
	)
	exponent, _ := strconv.Atoi(string(parts[exponentPart]))
	digits := string(parts[firstDigitPart]) + string(parts[fractionPart])
	significant, length := strings.TrimRight(digits, "0"), exponent+1
	if len(significant) > length {
		return nil, false, false
	}
	full = []byte(string(parts[signPart]) + significant + strings.Repeat("0", length-len(significant)))
	// R writes 1e+05 only where that is shorter than the number in full. Java writes 1.5E7, without a plus.
	byR := string(parts[letterPart]) == "e" && digits == significant && len(digits) < roundedDigits &&
		len(parts[0]) < len(full)
	byJava := len(parts[plusPart]) == 0
	return full, true, length > exactDigits || len(digits) < length && !byR && !byJava
}

// holdsExactly reports whether a floating-point type has room for the whole numbers around an ID.
func holdsExactly(kind table.Kind, id []byte) bool {
	firstShared := [...]float64{table.Float16: 1 << 11, table.Float32: 1 << 24, table.Float64: 1 << 53}
	number, err := strconv.ParseFloat(string(id), 64)
	return err == nil && math.Abs(number) < firstShared[kind]
}

func isHexadecimal(id []byte, set charset) bool {
	if len(id) > len("0x") && id[0] == '0' && id[1]|caseBit == 'x' {
		id = id[len("0x"):]
		set = charsetOf(id)
	}
	return set&^(hexLetters|hyphens) == 0 && len(id) >= leastHexDigits
}

// spellHexadecimal gives lower case, and to 32 bare digits the hyphens of a UUID.
func (s *idSpeller) spellHexadecimal(id []byte, set charset) []byte {
	const uuidDigits = 32
	if len(id) != uuidDigits || set != hexLetters {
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

// plainSpelling writes 17.0, 17,0 and 1,234,567 as bare digits, and leaves any other ID as it is.
func plainSpelling(id []byte) []byte {
	if cut := cutZeroFraction(id); len(cut) < len(id) {
		return cut
	}
	whole := id
	for _, fraction := range [...]string{",0", ",00", ".0", ".00"} {
		if before, found := bytes.CutSuffix(id, []byte(fraction)); found {
			whole = before
		}
	}
	// A lone point, as in 12.345, may just as well join a site to a number.
	lonePoint := bytes.Count(id, []byte(".")) == 1 && !bytes.Contains(id, []byte(","))
	if len(whole) > 0 && whole[0]-'0' <= 9 && !lonePoint {
		if digits, ok := appendWhole(nil, whole); ok {
			return digits
		}
	}
	return id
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

// plainCode is the spelling of a category's code that has been through a number, such as 8507.0 or 1e+05.
func plainCode(text []byte) []byte {
	if charsetOf(text)&numberMarks == 0 {
		return text
	}
	if parts := scientific.FindSubmatch(text); parts != nil {
		if full, whole, rounded := inFull(parts); whole && !rounded {
			return full
		}
	}
	return bytes.TrimSuffix(cutZeroFraction(text), []byte(",0"))
}

func newIDSpeller(s *schema.Schema, exact, reencoded bool) idSpeller {
	return idSpeller{wide: s.Unit.IDRules == schema.WideIDRules, exact: exact, reencoded: reencoded}
}
