package jobs

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAQuoteCountsDownWhatIsLeftAndKnowsWhatIsFree(t *testing.T) {
	cluster, days := start(t, 3, 90, schema.Immediate)
	request := count(days, "0.3")
	for left := int64(2); left >= 0; left-- {
		quote, err := cluster.Admin.Quote(t.Context(), request)
		if err != nil || !quote.RunsNow || quote.Reused || quote.MoreLikeThis != left {
			t.Fatalf("want %d more, got %+v, %v", left, quote, err)
		}
		submit(t, cluster.Admin, fmt.Sprint(left), request, http.StatusOK)
	}
	for _, reuse := range []bool{false, true} {
		request.Reuse = &reuse
		quote, err := cluster.Admin.Quote(t.Context(), request)
		if err != nil || quote.RunsNow != reuse || quote.Reused != reuse {
			t.Errorf("with reuse %v, got %+v, %v", reuse, quote, err)
		}
	}
}

func TestARetryOfARefusedIDSaysToUseANewOne(t *testing.T) {
	cluster, days := start(t, 1, 3, schema.Immediate)
	cluster.Run("dataset", "policy", "visits", "--limit", "admin=0.01")
	id, first := refusalWithOffer(t, cluster.Admin, count(days, "0.1"))
	cluster.Run("dataset", "policy", "visits", "--limit", "admin=0.9")
	retry, ok := errors.AsType[*client.Error](submit(t, cluster.Admin, id, count(days, "0.1"), http.StatusUnprocessableEntity).Err())
	if !ok || retry.Offer != nil || retry.Message != first.Message || !strings.Contains(retry.Message, "under a new one") {
		t.Errorf("got %+v, and then %+v", first, retry)
	}
}

func TestAMeanMeetsItsErrorInGroupsOfTheStatedSize(t *testing.T) {
	cluster, days := start(t, 1, 90, schema.Immediate)
	request := client.JobRequest{SQL: "SELECT AVG(age) FROM visits", From: days.First, To: days.Last, Error: "5", MinGroupSize: 4000}
	job, err := cluster.Admin.Run(t.Context(), "mean", request, nil)
	clustertest.Must(t, err)
	low, _ := job.Intervals[0][0][0].Float64()
	high, _ := job.Intervals[0][0][1].Float64()
	if width := high - low; width <= 0 || width > 10 {
		t.Errorf("the interval is %v to %v", low, high)
	}
	request.MinGroupSize++
	submit(t, cluster.Admin, "mean", request, http.StatusConflict)
}

func TestAnOfferNamesNoRetiredDay(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 40, schema.Immediate)
	submit(t, cluster.Admin, "fill", count(day.Range{First: days.First + 10, Last: days.First + 19}, "0.9"), http.StatusOK)
	cluster.Run("dataset", "retire", "visits", "--through", (days.First + 9).String(), "--yes")
	request := count(day.Range{First: days.First + 10, Last: days.First + 12}, "0.5")
	offer := quoteOf(t, cluster.Admin, request).Offer
	if offer == nil || offer.From == nil {
		t.Fatalf("the offer is %+v", offer)
	}
	request.From, request.To = *offer.From, *offer.To
	submit(t, cluster.Admin, "offered", request, http.StatusOK)
}

func TestTheClientSendsAJobsMaxCost(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 3, schema.Immediate)
	request := count(days, "0.5")
	request.MaxCost = privacy.One/2 - 1
	_, ran := cluster.Admin.Query(t.Context(), request)
	_, submitted := cluster.Admin.Submit(t.Context(), "submitted", request, 0)
	queued, err := cluster.Admin.SubmitQueueing(t.Context(), "queued", request, time.Minute)
	clustertest.Must(t, err)
	for way, err := range []error{ran, submitted, queued.Err()} {
		if !apitypes.HasCode(err, "price_changed") {
			t.Errorf("way %d: got %v", way, err)
		}
	}
	request.MaxCost++
	submit(t, cluster.Admin, "within", request, http.StatusOK)
	wantSpent(t, cluster, days, "0.5")
}
