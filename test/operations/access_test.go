package operations

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

func TestAMonitorReadsOnlyMetricsAndStatusAndAccessIsLogged(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	monitor, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "prometheus", Roles: []string{"monitor"}})
	must(t, err)
	for path, want := range map[string]int{"/metrics": 200, "/v1/status": 200, "/v1/users": 403, "/v1/datasets": 403, "/debug/pprof/heap": 403} {
		if status, _ := get(t, cluster.Node(1).URL+path, monitor.Token); status != want {
			t.Errorf("%s gave %d, want %d", path, status, want)
		}
	}
	if status, _ := get(t, cluster.Node(1).URL+"/v1/me", "wrong"); status != http.StatusUnauthorized {
		t.Errorf("a wrong token gave %d", status)
	}

	cluster.Signal(1, syscall.SIGHUP)
	cluster.Signal(1, syscall.SIGPIPE)
	cluster.AwaitHealthy()
	cluster.Stop(1)
	for _, want := range []string{
		`"route":"POST /v1/users","status":200`, `"route":"GET /v1/me","status":401`, `"user":"prometheus","path":"/v1/users"`, "won an election",
	} {
		if !strings.Contains(cluster.Log(1), want) {
			t.Errorf("the log lacks %s", want)
		}
	}
}

func TestAdminIsRecoveredOnANodesMachine(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	cluster.Run("user", "token", "admin", "--replace") // and the new token is lost
	var recovered client.Credential
	must(t, json.Unmarshal([]byte(cluster.Run("user", "recover", "--config", cluster.ConfigDir(1), "--json")), &recovered))
	_, err := cluster.Admin.WithToken(recovered.Token).Users(t.Context())
	must(t, err)
}

func TestRecoveriesThatOverlapEachGetTheirToken(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	var recoveries sync.WaitGroup
	for range 3 {
		recoveries.Go(func() {
			token, err := node.RecoverAdmin(t.Context(), cluster.ConfigDir(1))
			if err == nil {
				_, err = cluster.Admin.WithToken(token).Me(t.Context())
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	recoveries.Wait()
}
