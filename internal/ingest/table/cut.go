package table

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
)

// Many sound files lack a last line end, and so does one that is cut off inside its last field. But a sound file's last row
// is like any other: its last field is shorter than those of all n rows before it in at most one file of n+1.
const (
	fewestComparedRows, mostComparedRows = 20, 100
	// tailBytes of each chunk are left to the next, so that a file's last chunk has rows to compare.
	tailBytes = 32 << 10
)

// lastFields holds the length of each row's last field, at the end of a file with no last line end.
type lastFields []int

// check refuses a file whose last row, on a line, seems to be cut off.
func (l lastFields) check(line int64) error {
	last := len(l) - 1
	if last < fewestComparedRows || l[last] >= slices.Min(l[max(0, last-mostComparedRows):last]) {
		return nil
	}
	return fmt.Errorf("line %d has no line end, and its last field is shorter than in the rows before, so the file seems to be cut short; "+
		"copy it again, or if it is whole, add a line end", line)
}

func errNoNewline(line int64) error {
	return fmt.Errorf("line %d has no line end, and the schema says that whole files have one, so the file seems to be cut short; copy it again. "+
		"If it is whole, add a line end, or take end_with_newline out of the schema", line)
}

// lostSector is the least that a disk leaves in place of text that never reached it. Padding within a field is shorter.
var lostSector = make([]byte, 512)

// checkZeros refuses the text of some rows if it has such a hole, or ends in a zero byte. A crash or a broken download leaves both.
func checkZeros(rows *scanner) error {
	at := bytes.Index(rows.text, lostSector)
	if at < 0 && bytes.HasSuffix(rows.text, lostSector[:1]) {
		at = len(rows.text)
	}
	if at < 0 {
		return nil
	}
	return fmt.Errorf("line %d has zero bytes in place of text, so the file seems to be damaged or cut short; copy it again",
		rows.line+int64(bytes.Count(rows.text[:at], []byte{rows.newline})))
}

// EndsWithNewline reports whether a file, or each of a folder's, is plain text whose last line has an end.
func EndsWithNewline(path string) bool {
	parts, err := Parts(path)
	return err == nil && !slices.ContainsFunc(parts, func(part string) bool { return !partEndsWithNewline(part) })
}

func partEndsWithNewline(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	p, err := openPart(path, nil, Options{}, new(atomic.Int64))
	if err != nil {
		return false
	}
	defer p.close()
	end := make([]byte, 2)
	if _, err := p.file.ReadAt(end, info.Size()-2); err != nil || p.isCompressed {
		return false
	}
	return end[1] == '\n' || end[1] == '\r' || string(end) == "\n\x00" // which is UTF-16's
}
