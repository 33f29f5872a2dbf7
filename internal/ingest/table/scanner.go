package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A dialect is the punctuation of a CSV file. A field that starts with a
// quotation mark, after any spaces, is quoted as in RFC 4180. Anywhere else the
// mark is an ordinary character, as in 5'11".
type dialect struct {
	delimiter, newline byte
	unquoted           bool // no field is quoted
	multiline          bool // a quoted field may hold line breaks
}

// startsField reports whether a field could start after this text.
func (d dialect) startsField(before []byte) bool {
	before = bytes.TrimRight(before, " ")
	return len(before) == 0 || before[len(before)-1] == d.delimiter || before[len(before)-1] == d.newline
}

// lastRowEnd returns the length of the complete rows in text, which starts at
// the start of a row.
//
// The simple way is to parse from the start, which would leave all the parsing
// to one core. But only a run of an odd number of quotation marks opens or
// closes a field. If such a run stands where no field starts, it cannot open
// one, so what follows is outside quotes whatever came before. Every other odd
// run flips the state. So it is enough to look back to a run of the first kind.
func (d dialect) lastRowEnd(text []byte) int {
	end := bytes.LastIndexByte(text, d.newline)
	if d.unquoted || !d.multiline {
		return end + 1
	}
	first := bytes.IndexByte(text, '"')
	for end >= 0 {
		quoted, opening := false, -1
		for at := end; first >= 0 && at > first; {
			last := bytes.LastIndexByte(text[:at], '"')
			at = len(bytes.TrimRight(text[:last], `"`))
			if (last-at)%2 == 1 {
				continue
			}
			if !d.startsField(text[:at]) {
				break
			}
			quoted, opening = !quoted, max(opening, at)
		}
		if !quoted {
			break
		}
		end = bytes.LastIndexByte(text[:opening], d.newline)
	}
	return end + 1
}

// A scanner splits complete rows into fields. It stands in for encoding/csv,
// which copies every row, and which either refuses a stray quotation mark or
// lets an unclosed one swallow the rows after it.
type scanner struct {
	dialect
	text   []byte // what is left; doubled quotation marks are undone in place
	line   int64  // on which text starts
	fields [][]byte
}

func (s *scanner) more() bool { return len(s.text) > 0 }

// next returns the fields of the next row, which are valid as long as the
// text. The slice that holds them is reused.
func (s *scanner) next() ([][]byte, error) {
	s.fields = s.fields[:0]
	firstLine := s.line
	for line := s.restOfLine(); ; {
		opening := -1
		if !s.unquoted {
			line = s.takeSimplyQuoted(line)
			opening = s.opening(line)
		}
		if opening < 0 {
			s.split(line)
			s.endRow(len(line))
			return s.fields, nil
		}
		if before := bytes.LastIndexByte(line[:opening], s.delimiter); before >= 0 {
			s.split(line[:before])
		}
		field, end, closed := unquote(s.text, opening+1)
		if !s.multiline && (!closed || end > len(line)) {
			return nil, errLineBreak(firstLine)
		}
		if !closed {
			return nil, fmt.Errorf("line %d opens a quotation mark that is never closed; %s", firstLine, quotesAdvice)
		}
		s.fields, s.text = append(s.fields, field), s.text[end:]
		if end <= len(line) {
			line = line[end:]
		} else {
			s.line += int64(bytes.Count(field, []byte{s.newline}))
			line = s.restOfLine()
		}
		at := 0
		for at < len(line) && (line[at] == ' ' || line[at] == '\r') {
			at++
		}
		if at == len(line) {
			s.endRow(at)
			return s.fields, nil
		}
		if line[at] != s.delimiter {
			return nil, fmt.Errorf(`line %d has a quoted field with text after its closing quotation mark; %s`, firstLine, quotesAdvice)
		}
		s.text, line = s.text[at+1:], line[at+1:]
	}
}

const quotesAdvice = `inside a quoted field write the mark twice (""), or give --quotes backslash ` +
	`for a file that writes \", or --quotes none for one that quotes nothing`

func errLineBreak(line int64) error {
	return fmt.Errorf("line %d opens a quotation mark and doesn't close it; give --multiline if quoted fields "+
		"really hold line breaks. If the mark is part of the text, then %s", line, quotesAdvice)
}

// takeSimplyQuoted is the quick way through a file that quotes every field. It
// adds the leading fields that look like "abc", and returns the rest of the line.
func (s *scanner) takeSimplyQuoted(line []byte) []byte {
	fields, at := s.fields, 0
	for at < len(line) && line[at] == '"' {
		end := at + 1
		for end < len(line) && line[end] != '"' {
			end++
		}
		if end+1 >= len(line) || line[end+1] != s.delimiter {
			break
		}
		fields, at = append(fields, line[at+1:end]), end+2
	}
	s.fields, s.text = fields, s.text[at:]
	return line[at:]
}

func (s *scanner) restOfLine() []byte {
	if end := bytes.IndexByte(s.text, s.newline); end >= 0 {
		return s.text[:end]
	}
	return s.text
}

func (s *scanner) endRow(lineBytes int) {
	s.text = s.text[min(lineBytes+1, len(s.text)):]
	s.line++
}

// opening returns the place of the first quotation mark that opens a field, or -1.
func (s *scanner) opening(line []byte) int {
	for at := 0; ; at++ {
		next := bytes.IndexByte(line[at:], '"')
		if next < 0 {
			return -1
		}
		if at += next; s.startsField(line[:at]) {
			return at
		}
	}
}

// split adds the fields of text, none of which is quoted. It looks for
// delimiters eight bytes at a time.
func (s *scanner) split(text []byte) {
	const ones, lowBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	fields, start, at := s.fields, 0, 0
	for pattern := ones * uint64(s.delimiter); at+8 <= len(text); at += 8 {
		word := binary.LittleEndian.Uint64(text[at:]) ^ pattern
		for zeros := ^(word&lowBits + lowBits | word | lowBits); zeros != 0; zeros &= zeros - 1 {
			end := at + bits.TrailingZeros64(zeros)/8
			fields, start = append(fields, text[start:end]), end+1
		}
	}
	for ; at < len(text); at++ {
		if text[at] == s.delimiter {
			fields, start = append(fields, text[start:at]), at+1
		}
	}
	s.fields = append(fields, text[start:])
}

// unquote returns the field that starts inside its quotation marks at start,
// and the place after its closing mark.
func unquote(text []byte, start int) (field []byte, end int, closed bool) {
	field = text[start:start]
	for at := start; ; at++ {
		length := bytes.IndexByte(text[at:], '"')
		if length < 0 {
			return nil, 0, false
		}
		if at == start {
			field = field[:length]
		} else {
			field = append(append(field, '"'), text[at:at+length]...)
		}
		if at += length + 1; at == len(text) || text[at] != '"' {
			return field, at, true
		}
	}
}
