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
	first := bytes.IndexByte(text, '"')
	for end >= 0 {
		quoted, opening := false, -1
		for at := end; first >= 0 && at > first; {
			last := bytes.LastIndexByte(text[:at], '"')
			at = len(bytes.TrimRight(text[:last], `"`))
			if (last-at)%2 == 1 {
				continue
			}
			if before := bytes.TrimRight(text[:at], " "); len(before) > 0 && before[len(before)-1] != d.delimiter && before[len(before)-1] != d.newline {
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
	row, rest, _ := bytes.Cut(s.text, []byte{s.newline})
	if bytes.IndexByte(row, '"') >= 0 {
		return s.nextQuoted()
	}
	s.text = rest
	s.line++

	// Look for delimiters eight bytes at a time.
	const ones, lowBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	fields, start, at := s.fields[:0], 0, 0
	for pattern := ones * uint64(s.delimiter); at+8 <= len(row); at += 8 {
		word := binary.LittleEndian.Uint64(row[at:]) ^ pattern
		for zeros := ^(word&lowBits + lowBits | word | lowBits); zeros != 0; zeros &= zeros - 1 {
			end := at + bits.TrailingZeros64(zeros)/8
			fields, start = append(fields, row[start:end]), end+1
		}
	}
	for ; at < len(row); at++ {
		if row[at] == s.delimiter {
			fields, start = append(fields, row[start:at]), at+1
		}
	}
	s.fields = append(fields, row[start:])
	return s.fields, nil
}

func (s *scanner) nextQuoted() ([][]byte, error) {
	text, firstLine := s.text, s.line
	s.fields = s.fields[:0]
	for at := 0; ; at++ {
		for at < len(text) && text[at] == ' ' {
			at++
		}
		start, end := at, -1
		if at < len(text) && text[at] == '"' {
			start, end = at+1, at+1
			for at++; ; at, end = at+1, end+1 {
				if at == len(text) {
					return nil, fmt.Errorf("line %d opens a quotation mark that is never closed; close it or remove it", firstLine)
				}
				if text[at] == '"' {
					if at++; at == len(text) || text[at] != '"' {
						break
					}
				} else if text[at] == s.newline {
					s.line++
				}
				text[end] = text[at]
			}
		}
		for ; at < len(text) && text[at] != s.delimiter && text[at] != s.newline; at++ {
			if end >= 0 && text[at] != ' ' && text[at] != '\r' {
				return nil, fmt.Errorf(`line %d has a quoted field with text after its closing quotation mark; inside a field, write the mark twice ("")`, firstLine)
			}
		}
		if end < 0 {
			end = at
		}
		s.fields = append(s.fields, text[start:end])
		if at == len(text) || text[at] == s.newline {
			s.text = text[min(at+1, len(text)):]
			s.line++
			return s.fields, nil
		}
	}
}
