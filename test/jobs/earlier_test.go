package jobs

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

func offeredLoad(offer *client.Offer) uint64 {
	if offer == nil || offer.Earlier == nil {
		return 0
	}
	return offer.Earlier.Load
}

func (c *clinic) analyst(name string) *client.Client {
	token := apitypes.NewTokenText()
	_, err := c.Admin.AddUser(c.t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}, Token: token})
	clustertest.Must(c.t, err)
	analyst, err := client.New(client.Config{URLs: []string{c.Node(2).URL}, Token: token})
	clustertest.Must(c.t, err)
	return analyst
}

func (c *clinic) quotedLoad(analyst *client.Client, request client.JobRequest) uint64 {
	quote, err := analyst.Quote(c.t.Context(), request)
	clustertest.Must(c.t, err)
	return offeredLoad(quote.Offer)
}

func TestASpentDayOffersTheAnswerFromBeforeItsLastLoad(t *testing.T) {
	c := startClinic(t, "immediate")
	other, request := c.analyst("other"), c.request(byCode, c.days, "600000")
	paid, err := c.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	c.Run(c.load("id,date,code\nP04,2024-03-30,A\n", last(1, c.days), "--append")...)
	c.Run("dataset", "update", c.file(schemaOf("immediate", strings.Replace(firstColumns, "A, B", "A, B, U", 1))))

	_, err = other.Query(t.Context(), request)
	refusal, refused := errors.AsType[*client.Error](err)
	if !refused || offeredLoad(refusal.Offer) == 0 || offeredLoad(refusal.Offer) != c.quotedLoad(other, request) {
		t.Fatalf("got %v", err)
	}
	earlier := request
	earlier.EarlierLoad = offeredLoad(refusal.Offer)
	taken, err := other.Run(t.Context(), "taken", earlier, nil)
	clustertest.Must(t, err)
	if fmt.Sprint(taken.Rows) != fmt.Sprint(paid.Rows) || taken.Charged != 0 || taken.Earlier == nil || *taken.Earlier != *refusal.Offer.Earlier {
		t.Errorf("took %s, where %s was paid for", taken.Raw, paid.Raw)
	}
	if again := submit(t, other, "taken", earlier, http.StatusOK); !bytes.Equal(again.Body, taken.Raw) {
		t.Errorf("a retry got %s", again.Body)
	}
	submit(t, other, "taken", request, http.StatusConflict)
	if failures := verifiers(t, c.Cluster, "clinic", nil, fmt.Appendf(nil, "%s\n%s\n", paid.Raw, taken.Raw)); strings.Join(failures, "") != "" {
		t.Error(failures)
	}
	shown := c.Run("query", byCode, "--from", c.days.First.String(), "--to", c.days.Last.String(), "--rho", "600000", "--earlier-load", fmt.Sprint(earlier.EarlierLoad))
	if !strings.Contains(shown, fmt.Sprintf("as load %d left them", earlier.EarlierLoad)) {
		t.Errorf("the command printed %s", shown)
	}

	// None of these may pay, though the first would fit.
	unasked, sharper, unknown := earlier, earlier, earlier
	unasked.SQL, unasked.Rho, sharper.Rho, unknown.EarlierLoad = "SELECT COUNT(*) FROM clinic", "1", "700000", 1
	for _, request := range []client.JobRequest{unasked, sharper, unknown} {
		if _, err := other.Query(t.Context(), request); !apitypes.HasCode(err, "no_earlier_answer") {
			t.Errorf("%+v got %v", request, err)
		}
	}
	balances, err := c.Admin.Budget(t.Context(), "clinic", c.days)
	clustertest.Must(t, err)
	if spent := balances.Blocks[0].Spent; spent != paid.Charged {
		t.Errorf("a day has spent %s", spent)
	}
}

func TestAWaitingJobIsOfferedOnlyWhatThePolicyShares(t *testing.T) {
	c := startClinic(t, "paced")
	c.Run("dataset", "policy", "clinic", "--reuse", "own")
	c.Run("dataset", "unlock", "clinic", "--from", c.days.First.String(), "--to", c.days.Last.String(), "--fraction", "0.5")
	other, request := c.analyst("other"), c.request(byCode, c.days, "450000")
	_, err := c.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	c.Run(c.load("id,date,code\nP04,2024-03-30,A\n", last(1, c.days), "--append")...)

	waiting, err := c.Admin.Submit(t.Context(), "waits", request, 0)
	clustertest.Must(t, err)
	earlier := request
	earlier.EarlierLoad = offeredLoad(waiting.Offer)
	if waiting.State != client.Waiting || earlier.EarlierLoad == 0 {
		t.Fatalf("got %s", waiting.Raw)
	}
	submit(t, c.Admin, "own", earlier, http.StatusOK)
	shutOut := func(analyst *client.Client) {
		t.Helper()
		_, err := analyst.Query(t.Context(), earlier)
		if offered := c.quotedLoad(analyst, request); offered != 0 || !apitypes.HasCode(err, "no_earlier_answer") {
			t.Errorf("load %d was offered, and taking it gave %v", offered, err)
		}
	}
	shutOut(other)
	c.Run("dataset", "policy", "clinic", "--reuse", "off")
	shutOut(c.Admin)
}
