package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// newEcho returns a TLS node that answers each job with its own ID, in chunks after an interim reply,
// and a count of its connections.
func newEcho(t *testing.T) (*httptest.Server, *Client, *atomic.Int32) {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(http.StatusEarlyHints)
		fmt.Fprintf(w, `{"id": %q, "state": "answered",`, path.Base(r.URL.Path))
		http.NewResponseController(w).Flush()
		fmt.Fprintf(w, `"unit": %q, "charged": %d}`, r.Header.Get("Authorization")+r.Header.Get("Injected"), len(body))
	}))
	connections := new(atomic.Int32)
	node.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	node.Config.ErrorLog = log.New(io.Discard, "", 0)
	node.StartTLS()
	t.Cleanup(node.Close)
	roots := x509.NewCertPool()
	roots.AddCert(node.Certificate())
	return node, connect(t, Config{URLs: []string{node.URL}, RootCAs: roots, RetryFor: -1}), connections
}

func TestAConnectionIsReusedAndReplacedWhenItEnds(t *testing.T) {
	node, c, connections := newEcho(t)
	for round := range int32(2) {
		for range 5 {
			if job, err := c.Submit(t.Context(), "a", countJob, 0); err != nil || job.ID != "a" {
				t.Fatalf("got %+v, %v", job, err)
			}
		}
		if got := connections.Load(); got != round+1 {
			t.Errorf("got %d connections in round %d", got, round)
		}
		node.CloseClientConnections()
	}
}

func TestNoRequestGetsTheReplyToOneThatWasAbandoned(t *testing.T) {
	_, c, _ := newEcho(t)
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			for i := range 100 {
				id := fmt.Sprintf("%d-%d", worker, i)
				patience := time.Minute
				if i%4 == 3 {
					patience = time.Duration(i) * 3 * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				job, err := c.Job(ctx, id, 0)
				cancel()
				abandoned := patience != time.Minute && errors.Is(err, context.DeadlineExceeded)
				if !abandoned && (err != nil || job.ID != id) {
					t.Errorf("%s: got %+v, %v", id, job, err)
				}
			}
		})
	}
	workers.Wait()
}

func TestLargeJobsAndOddTokensArriveWhole(t *testing.T) {
	_, c, _ := newEcho(t)
	for _, size := range []int{1, maxDirectBytes} {
		job, err := c.WithToken("a\r\nInjected: b").Submit(t.Context(), "a", JobRequest{SQL: strings.Repeat("x", size)}, 0)
		if err != nil || job.Unit != "Bearer a Injected: b" || job.Charged.Float64() < float64(size) {
			t.Errorf("got %+v, %v", job, err)
		}
	}
}

func TestAReplyThatKeepsComingOutlastsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, pieces = 500 * time.Millisecond, 30
		node := func(w http.ResponseWriter, _ *http.Request) {
			for range pieces {
				_, _ = w.Write([]byte("."))
				w.(http.Flusher).Flush()
				time.Sleep(timeout / 20)
			}
		}
		c := connectByPipes(t, Config{RetryFor: -1}, node)
		for _, isJob := range []bool{true, false} {
			reply, err := c.sender.send(t.Context(), request{method: http.MethodGet, path: "/", timeout: timeout, isJob: isJob})
			if err != nil || len(reply.Body) != pieces {
				t.Errorf("got %q, %v", reply.Body, err)
			}
		}
	})
}
