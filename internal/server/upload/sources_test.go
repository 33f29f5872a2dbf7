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
	"ration/internal/budget"
	"ration/internal/day"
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
	c.options.AllowFewer = true
	c.equal(c.loaded(c.loadDay(first, false, visits(first, 21, 2, 3))).Removed, 4)
	c.expect("[[1 1 3 3]]")

	c.options = load.Options{}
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
	souths := c.begin(apitypes.LoadRequest{Source: "south"})
	c.useSourcesToken()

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
}

func newKeyedCluster(t *testing.T) *cluster {
	c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 3, protect: day}, day: {column: date}, key: visit,
		columns: {n: {type: integer, min: 0, max: 99}, visit: {type: id}}}`)
	c.header = "id,date,n,visit"
	return c
}

func TestAKeyCorrectsOrDeletesOneOfASourcesRows(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.options.Source = "south"
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,9,A"))
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,A", "1,2020-12-01,2,17", "2,2020-12-01,3,C"))
	if _, err := c.load(t.Context(), 2, true, "2,2020-12-01,4,C"); err == nil || !strings.Contains(err.Error(), "--correct") {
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
	if _, err := c.load(t.Context(), 2, false, "1,2020-12-02,6,A", "2,2020-12-02,6,C", "1,2020-12-01,7,A"); err == nil || !strings.Contains(err.Error(), "line 2 and line 4") {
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

// stopsAsUnsure checks that a load stopped because it might store a row twice, with some words in its message.
func (c *cluster) stopsAsUnsure(words string, err error) {
	c.Helper()
	if !apitypes.HasCode(err, apitypes.CodeUnsureRepeats) || !strings.Contains(err.Error(), words) {
		c.Errorf("got %v, want a stop that says %q", err, words)
	}
}

func TestAFeedThatTakesANameCountsNoCorrectedRowTwice(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	const a, b = "a,2020-12-01,1", "b,2020-12-01,2"
	c.loaded(c.load(t.Context(), 1, false, a, b))
	c.options.Source = "north"
	for _, corrected := range [][]string{{a, "b,2020-12-01,3"}, {a, "b,2020-12-02,2"}, {a, "c,2020-12-01,2"}, {a}, {"a,2020-12-01,8", "b,2020-12-01,9"}} {
		_, err := c.load(t.Context(), 2, false, corrected...)
		c.stopsAsUnsure("loaded without --source", err)
	}
	c.loaded(c.load(t.Context(), 2, false, a, b, "b,2020-12-01,3", "a,2020-12-02,4"))
	c.expect("[[1 2 3] [4]]")

	c.options.Source = "south"
	c.loaded(c.load(t.Context(), 1, false, "d,2020-12-01,5"))
	c.options.Repeats = load.SkipRepeats
	c.loaded(c.load(t.Context(), 1, false, "d,2020-12-01,5", "a,2020-12-01,6"))
	c.expect("[[1 2 3 5 6] [4]]")
}

func TestACorrectionStopsIfItsRowIsOutOfItsReach(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,unnamed"))
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 400, false, "2,2020-12-01,2,own"))
	for _, c.options = range []load.Options{{Source: "north", Correct: true}, {Source: "north", Delete: true}} {
		for _, to := range []day.Day{first, first + 1, first + 365} {
			_, err := c.loadDay(to, false, []string{fmt.Sprintf("1,%s,3,unnamed", to)})
			c.stopsAsUnsure("only one of the two loads", err)
			if to != first {
				_, err = c.loadDay(to, false, []string{fmt.Sprintf("2,%s,3,own", to)})
				c.stopsAsUnsure("2020-12-01, which would stay; to change", err)
			}
		}
		c.options.Source = ""
		_, err := c.load(t.Context(), 1, false, "2,2020-12-01,3,own")
		c.stopsAsUnsure("only one of the two loads", err)
	}
	c.options = load.Options{Source: "north"}
	_, appended := c.load(t.Context(), 2, true, "2,2020-12-02,2,own")
	_, replaced := c.loadDay(first+1, false, []string{"2,2020-12-02,2,own"})
	c.stopsAsUnsure("2020-12-01, which would stay", appended)
	c.stopsAsUnsure("2020-12-01, which would stay", replaced)
	c.equal(len(c.dataset().Loads), 2)
	for _, appends := range []bool{true, false} {
		c.loaded(c.load(t.Context(), 2, appends, "2,2020-12-01,2,own", "2,2020-12-02,2,another"))
	}

	c.options = load.Options{Source: "south", Correct: true}
	c.equal(c.loaded(c.load(t.Context(), 1, false, "2,2020-12-01,4,own")).Kept, int64(1))
	c.options.Repeats = load.SkipRepeats
	c.equal(c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,5,unnamed")).Kept, int64(1))
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,6,unnamed"))
	c.equal(fmt.Sprint(c.values(c.dataset(), first)), "[1 2 4 6]")
}

// Sixteen patients fall into several buckets, so some of these moves cross from one to another.
func TestAKeyStaysWithOnePatientWhateverTheLoad(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,V"))
	later := first + 400
	for patient := 2; patient <= 17; patient++ {
		c.options = []load.Options{{Correct: true}, {Repeats: load.SkipRepeats}, {Repeats: load.KeepRepeats}, {}}[patient%4]
		c.options.Source = "north"
		_, err := c.loadDay(later, c.options.Repeats != "", []string{fmt.Sprintf("%d,%s,2,V", patient, later)})
		c.stopsAsUnsure("another patient's stored row of 2020-12-01", err)
	}
	c.options = load.Options{Source: "north", Repeats: load.KeepRepeats}
	_, err := c.load(t.Context(), 2, true, "5,2020-12-02,1,X", "6,2020-12-01,1,Y", "1,2020-12-01,1,V")
	c.stopsAsUnsure("which would stay", err)
	c.stopsAsUnsure("is on line 4", err)
	if _, err := c.load(t.Context(), 2, true, "1,2020-12-01,1,W", "3,2020-12-01,1,", "4,2020-12-01,1,", "2,2020-12-02,1,W"); err == nil || !strings.Contains(err.Error(), "line 2 and line 5") {
		t.Errorf("a file with one key under two patients gave %v", err)
	}
	c.options = load.Options{Source: "north", Delete: true}
	_, err = c.load(t.Context(), 1, false, "2,2020-12-01,1,V")
	c.stopsAsUnsure("another patient's", err)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,V"))
	for _, c.options = range []load.Options{{Source: "north", Correct: true}, {Source: "north", Correct: true, Repeats: load.SkipRepeats}, {Source: "north"}} {
		c.loaded(c.load(t.Context(), 1, false, "2,2020-12-01,2,V"))
		c.expect("[[2]]")
	}
	c.options.AllowFewer = true
	c.loaded(c.load(t.Context(), 1, false, "3,2020-12-01,3,V")) // a whole day needs no deletion
	c.options = load.Options{}
	c.loaded(c.load(t.Context(), 1, true, "4,2020-12-01,4,V")) // another sender's
	c.expect("[[3 4]]")
}

// useSourcesToken has all later loads come from the source north's own user.
func (c *cluster) useSourcesToken() { c.useTokenOf("visits") }

func (c *cluster) useTokenOf(dataset string) {
	north, err := c.client.AddUser(c.Context(), client.NewUser{Name: "feed", Roles: []string{"source"}, Dataset: dataset, Source: "north"})
	c.check(err)
	c.client = c.client.WithToken(north.Token)
}

// A day's budget unlocks by its distance from the newest day, so rows far in the future would unlock every day's.
func TestASourcesTokenCreatesNoDayFarInTheFuture(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	today := c.dataset().Schema.Tables[0].Day.Today()
	var rows []string
	for of := today; of <= today+40; of++ {
		rows = append(rows, visits(of, 1, 1, 1)...)
	}
	c.loaded(c.loadRange(t.Context(), day.Range{First: today, Last: today + 20}, false, rows...))
	if _, err := c.loadRange(t.Context(), day.Range{First: today + 21, Last: today + 40}, false, rows...); !apitypes.HasCode(err, apitypes.CodeStewardOnly) {
		t.Errorf("got %v", err)
	}
}

// A span is stored in each of its years, under one key.
func TestASpansKeyAllowsOneRowInEachYear(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	declared, err := schema.ParseDataset([]byte(`{name: plans, cap: {rho: 1}, unit: {column: id, days_per_year: 24}, tables: {plans: {span: {start: began, end: ended}, rows_per_year: 2,
		key: plan, columns: {plan: {type: id}, began: {type: date, min: 2015-01-01, max: 2030-12-31}, ended: {type: date, min: 2015-01-01, max: 2030-12-31, nullable: true}}}}}`))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", declared, budget.DefaultSettings())
	c.check(err)
	c.header = "id,plan,began,ended"
	send := func(options load.Options, row string) error {
		options.From, options.To, options.Source = day.Date(2018, 1, 1), day.Date(2019, 12, 31), "north"
		_, err := load.File(t.Context(), c.client, "plans", c.write([]string{row}), options)
		return err
	}
	const open, closed = "1,A,2018-03-01,", "1,A,2019-03-01,2019-06-30"
	c.check(send(load.Options{}, open))
	c.check(send(load.Options{Append: true}, open))
	c.stopsAsUnsure("--correct", send(load.Options{Append: true}, closed))
	c.stopsAsUnsure("another patient's", send(load.Options{Correct: true}, "2,A,2018-03-01,"))
	c.check(send(load.Options{Correct: true}, closed))
}
