package operations

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func get(t testing.TB, url, token string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func TestMonitoring(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	_, err := count(t.Context(), cluster.Through(1), days)
	must(t, err)
	ada, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst", "steward", "auditor"}})
	must(t, err)

	url := cluster.Node(1).URL
	for _, path := range []string{"/metrics", "/debug/pprof/heap", "/v1/status"} {
		for token, want := range map[string]int{"": 401, ada.Token: 403, cluster.AdminToken: 200} {
			if status, _ := get(t, url+path, token); status != want {
				t.Errorf("%s gave %d, want %d", path, status, want)
			}
		}
	}

	_, metrics := get(t, url+"/metrics", cluster.AdminToken)
	if !strings.Contains(metrics, `ration_http_request_seconds_count{route="PUT /v1/jobs/{id}",status="200"} 1`) {
		t.Errorf("the job was not counted:\n%s", metrics)
	}

	cluster.Kill(2)
	cluster.Kill(3)
	clustertest.Await(t, func() error {
		status, err := cluster.Through(1).Status(t.Context())
		if err == nil && (status.Healthy || !slices.Contains(status.Problems, "node 3 is down") || !slices.Contains(status.Problems, "shard 0 has no leader")) {
			return &client.Error{Message: strings.Join(status.Problems, "; ")}
		}
		return err
	})

	if holds, err := cluster.Through(1).Holds(t.Context()); err != nil || !slices.Equal(holds.Unreachable, []int{0}) {
		t.Errorf("without a majority the holds are %+v, %v", holds, err)
	}

	cluster.Stop(1)
	for line := range strings.Lines(cluster.Log(1)) {
		if !json.Valid([]byte(line)) || strings.Contains(line, "ration_") || strings.Contains(line, "SELECT") {
			t.Errorf("a log line is not JSON, or holds a token or a query: %s", line)
		}
	}
}
