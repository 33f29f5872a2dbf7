package budget

import (
	"testing"

	"ration/internal/day"
	"ration/internal/slicing"
)

func TestPurchasesUnlockWhatTheySpendUpToTheirLimit(t *testing.T) {
	book, today := NewBook(1000, 0, 1), day.Range{}
	book.Configure(&Settings{Analysts: 100})
	book.Open(today, 1, 0)
	purchase := Claim{Analyst: Buyer, Days: today, Cost: 400}
	if book.Grant(purchase) == nil {
		t.Error("a dataset without the setting bought a shared table")
	}
	book.Configure(&Settings{Analysts: 100, Sharing: &Sharing{Percent: 79}})
	if first, second := book.Grant(purchase), book.Charge(purchase); first != nil || second == nil {
		t.Errorf("got %v, and then %v", first, second)
	}
	if block := Assemble(book.Export(today, nil)).Blocks(today)[0]; block.Shared != 400 || block.Unlocked != 400 || block.Advanced != 0 {
		t.Errorf("got %+v", block)
	}
}

func TestAHoldOutlastsAFoldThatSparesItsColumn(t *testing.T) {
	book, today := NewBook(1000, 0, 1), day.Range{}
	book.Configure(&Settings{Immediate: true})
	book.Open(today, 1, 0)
	on := func(column, value uint32, version uint64) Claim {
		slice := slicing.New(column, slicing.Range{First: value, Last: value})
		return Claim{Analyst: 1, Days: today, Cost: 101, Sliced: slicing.Part{Slice: slice, Cost: 100, Version: version}}
	}
	book.Hold(on(1, 1, 1))
	book.Hold(on(2, 1, 1))
	book.Fold(today, 2, 2)
	for column := uint32(2); column > 0; column-- {
		book.Settle(on(column, 1, 1))
		book.Charge(on(column, 2, 2))
	}
	if spent := book.Blocks(today)[0].Spent; spent != 304 {
		t.Errorf("spent %d, and not 4 on the base, 200 on the folded column and 100 on the spared one", spent)
	}
}
