package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"ration/internal/apitypes"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestASilentNodeIsHedgedAndShunned(t *testing.T) {
	asked := make(chan string, 10)
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		asked <- r.URL.Path
		<-r.Context().Done()
	}))
	defer paused.Close()
	well := newScript(t, answered)
	c := connect(t, Config{URLs: []string{paused.URL, well.URL}, RetryFor: -1})
	for _, id := range []string{"a", "b"} { // one starts at each node
		if job, err := c.Submit(t.Context(), id, countJob, time.Hour); err != nil || job.State != Answered {
			t.Fatalf("got %+v, %v", job, err)
		}
	}
	if len(asked) != 1 || len(slices.Compact(slices.Clone(well.asked()))) != 2 || c.nodes.all[0].shunned.until.Load() == 0 {
		t.Errorf("the paused node got %d requests, and the other %q", len(asked), well.asked())
	}
}

func TestAShunnedNodeGetsAJobOnlyOnceItIsReady(t *testing.T) {
	back := newScript(t, Reply{Status: http.StatusServiceUnavailable}, answered)
	c := connect(t, Config{URLs: []string{back.URL, newScript(t, answered).URL}})
	shunned := c.nodes.all[0]
	shunned.failed()
	c.nodes.all[1].servedAt.Store(time.Now().Add(time.Hour).UnixNano())
	for shunned.shunned.isOn() {
		reply, err := c.hedgedAttempt(t.Context(), shunned, request{method: http.MethodGet, path: "/job", hedgeAfter: time.Hour})
		if err != nil || reply.Status != http.StatusOK {
			t.Fatalf("got %d, %v", reply.Status, err)
		}
	}
	if asked := back.asked(); len(asked) < 3 || !strings.Contains(asked[0], "/readyz") || !strings.Contains(asked[1], "/readyz") {
		t.Errorf("the node was asked %q", asked)
	}
}

func TestASlowNodeThatServesOthersIsNotHedged(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(50 * time.Millisecond)
		_, _ = w.Write(answered.Body)
	}))
	defer slow.Close()
	other := newScript(t, answered)
	c := connect(t, Config{URLs: []string{slow.URL, other.URL}})
	c.nodes.all[0].servedAt.Store(time.Now().Add(time.Hour).UnixNano())
	reply, err := c.hedgedAttempt(t.Context(), c.nodes.all[0], request{method: http.MethodGet, path: "/", hedgeAfter: time.Millisecond})
	if err != nil || reply.Status != http.StatusOK || len(other.asked()) != 0 {
		t.Errorf("got %d, %v, and %d hedges", reply.Status, err, len(other.asked()))
	}
}

func TestARefusalIsFinalOnceEveryCopyHasHadOne(t *testing.T) {
	sent, refusal := new(delivery), apitypes.Errorf(http.StatusBadRequest, "syntax", "no").Reply()
	for range 2 {
		if err := sent.begin(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusBadRequest} {
		sent.heard(refusal)
		if got := sent.outcome(refusal); got.Status != want || !apitypes.HasCode(got.Err(), "syntax") {
			t.Errorf("got %d %s, want %d", got.Status, got.Body, want)
		}
	}
}

func TestAJobIsAnsweredWhileItsFirstCopyStillHangs(t *testing.T) {
	for name, urls := range map[string]int{"behind a balancer": 1, "after the second node has failed": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requests atomic.Int64
			var gaveUp atomic.Bool
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				switch number := requests.Add(1); {
				case number == 1:
					<-r.Context().Done()
					gaveUp.Store(true)
				case number == 2:
					panic(http.ErrAbortHandler)
				case gaveUp.Load():
					w.WriteHeader(expired.Status)
					_, _ = w.Write(bodyFor(r, expired))
				default:
					_, _ = w.Write(bodyFor(r, answered))
				}
			})
			var config Config
			for range urls {
				node := httptest.NewServer(handler)
				defer node.Close()
				config.URLs = append(config.URLs, node.URL)
			}
			if _, err := connect(t, config).Query(t.Context(), countJob); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAReplyThatIsArrivingIsNotHedged(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(answered.Body)))
		for _, b := range answered.Body {
			_, _ = w.Write([]byte{b})
			w.(http.Flusher).Flush()
			time.Sleep(30 * time.Millisecond)
		}
	}))
	defer slow.Close()
	for _, isJob := range []bool{true, false} {
		// On a machine that is too busy to start the reply within a second, a hedge is right.
		hedged := true
		for tries := 0; hedged && tries < 5; tries++ {
			other := newScript(t, answered)
			c := connect(t, Config{URLs: []string{slow.URL, other.URL}})
			if _, err := c.hedgedAttempt(t.Context(), c.nodes.all[0], request{method: http.MethodGet, path: "/", hedgeAfter: time.Second, isJob: isJob}); err != nil {
				t.Fatal(err)
			}
			hedged = len(other.asked()) > 0
		}
		if hedged {
			t.Error("the answer was fetched twice")
		}
	}
}
