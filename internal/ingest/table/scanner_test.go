package table

import (
	"bytes"
	"encoding/csv"
	"io"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var commas = dialect{delimiter: ',', newline: '\n', multiline: true}

func TestScannerReadsWhatPackageCSVWrites(t *testing.T) {
	field := rapid.StringOfN(rapid.SampledFrom([]rune("ab,\"\n-é")), 0, 12, -1)
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.SliceOfN(rapid.SliceOfN(field, 2, 6), 1, 5).Draw(t, "rows")
		var text bytes.Buffer
		if err := csv.NewWriter(&text).WriteAll(want); err != nil {
			t.Fatal(err)
		}
		lines := int64(bytes.Count(text.Bytes(), []byte("\n")))
		var got [][]string
		s := scanner{dialect: commas, text: text.Bytes(), line: 1}
		for s.more() {
			fields, err := s.next()
			if err != nil {
				t.Fatal(err)
			}
			var row []string
			for _, field := range fields {
				row = append(row, string(field))
			}
			got = append(got, row)
		}
		if !reflect.DeepEqual(got, want) || s.line != lines+1 {
			t.Fatalf("got %q ending on line %d, want %q", got, s.line, want)
		}
	})
}

func TestLastRowEndAgreesWithParsingFromTheStart(t *testing.T) {
	field := rapid.SampledFrom([]string{``, `a`, `5'11"`, `a""b`, `""`, `"a"`, ` "a" `, `","`, "\"\n\"", `""""`, "\"a\n\"\"b\"\",\n\"", `"a, ""b"""`, `"a "`})
	rapid.Check(t, func(t *rapid.T) {
		var text string
		ends := []int{0}
		for _, row := range rapid.SliceOfN(rapid.SliceOfN(field, 1, 4), 1, 6).Draw(t, "rows") {
			text += strings.Join(row, ",") + "\n"
			ends = append(ends, len(text))
		}
		for s, row := (scanner{dialect: commas, text: []byte(text)}), 1; s.more(); row++ {
			if _, err := s.next(); err != nil || len(text)-len(s.text) != ends[row] {
				t.Fatalf("the scanner misreads row %d of %q: %v", row, text, err)
			}
		}
		for cut := range len(text) + 1 {
			if len(ends) > 1 && cut >= ends[1] {
				ends = ends[1:]
			}
			if got := commas.lastRowEnd([]byte(text[:cut])); got != ends[0] {
				t.Fatalf("%q: got %d, want %d", text[:cut], got, ends[0])
			}
		}
	})
}

func BenchmarkSplit(b *testing.B) {
	const visit = "P1008380057,2024-01-01,8,F,R06,F092,urgent_care,B07,commercial,0,30,414.93,false"
	for _, shape := range [][2]string{
		{"plain", visit},
		{"quoted", `"` + strings.ReplaceAll(visit, ",", `","`) + `"`},
		{"mixed", visit + `,"Encounter for symptom, acute",3edac2e3-d223-6fae-d515-daf96ef6bc76`},
		{"wide", visit + strings.Repeat(",unused12", 100)},
	} {
		text := []byte(strings.Repeat(shape[1]+"\n", 1000))
		b.Run(shape[0]+"/scanner", func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				for s := (scanner{dialect: commas, text: text}); s.more(); {
					_, _ = s.next()
				}
			}
		})
		b.Run(shape[0]+"/encoding-csv", func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				reader := csv.NewReader(bytes.NewReader(text))
				reader.ReuseRecord = true
				for _, err := reader.Read(); err != io.EOF; _, err = reader.Read() {
				}
			}
		})
	}
}
