package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestACommandThatAnOlderNodeLacksPointsToTheUpgrade(t *testing.T) {
	for code, pointsThere := range map[string]bool{"unknown_path": true, "unknown_field": true, "bad_request": false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"state": "refused", "reason": {"code": %q, "message": "no"}}`, code)
		}))
		defer node.Close()
		t.Setenv("RATION_TOKEN", "token")
		root, said := newRoot(), new(strings.Builder)
		root.SetArgs([]string{"project", "list", "--url", node.URL})
		root.SetErr(said)
		if run(t.Context(), root) == 0 || strings.Contains(said.String(), "upgraded") != pointsThere {
			t.Errorf("%s: the command says %q", code, said)
		}
	}
}
