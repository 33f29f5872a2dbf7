package table

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// readAll returns a file's rows as "line:value|value", in order.
func readAll(t *testing.T, content string, wanted ...string) ([]string, error) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Open(path, Options{Wanted: wanted, INT96: UTC, Multiline: true})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var mutex sync.Mutex
	byLine := map[int64]string{}
	err = file.Scan(context.Background(), func() func(*Batch) error {
		return func(batch *Batch) error {
			mutex.Lock()
			defer mutex.Unlock()
			for row, line := range batch.Lines {
				var values [][]byte
				for _, column := range batch.Columns {
					values = append(values, column[row])
				}
				byLine[line] += string(bytes.Join(values, []byte("|")))
			}
			return nil
		}
	})
	var rows []string
	for _, line := range slices.Sorted(maps.Keys(byLine)) {
		rows = append(rows, fmt.Sprintf("%d:%s", line, byLine[line]))
	}
	return rows, err
}

func gzipped(text string) string {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	packer.Close()
	return packed.String()
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const clean = "id,visit_date\n1,a\n2,b\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\tvisit_date\r\n1\ta\r\n2\tb\r\n")
	for name, c := range map[string]struct{ content, want string }{
		"clean":             {clean, "2:1|a 3:2|b"},
		"no last newline":   {strings.TrimSpace(clean), "2:1|a 3:2|b"},
		"gzip members":      {gzipped(clean[:16]) + gzipped(clean[16:]), "2:1|a 3:2|b"},
		"UTF-16 with tabs":  {utf16, "2:1|a 3:2|b"},
		"mark and CRLF":     {"\ufeff\"ID\";\"Visit Date\"\r\n\"1\";\"a\"\r\n2;b\r\n\x1a", "2:1|a 3:2|b"},
		"CR alone":          {"id,visit_date\r1,a\r2,b\r", "2:1|a 3:2|b"},
		"pipes and spaces":  {"x | visit_date | id\n5'11\", | a | 1\n | \"b\" | 2\n", "2:1|a 3:2|b"},
		"titles and blanks": {"sep=;\n\"Visits\" by id, 2024\n;;\nid;visit_date;\n\n1;a;\n;;\n2;b;\n", "6:1|a 8:2|b"},
		"newline in field":  {"id,note,visit_date\n1,\"x\n\"\"y\"\"\",a\n2,,b\n", "2:1|a 4:2|b"},
		"a name as a value": {"id,visit_date\n1,id\nid,visit_date\n", "2:1|id"},
		"header alone":      {"id,visit_date", ""},
	} {
		if rows, err := readAll(t, c.content, "id", "visit_date"); err != nil || strings.Join(rows, " ") != c.want {
			t.Errorf("%s: got %q, %v; want %s", name, rows, err, c.want)
		}
	}
}

func TestFilesThatAreRefused(t *testing.T) {
	many := "id,visit_date\n" + strings.Repeat("1,a\n", chunkBytes)
	for want, content := range map[string]string{
		"empty":                               "\n\n",
		"is a header":                         "1,a\n2,b\n",
		"lacks visit_date":                    "id,day\n1,a\n",
		"columns 1 and 3 are both":            "id,visit_date,id\n",
		"line 3 opens a quotation":            "id,visit_date\n1,a\n2,\"b\n3,c\n",
		"line 2 has a quoted field with text": "id,visit_date\n1,\"a\n2,\"b\"\n",
		"line 2 starts a row of more":         strings.Replace(many, "1,a", `1,"a`, 1),
		"line 2 has 1 fields":                 "id,visit_date\n1\n",
		"line 3 has 3 fields":                 "id,visit_date\n1,a\n2,b,\n",
		"a tar archive":                       gzipped("id,visit_date" + strings.Repeat("\x00", tarMagicAt-13) + tarMagic),
		"cut short":                           gzipped(many)[:3000],
		"save it as CSV":                      "PK\x03\x04",
		"Parquet file is damaged":             "PAR1 and then nothing",
	} {
		if _, err := readAll(t, content, "id", "visit_date"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestGzipCutInALaterHeaderIsRefused(t *testing.T) {
	var second bytes.Buffer
	packer := gzip.NewWriter(&second)
	packer.Name, packer.Comment, packer.Extra = "south.csv", "nightly", []byte("xy")
	_, _ = packer.Write([]byte("2,b\n"))
	packer.Close()
	first := gzipped("id,visit_date\n") + strings.Repeat(gzipped("1,a\n")+gzipped(""), 20)
	for length := 1; length <= second.Len(); length++ {
		rows, err := readAll(t, first+second.String()[:length], "id")
		if isWhole := length == second.Len(); (err == nil) != isWhole || isWhole && len(rows) != 21 {
			t.Errorf("with %d of %d bytes, got %d rows, and %v", length, second.Len(), len(rows), err)
		}
	}
}

func TestJoinedGzipThatEndsWithinARowIsRefused(t *testing.T) {
	rows := "id,note\n" + strings.Repeat("1,hello\n", 50) + "2,he"
	if _, err := readAll(t, gzipped(rows), "id"); err != nil {
		t.Errorf("one whole member gave %v", err)
	}
	if _, err := readAll(t, gzipped(rows[:99])+gzipped(rows[99:]), "id"); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("two members gave %v", err)
	}
}

func TestZeroBytesInPlaceOfTextAreRefused(t *testing.T) {
	const start, zero = "id,note\n1,hello\n2,he", "\x00"
	for _, rest := range []string{zero, strings.Repeat(zero, 4096), strings.Repeat(zero, 512) + "lo\n80,hello\n"} {
		if _, err := readAll(t, start+rest, "id"); err == nil || !strings.Contains(err.Error(), "line 3 has zero bytes") {
			t.Errorf("%d further bytes gave %v", len(rest), err)
		}
	}
	if rows, err := readAll(t, start+strings.Repeat(zero, 253)+"\n", "id"); err != nil || len(rows) != 2 {
		t.Errorf("a padded field gave %q, %v", rows, err)
	}
}

func TestGzipCutAnywhereIsRefused(t *testing.T) {
	packed := gzipped("id\n" + strings.Repeat("1\n22\n", 3000))
	for size := 2; size < len(packed); size++ {
		if _, err := readAll(t, packed[:size], "id"); err == nil {
			t.Errorf("%d of %d bytes were accepted", size, len(packed))
		}
	}
}

func TestRowsAcrossChunksKeepTheirLines(t *testing.T) {
	text, want := []byte("id,note\n"), []string(nil)
	for row := 0; len(text) < 3*chunkBytes; row++ {
		text = fmt.Appendf(text, "%d,\"a,\n%s\"\"\"\n", row, strings.Repeat("x", row%97))
		want = append(want, fmt.Sprintf("%d:%d", 2+2*row, row))
	}
	if got, err := readAll(t, string(text), "id"); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %d rows and %v, want %d", len(got), err, len(want))
	}
}
