package athena

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

func build(t *testing.T, concepts string) ([]byte, error) {
	path := filepath.Join(t.TempDir(), "CONCEPT")
	if err := os.WriteFile(path, []byte(concepts), 0o600); err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	_, _, err := Build(t.Context(), &file, [3]string{path})
	return file.Bytes(), err
}

const fromAthena = "concept_id\tconcept_name\tvalid_start_date\tinvalid_reason\n7\t\"Big\" toe, 5\" long\t19700102\t\n3\t\"Open\t20991231\tD\n"

func TestEveryFormatGivesTheSameFile(t *testing.T) {
	want, err := build(t, fromAthena)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := vocabularytest.Open(want)
	for row := range file.Rows(vocabulary.Concept, 0, []vocabulary.Span{{First: 7, Last: 7}}) {
		if name := string(file.Text(row, vocabulary.NameColumn)); name != `"Big" toe, 5" long` {
			t.Errorf("the name is %s", name)
		}
	}
	type concept struct {
		ID     int64   `parquet:"concept_id"`
		Name   string  `parquet:"concept_name"`
		Start  int32   `parquet:"valid_start_date,date"`
		Reason *string `parquet:"invalid_reason"`
	}
	var columnar bytes.Buffer
	if err := parquet.Write(&columnar, []concept{{7, `"Big" toe, 5" long`, 1, nil}, {3, `"Open`, 47481, new("D")}}); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"CSV":     "CONCEPT_NAME,concept_id,extra,valid_start_date,invalid_reason\r\n\"\"\"Open\",3.0,x,2099-12-31 00:00:00,D\r\n\"\"\"Big\"\" toe, 5\"\" long\",7,x,1970-01-02,\r\n",
		"Parquet": columnar.String(),
	} {
		if got, err := build(t, text); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s gives another file, or %v", name, err)
		}
	}
}

func TestABadRowIsNamed(t *testing.T) {
	for advice, change := range map[string][2]string{
		"line 3: concept_id is \"-3\"":  {"\n3\t", "\n-3\t"},
		"line 2: valid_start_date is":   {"19700102", "02/01/1970"},
		"line 3: concept_name is":       {"Open", "\xffpen"},
		"the concept 7 is listed twice": {"\n3\t", "\n7\t"},
		"has no concept":                {fromAthena, "concept_id\tconcept_name\n"},
	} {
		if _, err := build(t, strings.Replace(fromAthena, change[0], change[1], 1)); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want %q", err, advice)
		}
	}
}

func TestExportsOfOtherProgramsGiveTheSameFile(t *testing.T) {
	const header = "concept_id\tconcept_name\tvocabulary_id\tstandard_concept\tvalid_end_date\tinvalid_reason\n"
	want, err := build(t, header+"1\tNA\tNone\t\t\t\n2\t5\" toe\tSNOMED\tS\t20991231\tD\n")
	if err != nil {
		t.Fatal(err)
	}
	file, _ := vocabularytest.Open(want)
	for row := range file.Rows(vocabulary.Concept, 0, []vocabulary.Span{{First: 1, Last: 1}}) {
		if name, traits := file.Text(row, vocabulary.NameColumn), file.Traits(vocabulary.Concept, row.Traits); string(name) != "NA" || traits[1] != "None" {
			t.Errorf("the concept is %s, with %q", name, traits)
		}
	}
	const quotedRows = "1\t\"NA\"\t\"None\"\t\t\t\n2\t\"5\"\" toe\"\t\"SNOMED\"\t\"S\"\t20991231\t\"D\"\n"
	for name, text := range map[string]string{
		"words for NULL":  header + "1\tNA\tNone\tNA\t\\N\tNULL\n2\t5\" toe\tSNOMED\tS\t20991231\tD\n",
		"quoted values":   header + quotedRows,
		"a quoted header": `"` + strings.ReplaceAll(strings.TrimSpace(header), "\t", "\"\t\"") + "\"\n" + quotedRows,
	} {
		if got, err := build(t, text); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s give another file, or %v", name, err)
		}
	}
}
