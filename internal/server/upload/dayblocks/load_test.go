package dayblocks_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/server/httpapi"
	"ration/internal/server/upload/dayblocks"
	"ration/internal/store/blockstore"
	"ration/internal/store/scanning"
)

var first = day.Date(2020, 12, 1)

// openLedger stands in for the job service, of which loading needs one method.
type openLedger struct{ httpapi.Accounts }

func (openLedger) AwaitLoad(context.Context, *catalog.Dataset, day.Range, uint64) error { return nil }

// A cluster is three nodes with real catalogs, block stores and HTTP servers.
type cluster struct {
	*testing.T
	catalogs *catalogtest.Cluster
	stores   []*blockstore.Store
	urls     []string
	client   *client.Client
	options  load.Options // besides the days
	// intercept, if set, runs in place of each request, and may serve it.
	intercept atomic.Pointer[func(r *http.Request, serve func())]
	// lost holds the blocks that the servers can no longer read: the ID of each day's load.
	lost sync.Map
}

func newCluster(t *testing.T) *cluster { return newClusterWith(t, "protect: day") }

func newClusterWith(t *testing.T, unit string) *cluster {
	c := &cluster{T: t, catalogs: catalogtest.New(t, 3, 1, 3)}
	logger := slog.New(slog.DiscardHandler)
	for node := transport.NodeID(1); node <= 3; node++ {
		store, err := blockstore.Open(blockstore.Config{
			Dir: t.TempDir(), Transport: c.catalogs.Transport(node), Catalog: c.catalogs.Catalog(node), Logger: logger,
			OldestPin: func(context.Context, *catalog.Dataset, day.Range) (uint64, error) { return 0, nil },
			Admission: admissiontest.New(2), Memory: scanning.NewMemory(1 << 30),
		})
		c.check(err)
		t.Cleanup(func() { store.Close() })
		handler := httpapi.New(httpapi.Config{Admission: admissiontest.New(2), Catalog: c.catalogs.Catalog(node), Store: losingStore{store, c}, Accounts: openLedger{}, Logger: logger})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if intercept := c.intercept.Load(); intercept != nil {
				(*intercept)(r, func() { handler.ServeHTTP(w, r) })
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		c.stores, c.urls = append(c.stores, store), append(c.urls, server.URL)
	}
	if !strings.Contains(unit, "id_form") {
		unit += ", id_form: <any>"
	}
	visits, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, ` + unit + `}, day: {column: date}, columns: {n: {type: integer, min: 0, max: 99, nullable: true}}}`))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateOnBlocks(t.Context(), "admin", schema.Of(visits), budget.DefaultSettings())
	c.check(err)
	c.client, err = client.New(client.Config{URLs: c.urls, Token: c.catalogs.AdminToken})
	c.check(err)
	return c
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) dataset() *catalog.Dataset { return c.catalogs.Catalog(1).View().Dataset("visits") }

// load loads a number of days from rows written as "id,date,n".
func (c *cluster) load(ctx context.Context, days int, appends bool, rows ...string) (*load.Report, error) {
	return c.loadRange(ctx, day.Range{First: first, Last: first + day.Day(days-1)}, appends, rows...)
}

func (c *cluster) loadRange(ctx context.Context, days day.Range, appends bool, rows ...string) (*load.Report, error) {
	path := filepath.Join(c.TempDir(), "visits.csv")
	if err := os.WriteFile(path, []byte("id,date,n\n"+strings.Join(rows, "\n")), 0o600); err != nil {
		return nil, err
	}
	options := c.options
	options.From, options.To, options.Append = days.First, days.Last, appends
	return load.File(ctx, c.client, "visits", path, options)
}

// expect checks the values of n on each loaded day.
func (c *cluster) expect(want string) {
	c.Helper()
	var got [][]uint32
	for _, span := range c.dataset().Spans() {
		for of := span.Days.First; of <= span.Days.Last; of++ {
			block, err := c.stores[0].Get(c.Context(), c.dataset(), of)
			c.check(err)
			got = append(got, slices.Sorted(slices.Values(block.Rows().Codes[0])))
		}
	}
	if fmt.Sprint(got) != want {
		c.Errorf("the days hold %v, want %s", got, want)
	}
}

func TestReplaceAndAppend(t *testing.T) {
	c := newCluster(t)
	_, err := c.load(t.Context(), 3, false, "a,2020-12-03,3", "a,2020-12-01,1", "b,2020-12-01,2", "c,2020-12-09,9")
	c.check(err)
	c.expect("[[1 2] [] [3]]")

	c.options.Repeats = load.SkipRepeats
	for _, added := range []int{3, 0} {
		report, err := c.load(t.Context(), 4, true, "a,2020-12-01,1", "a,2020-12-01,5", "d,2020-12-02,6", "d,2020-12-04,7")
		c.check(err)
		if c.expect("[[1 2 5] [6] [3] [7]]"); report.Appended.Added != added {
			t.Errorf("added %d rows, want %d", report.Appended.Added, added)
		}
	}

	if _, err := c.load(t.Context(), 2, false, "e,2020-12-02,8"); !apitypes.HasCode(err, "fewer_rows") {
		t.Errorf("a forgotten --append gave %v", err)
	}
	c.expect("[[1 2 5] [6] [3] [7]]")
	c.options.AllowFewer = true
	report, err := c.load(t.Context(), 2, false, "e,2020-12-02,8")
	c.check(err)
	if c.expect("[[] [8] [3] [7]]"); report.LoadedDays != 2 || report.EmptyDays != 1 || !report.Ready {
		t.Errorf("got %+v", report)
	}
}

func TestALateRowThatEqualsAStoredOneIsNotGuessedAt(t *testing.T) {
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	if report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err != nil || *report.Appended != (apitypes.Upload{Repeats: 1}) {
		t.Errorf("the same file again gave %+v, %v", report, err)
	}
	late := []string{"a,2020-12-01,1", "b,2020-12-01,2"}
	if _, err := c.load(t.Context(), 1, true, late...); err == nil || !strings.Contains(err.Error(), "--repeats") {
		t.Errorf("got %v", err)
	}
	c.expect("[[1]]")
	c.options.Repeats = load.KeepRepeats
	_, err = c.load(t.Context(), 1, true, late...)
	c.check(err)
	c.expect("[[1 1 2]]")
}

func TestTheFirstLoadFixesTheFormOfIDs(t *testing.T) {
	c := newClusterWith(t, `protect: day, id_form: ""`)
	_, err := c.load(t.Context(), 1, false, "17,2020-12-01,1")
	c.check(err)
	if _, err := c.load(t.Context(), 1, true, "Patient/17,2020-12-01,2"); err == nil || !strings.Contains(err.Error(), "have the form <number>") {
		t.Errorf("got %v", err)
	}
	c.expect("[[1]]")
}

func TestADayInTheFutureNeedsRowsAndCannotBeFarOff(t *testing.T) {
	c := newCluster(t)
	soon := c.dataset().Schema.Tables[0].Day.Today() + 10
	for _, try := range []struct {
		from, to, row day.Day
		allowed       bool
	}{
		{soon + 365, soon + 365, soon + 365, false},
		{soon, soon + 1, soon, false},
		{soon, soon, soon, true},
		{soon + 100, soon + 100, soon + 100, false},
		{soon, soon + 100, soon + 100, false},
		{soon + 30, soon + 30, soon + 30, true},
	} {
		before := c.dataset().Newest
		_, err := c.loadRange(t.Context(), day.Range{First: try.from, Last: try.to}, true, fmt.Sprintf("a,%s,1", try.row))
		if moved := c.dataset().Newest != before; moved != try.allowed || apitypes.HasCode(err, apitypes.CodeFutureDay) == try.allowed {
			t.Errorf("%+v: the newest day is %s after %v", try, c.dataset().Newest, err)
		}
	}
}

func TestAnAppendKeepsTheLimitPerPatient(t *testing.T) {
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1", "a,2020-12-01,1")
	c.check(err)
	report, err := c.load(t.Context(), 1, true, "a,2020-12-01,2", "a,2020-12-01,3")
	c.check(err)
	block, err := c.stores[0].Get(t.Context(), c.dataset(), first)
	if c.check(err); block.Len() != 2 || report.Appended.OverLimit != 2 {
		t.Errorf("the day has %d rows after %+v", block.Len(), report.Appended)
	}
}

// holdCommits serves no commit until so many loads have uploaded on the same base.
func (c *cluster) holdCommits(loads int32) {
	var commits atomic.Int32
	allUploaded := make(chan struct{})
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if strings.HasSuffix(r.URL.Path, "/commit") {
			if commits.Add(1) == loads {
				close(allUploaded)
			}
			<-allUploaded
		}
		serve()
	}))
}

func TestConcurrentAppendsLoseNoRows(t *testing.T) {
	c := newCluster(t)
	const loads = 4
	c.holdCommits(loads)
	var stewards sync.WaitGroup
	for i := range loads {
		stewards.Go(func() {
			if _, err := c.load(t.Context(), 1, true, fmt.Sprintf("p%d,2020-12-01,%[1]d", i)); err != nil {
				t.Error(err)
			}
		})
	}
	stewards.Wait()
	c.expect("[[0 1 2 3]]")
}

func TestLostRepliesCostOnlyRetries(t *testing.T) {
	c := newCluster(t)
	var seen sync.Map
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		serve()
		if _, again := seen.LoadOrStore(r.URL.Path, true); !again {
			panic(http.ErrAbortHandler)
		}
	}))
	_, err := c.load(t.Context(), 2, true, "a,2020-12-02,1")
	c.check(err)
	if c.expect("[[] [1]]"); len(c.dataset().Loads) != 1 {
		t.Errorf("published %d times", len(c.dataset().Loads))
	}
}

func TestAFailedOrInterruptedLoadChangesNothing(t *testing.T) {
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	if _, err := c.load(t.Context(), 2, false, "b,2020-12-01,2", "b,02/12/2020,2"); err == nil {
		t.Error("an ambiguous date was loaded")
	}
	if _, err := c.load(t.Context(), 2, false, "b,2019-12-01,2"); err == nil {
		t.Error("another year's file emptied the days")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if serve(); strings.HasSuffix(r.URL.Path, "/days/"+first.String()) {
			cancel()
		}
	}))
	if _, err := c.loadRange(ctx, day.Range{First: first - 2*apitypes.MaxUploadDays, Last: first}, false, "b,2020-12-01,2"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	c.expect("[[1]]")
}

func TestANodeTrustsNoUpload(t *testing.T) {
	c := newCluster(t)
	service := dayblocks.NewService(c.catalogs.Catalog(1), c.stores[0], openLedger{}, admissiontest.New(2))
	request := apitypes.LoadRequest{From: &first, To: new(first + 1)}
	if _, err := service.Begin(t.Context(), c.dataset(), request); !apitypes.HasCode(err, "old_loader") {
		t.Errorf("a loader that would split patients got %v", err)
	}
	request.IDRules = schema.OneFormIDRules
	ticket, err := service.Begin(t.Context(), c.dataset(), request)
	c.check(err)
	upload := func(of day.Day, patients []uint64, codes ...uint32) error {
		body, err := ingest.AppendDay(nil, column.Rows{Patients: patients, Codes: [][]uint32{codes}})
		c.check(err)
		_, err = service.Upload(t.Context(), c.dataset(), dayblocks.Part{LoadID: ticket.ID, First: of, Body: bytes.NewReader(body), SizeBytes: int64(len(body))})
		return err
	}
	commit := func(id string) error {
		_, err := service.Commit(t.Context(), "admin", c.dataset(), id, apitypes.CommitRequest{})
		return err
	}
	refused := func(what, code string, err error) {
		if !apitypes.HasCode(err, code) {
			t.Errorf("%s: got %v, want %s", what, err, code)
		}
	}
	refused("too many rows of a patient", "bad_rows", upload(first, []uint64{7, 7, 7}, 1, 2, 3))
	refused("an undeclared code", "bad_rows", upload(first, []uint64{7}, 101))
	refused("another day", "day_outside_load", upload(first+2, nil))
	c.check(upload(first, []uint64{7}, 1))
	refused("a missing day", apitypes.CodeLoadIncomplete, commit(ticket.ID))
	refused("an invented ID", "unknown_load", commit("abc"))
	c.expect("[]")

	c.check(upload(first+1, nil))
	refused("a load that was refused before", apitypes.CodeLoadIncomplete, commit(ticket.ID))
	ticket, err = service.Begin(t.Context(), c.dataset(), request)
	c.check(err)
	c.check(upload(first, []uint64{7}, 1))
	refused("other rows for a day", apitypes.CodeLoadIncomplete, upload(first, []uint64{7}, 2))
	c.check(upload(first+1, nil))
	c.check(commit(ticket.ID))
	refused("a day of a published load", "load_published", upload(first, []uint64{7}, 2))
	c.expect("[[1] []]")
}
