package schema

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

const plainTop = "name: t\ncap: {rho: 1}\nunit: {column: id, rows_per_day: 1, protect: day}\nday: {column: date}\n"

func TestNoSettingIsDroppedAndPastedMistakesAreNamed(t *testing.T) {
	sex := func(settings string) string {
		return plainTop + "columns:\n  sex: {type: category, values: [m, f], " + settings + "}\n"
	}
	for text, want := range map[string]string{
		sex("map: {1: m, 2: f, 1: f}"):            `line 6: column sex gives "1" twice`,
		sex("map: {9: m}, missing: [9]"):          `gives "9" twice`,
		sex("map: {1:m, 2:f}"):                    `maps "1:m" to nothing`,
		sex("nullable"):                           "gives nullable no value",
		plainTop + "---\ncolumns: {}\n":           "line 5: --- starts a second",
		"```yaml\n" + plainTop + "```\n":          "Line 1 has a Markdown fence",
		plainTop + "columns:\n\tok: {}\n":         "Line 6 has a tab",
		plainTop + "columns:\n\u00a0\u00a0ok: {}": "Line 6 has a no-break space",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := Parse([]byte("---\n" + sex("map: {9: null}") + "---\n")); err != nil {
		t.Error(err)
	}
}

func TestColumnsShareALongCodeList(t *testing.T) {
	s, _ := Parse([]byte(plainTop))
	codes := make([]string, 74_000)
	for i := range codes {
		codes[i] = fmt.Sprintf("A%07d", i)
	}
	for i := range 25 {
		s.Columns = append(s.Columns, Column{Name: fmt.Sprint("dx", i), Type: Category, Values: codes})
	}
	sent, _ := json.Marshal(Of(s).Pack())
	var received Dataset
	if err := json.Unmarshal(sent, &received); err != nil || len(sent) > 1<<20 || Of(s).CheckSize() != nil || !reflect.DeepEqual(Of(s), &received) {
		t.Errorf("sent %d bytes: %v, %v", len(sent), err, Of(s).CheckSize())
	}
	for i := range s.Columns {
		s.Columns[i].Values = codes[i:]
	}
	if Of(s).CheckSize() == nil {
		t.Error("25 different lists fit")
	}
}
