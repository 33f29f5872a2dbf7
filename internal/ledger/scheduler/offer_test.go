package scheduler

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

func anyDay(day.Day) bool { return true }

func TestOffer(t *testing.T) {
	book := openBook(100, &budget.Settings{Immediate: true})
	book.Charge(claim(1, 80, 95, 70))
	book.Charge(claim(1, 99, 99, 100))
	for _, test := range []struct {
		claim budget.Claim
		cost  privacy.Rho
		days  day.Range
	}{
		{claim(2, 70, 85, 50), 30, days(64, 79)},
		{claim(2, 85, 91, 50), 30, days(73, 79)},
		{claim(2, 93, 99, 50), 0, days(96, 98)},
		{claim(2, 0, 6, 101), 100, days(1, 0)},
	} {
		if cost, offered := Offer(book, test.claim, anyDay); cost != test.cost || offered != test.days {
			t.Errorf("%+v: offered %d or %v, want %d or %v", test.claim, cost, offered, test.cost, test.days)
		}
	}
}

func TestDaysThatFitSinglyAreOfferedOnlyIfTheyFitTogether(t *testing.T) {
	const limit, days = 1_000_000, 1100
	book := budget.NewBook(limit, 0, 1)
	book.Configure(&budget.Settings{Analysts: 100})
	book.Open(day.Range{Last: days - 1}, 1, days-1)
	book.Unlock(&budget.Step{Number: 1, Outlook: &budget.Outlook{BaseRate: 10}, Asks: []*budget.Ask{{Analyst: 1, Last: days - 1, Cost: limit / 50}}})
	book.Charge(budget.Claim{Analyst: 2, Days: day.Range{First: days - 1, Last: days - 1}, Cost: limit - 1})
	claim := budget.Claim{Analyst: 1, Days: day.Range{First: 10, Last: days - 1}, Cost: limit / 20}
	if _, claim.Days = Offer(book, claim, anyDay); claim.Days.Len() > 0 && !book.Fits(claim) {
		t.Errorf("%v are offered, and do not fit", claim.Days)
	}
}
