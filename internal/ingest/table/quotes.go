package table

import (
	"bytes"
	"fmt"
	"slices"
)

// checkLineBreaks refuses a row of several lines if they are really several rows.
//
// A note that starts with a quotation mark ("hit my head) and a later one that
// ends with one (cut of 2") make a well-formed quoted field of all the lines
// between. Only the content can tell that from a note with line breaks. So the
// row is split again as if the marks were ordinary characters. A true row then
// yields at most its own record, and stray marks yield others.
func (p *part) checkLineBreaks(d dialect, fields [][]byte, firstLine, lastLine int64) error {
	if p.options.IsRecord == nil {
		return nil
	}
	lines := [][][]byte{nil}
	for _, field := range fields {
		if bytes.IndexByte(field, d.newline) < 0 {
			lines[len(lines)-1] = append(lines[len(lines)-1], field)
			continue
		}
		for i, text := range bytes.Split(field, []byte{d.newline}) {
			if i > 0 {
				lines = append(lines, nil)
			}
			lines[len(lines)-1] = append(lines[len(lines)-1], bytes.Split(text, []byte{d.delimiter})...)
		}
	}
	others := 0
	if p.isRecord(fields) {
		others--
	}
	for _, line := range lines {
		if p.isRecord(line) {
			others++
		}
	}
	if others <= 0 {
		return nil
	}
	return fmt.Errorf("line %d opens a quotation mark that line %d closes, and what is between looks like rows; "+
		`if the marks belong to the text, quote each of those fields and write its mark twice (""), `+
		"and if it is all one field, remove its line breaks", firstLine, lastLine)
}

func (p *part) isRecord(fields [][]byte) bool {
	if len(fields) <= slices.Max(p.positions) {
		return false
	}
	values := make([][]byte, len(p.positions))
	for i, position := range p.positions {
		if position != inPath {
			values[i] = trim(fields[position])
		}
	}
	return p.options.IsRecord(values)
}
