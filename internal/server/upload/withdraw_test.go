package upload_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
	"ration/internal/testing/clustertest"
)

// FirstRead acts as if a job were charged just before its dataset was closed.
func (openLedger) FirstRead(_ context.Context, _ *catalog.User, dataset *catalog.Dataset, _ day.Range) (read *day.Day, _ error) {
	if dataset.Closed != 0 || dataset.Retired != nil {
		read = new(first)
	}
	return read, nil
}

func TestADeletionThatLosesToAChargeKeepsTheRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "1,2020-12-01,7")
	c.check(err)
	err = c.client.DeleteDataset(t.Context(), "visits")
	if dataset := c.dataset(); !strings.Contains(fmt.Sprint(err), "has spend") || dataset.Closed != 0 || len(c.values(dataset, first)) != 1 {
		t.Errorf("got %v, and the dataset is closed or has lost its row", err)
	}
}

func TestALateWithdrawalSparesWhatCameAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	created := c.dataset().Created
	_, err := c.load(t.Context(), 1, false, "1,2020-12-01,7")
	c.check(err)
	for _, late := range []struct {
		method, path string
		seen         uint64
	}{{http.MethodDelete, "", created}, {http.MethodPost, "/retirement", created - 1}} {
		url := fmt.Sprintf("%s/v1/datasets/visits%s?existed_at=%d", c.urls[0], late.path, late.seen)
		request, _ := http.NewRequestWithContext(t.Context(), late.method, url, strings.NewReader(`{"through": "2020-12-01"}`))
		request.Header.Set("Authorization", "Bearer "+c.catalogs.AdminToken)
		reply, err := http.DefaultClient.Do(request)
		c.check(err)
		said, _ := io.ReadAll(reply.Body)
		c.check(reply.Body.Close())
		if !strings.Contains(string(said), catalog.CodeConflict) || len(c.values(c.dataset(), first)) != 1 {
			t.Errorf("%s %s got %s, or took the row", late.method, late.path, said)
		}
	}
}

// After a loss of files, the store finds the retired days as those whose last load is a retirement.
func TestAReclaimThatARetirementOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 2, false, "1,2020-12-01,7")
	c.check(err)
	own, steward := c.catalogs.Catalog(1), &catalog.User{Name: "admin"}
	clustertest.Await(t, func() error { return own.Confirm(t.Context()) })
	service, onArrival := upload.NewService(own, c.stores[0], openLedger{}, c.queues[0], admissiontest.New(2)), c.dataset()
	clustertest.Await(t, func() error { return service.Retire(t.Context(), steward, onArrival, first) })
	clustertest.Await(t, func() error {
		err := service.Reclaim(t.Context(), steward, onArrival, day.Range{First: first, Last: first}, func(*catalog.View) error { return nil })
		if err == nil {
			t.Error("a retired day was reclaimed")
		} else if apitypes.HasCode(err, "bad_range") {
			return nil
		}
		return err
	})
}

func TestAResumeAfterARetirementTellsTheOutcome(t *testing.T) {
	t.Parallel()
	for arrives, want := range map[bool]string{true: "did go through", false: "loaded nothing"} {
		c := newCluster(t)
		c.loaded(c.load(t.Context(), 2, false))
		c.loseCommit(arrives, true, "a,2020-12-01,1")
		_, err := c.client.RetireDays(t.Context(), "visits", first)
		c.check(err)
		if _, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
