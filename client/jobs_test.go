package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
)

var (
	countJob = JobRequest{SQL: "SELECT 1", From: Date(1970, 1, 1), To: FromWhere, Rho: "0.10"}
	waiting  = Reply{Status: http.StatusAccepted, Body: []byte(`{"id":"a","state":"waiting","reason":{"code":"short","message":"wait"}}`)}
	expired  = Reply{Status: http.StatusGone, Body: []byte(`{"id":"a","state":"expired","reason":{"code":"expired","message":"too late"}}`)}
	answered = Reply{Status: http.StatusOK, Body: []byte(`{"id":"a","state":"answered","rows":[[9007199254740993]],"intervals":[[[1,null]]],"charged":0.1}`)}
)

func TestQuerySendsOneRequestUntilItIsAnswered(t *testing.T) {
	overloaded := apitypes.Errorf(http.StatusTooManyRequests, "overloaded", "slow down").Reply()
	node := newScript(t, hangUp, overloaded, waiting, noMajority, waiting, answered)
	job, err := connect(t, Config{URLs: []string{node.URL}}).Query(t.Context(), countJob)
	if err != nil {
		t.Fatal(err)
	}
	if job.Rows[0][0] != json.Number("9007199254740993") || *job.Intervals[0][0] != (Interval{"1", ""}) || !bytes.Equal(bytes.Replace(job.Raw, []byte(job.ID), []byte("a"), 1), answered.Body) {
		t.Errorf("got %+v", job)
	}
	asked := node.asked()
	if len(asked) != 6 || len(slices.Compact(slices.Clone(asked))) != 1 ||
		!strings.HasPrefix(asked[0], "Bearer secret PUT /v1/jobs/") || !strings.HasSuffix(asked[0], `{"sql":"SELECT 1","rho":0.10,"from":"1970-01-01"}`) {
		t.Errorf("got %q", asked)
	}
}

func TestAJobThatIsRefusedForOverloadOffersToQueue(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := answered
		if !r.URL.Query().Has("wait") {
			reply = apitypes.Errorf(http.StatusTooManyRequests, "overloaded", "slow down").Reply()
		}
		w.WriteHeader(reply.Status)
		_, _ = w.Write(bodyFor(r, reply))
	}))
	defer node.Close()
	if _, err := connect(t, Config{URLs: []string{node.URL}}).Query(t.Context(), countJob); err != nil {
		t.Error(err)
	}
}

// A paused node would keep a request for all of its wait.
func TestAFetchWaitsOnlyOnceANodeHasSaidThatTheJobDoes(t *testing.T) {
	waits := make(chan string, 100)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		waits <- r.FormValue("wait")
		reply := waiting
		if r.FormValue("wait") == "600" {
			reply = answered
		}
		w.WriteHeader(reply.Status)
		_, _ = w.Write(reply.Body)
	}))
	defer node.Close()
	if job, err := connect(t, Config{URLs: []string{node.URL}}).Job(t.Context(), "a", 10*time.Minute); err != nil || job.State != Answered {
		t.Fatalf("got %v, %v", job, err)
	}
	if first := <-waits; first != "" {
		t.Errorf("the first request offered to wait %s s", first)
	}
}

func TestRunReportsWaitsAndExpiry(t *testing.T) {
	c := connect(t, Config{URLs: []string{newScript(t, waiting, expired).URL}})
	var reasons []string
	_, err := c.Run(t.Context(), "a", countJob, func(job *Job) { reasons = append(reasons, job.Reason.Code) })
	if failure, ok := errors.AsType[*Error](err); !ok || failure.State != Expired || !slices.Equal(reasons, []string{"short"}) {
		t.Errorf("got %v after %v", err, reasons)
	}
	if job, err := c.Job(t.Context(), "a", 0); err != nil || job.State != Expired {
		t.Errorf("got %+v, %v", job, err)
	}
}

func TestAnUnknownOutcomeNamesTheJob(t *testing.T) {
	node := newScript(t, hangUp)
	_, err := connect(t, Config{URLs: []string{node.URL}, RetryFor: -1}).Query(t.Context(), countJob)
	if failure, ok := errors.AsType[*JobError](err); !ok || !strings.Contains(node.asked()[0], "/v1/jobs/"+failure.ID+" ") {
		t.Errorf("got %v for %q", err, node.asked())
	}
}

func TestAnIDCannotNameAnotherPath(t *testing.T) {
	node := newScript(t, answered)
	for _, id := range []string{"", "..", "../users", "a?b"} {
		if _, err := connect(t, Config{URLs: []string{node.URL}}).Job(t.Context(), id, 0); !apitypes.HasCode(err, "bad_id") {
			t.Errorf("%q: got %v", id, err)
		}
	}
}

func TestSubmitQueueingOffersItsWaitAtOnce(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("wait") != "30" {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer node.Close()
	reply, err := connect(t, Config{URLs: []string{node.URL}, RetryFor: -1}).SubmitQueueing(t.Context(), "job", JobRequest{}, 30*time.Second)
	if err != nil || reply.Status != http.StatusOK {
		t.Errorf("got %d, %v", reply.Status, err)
	}
}
