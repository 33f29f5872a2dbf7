package pipeline

import (
	"encoding/json"
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/privacy"
)

func TestAnOfferSuitsItsQuery(t *testing.T) {
	f := newFixture(t, 1, immediate())
	const plain = "SELECT COUNT(*) FROM visits"
	f.answered(0, "leaves a little", apitypes.JobRequest{SQL: "SELECT COUNT(*) + 1 FROM visits", From: 0, To: 6, Rho: "999.9"})
	f.answered(0, "leaves too little", apitypes.JobRequest{SQL: plain + " WHERE sex = 'F'", From: 7, To: 13, Rho: "999.999999999"})
	for i, test := range []struct {
		request apitypes.JobRequest
		rho     bool
		last    string // of the days that are offered
	}{
		{apitypes.JobRequest{SQL: plain + " WHERE sex = 'M'", From: 0, To: 6}, true, "1970-01-21"},
		{apitypes.JobRequest{SQL: plain + " WHERE day <= '1970-01-07'", From: 0, To: 6}, true, ""},
		{apitypes.JobRequest{SQL: plain + " WHERE day <= '1970-01-16'", From: 0, To: 6}, true, "1970-01-16"},
		{apitypes.JobRequest{SQL: plain, From: 7, To: 13}, false, "1970-01-21"},
	} {
		test.request.Rho = json.Number("1")
		check := func(offer *apitypes.Offer) bool {
			return (offer.Rho > 0) == test.rho && (offer.To == nil && test.last == "" || offer.To != nil && offer.To.String() == test.last)
		}
		// A loaded machine may make no offer in time.
		var quote apitypes.Quote
		var refused Outcome
		tries := 0
		f.await("an offer", func() bool {
			var err error
			quote, err = f.nodes[0].Quote(t.Context(), f.user, test.request)
			f.must(err)
			tries++
			refused, err = f.submit(0, fmt.Sprint(i, "-", tries), test.request)
			f.must(err)
			return quote.Offer != nil && refused.Offer != nil
		})
		if !check(quote.Offer) || !check(refused.Offer) {
			t.Errorf("%s is offered %+v, and when refused %+v", test.request.SQL, quote.Offer, refused.Offer)
		}
	}
}

func TestAnOfferCountsWhatItsOwnArrivalUnlocks(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
	var quote apitypes.Quote
	f.await("a tenth of the cap to be offered", func() bool {
		var err error
		quote, err = f.nodes[0].Quote(t.Context(), f.user, apitypes.JobRequest{SQL: "SELECT COUNT(*) FROM visits", Rho: "500"})
		f.must(err)
		return quote.Offer != nil && quote.Offer.Rho >= 100*privacy.One
	})
	f.answered(0, "as offered", apitypes.JobRequest{SQL: "SELECT COUNT(*) FROM visits", Rho: json.Number(quote.Offer.Rho.String())})
}
