package upload_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/day"
)

func (c *cluster) steward() *client.Client { return c.client.WithToken(c.catalogs.AdminToken) }

func (c *cluster) held(dataset string) []client.HeldLoad {
	loads, err := c.steward().HeldLoads(c.Context(), dataset)
	c.check(err)
	return loads
}

// file is load.File, except that it returns the reason why a token's load was held, as a steward reads it.
func (c *cluster) file(ctx context.Context, dataset, path string, options load.Options) (*load.Report, error) {
	before := c.catalogs.Catalog(1).View().Version
	report, err := load.File(ctx, c.client, dataset, path, options)
	if err != nil || !report.Received {
		return report, err
	}
	for _, held := range c.held(dataset) {
		if held.Number > before {
			return nil, &apitypes.Error{Code: held.Stop.Code, Message: held.Stop.Message}
		}
	}
	return report, nil
}

func (c *cluster) acceptHeld(held client.HeldLoad, flags client.Acceptance) error {
	_, err := c.steward().AcceptLoad(c.Context(), "visits", held.Number, flags)
	return err
}

func (c *cluster) says(words string, err error) {
	c.Helper()
	if !strings.Contains(fmt.Sprint(err), words) {
		c.Errorf("got %v, want %q", err, words)
	}
}

func TestAStewardSettlesAHeldLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 4, 1)))
	for rows := range 3 {
		c.wouldRemove(c.loadDay(first, false, visits(first, 1, 1+rows, 2+rows)))
	}
	held := c.held("visits")
	c.equal(strings.Contains(held[0].Stop.Message, "lacks 3 of the rows that north has on 2020-12-01"), true)
	sources, err := c.steward().Sources(t.Context(), "visits")
	c.equal(fmt.Sprint(sources[0].Held, err), "3 <nil>")

	c.wouldRemove(nil, c.acceptHeld(held[0], client.Acceptance{}))
	c.check(c.acceptHeld(held[0], client.Acceptance{AllowFewer: true, DryRun: true}))
	c.expect("[[1 1 1 1]]")
	for range 2 {
		c.check(c.acceptHeld(held[0], client.Acceptance{AllowFewer: true}))
		c.expect("[[2]]")
	}
	c.check(c.acceptHeld(held[2], client.Acceptance{}))
	c.says("a later load", c.acceptHeld(held[1], client.Acceptance{AllowFewer: true}))
	for range 2 {
		c.check(c.steward().DismissLoad(t.Context(), "visits", held[1].Number))
	}
	c.says("settled already", c.acceptHeld(held[1], client.Acceptance{AllowFewer: true}))
	c.says("was accepted", c.steward().DismissLoad(t.Context(), "visits", held[0].Number))
	c.expect("[[4 4 4]]")
	c.equal(len(c.held("visits")), 0)
}

func TestAHeldLoadStopsNoFeedAndUndoesNoLaterLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1)))
	c.wouldRemove(c.loadDay(first, false, visits(first, 11, 1, 2)))
	c.loaded(c.loadDay(first+1, false, visits(first+1, 1, 1, 3)))
	c.equal(c.held("visits")[0].Unacceptable, "")
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1), visits(first, 21, 1, 4)))
	c.says("a later load", c.acceptHeld(c.held("visits")[0], client.Acceptance{AllowFewer: true}))
	c.expect("[[1 1 4] [3]]")
}

func TestAHeldLoadOutlivesErasuresMergesAndRetirements(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.load(t.Context(), 3, false, "1,2020-12-01,1", "1,2020-12-02,1", "9,2020-12-02,1"))
	_, err := c.load(t.Context(), 3, false, "1,2020-12-01,2", "1,2020-12-02,3", "2,2020-12-02,4", "3,2020-12-02,5", "4,2020-12-03,6", "5,2020-12-03,7")
	c.wouldRemove(nil, err)
	before := c.held("visits")[0]
	erase := func(patients string, pairs ...string) {
		header := c.header
		c.header = "from,into"
		options := load.EraseOptions{Pairs: c.write(append(pairs, ""))}
		c.header = header
		_, err := load.Erase(t.Context(), c.steward(), "visits", c.list(patients), options)
		c.check(err)
	}
	erase("2", "3,1", "4,6")
	for range 2 {
		_, err = c.steward().RetireDays(t.Context(), "visits", first)
		c.check(err)
	}
	erase("6")

	c.check(c.catalogs.Catalog(1).Confirm(t.Context()))
	dataset, kept := c.dataset(), 0
	held := dataset.Held.At(before.Number)
	for _, parcel := range held.Parcels {
		file, err := c.stores[0].ReadParcel(t.Context(), dataset, held.Load, parcel)
		c.check(err)
		days, err := bucket.JoinParcels(dataset.Schema.Tables[0], [][]byte{file}, parcel.Days, func(uint64) bool { return true })
		c.check(err)
		for _, rows := range days {
			kept += len(rows.Patients)
		}
	}
	c.equal(fmt.Sprint(len(c.held("visits")), kept), "1 3")
	c.check(c.acceptHeld(before, client.Acceptance{AllowFewer: true}))
	c.equal(fmt.Sprint(c.values(c.dataset(), first+1), c.values(c.dataset(), first+2)), "[3 5] [7]")
	erase("1")
	c.equal(len(c.values(c.dataset(), first+1)), 0)
}

func TestATokensLoadThatAnErasureOvertakesCanStillBeAccepted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1)))
	list := c.list("9")
	var isErased atomic.Bool
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if strings.HasSuffix(r.URL.Path, "/commit") && !isErased.Swap(true) {
			_, err := load.Erase(t.Context(), c.steward(), "visits", list, load.EraseOptions{})
			c.equal(err, nil)
		}
		serve()
	}))
	c.wouldRemove(c.loadDay(first, false, visits(first, 2, 1, 2)))
	c.check(c.acceptHeld(c.held("visits")[0], client.Acceptance{AllowFewer: true}))
	c.expect("[[2]]")
}

func TestAHeldFirstLoadCreatesNoDayUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.useSourcesToken()
	var crowded []string
	for row := range 500 {
		crowded = append(crowded, fmt.Sprintf("%d,%s,1,V%d", row/10, first, row))
	}
	_, err := c.loadDay(first, false, crowded)
	c.equal(apitypes.HasCode(err, apitypes.CodeTooMuchLoss), true)
	c.options.Delete = true
	_, err = c.loadDay(first, false, crowded[:10])
	c.says("is not loaded", err)
	c.equal(c.dataset().HasDays(), false)
	for _, held := range c.held("visits") {
		c.check(c.acceptHeld(held, client.Acceptance{MaxLoss: 100}))
	}
	c.equal(len(c.values(c.dataset(), first)), 49*3)
}

func TestAStewardWhoCommitsAHeldLoadIsToldSo(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1)))
	l := c.begin(apitypes.LoadRequest{})
	c.check(l.upload(c.stores[0]))
	_, err := c.client.CommitLoad(t.Context(), "visits", l.id, l.request)
	c.check(err)
	c.equal(apitypes.HasCode(l.commit(c.stores[0]), apitypes.CodeLoadHeld), true)
}

func TestATokenCanNameNoVersionOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.update(`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day, id_form: <any>}, day: {column: date},
		columns: {n: {type: integer, min: 0, max: 99, nullable: true}, later: {type: boolean, nullable: true}}}`)
	plain := c.begin(apitypes.LoadRequest{Source: "north"})
	c.useSourcesToken()
	c.equal(apitypes.HasCode(c.client.AbandonLoad(t.Context(), "visits", plain.id), apitypes.CodeUnknownLoad), true)
	_, err := c.client.BeginLoad(t.Context(), "visits", apitypes.LoadRequest{From: &first, To: &first, IDRules: 9, SendsAllRows: true, Revision: &c.dataset().Revision})
	c.equal(apitypes.HasCode(err, apitypes.CodeUnknownLoad), true)
	c.equal(c.loaded(c.loadDay(first, false)).Version, uint64(0))
}

func TestATokenSendsItsDaysAgainAfterARestore(t *testing.T) {
	t.Parallel()
	for _, options := range []load.Options{{}, {BesideUnnamed: true, Repeats: load.SkipRepeats, AllowFewer: true}} {
		c := newCluster(t)
		norths, souths := visits(first, 1, 2, 1), visits(first, 2, 2, 2)
		c.options = load.Options{Source: "north"}
		c.loaded(c.loadDay(first, false, norths))
		c.options = load.Options{Source: "south"}
		c.loaded(c.loadDay(first, false, souths))
		c.options = load.Options{AllowFewer: true}
		c.loaded(c.loadDay(first, false, norths, souths))

		c.useSourcesToken()
		c.options = options
		both := day.Range{First: first, Last: first + 1}
		for range 2 {
			c.loaded(c.loadRange(t.Context(), both, false, append(visits(first+1, 1, 1, 3), norths...)...))
		}
		for _, unlike := range [][]string{norths[:1], visits(first, 1, 2, 4), visits(first, 11, 2, 1), nil} {
			_, err := c.loadDay(first, false, unlike)
			c.stopsAsUnsure("would count twice", err)
		}
		c.expect("[[1 1 2 2] [3]]")
	}
}

func TestAnErasedPatientHoldsNoFileAfterARestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	norths, souths := visits(first, 1, 3, 1), visits(first, 11, 1, 2)
	c.options.Source = "north"
	c.loaded(c.loadDay(first, false, norths))
	_, err := load.Erase(t.Context(), c.client, "visits", c.list(strings.Split(norths[0], ",")[0]), load.EraseOptions{})
	c.check(err)
	c.options = load.Options{AllowFewer: true}
	c.loaded(c.loadDay(first, false, norths, souths))
	c.useSourcesToken()
	for range 2 {
		c.loaded(c.loadDay(first, false, norths))
		_, err = c.loadDay(first, false, norths[:2])
		c.stopsAsUnsure("lacks 1", err)
	}
	c.expect("[[1 1 2]]")
}

func TestAChangeToDaysThatAreHeldWaitsBehindThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 2, 1)))
	c.wouldRemove(c.load(t.Context(), 2, false, append(visits(first, 1, 1, 1), visits(first+1, 1, 2, 2)...)...))
	_, err := c.loadDay(first+1, true, visits(first+1, 11, 1, 3))
	c.says("settle that one first", err)
	held := c.held("visits")
	c.says("settle that one first", c.acceptHeld(held[1], client.Acceptance{}))
	c.expect("[[1 1]]")
	c.check(c.acceptHeld(held[0], client.Acceptance{AllowFewer: true}))
	c.check(c.acceptHeld(held[1], client.Acceptance{}))
	c.expect("[[1] [2 2 3]]")
}

func TestFiveOpenHoldsEndATokensQuestionsUntilAStewardActs(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	const days = 8
	for of := first; of < first+days; of++ { // the patient has come on all but the last
		c.loaded(c.loadDay(of, false, visits(of, 1+int(of-first)/(days-1), 1, 1)))
	}
	c.useSourcesToken()
	for of := first; of < first+days; of++ {
		_, err := c.loadDay(of, false, visits(of, 1, 1, 2))
		c.equal(err != nil, true)
	}
	held := c.held("visits")
	if len(held) != days {
		t.Fatalf("%d loads are held, so the last day shows that the patient didn't come", len(held))
	}
	c.says("7 of its source's loads", errors.New(held[days-1].Stop.Message))
	c.check(c.acceptHeld(held[days-1], client.Acceptance{}))
	for _, one := range held[:3] {
		_, err := c.loadDay(first+days, false, visits(first+days, 1, 1, 3))
		c.says("of its source's loads", err)
		c.check(c.steward().DismissLoad(t.Context(), "visits", one.Number))
	}
	c.loaded(c.loadDay(first+days, false, visits(first+days, 1, 1, 3)))
	c.equal(fmt.Sprint(c.values(c.dataset(), first+days-1), c.values(c.dataset(), first+days)), "[1 2] [3]")
}
