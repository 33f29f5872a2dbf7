package schema

import (
	"fmt"
	"strings"
	"testing"
)

func TestAListOfValuesIsReadAsASpreadsheetSavesIt(t *testing.T) {
	const columns = "in codes.txt, the line"
	for text, want := range map[string]string{
		"Asthma\r\n\"Pneumonia, viral\"\r\n":       `["Asthma" "Pneumonia, viral"]`,
		"Asthma\rCroup\r":                          `["Asthma" "Croup"]`,
		"\"007\"\n\"\"\n\"5\"\" nail\"\n\" A \"":   `["007" "5\" nail" "A"]`,
		"\"Big\" toe\n5\" nail\n":                  `["\"Big\" toe" "5\" nail"]`,
		"Smith, Ann\nJones, Bo\n":                  `["Smith, Ann" "Jones, Bo"]`,
		"1,25-dihydroxy\nSodium\n":                 `["1,25-dihydroxy" "Sodium"]`,
		"\"1,5\"\n\"2,5\"\n":                       `["1,5" "2,5"]`,
		"Asthma\t\t\nCroup\t\t\n":                  `["Asthma" "Croup"]`,
		"J45,Asthma\nJ12,\"Pneumonia, viral\"\n":   columns,
		"J45;Asthma\nJ05;Croup\n":                  columns,
		"J45\tAsthma\nJ05\tCroup\n":                columns,
		"Asthma,,\nCroup,,\n":                      columns,
		"\"J45\";\"Asthma\"\n":                     columns,
		"\"J45\",\"Asthma\"\n":                     columns,
		"Asthma\n\"Pneumonia,\nviral\"\nInfluenza": "does not close",
	} {
		declared := strings.Replace(example, "values: [02155, NO, 1.50, null]", "values_file: codes.txt", 1)
		dataset, err := ParseWith([]byte(declared), func(string) ([]byte, error) { return []byte(text), nil })
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%q", dataset.Tables[0].Columns[0].Values)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}
