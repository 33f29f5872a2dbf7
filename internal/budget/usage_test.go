package budget

import (
	"slices"
	"testing"

	"ration/internal/privacy"
)

func TestReadsOfManyAnalystsSeeUnpostedNotesAndLeaveNothingToSavepoint(t *testing.T) {
	b, all := openBook(privacy.One, &Settings{Immediate: true}), days(0, 99)
	charge := func(claim Claim) {
		if verdict := b.Charge(claim); verdict != nil {
			t.Fatal(verdict)
		}
	}
	charge(unsliced(1, days(10, 39), 5))
	b.Spend(1, all) // which posts it
	charge(unsliced(1, days(30, 69), 7))
	b.Savepoint(func(_, _ []byte) {})

	largest, total, spentDays := b.Usage(1, days(20, 59))
	if largest != 12 || total != privacy.Rho(20*5+30*7).Float64() || spentDays != 40 {
		t.Errorf("the usage is %v, %v and %d days", largest, total, spentDays)
	}
	exported := Assemble(b.Export(all, []Analyst{1, 2})).Spend(1, all)
	b.Savepoint(func(key, _ []byte) { t.Errorf("reading has changed the record %x", key) })
	if want := b.Spend(1, all); !slices.Equal(exported, want) {
		t.Errorf("the export has %v, and the book %v", exported, want)
	}
}
