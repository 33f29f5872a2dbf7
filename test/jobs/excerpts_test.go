package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestWhatAPaidAnswerHoldsIsFree(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 3, 40, schema.Immediate)
	grace, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	other := cluster.Admin.WithToken(grace.Token)
	requestOf := func(sql string) client.JobRequest {
		return client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: "0.01"}
	}
	const byRegion = "SELECT region, COUNT(*) FROM visits WHERE age > 17 GROUP BY region"
	type answer struct {
		Charged float64
		Rows    [][]any
	}
	var answers []byte
	run := func(through *client.Client, id string, request client.JobRequest) (got answer) {
		t.Helper()
		reply := submit(t, through, id, request, http.StatusOK)
		if retry := submit(t, through, id, request, http.StatusOK); !bytes.Equal(retry.Body, reply.Body) {
			t.Errorf("a retry got %s, not %s", retry.Body, reply.Body)
		}
		answers = append(append(answers, reply.Body...), '\n')
		clustertest.Must(t, json.Unmarshal(reply.Body, &got))
		return got
	}
	var before bytes.Buffer
	clustertest.Must(t, cluster.Admin.ExportAudit(t.Context(), "visits", &before))
	paid := run(cluster.Admin, "payer-1", requestOf(byRegion))
	largest := slices.MaxFunc(paid.Rows, func(a, b []any) int { return int(a[1].(float64) - b[1].(float64)) })
	oneRow := requestOf("SELECT COUNT(*) FROM visits WHERE region = 'R02' AND age >= 18")
	top := requestOf("SELECT COUNT(*) AS n FROM visits WHERE age > 17 GROUP BY region HAVING COUNT(*) > 0 ORDER BY n DESC LIMIT 1")

	answers = nil
	if got := run(other, "row", oneRow); got.Charged != 0 || got.Rows[0][0] != paid.Rows[1][1] {
		t.Errorf("one row of %v is %v", paid, got)
	}
	if !quoteOf(t, other, top).Reused {
		t.Error("the quote does not say that the top row is free")
	}
	if got := run(other, "top", top); got.Charged != 0 || got.Rows[0][0] != largest[1] {
		t.Errorf("the top row of %v is %v", paid, got)
	}
	wantSpent(t, cluster, days, "0.01")
	if bytes.Contains(answers, []byte("payer-1")) || bytes.Contains(answers, []byte("admin")) {
		t.Errorf("an excerpt says who paid: %s", answers)
	}
	for _, failure := range verifiers(t, cluster, "visits", nil, append(slices.Clone(answers), cluster.Run("audit", "receipts", "visits")...)) {
		if failure != "" {
			t.Error(failure)
		}
	}
	for _, failure := range verifiers(t, cluster, "visits", before.Bytes(), answers) {
		if !strings.Contains(failure, "it reuses an answer ") {
			t.Errorf("without the charge, a verifier says %q", failure)
		}
	}

	first := submit(t, other, "top", top, http.StatusOK)
	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
		cluster.Restart(id)
		cluster.AwaitServing(id)
	}
	if retry := submit(t, other, "top", top, http.StatusOK); !bytes.Equal(retry.Body, first.Body) {
		t.Errorf("after restarts a retry got %s, not %s", retry.Body, first.Body)
	}
	cluster.Run("dataset", "policy", "visits", "--limit", "grace=0")
	submit(t, other, "barred", top, http.StatusUnprocessableEntity)
	cluster.Run("dataset", "policy", "visits", "--limit", "grace=none")

	// A job that asks for more is offered what there is.
	for _, finer := range []client.JobRequest{requestOf(byRegion), top} {
		finer.Rho = "0.5"
		if offer := quoteOf(t, other, finer).Offer; offer == nil || offer.Free == nil || offer.Free.Rho != "0.01" && offer.Free.Rho != "0.0101" {
			t.Errorf("%s is offered %+v", finer.SQL, offer)
		}
	}

	unshared := oneRow
	unshared.Reuse = new(false)
	for i, forbid := range []struct {
		policy  []string
		request client.JobRequest
	}{
		{[]string{"--reuse", "anyone"}, unshared}, {[]string{"--reuse", "own"}, top}, {[]string{"--reuse", "off"}, oneRow},
	} {
		cluster.Run(append([]string{"dataset", "policy", "visits"}, forbid.policy...)...)
		if finer := requestOf(byRegion); i > 0 && quoteOf(t, other, finer).Offer != nil {
			t.Errorf("under %v another's answer is offered", forbid.policy)
		}
		if got := run(other, fmt.Sprint(i), forbid.request); got.Charged == 0 {
			t.Errorf("under %v it is free", forbid.policy)
		}
		if i == 1 && run(cluster.Admin, "own", top).Charged != 0 {
			t.Error("an excerpt of one's own answer pays")
		}
	}

	cluster.Run("dataset", "policy", "visits", "--reuse", "anyone")
	cluster.LoadMore("visits", synth.Spec{From: days.Last, Days: 1, Rows: 100, Seed: 2})
	if run(cluster.Admin, "reloaded", oneRow).Charged == 0 {
		t.Error("an excerpt is of the rows before a load")
	}
}

func TestAWaitingJobIsGivenAnExcerptUnasked(t *testing.T) {
	checkWaitingJobIsFree(t, "SELECT region, COUNT(*) FROM visits GROUP BY region", nil, nil)
}

func addRegion(t *testing.T, cluster *clustertest.Cluster) {
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.One}, schema.Paced
	region := &visits.Columns[visits.Index("region")]
	region.Values = append(slices.Clip(region.Values), "R99")
	_, err := cluster.Admin.UpdateDataset(t.Context(), schema.Of(visits))
	clustertest.Must(t, err)
}

func TestAWaitingJobStaysFreeWhenItsColumnGainsAValue(t *testing.T) {
	t.Parallel()
	const whole = "SELECT region, COUNT(*) FROM visits GROUP BY region"
	t.Run("a later whole answer", func(t *testing.T) { checkWaitingJobIsFree(t, whole, addRegion, nil) })
	t.Run("an earlier whole answer", func(t *testing.T) { checkWaitingJobIsFree(t, whole, nil, addRegion) })
	t.Run("the same question", func(t *testing.T) {
		checkWaitingJobIsFree(t, "SELECT COUNT(*) FROM visits WHERE region = 'R02'", addRegion, nil)
	})
}

// checkWaitingJobIsFree has a count of one region wait while somebody else pays for a query. Either step around that may be nil.
func checkWaitingJobIsFree(t *testing.T, paidSQL string, before, after func(*testing.T, *clustertest.Cluster)) {
	t.Parallel()
	cluster, days := start(t, 1, 7, schema.Paced)
	grace, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	for _, name := range []string{"a", "b", "c", "d"} {
		_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		clustertest.Must(t, err)
	}
	other := cluster.Admin.WithToken(grace.Token)
	cluster.Run("dataset", "policy", "visits", "--weight", "admin=100", "--weight", "grace=0.1")
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE region = 'R02'", From: days.First, To: days.Last, Rho: "0.2"}
	submit(t, other, "row", request, http.StatusAccepted)
	whole := request
	if whole.SQL = paidSQL; before != nil {
		before(t, cluster)
	}
	if submit(t, cluster.Admin, "whole", whole, http.StatusOK); after != nil {
		after(t, cluster)
	}
	cluster.Run("dataset", "unlock", "visits", "--from", days.First.String(), "--to", days.Last.String(), "--fraction", "1")
	if got, err := other.Run(t.Context(), "row", request, nil); err != nil || got.Charged != 0 {
		t.Errorf("got %+v, %v", got, err)
	}
	wantSpent(t, cluster, days, "0.2")
}

func TestAnExcerptIsAsAccurateAsItsQuoteAndPaidAsMuchAsItsJobOffers(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 7, schema.Immediate)
	request := client.JobRequest{SQL: "SELECT region, COUNT(*) FROM visits GROUP BY region", From: days.First, To: days.Last, Rho: "0.00001"}
	paid := quoteOf(t, cluster.Admin, request)
	submit(t, cluster.Admin, "whole", request, http.StatusOK)
	request.SQL = "SELECT COUNT(*) FROM visits WHERE region = 'R02'"
	if quote := quoteOf(t, cluster.Admin, request); !quote.Reused || *quote.Errors[0].Error != *paid.Errors[0].Error {
		t.Errorf("one row is quoted as reused: %v, at ± %v, and its whole answer has ± %v", quote.Reused, *quote.Errors[0].Error, *paid.Errors[0].Error)
	}
	request.Rho = "0.0000101"
	if quoteOf(t, cluster.Admin, request).Reused {
		t.Error("a higher rho is quoted as free")
	}
	if got, err := cluster.Admin.Run(t.Context(), "finer", request, nil); err != nil || got.Charged == 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestALargeExcerptIsFreeAndKeepsItsBytes(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 140, schema.Paced)
	const byDay = " FROM visits GROUP BY 1, 2, 3"
	request := client.JobRequest{SQL: "SELECT visit_date, facility, age / 40, COUNT(*)" + byDay, From: days.First, To: days.Last, Rho: "0.000001"}
	paid, err := cluster.Admin.Run(t.Context(), "whole", request, nil)
	clustertest.Must(t, err)
	request.SQL = "SELECT visit_date, facility, age / 40, COUNT(*) AS visits" + byDay
	if got, err := cluster.Admin.Run(t.Context(), "renamed", request, nil); err != nil || got.Charged != 0 || !reflect.DeepEqual(got.Rows, paid.Rows) {
		t.Fatalf("the excerpt has paid, or has other rows: %v", err)
	}
	first := submit(t, cluster.Admin, "renamed", request, http.StatusOK)
	for _, failure := range verifiers(t, cluster, "visits", nil, append(slices.Clip(first.Body), '\n')) {
		if failure != "" {
			t.Error(failure)
		}
	}
	addRegion(t, cluster)
	cluster.LoadMore("visits", synth.Spec{From: days.Last, Days: 1, Rows: 100, Seed: 2})
	if retry := submit(t, cluster.Through(2), "renamed", request, http.StatusOK); !bytes.Equal(retry.Body, first.Body) {
		t.Error("a retry has other bytes")
	}
}
