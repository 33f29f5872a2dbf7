package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestABookmarkKeepsTheJobsThatWereLeftOut(t *testing.T) {
	var isBack atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Get("after") == "end":
			fmt.Fprint(w, `{"jobs":[],"next":"end","shards":1}`)
		case strings.HasSuffix(r.URL.Path, "/answered-jobs"):
			fmt.Fprint(w, `{"jobs":[{"analyst":"ada","id":"a"}],"next":"end","shards":1}`)
		case isBack.Load():
			fmt.Fprint(w, `{"receipt":{"job":"a"}}`)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"state":"unknown","reason":{"code":"no_majority","message":"down"}}`)
		}
	}))
	defer node.Close()
	t.Setenv("RATION_TOKEN", "any")
	path := filepath.Join(t.TempDir(), "bookmark")
	for run, want := range []int{0, 1, 0} {
		var receipts strings.Builder
		command := newAuditReceipts()
		command.SetArgs([]string{"visits", "--partial", "--bookmark", path, "--url", node.URL, "--retry-for", "1ms"})
		command.SetOut(&receipts)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err != nil || strings.Count(receipts.String(), "\n") != want {
			t.Errorf("run %d gave %q, %v", run+1, receipts.String(), err)
		}
		isBack.Store(true)
	}
}
