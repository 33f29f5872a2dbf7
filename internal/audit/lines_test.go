package audit

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"ration/internal/canonical"
)

func TestLinesComeInOrderWhateverTheirLength(t *testing.T) {
	text := strings.Repeat("a\n\nbcd\n", 100_000) + strings.Repeat("x", 3*batchBytes) + "\nlast"
	broken := errors.New("the disk failed")
	var joined strings.Builder
	lines := 0
	err := eachLine(io.MultiReader(strings.NewReader(text), iotest.ErrReader(broken)),
		func(_ *canonical.Reader, line []byte) string { return string(line) },
		func(number int, _ []byte, parsed *string) bool {
			joined.WriteString(*parsed)
			lines = number
			return true
		})
	if err != broken || joined.String() != text || lines != 300_002 {
		t.Errorf("got %d lines of %d bytes, and %v", lines, joined.Len(), err)
	}
}
