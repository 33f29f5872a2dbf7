package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"ration/internal/apitypes"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentNodeIsHedgedAndShunned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := make(chan string, 10)
		paused := func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.URL.Path != "/readyz" {
				asked <- r.URL.Path
			}
			<-r.Context().Done()
		}
		well := scriptOf(answered)
		c := connectByPipes(t, Config{RetryFor: -1}, paused, well.serve)
		for _, id := range []string{"a", "b"} { // one starts at each node
			if job, err := c.Submit(t.Context(), id, countJob, time.Hour); err != nil || job.State != Answered {
				t.Fatalf("got %+v, %v", job, err)
			}
		}
		if len(asked) != 1 || len(slices.Compact(slices.Clone(well.asked()))) != 2 || c.sender.nodes.all[0].shunned.until.Load() == 0 {
			t.Errorf("the paused node got %d requests, and the other %q", len(asked), well.asked())
		}
	})
}

func TestAShunnedNodeGetsAJobOnlyOnceItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ready := func(body string) Reply { return Reply{Status: http.StatusOK, Body: []byte(body)} }
		back := scriptOf(Reply{Status: http.StatusServiceUnavailable}, ready(`{}`), ready(`{"in_touch":true}`), answered)
		c := connectByPipes(t, Config{}, back.serve, scriptOf(answered).serve)
		shunned := c.sender.nodes.all[0]
		shunned.failed()
		c.sender.nodes.all[1].servedAt.Store(time.Now().Add(time.Hour).UnixNano())
		for shunned.shunned.isOn() {
			reply, err := c.sender.hedgedAttempt(t.Context(), shunned, request{method: http.MethodGet, path: "/job", hedgeAfter: time.Hour})
			if err != nil || reply.Status != http.StatusOK {
				t.Fatalf("got %d, %v", reply.Status, err)
			}
			synctest.Wait() // for the question whether it is ready
		}
		if asked := back.asked(); len(asked) != 4 || strings.Count(strings.Join(asked, ""), "/readyz") != 3 {
			t.Errorf("the node was asked %q", asked)
		}
	})
}

func TestASlowNodeThatServesOthersIsNotHedged(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(50 * time.Millisecond)
		_, _ = w.Write(answered.Body)
	}))
	defer slow.Close()
	other := newScript(t, answered)
	c := connect(t, Config{URLs: []string{slow.URL, other.URL}})
	c.sender.nodes.all[0].servedAt.Store(time.Now().Add(time.Hour).UnixNano())
	reply, err := c.sender.hedgedAttempt(t.Context(), c.sender.nodes.all[0], request{method: http.MethodGet, path: "/", hedgeAfter: time.Millisecond})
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
		synctest.Test(t, func(t *testing.T) {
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
			c := connectByPipes(t, Config{}, slices.Repeat([]http.HandlerFunc{handler}, urls)...)
			if _, err := c.Query(t.Context(), countJob); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestAReplyThatIsArrivingIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(answered.Body)))
			for _, b := range answered.Body {
				time.Sleep(30 * time.Millisecond)
				_, _ = w.Write([]byte{b})
				w.(http.Flusher).Flush()
			}
		}
		for _, isJob := range []bool{true, false} {
			other := scriptOf(answered)
			c := connectByPipes(t, Config{}, slow, other.serve)
			if _, err := c.sender.hedgedAttempt(t.Context(), c.sender.nodes.all[0], request{method: http.MethodGet, path: "/", hedgeAfter: time.Second, isJob: isJob}); err != nil {
				t.Fatal(err)
			}
			if len(other.asked()) > 0 {
				t.Error("the answer was fetched twice")
			}
		}
	})
}

func TestALongJobOnANodeThatIsInTouchIsSentOnce(t *testing.T) {
	for body, want := range map[string]int64{`{"in_touch":true}`: 1, `{}`: 2} {
		synctest.Test(t, func(t *testing.T) {
			var copies atomic.Int64
			node := func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/readyz" {
					_, _ = io.WriteString(w, body)
					return
				}
				if copies.Add(1) == 1 {
					time.Sleep(8 * time.Second)
				}
				_, _ = w.Write(bodyFor(r, answered))
			}
			if _, err := connectByPipes(t, Config{}, node, node).Query(t.Context(), countJob); err != nil || copies.Load() != want {
				t.Errorf("with %s, the job was sent %d times: %v", body, copies.Load(), err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAStalledClusterGetsFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 200
		var copies atomic.Int64
		recovery := time.Now().Add(8 * time.Second)
		node := func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				copies.Add(1)
			}
			time.Sleep(time.Until(recovery))
			_, _ = w.Write(bodyFor(r, answered))
		}
		c := connectByPipes(t, Config{}, slices.Repeat([]http.HandlerFunc{node}, 10)...)
		var all sync.WaitGroup
		for range jobs {
			all.Go(func() {
				if _, err := c.Query(t.Context(), countJob); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		if extra := copies.Load() - jobs; extra < spareCopies || extra > jobs/2 {
			t.Errorf("%d jobs had %d further copies", jobs, extra)
		}
		time.Sleep(time.Minute)
	})
}
