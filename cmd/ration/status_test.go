package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"ration/client"
)

func TestWaitingForHealthDoesNotKeepANodeSlow(t *testing.T) {
	var lastAsked atomic.Pointer[time.Time]
	lastAsked.Store(new(time.Now()))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Since(*lastAsked.Swap(new(time.Now()))) > time.Second {
			fmt.Fprint(w, `{"healthy": true}`)
		} else {
			fmt.Fprint(w, `{"problems": ["node 1 is slow: it is losing much of its time to pauses or to its disk"]}`)
		}
	}))
	wantHealthy(t, node)
}

func TestStatusWaitsForAClusterThatIsNotServingYet(t *testing.T) {
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		switch asked.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(w, `{"healthy": true}`)
		}
	}))
	wantHealthy(t, node)
}

func wantHealthy(t *testing.T, node *httptest.Server) {
	defer node.Close()
	cluster, err := client.New(client.Config{URLs: []string{node.URL}, RetryFor: -1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if status, err := awaitHealthy(t.Context(), cluster, time.Now().Add(2*time.Minute)); err != nil || !status.Healthy {
		t.Errorf("got %+v, %v", status, err)
	}
}
