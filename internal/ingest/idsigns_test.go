package ingest

import (
	"fmt"
	"testing"
)

func TestHashesWithAndWithoutASignDoNotMix(t *testing.T) {
	const signed, unsigned, either = "-4611686018427387903", "13835058055282163713", "4611686018427387903"
	s := testSchema(t, smallNumber)
	file := func(ids ...string) string {
		text := "id,date,x\n"
		for _, id := range ids {
			text += fmt.Sprintf("%s,2026-12-01,1\n", id)
		}
		return write(t, text)
	}
	_, _, err := readDays(s, file(signed, either, unsigned), Options{Days: december})
	expectError(t, err, "with a sign")
	for first, other := range map[string]string{signed: unsigned, unsigned: signed} {
		days, err := Read(t.Context(), s, testKey, file(either, first), Options{Days: december})
		if err != nil {
			t.Fatal(err)
		}
		stored, err := days.IDForm(IDForm{})
		if days.Close(); err != nil {
			t.Fatal(err)
		}
		if _, _, err := readDays(s, file(either, first, "-1"), Options{Days: december, IDForm: stored}); err != nil {
			t.Error(err)
		}
		_, _, err = readDays(s, file(either, "10000000000000000001", other), Options{Days: december, IDForm: stored})
		expectError(t, err, "with a sign")
	}
}
