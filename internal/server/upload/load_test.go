package upload_test

import (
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

	"github.com/cockroachdb/pebble/v2/vfs"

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
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/server/httpapi"
	"ration/internal/server/upload"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore"
	"ration/internal/trim"
)

var first = day.Date(2020, 12, 1)

// openLedger stands in for the job service, of which loading needs little.
type openLedger struct{ httpapi.Accounts }

func (openLedger) AwaitLoad(context.Context, *catalog.Dataset, day.Range, uint64) error { return nil }

func (openLedger) ConfirmDays(context.Context, *catalog.User, day.Range) error { return nil }

func (openLedger) AwaitMeanings(context.Context, uint64) error { return nil }

// A cluster is three nodes with real catalogs, segment stores and HTTP servers.
type cluster struct {
	*testing.T
	catalogs *catalogtest.Cluster
	stores   []*segmentstore.Store
	dirs     []string // of the stores
	urls     []string
	client   *client.Client
	options  load.Options // besides the days
	// intercept, if set, runs in place of each request, and may serve it.
	intercept atomic.Pointer[func(r *http.Request, serve func())]
	header    string // of the files
	queues    []*upload.Queue
}

func newCluster(t *testing.T) *cluster { return newClusterWith(t, "protect: day") }

func newClusterWith(t *testing.T, unit string) *cluster {
	if !strings.Contains(unit, "id_form") {
		unit += ", id_form: <any>"
	}
	return newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, `+unit+`}, day: {column: date}, columns: {n: {type: integer, min: 0, max: 99, nullable: true}}}`)
}

func newClusterOf(t *testing.T, declared string) *cluster {
	c := newUndeclaredCluster(t, declared)
	c.shareIDs("visits")
	return c
}

func newUndeclaredCluster(t *testing.T, declared string) *cluster {
	c := &cluster{T: t, header: "id,date,n", catalogs: catalogtest.New(t, 3, 1, 3)}
	c.dirs = []string{t.TempDir(), t.TempDir(), t.TempDir()}
	c.start()
	visits, err := schema.Parse([]byte(declared))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", schema.Of(visits), budget.DefaultSettings())
	c.check(err)
	return c
}

// start opens each node's store, and serves it.
func (c *cluster) start() {
	c.queues, c.stores, c.urls = nil, nil, nil
	logger := slog.New(slog.DiscardHandler)
	for node := transport.NodeID(1); node <= 3; node++ {
		store, err := segmentstore.Open(segmentstore.Config{
			Disk: vfs.Default, Dir: c.dirs[node-1], Network: c.catalogs.Transport(node), Catalog: c.catalogs.Catalog(node), Logger: logger,
			OldestPin: func(context.Context, *catalog.Dataset, day.Range) (uint64, error) { return 0, nil },
			Admission: admissiontest.New(2), Memory: scanning.NewMemory(1 << 30), Spared: func(transport.NodeID) bool { return false },
			Leads: func() bool { return node == 1 },
		})
		c.check(err)
		c.Cleanup(func() { store.Close() })
		queue := upload.NewQueue(node, c.catalogs.Transport(node), c.catalogs.Catalog(node))
		handler := httpapi.New(httpapi.Config{Admission: admissiontest.New(2), Catalog: c.catalogs.Catalog(node), Segments: store, LoadQueue: queue, Accounts: openLedger{}, Logger: logger,
			Closings: &catalog.Closings{Catalog: c.catalogs.Catalog(node)}})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if intercept := c.intercept.Load(); intercept != nil {
				(*intercept)(r, func() { handler.ServeHTTP(w, r) })
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		c.Cleanup(server.Close)
		c.queues, c.stores, c.urls = append(c.queues, queue), append(c.stores, store), append(c.urls, server.URL)
	}
	var err error
	c.client, err = client.New(client.Config{URLs: c.urls, Token: c.catalogs.AdminToken})
	c.check(err)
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
	options := c.options
	options.From, options.To, options.Append = days.First, days.Last, appends
	return c.file(ctx, "visits", c.write(rows), options)
}

func (c *cluster) write(rows []string) (path string) {
	path = filepath.Join(c.TempDir(), "visits.csv")
	c.equal(os.WriteFile(path, []byte(c.header+"\n"+strings.Join(rows, "\n")), 0o600), nil)
	return path
}

// values returns the codes of n on a day, in order.
func (c *cluster) values(dataset *catalog.Dataset, of day.Day) (codes []uint32) {
	table := dataset.Schema.Tables[0]
	spec := &scan.Scan{
		Days: day.Range{First: of, Last: of}, Keys: []scan.Key{{Groups: int(table.Columns[0].Null()) + 1}}, Measures: []scan.Measure{{Kind: scan.Count}},
	}
	c.check(planes.Weigh(table, spec, 1<<30))
	partial, err := c.stores[0].Scan(c.Context(), dataset, 0, spec)
	c.check(err)
	for code, cell := range partial.Cells(0) {
		codes = append(codes, slices.Repeat([]uint32{uint32(code)}, int(cell.Low))...)
	}
	return codes
}

// expect checks the values of n on each loaded day.
func (c *cluster) expect(want string) {
	c.Helper()
	var got [][]uint32
	for _, span := range c.dataset().Spans() {
		for of := span.Days.First; of <= span.Days.Last; of++ {
			got = append(got, c.values(c.dataset(), of))
		}
	}
	if fmt.Sprint(got) != want {
		c.Errorf("the days hold %v, want %s", got, want)
	}
}

func TestReplaceAndAppend(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	if report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err != nil || *report.Appended != (load.Appended{Repeats: 1}) {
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
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	_, err := c.load(t.Context(), 1, false, "17,2020-12-01,1")
	c.check(err)
	if _, err := c.load(t.Context(), 1, true, "Patient/17,2020-12-01,2"); err == nil || !strings.Contains(err.Error(), "have the form <number>") {
		t.Errorf("got %v", err)
	}
	c.expect("[[1]]")
}

func TestADayInTheFutureNeedsRowsAndCannotBeFarOff(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1", "a,2020-12-01,1")
	c.check(err)
	report, err := c.load(t.Context(), 1, true, "a,2020-12-01,2", "a,2020-12-01,3")
	c.check(err)
	c.expect("[[1 1]]")
	c.equal(report.Appended.OverLimit, 2)
}

// holdCommits serves no commit until so many loads have uploaded.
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
	t.Parallel()
	c := newCluster(t)
	const loads = 12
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
	c.expect("[[0 1 2 3 4 5 6 7 8 9 10 11]]")
}

func TestLostRepliesCostOnlyRetries(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var seen sync.Map
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		serve()
		if _, again := seen.LoadOrStore(r.URL.Path, true); !again {
			panic(http.ErrAbortHandler)
		}
	}))
	c.equal(c.loaded(c.load(t.Context(), 2, true, "a,2020-12-02,1")).Kept, int64(1))
	if c.expect("[[] [1]]"); len(c.dataset().Loads) != 1 {
		t.Errorf("published %d times", len(c.dataset().Loads))
	}
}

func TestAFailedOrInterruptedLoadChangesNothing(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24, burst: 1")
	refused := func(what, code string, err error) {
		if !apitypes.HasCode(err, code) {
			t.Errorf("%s: got %v, want %s", what, err, code)
		}
	}
	request := apitypes.LoadRequest{From: &first, To: new(first + 1), SendsAllRows: true}
	_, err := c.client.BeginLoad(t.Context(), "visits", request)
	refused("a loader that would split patients", "old_loader", err)
	request.IDRules, request.SendsAllRows = schema.OneFormIDRules, false
	_, err = c.client.BeginLoad(t.Context(), "visits", request)
	refused("a loader that drops rows itself", "old_loader", err)

	var ticket apitypes.LoadTicket
	var parts [][]byte
	upload := func(of day.Day, patients []uint64, codes ...uint32) error {
		body, err := ingest.AppendDay(nil, column.Rows{Patients: patients, Codes: [][]uint32{codes}})
		c.check(err)
		reply, err := c.client.UploadDays(t.Context(), "visits", ticket.ID, of, body)
		if err == nil {
			parts = append(parts, reply.Part)
		}
		return err
	}
	begin := func() {
		request.SendsAllRows, parts = true, nil
		ticket, err = c.client.BeginLoad(t.Context(), "visits", request)
		c.check(errors.Join(err, upload(first, []uint64{7, 7, 7}, 1, 1, 1), upload(first+1, []uint64{7}, 2)))
	}
	commit := func(clampedDays int, parts ...[]byte) error {
		_, err := c.client.CommitLoad(t.Context(), "visits", ticket.ID, apitypes.CommitRequest{Parts: parts, Clamps: make([]trim.Clamps, clampedDays)})
		return err
	}
	begin()
	refused("an undeclared code", "bad_rows", upload(first, []uint64{7}, 101))
	refused("another day", "day_outside_load", upload(first+2, nil))
	refused("a missing day", apitypes.CodeLoadIncomplete, commit(2, parts[0]))
	refused("a load that was refused before", apitypes.CodeLoadIncomplete, commit(2, parts...))
	others := parts
	begin()
	refused("another load's parts", apitypes.CodeLoadIncomplete, commit(2, others...))
	begin()
	refused("a part twice", apitypes.CodeLoadIncomplete, commit(2, parts[0], parts[0], parts[1]))
	begin()
	refused("a commit that names nothing", apitypes.CodeLoadIncomplete, commit(0))
	begin()
	refused("no word of clamped values", apitypes.CodeBadLosses, commit(0, parts...))
	begin()
	c.check(c.client.AbandonLoad(t.Context(), "visits", ticket.ID))
	refused("an abandoned load", apitypes.CodeLoadIncomplete, commit(2, parts...))
	_, err = c.service(c.stores[0], admissiontest.New(2)).Commit(t.Context(), c.admin(), c.dataset(), "abc", apitypes.CommitRequest{})
	refused("an invented ID", "unknown_load", err)
	c.expect("[]")

	begin()
	c.check(upload(first, []uint64{8}, 3)) // which the commit doesn't name
	c.check(commit(2, parts[:2]...))
	refused("a day of a published load", "load_published", upload(first, []uint64{7}, 2))
	refused("abandoning a published load", "load_published", c.client.AbandonLoad(t.Context(), "visits", ticket.ID))
	c.expect("[[1 1] []]") // within both limits
}
