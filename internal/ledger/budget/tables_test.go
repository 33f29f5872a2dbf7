package budget

import (
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

func TestTablesUnlockWhatTheySpendAndSharesAreOfTheRest(t *testing.T) {
	book, today := NewBook(1000, 0, 1), day.Range{}
	book.Configure(&Settings{Analysts: 10, DefaultLimit: new(int64(500))})
	book.Open(today, 1, 0)
	grant := func(analyst Analyst, cost privacy.Rho, want bool) {
		t.Helper()
		if verdict := book.Grant(Claim{analyst, today, cost}); (verdict == nil) != want {
			t.Fatalf("%d for analyst %d: got %v", cost, analyst, verdict)
		}
	}
	if book.Bar(Claim{SharedTables, today, 901}) == nil {
		t.Error("the state lets tables pass their part of the cap")
	}
	grant(1, 100, true)
	if room := book.Settings().TableRoom(book.Blocks(today)[0], 900); room != 850 {
		t.Errorf("tables have room for %d, which should leave a twentieth", room)
	}
	grant(SharedTables, 600, true)
	book = Assemble(book.Export(today, []Analyst{1, SharedTables}))
	if block := book.Blocks(today)[0]; block.Tables != 600 || block.Advanced != 100 || book.ShareOn(2, today) != 40 {
		t.Errorf("got %+v, and a share of %d", block, book.ShareOn(2, today))
	}
	book.Charge(Claim{3, today, 240})
	grant(2, 41, false)
	grant(2, 40, true)
	if book.ShareOn(2, today) != 40 || book.ShareOn(4, today) != 20 {
		t.Errorf("with 20 left, the shares are %d and %d", book.ShareOn(2, today), book.ShareOn(4, today))
	}
}
