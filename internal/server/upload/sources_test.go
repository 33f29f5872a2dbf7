package upload_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/schema"
)

func TestASourceReplacesOnlyItsOwnRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Source = "north"
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1)))
	c.options.Source = "south"
	c.loaded(c.loadDay(first, true, visits(first, 11, 4, 2)))
	c.options.Source = "South"
	c.wouldRemove(c.loadDay(first, false, visits(first, 11, 1, 2)))
	c.equal(c.loaded(c.loadDay(first, false, visits(first, 21, 2, 3))).Removed, 4)
	c.expect("[[1 1 3 3]]")

	c.options.Source = ""
	c.wouldRemove(c.loadDay(first, false, visits(first, 1, 2, 1), visits(first, 21, 2, 4)))
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first, false, visits(first, 31, 1, 5)))
	c.expect("[[5]]")
}

func TestALargeSourceHidesNoSmallOnesLosses(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Source = "large"
	c.loaded(c.loadDay(first, false, visits(first, 1001, 30_000, 1)))
	c.options.Source = "small"
	c.loaded(c.loadDay(first, false, threeEach(first, 150)))
	c.equal(excessOf(c.loadDay(first+1, false, threeEach(first+1, 51))), "dropped_rows 201 of 603")

	c.options = load.Options{AllowFewer: true} // which takes the small source's first day away, and its losses too
	c.loaded(c.loadDay(first, false))
	c.options = load.Options{Source: "small"}
	c.loaded(c.loadDay(first+1, false, threeEach(first+1, 51)))
}

func TestSourcesThatShareIDsDoNotAllPassAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	const sources = 9
	c.holdCommits(sources)
	var loads sync.WaitGroup
	var stored atomic.Int64
	for i := range sources {
		loads.Go(func() {
			own, err := client.New(client.Config{URLs: c.urls[i%3:][:1], Token: c.catalogs.AdminToken})
			c.check(err)
			options := load.Options{From: first, To: first, Source: fmt.Sprint("s", i)}
			if report, err := load.File(t.Context(), own, "visits", c.write(visits(first, 1, 300, i)), options); err == nil {
				stored.Add(report.Kept)
			} else {
				c.equal(excessOf(report, err), "dropped_rows 300 of 300")
			}
		})
	}
	loads.Wait()
	c.equal(fmt.Sprint(stored.Load(), len(c.values(c.dataset(), first))), "600 600")
}

func TestASourcesTokenLoadsOnlyThatSourceAndSeesNoCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Source = "south"
	c.loaded(c.loadDay(first, false, visits(first, 1, 300, 1), visits(first, 1, 300, 2)))
	north, err := c.client.AddUser(t.Context(), client.NewUser{Name: "feed", Roles: []string{"source"}, Dataset: "visits", Source: "north"})
	c.check(err)
	souths := c.begin(apitypes.LoadRequest{Source: "south"})
	c.client = c.client.WithToken(north.Token)

	_, otherSource := c.loadDay(first, false)
	_, othersUpload := c.client.UploadDays(t.Context(), "visits", souths.id, first, souths.body())
	_, othersCommit := c.client.CommitLoad(t.Context(), "visits", souths.id, souths.request)
	_, trial := c.client.TryLoad(t.Context(), "visits", c.begin(apitypes.LoadRequest{}).id, souths.request)
	_, listing := c.client.Datasets(t.Context())
	c.options = load.Options{MaxLossPercent: 100}
	_, widerBound := c.loadDay(first, false)
	for i, err := range []error{otherSource, othersUpload, othersCommit, c.client.AbandonLoad(t.Context(), "visits", souths.id), trial, listing, widerBound} {
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusForbidden {
			t.Errorf("request %d: got %v", i, err)
		}
	}

	c.options = load.Options{}
	for _, c.options.DryRun = range []bool{true, false} {
		var reports [2][]byte
		for i, patient := range []int{1, 999} { // the first has no room left
			report := c.loaded(c.loadDay(first, true, visits(first, patient, 1, 3)))
			report.Version, report.LoadedDays = 0, 0
			reports[i], _ = json.Marshal(report)
		}
		c.equal(string(reports[0]), string(reports[1]))
	}
	for range catalog.MostStops {
		if _, err := c.loadDay(first, true, visits(first, 1, 250, 4)); !apitypes.HasCode(err, apitypes.CodeTooMuchLoss) || strings.ContainsAny(err.Error(), "0123456789") {
			t.Fatalf("got %v", err)
		}
	}
	if _, err := c.loadDay(first, true, visits(first, 2001, 250, 4)); !apitypes.HasCode(err, apitypes.CodeTooManyStops) {
		t.Errorf("got %v", err)
	}
}

func TestAKeyCorrectsOrDeletesOneOfASourcesRows(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 3, protect: day}, day: {column: date}, key: visit,
		columns: {n: {type: integer, min: 0, max: 99}, visit: {type: id}}}`)
	c.header = "id,date,n,visit"
	c.options.Source = "south"
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,9,A"))
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,A", "1,2020-12-01,2,17", "2,2020-12-01,3,A"))
	if _, err := c.load(t.Context(), 2, true, "2,2020-12-01,4,A"); err == nil || !strings.Contains(err.Error(), "--correct") {
		t.Errorf("appending a stored key gave %v", err)
	}
	c.options.Correct = true
	for range 2 {
		c.loaded(c.load(t.Context(), 2, false, "1,2020-12-02,4,A", "3,2020-12-02,5,B"))
		c.expect("[[2 3 9] [4 5]]")
	}
	if _, err := c.load(t.Context(), 2, false, "1,2020-12-02,4,"); err == nil || !strings.Contains(err.Error(), "line 2 has no readable visit") {
		t.Errorf("a correction without a key gave %v", err)
	}
	if _, err := c.load(t.Context(), 2, false, "1,2020-12-02,6,A", "2,2020-12-02,6,A", "1,2020-12-01,7,A"); err == nil || !strings.Contains(err.Error(), "line 2 and line 4") {
		t.Errorf("two corrections of one row gave %v", err)
	}
	c.header, c.options.Correct, c.options.Delete = "id,date,visit", false, true
	if _, err := c.load(t.Context(), 3, false, "1,2020-12-01,17"); !apitypes.HasCode(err, "bad_range") {
		t.Errorf("deleting from a new day gave %v", err)
	}
	c.equal(c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,0017.0", "2,2020-12-01,none")).Removed, 1)
	c.expect("[[3 9] [4 5]]")
}

func TestALoadKeepsItsNullsIfACodeIsAddedMeanwhile(t *testing.T) {
	t.Parallel()
	const declared = `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date}, columns: {n: {type: category, values: [%s]}%s}}`
	c := newClusterOf(t, fmt.Sprintf(declared, "a", ""))
	newer, err := schema.ParseDataset(fmt.Appendf(nil, declared, "a, b", ", later: {type: boolean, nullable: true}"))
	c.check(err)
	var updated atomic.Bool
	c.intercept.Store(new(func(_ *http.Request, serve func()) {
		if serve(); !updated.Swap(true) {
			_, err := c.client.UpdateDataset(t.Context(), newer)
			c.equal(err, nil)
		}
	}))
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,a", "2,2020-12-01,"))
	report := c.loaded(c.load(t.Context(), 1, true, "3,2020-12-01,b"))
	c.equal(fmt.Sprint(report.Findings[0].Column, ": ", report.Findings[0].Problem), "later: the file lacks this column: stored as NULL")
	c.expect("[[0 1 2]]")
}
