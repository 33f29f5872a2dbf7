package table

import (
	"fmt"
	"slices"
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
