package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/admission"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/server/upload"
	"ration/internal/store/segmentstore"
	"ration/internal/trim"
)

// faultyStore is a node's store, after some of whose calls a test steps in.
type faultyStore struct {
	upload.Store
	confirm, try func() error
}

func (f faultyStore) Confirm(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) error {
	err := f.Store.Confirm(ctx, dataset, load)
	if f.confirm != nil {
		err = errors.Join(err, f.confirm())
	}
	return err
}

func (f faultyStore) Try(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) ([]segmentstore.Trial, error) {
	trials, err := f.Store.Try(ctx, dataset, load)
	if f.try != nil {
		err = errors.Join(err, f.try())
	}
	return trials, err
}

// A oneRowLoad takes its steps through any service.
type oneRowLoad struct {
	*cluster
	id      string
	request apitypes.CommitRequest
}

func (c *cluster) service(store upload.Store, controller *admission.Controller) *upload.Service {
	return upload.NewService(c.catalogs.Catalog(1), store, openLedger{}, c.queues[0], controller)
}

func (c *cluster) admin() *catalog.User { return c.catalogs.Catalog(1).View().User(1) }

func (c *cluster) begin(request apitypes.LoadRequest) *oneRowLoad {
	request.From, request.To, request.IDRules, request.SendsAllRows = &first, &first, schema.OneFormIDRules, true
	ticket, err := c.client.BeginLoad(c.Context(), "visits", request)
	c.check(err)
	return &oneRowLoad{c, ticket.ID, apitypes.CommitRequest{Clamps: make([]trim.Clamps, 1)}}
}

func (l *oneRowLoad) body() []byte {
	body, err := ingest.AppendDay(nil, column.Rows{Patients: []uint64{7}, Codes: [][]uint32{{7}}})
	l.check(err)
	return body
}

func (l *oneRowLoad) upload(store upload.Store) error {
	part := upload.Part{LoadID: l.id, First: first, Body: bytes.NewReader(l.body()), SizeBytes: int64(len(l.body()))}
	reply, err := l.service(store, admissiontest.New(2)).Upload(l.Context(), l.admin(), l.dataset(), part)
	l.request.Parts = [][]byte{reply.Part}
	return err
}

func (l *oneRowLoad) commit(store upload.Store) error {
	_, err := l.service(store, admissiontest.New(2)).Commit(l.Context(), l.admin(), l.dataset(), l.id, l.request)
	return err
}

func TestNoNodeRefusesALoadThatAnotherCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l := c.begin(apitypes.LoadRequest{Append: true, KeepRepeats: true})
	c.check(l.upload(c.stores[0]))
	// While one node sees that copies are missing, an earlier try gets through.
	c.check(l.commit(faultyStore{Store: c.stores[0], confirm: func() error {
		c.check(l.commit(c.stores[0]))
		return segmentstore.ErrIncomplete
	}}))
	c.expect("[[7]]")

	// The earlier try is held up until after the refusal.
	l = c.begin(apitypes.LoadRequest{Append: true, KeepRepeats: true})
	c.check(l.upload(c.stores[0]))
	var refusal error
	late := l.commit(faultyStore{Store: c.stores[0], confirm: func() error {
		refusal = l.commit(faultyStore{Store: c.stores[0], confirm: func() error { return segmentstore.ErrIncomplete }})
		return nil
	}})
	if !apitypes.HasCode(refusal, apitypes.CodeLoadIncomplete) || !apitypes.HasCode(late, apitypes.CodeLoadIncomplete) {
		t.Errorf("one node said %v, and the other %v", refusal, late)
	}
	c.expect("[[7]]")
}

func TestALoadWithNoRoomIsRefusedForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l := c.begin(apitypes.LoadRequest{})
	c.check(l.upload(c.stores[0]))
	refusal := l.commit(faultyStore{Store: c.stores[0], try: func() error { return segmentstore.ErrNoRoomToRewrite }})
	if later := l.commit(c.stores[0]); !apitypes.HasCode(refusal, apitypes.CodeNoRoom) || !apitypes.HasCode(later, apitypes.CodeNoRoom) {
		t.Errorf("the commit got %v, and %v once there was room", refusal, later)
	}
}

func TestALateCommitUndoesNoLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	l := c.begin(apitypes.LoadRequest{})
	l.request.AllowFewer = true
	c.check(l.upload(c.stores[0]))
	late := l.commit(faultyStore{Store: c.stores[0], confirm: func() error {
		_, err := c.load(t.Context(), 1, true, "b,2020-12-01,2")
		return err
	}})
	if !apitypes.HasCode(late, apitypes.CodeLoadConflict) {
		t.Errorf("got %v", late)
	}
	c.expect("[[1 2]]")
}

func TestADayOutOfReachIsNotReplacedUnseen(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1", "b,2020-12-01,2", "c,2020-12-01,3")
	c.check(err)
	l := c.begin(apitypes.LoadRequest{})
	c.check(l.upload(c.stores[0]))
	if err := l.commit(faultyStore{Store: c.stores[0], try: func() error { return segmentstore.ErrUnavailable }}); !apitypes.HasCode(err, "storage_unavailable") {
		t.Errorf("got %v", err)
	}
	c.wouldRemove(nil, l.commit(c.stores[0]))
}

func TestATrialThatIsOvertakenRunsAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l, rival := c.begin(apitypes.LoadRequest{Append: true}), c.begin(apitypes.LoadRequest{Append: true})
	c.check(errors.Join(l.upload(c.stores[0]), rival.upload(c.stores[0])))
	overtake := sync.OnceValue(func() error {
		c.queues[0] = upload.NewQueue(1, c.catalogs.Transport(1), c.catalogs.Catalog(1)) // as if the keeper had restarted
		return rival.commit(c.stores[0])
	})
	c.check(l.commit(faultyStore{Store: c.stores[0], try: overtake}))
	c.equal(c.dataset().Loads[1].Counts, apitypes.LoadCounts{Repeated: 1, MaybeFurther: 1})
	c.expect("[[7]]")
}

func TestFeedsThatKeepComingDoNotStarveASlowTrial(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24")
	backfill := c.begin(apitypes.LoadRequest{})
	c.check(backfill.upload(c.stores[0]))
	var feeds sync.WaitGroup
	trials := 0
	c.check(backfill.commit(faultyStore{Store: c.stores[0], try: func() error {
		if trials++; trials > 5 {
			return errors.New("a feed overtakes every trial")
		}
		ended := make(chan struct{})
		feeds.Go(func() {
			defer close(ended)
			_, err := c.loadDay(first+1, true, visits(first+1, 1, 1, 1))
			c.equal(err, nil)
		})
		select {
		case <-ended:
		case <-time.After(5 * time.Second): // longer than a place lasts unless it is held
		}
		return nil
	}}))
	feeds.Wait()
	c.expect("[[7] [1]]")
}

func TestALoaderSaysThatANodeIsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"state":"refused","reason":{"code":"unknown_field","message":"as release 0.3.0 says"}}`, http.StatusBadRequest)
	}))
	defer server.Close()
	earlier, err := client.New(client.Config{URLs: []string{server.URL}})
	if err == nil {
		_, err = load.File(t.Context(), earlier, "visits", "visits.csv", load.Options{})
	}
	if err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
		t.Errorf("got %v", err)
	}
}

// loseCommit loads a day with an unknown outcome, and has later loads resume that one.
func (c *cluster) loseCommit(arrives, appends bool, rows ...string) {
	patient := c.client
	impatient, err := client.New(client.Config{URLs: c.urls, Token: c.catalogs.AdminToken, RetryFor: -1})
	c.check(err)
	c.client = impatient
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		isCommit := strings.HasSuffix(r.URL.Path, "/commit")
		if arrives || !isCommit {
			serve()
		}
		if isCommit {
			panic(http.ErrAbortHandler)
		}
	}))
	var unknown *load.UnknownOutcome
	for unknown == nil { // an earlier step may fail on a busy machine, as it is not retried
		_, err = c.load(c.Context(), 1, appends, rows...)
		if !errors.As(err, &unknown) && (err == nil || !mayPass(err)) {
			c.Fatalf("got %v", err)
		}
	}
	c.intercept.Store(nil)
	c.client, c.options.Resume = patient, unknown.ID
}

func TestALoadWhoseOutcomeIsUnknownCanBeResumed(t *testing.T) {
	t.Parallel()
	for _, arrives := range []bool{true, false} {
		c := newCluster(t)
		c.options.Repeats = load.KeepRepeats
		c.loseCommit(arrives, true, "a,2020-12-01,1")
		if _, err := c.load(t.Context(), 1, true, "a,2020-12-01,2"); err == nil {
			t.Error("another file passed for the one that was loaded")
		}
		same := c.options
		for _, slip := range []func(){
			func() { c.options.DateFormat = "YYYY-MM-DD" },
			func() { c.options.Resume = mistype(same.Resume, len(same.Resume)-50) },
		} {
			slip()
			if _, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err == nil {
				t.Errorf("%+v passed for the load that was tried", c.options)
			}
			c.options = same
		}
		for range 2 {
			report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1")
			c.check(err)
			if report.Resumed && report.Kept != 0 {
				t.Errorf("a load that added nothing kept %d rows", report.Kept)
			}
			c.expect("[[1]]")
		}
	}
}

func TestResumingAgainAddsNothingAfterAnotherLoadCameBetween(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24")
	c.options.Repeats = load.KeepRepeats
	c.loseCommit(false, true, "a,2020-12-01,1")
	resume := c.options.Resume
	c.options.Resume = ""
	_, err := c.loadRange(t.Context(), day.Range{First: first + 1, Last: first + 1}, false, "b,2020-12-02,2")
	c.check(err)
	c.options.Resume = resume
	const stewards = 2
	var resumes sync.WaitGroup
	for range stewards {
		resumes.Go(func() {
			if _, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err != nil {
				t.Error(err)
			}
		})
	}
	resumes.Wait()
	report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1")
	c.check(err)
	if !report.Resumed {
		t.Error("the last run didn't know of the others")
	}
	c.expect("[[1] [2]]")
}

func TestOneOfSeveralRacingResumesLoadsTheFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Repeats = load.KeepRepeats
	c.loseCommit(false, true, "a,2020-12-01,1")
	var resumes sync.WaitGroup
	kept := make([]int64, 4)
	for i := range kept {
		resumes.Go(func() {
			if report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err != nil {
				t.Error(err)
			} else {
				kept[i] = report.Kept
			}
		})
	}
	resumes.Wait()
	c.equal(kept[0]+kept[1]+kept[2]+kept[3], int64(1))
	c.expect("[[1]]")
}

func TestAResumeThatAnotherOvertakesDuringItsUploadSucceeds(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Repeats = load.KeepRepeats
	c.loseCommit(false, true, "a,2020-12-01,1")
	// Every upload through these proxies waits for the other load, however often it is sent.
	overtake := sync.OnceFunc(func() {
		if report, err := c.load(t.Context(), 1, true, "a,2020-12-01,1"); err != nil || report.Resumed {
			t.Errorf("the other load gave %+v, %v", report, err)
		}
	})
	config := client.Config{Token: c.catalogs.AdminToken}
	for _, address := range c.urls {
		node, err := url.Parse(address)
		c.check(err)
		proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: new(http.Transport), Rewrite: func(r *httputil.ProxyRequest) {
			if r.SetURL(node); r.In.Method == http.MethodPut {
				overtake()
			}
		}})
		defer proxy.Close()
		config.URLs = append(config.URLs, proxy.URL)
	}
	proxied, err := client.New(config)
	c.check(err)
	options := c.options
	options.From, options.To, options.Append = first, first, true
	report, err := load.File(t.Context(), proxied, "visits", c.write([]string{"a,2020-12-01,1"}), options)
	if c.check(err); !report.Resumed {
		t.Error("the report claims the other's rows")
	}
	c.expect("[[1]]")
}

func TestAnotherDatasetRefusesALoadsID(t *testing.T) {
	t.Parallel()
	c, other := newCluster(t), newCluster(t)
	c.loseCommit(true, true, "a,2020-12-01,1")
	other.options = c.options
	if _, err := other.load(t.Context(), 1, true, "a,2020-12-01,1"); err == nil || !strings.Contains(err.Error(), "did nothing") {
		t.Errorf("got %v", err)
	}
}

func mistype(id string, at int) string {
	if id[at] == 'B' {
		return id[:at] + "C" + id[at+1:]
	}
	return id[:at] + "B" + id[at+1:]
}

func mayPass(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Retryable() || errors.Is(err, context.DeadlineExceeded)
}

type readerFunc func([]byte) (int, error)

func (r readerFunc) Read(data []byte) (int, error) { return r(data) }

func TestAnUploadShowsInNoMetric(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l, controller := c.begin(apitypes.LoadRequest{}), admissiontest.New(2)
	watched := io.MultiReader(readerFunc(func([]byte) (int, error) {
		for name, usage := range controller.Usage() {
			if usage.Used > 0 {
				t.Errorf("%s reads %d", name, usage.Used)
			}
		}
		return 0, io.EOF
	}), bytes.NewReader(l.body()))
	_, err := c.service(c.stores[0], controller).Upload(t.Context(), c.admin(), c.dataset(), upload.Part{LoadID: l.id, First: first, Body: watched, SizeBytes: int64(len(l.body()))})
	c.check(err)
}

func TestACommitCanOnlyAddToTheFormOfIDs(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.ExactIDs = true
	_, err := c.load(t.Context(), 1, false, "P01,2020-12-01,1")
	c.check(err)
	stored := string(c.dataset().IDForm)
	for form, isRefused := range map[string]bool{
		"null": false, "{}": false, stored: false,
		"5": true, `{"exact":true,"shapes":[{}]}`: true, strings.Replace(stored, "true", "false", 1): true,
	} {
		l := c.begin(apitypes.LoadRequest{Append: true})
		c.check(l.upload(c.stores[0]))
		l.request.IDForm = []byte(form)
		_, err := c.client.CommitLoad(t.Context(), "visits", l.id, l.request)
		if apitypes.HasCode(err, apitypes.CodeBadIDForm) != isRefused || string(c.dataset().IDForm) != stored {
			t.Errorf("%s gave %v, and left %s", form, err, c.dataset().IDForm)
		}
	}
}

func TestALoadTakesTheFormOfIDsThatAnotherSettlesMeanwhile(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	var overtaken atomic.Bool
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if r.Method == http.MethodPut && !overtaken.Swap(true) {
			if _, err := c.load(t.Context(), 1, true, "x1-0,2020-12-01,1"); err != nil {
				t.Error(err)
			}
		}
		serve()
	}))
	_, err := c.load(t.Context(), 1, true, "x12-0,2020-12-01,2")
	c.check(err)
	c.expect("[[1 2]]")
}

func TestANodeSaysWhetherItIsAtWorkOnALoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l := c.begin(apitypes.LoadRequest{})
	if got := l.send(http.MethodGet, "", nil, 0); got != `{"steps":0}` {
		t.Fatalf("before any step: %s", got)
	}
	var seen atomic.Bool
	for deadline := time.Now().Add(2 * time.Minute); !seen.Load(); {
		if time.Now().After(deadline) {
			t.Fatal("an upload that is under way is not counted")
		}
		l.send(http.MethodPut, "/days/"+first.String(), readerFunc(func([]byte) (int, error) {
			time.Sleep(50 * time.Millisecond)
			seen.CompareAndSwap(false, l.send(http.MethodGet, "", nil, 0) == `{"steps":1}`)
			return 0, io.ErrUnexpectedEOF
		}), 1)
	}
}

func TestANodeSaysWhetherItIsAtWorkOnAWithdrawal(t *testing.T) {
	t.Parallel()
	l := &oneRowLoad{cluster: newCluster(t), id: "mine"}
	body, sender := io.Pipe()
	defer sender.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, l.urls[0]+"/v1/datasets/visits/retirement?watch=mine&existed_at="+fmt.Sprint(l.dataset().Created), body)
	request.Header.Set("Authorization", "Bearer "+l.catalogs.AdminToken)
	go func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	for deadline := time.Now().Add(2 * time.Minute); l.send(http.MethodGet, "", nil, 0) != `{"steps":1}`; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a retirement that is under way is not counted")
		}
	}
}

// send takes a step as a program of one's own would, and returns the reply.
func (l *oneRowLoad) send(method, step string, body io.Reader, size int) string {
	request, _ := http.NewRequestWithContext(l.Context(), method, l.urls[0]+"/v1/datasets/visits/loads/"+l.id+step, body)
	request.ContentLength, request.Header["Authorization"] = int64(size), []string{"Bearer " + l.catalogs.AdminToken}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(string(text))
}

func TestResumingNeverDeniesALoadThatWentThrough(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var rows []string
	for patient := range 100 {
		rows = append(rows, fmt.Sprintf("%d,2020-12-01,", patient))
	}
	c.loseCommit(true, false, rows...)
	var unknown *load.UnknownOutcome
	if _, err := c.load(t.Context(), 1, false, "a,\"garbled"); !errors.As(err, &unknown) || unknown.ID != c.options.Resume {
		t.Errorf("an unreadable file: got %v", err)
	}
	_, err := c.load(t.Context(), 1, false, rows...)
	c.check(err)
	c.options.Resume = ""
	if _, err := c.load(t.Context(), 1, false, rows...); err == nil || !strings.Contains(err.Error(), "has no value in any") {
		t.Errorf("replacing the day with an empty column: got %v", err)
	}
}

func TestAFailedResumeDeniesNoEarlierResume(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loseCommit(false, true, "a,2020-12-01,1")
	// The first try gets refused, but an earlier resume of it may still commit.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if r.Method == http.MethodPut {
			cancel()
			panic(http.ErrAbortHandler)
		}
		serve()
	}))
	var unknown *load.UnknownOutcome
	if _, err := c.load(ctx, 1, true, "a,2020-12-01,1"); !errors.As(err, &unknown) || unknown.ID != c.options.Resume {
		t.Errorf("got %v", err)
	}
}
