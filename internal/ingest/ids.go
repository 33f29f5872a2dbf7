package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"

	"ration/internal/schema"
)

// An idSpeller gives an ID the spelling whose hash is stored. Stored hashes can't be respelled, so
// nothing in this file may change what it returns. Each goroutine has its own.
type idSpeller struct {
	rules     schema.IDRules
	folds     bool // case and padding make no difference: the rules are the newest, and the IDs are not exact
	vouched   bool // Options.ExactIDs or TrustIDs
	reencoded bool // the file is read through a named encoding
	buffer    []byte
}

func (p *plan) speller(of *layout) idSpeller {
	rules, vouched := p.schema.Unit.IDRules, p.options.ExactIDs || p.options.TrustIDs
	return idSpeller{rules: rules, folds: rules == schema.OneFormIDRules && !p.ids.Exact, vouched: vouched, reencoded: of.encoding != nil}
}

const uuidBytes, uuidDigits = 36, 32

// These complete a sentence that starts with the ID.
var (
	errRounded = errors.New("an ID that a spreadsheet or a floating-point number may have rounded, " +
		"so different ones can't be told apart; export the column as text or as 64-bit integers, from the original source")
	errDoubtful    = fmt.Errorf("%w. Give --trust-ids only if the source has these very digits", errRounded)
	errOldEncoding = errors.New("and this dataset, being from release 0.1, stores that as another patient in each " +
		"encoding; give --trust-ids if its earlier loads were UTF-8")
)

// spell returns the spelling that is hashed, which is valid until the next call. All rules store 17.0 as 17.
func (s *idSpeller) spell(id []byte) ([]byte, error) {
	set, narrow := charsetOf(id), s.rules == schema.NarrowIDRules
	switch {
	case set&unusualBytes == 0:
	case s.reencoded && bytes.ContainsRune(id, utf8.RuneError):
		return nil, errGarbled
	case narrow && s.reencoded && !s.vouched:
		return nil, errOldEncoding
	case !narrow && !utf8.Valid(id) && (!s.vouched || s.rules == schema.OneFormIDRules):
		return nil, errNotUTF8
	case s.rules == schema.OneFormIDRules || !narrow && len(plainText(id)) > 0:
		id = plainText(id)
		set = charsetOf(id)
	}
	if set&numberMarks != 0 && set&^(numberMarks|hyphens) == hexLetters {
		switch number, found := readScientific(id); {
		case !found || narrow && !number.usual && s.vouched:
		case number.rounded:
			return nil, errRounded
		case (number.doubtful || narrow && !number.usual) && !s.vouched:
			return nil, errDoubtful
		default:
			return number.full, nil
		}
	}
	if cut := cutZeroFraction(id); len(cut) < len(id) {
		id, set = cut, 0
	}
	switch {
	case s.folds:
		return s.fold(id, set), nil
	case s.rules == schema.OneFormIDRules:
		return id, nil
	}
	return s.spellAsBefore(id, set, !narrow), nil
}

// fold gives one spelling to IDs that differ in case, spare spaces, padding, or a UUID's hyphens and braces.
func (s *idSpeller) fold(id []byte, set charset) []byte {
	s.buffer = s.buffer[:0]
	for word := range bytes.SplitSeq(id, []byte(" ")) {
		if n := len(s.buffer); n > 0 && len(word) > 0 && !isMark(s.buffer[n-1]) && !isMark(word[0]) {
			s.buffer = append(s.buffer, ' ')
		}
		s.buffer = append(s.buffer, word...)
	}
	id = s.buffer
	for at := 0; at+uuidBytes <= len(id); at++ {
		if u := id[at:]; startsWithUUID(u) {
			if isBraced(id) && at == 1 {
				at, u = 0, u[:uuidBytes]
			}
			id = id[:at]
			for _, piece := range [...][]byte{u[:8], u[9:13], u[14:18], u[19:23], u[24:]} {
				id = append(id, piece...)
			}
			break
		}
	}
	if set&unusualBytes != 0 && bytes.ContainsFunc(id, unicode.IsUpper) {
		id = bytes.ToLower(id)
	}
	for i, b := range id {
		id[i] = lowerASCII(b)
	}
	return cutPadding(id)
}

// cutPadding turns 0017 into 17, and h01-p0017 into h1-p17, in place. It leaves a short word with several runs of
// digits alone, or the hexadecimal 0a01b and 00a1b would be one, and so it does after a point, where 17.01 is not 17.1.
func cutPadding(id []byte) []byte {
	isDigit := func(at int) bool { return at >= 0 && at < len(id) && id[at]-'0' <= 9 }
	cut := id[:0]
	for len(id) > 0 {
		var end, runs, start int
		for marked := false; end < len(id) && !marked; end++ {
			if marked = isMark(id[end]); runs < 2 && isDigit(end) && !isDigit(end-1) {
				runs, start = runs+1, end
			}
		}
		rest := start
		for runs == 1 && id[rest] == '0' && isDigit(rest+1) && !bytes.HasSuffix(cut, []byte(".")) {
			rest++
		}
		if end >= uuidDigits && charsetOf(id[:uuidDigits])&^hexLetters == 0 {
			start, rest = 0, uuidDigits-max(1, len(bytes.TrimLeft(id[:uuidDigits], "0")))
		}
		cut, id = append(append(cut, id[:start]...), id[rest:end]...), id[end:]
	}
	return cut
}

// spellAsBefore is for datasets of releases 0.1 and 0.2. Both store a UUID in lower case. The wide
// rules of 0.2 also join the spellings of long hexadecimal, and of numbers such as 17,0 and 1,234,567.
func (s *idSpeller) spellAsBefore(id []byte, set charset, wide bool) []byte {
	const leastHexDigits = 8
	if wide && isBraced(id) {
		id = id[1 : len(id)-1]
	}
	s.buffer = s.buffer[:0]
	for _, b := range id {
		s.buffer = append(s.buffer, b|caseBit)
	}
	lower := s.buffer
	switch digits := id[len(id)-len(bytes.TrimPrefix(lower, []byte("0x"))):]; {
	case len(id) == uuidBytes && id[8] == '-' && id[23] == '-':
		return lower
	case !wide:
	case len(id) == uuidDigits && set == hexLetters:
		return bytes.Join([][]byte{lower[:8], lower[8:12], lower[12:16], lower[16:20], lower[20:]}, []byte("-"))
	case set&letters != 0 && charsetOf(digits)&^(hexLetters|hyphens) == 0 && len(digits) >= leastHexDigits:
		return lower
	case set&(numberMarks|unusualBytes) != 0:
		return plainSpelling(id)
	}
	return id
}

func isMark(b byte) bool { return b < utf8.RuneSelf && charsets[b]&^letters != 0 }

func isBraced(id []byte) bool {
	return len(id) == uuidBytes+len("{}") && id[0] == '{' && id[len(id)-1] == '}'
}

func startsWithUUID(u []byte) bool {
	return len(u) >= uuidBytes && u[8] == '-' && u[13] == '-' && u[18] == '-' && u[23] == '-' && charsetOf(u[:uuidBytes])&^hexLetters == hyphens
}
