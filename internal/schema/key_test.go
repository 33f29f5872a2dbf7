package schema

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

const keyed = `{name: v, cap: {rho: 1}, unit: {column: p, rows_per_day: 1, protect: day}, day: {column: d}, patients: {key: Id}, key: %s, columns: {
	claim: {type: id}, line: {type: integer, min: 1, max: 9}, cost: {type: decimal, min: 0, max: 9, places: 2}, sex: {type: category, values: [F], source: patients.sex}}}`

func TestWhichColumnsMakeAKey(t *testing.T) {
	for key, want := range map[string]string{
		"claim": "", "[Claim]": "", "[claim, line]": "", "[p, d]": "",
		"line": "type: id", "[p]": "type: id", "[d, line]": "add p to the key", "[claim, claim]": "twice", "[p, visit]": "no column",
		"[p, cost]": "decimal", "[p, sex]": "not read from the row",
	} {
		d, err := ParseDataset(fmt.Appendf(nil, keyed, key))
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", key, err, want)
		}
		if err != nil {
			continue
		}
		var sent Dataset
		text, _ := json.Marshal(d)
		if err := json.Unmarshal(text, &sent); err != nil || sent.Tables[0].DescribeKey() != d.Tables[0].DescribeKey() {
			t.Errorf("%s is sent as %s: %v", key, text, err)
		}
		if visible := d.Without(Hidden{{"v", "line"}}); visible.Tables[0].DeclaresKey() == strings.Contains(key, "line") {
			t.Errorf("without line, the key %s is %q", key, visible.Tables[0].DescribeKey())
		}
	}
}

func TestAStoredSchemaThatIsSentBackVouchesForNothing(t *testing.T) {
	stored, _ := ParseDataset(fmt.Appendf(nil, keyed, "[p, d]"))
	stored.Tables[0].Moves = MovesNoRows
	file := stored.clone()
	file.Tables[0].Day.Source = "seen"
	if updated, err := stored.Updated(file); err != nil || updated.Tables[0].Moves != MayMoveRows {
		t.Errorf("got %+v, %v", updated, err)
	}
}
