package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
)

func TestAnEarlierReleasesRefusalOfATicketDoesNotHideAnOutage(t *testing.T) {
	serve := func(status int, code string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"state":"unavailable","reason":{"code":"`+code+`","message":"no"}}`)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	urls := []string{serve(http.StatusNotFound, "unknown_load"), serve(http.StatusServiceUnavailable, "not_in_force")}
	cluster, err := client.New(client.Config{URLs: urls, RetryFor: 300 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if _, err := cluster.CommitLoad(t.Context(), "visits", "current", client.CommitRequest{}); !apitypes.HasCode(err, "not_in_force") {
		t.Errorf("got %v", err)
	}
}

func TestALoadPassesOverANodeOfAnEarlierRelease(t *testing.T) {
	serve := func(ticket string, status int, step string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/loads") {
				_, _ = io.WriteString(w, ticket)
				return
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, step)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	earlier := serve(`{"id":"earlier"}`, http.StatusNotFound, `{"state":"refused","reason":{"code":"unknown_load","message":"no"}}`)
	current := serve(`{"id":"current","loads":0}`, http.StatusOK, `{}`)
	for want, urls := range map[string][]string{"current": {earlier, current}, "earlier": {earlier}} {
		cluster, err := client.New(client.Config{URLs: urls})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		for range 20 {
			ticket, err := cluster.BeginLoad(t.Context(), "visits", client.LoadRequest{})
			if err != nil || ticket.ID != want {
				t.Fatalf("got the ticket %q, %v; want %q", ticket.ID, err, want)
			}
			for range 2 {
				if _, err := cluster.CommitLoad(t.Context(), "visits", ticket.ID, client.CommitRequest{}); (err == nil) != (want == "current") {
					t.Fatalf("the commit of %q: got %v", want, err)
				}
			}
		}
	}
}
