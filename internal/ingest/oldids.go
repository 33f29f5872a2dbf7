package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unicode/utf8"

	"ration/internal/schema"
)

// These complete a sentence that starts with the ID.
var (
	errOldScientific = errors.New("and this dataset, being from release 0.1, stores that as another patient than the " +
		"number written in full; write IDs as its earlier loads did, and give --exact-ids if that was in this way")
	errOldEncoding = errors.New("and this dataset, being from release 0.1, stores that as another patient in each " +
		"encoding; give --exact-ids if its earlier loads were UTF-8")
)

// spellAsBefore spells an ID for a dataset of release 0.1 or 0.2. Both store 17.0 as 17 and a
// UUID in lower case. schema.WideIDRules also joins the spellings of numbers and of long hexadecimal.
func (s *idSpeller) spellAsBefore(id []byte) ([]byte, error) {
	wide := s.rules == schema.WideIDRules
	if wide && len(id) == uuidBytes+len("{}") && id[0] == '{' && id[len(id)-1] == '}' {
		id = id[1 : len(id)-1]
	}
	if len(id) == uuidBytes && id[8] == '-' && id[23] == '-' {
		return s.lower(id), nil
	}
	set := charsetOf(id)
	if wide && set&unusualBytes != 0 {
		if plain := plainText(id); len(plain) > 0 && !bytes.Equal(plain, id) {
			return s.spellAsBefore(plain)
		}
	}
	switch {
	case set&(numberMarks|unusualBytes) != 0:
		return s.spellUnusual(id, set, wide)
	case !wide || set&letters == 0 || !isHexadecimal(id, set):
		return id, nil
	case len(id) == uuidDigits && set == hexLetters:
		return s.spellUUID(id), nil
	}
	return s.lower(id), nil
}

func (s *idSpeller) spellUnusual(id []byte, set charset, wide bool) ([]byte, error) {
	if set&unusualBytes != 0 && !s.vouched {
		switch {
		case wide && !utf8.Valid(id):
			return nil, errNotUTF8
		case !wide && s.reencoded:
			return nil, errOldEncoding
		}
	}
	if set&^(numberMarks|hyphens) == hexLetters {
		// The narrow rules hash every spelling as it is, but for 1.5e+07, which they have never let in.
		switch number, found := readScientific(id); {
		case !found:
			return id, nil
		case wide || number.usual:
			return number.id(s.vouched)
		case s.vouched:
			return id, nil
		case number.rounded:
			return nil, errRounded
		}
		return nil, errOldScientific
	}
	if wide {
		return plainSpelling(id), nil
	}
	return cutZeroFraction(id), nil
}

func (s *idSpeller) spellUUID(id []byte) []byte {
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

func isHexadecimal(id []byte, set charset) bool {
	// leastDigits keeps short codes such as a1 and A1 from being taken for one number.
	const leastDigits = 8
	if len(id) > len("0x") && id[0] == '0' && id[1]|caseBit == 'x' {
		id = id[len("0x"):]
		set = charsetOf(id)
	}
	return set&^(hexLetters|hyphens) == 0 && len(id) >= leastDigits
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
