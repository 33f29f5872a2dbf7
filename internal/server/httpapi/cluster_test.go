package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"net/http"
	"testing"

	"ration/internal/apitypes"
)

// idleCluster stands in for the node.
type idleCluster struct{}

func (idleCluster) URLs(context.Context) []string { return []string{} }

func (idleCluster) Readiness() (apitypes.Readiness, error) { return apitypes.Readiness{}, nil }
func (idleCluster) Status(context.Context, apitypes.HealthWait) apitypes.Status {
	return apitypes.Status{}
}
func (idleCluster) ServeMetrics(http.ResponseWriter, *http.Request) {}

func (idleCluster) AddNode(context.Context, string, apitypes.NewNode) (apitypes.NodeState, error) {
	return apitypes.NodeState{}, nil
}

func (idleCluster) SetNodeState(_ context.Context, _ string, id uint32, change apitypes.NodeChange) (apitypes.NodeState, error) {
	return apitypes.NodeState{ID: id, State: change.State}, nil
}

func (idleCluster) SetReplicas(context.Context, string, apitypes.Replicas) error { return nil }

func (idleCluster) RestartShard(context.Context, string, int, bool) (apitypes.Restart, error) {
	return apitypes.Restart{Forfeits: []apitypes.Forfeit{}}, nil
}

func (idleCluster) AcknowledgeRollbacks(context.Context, string) (apitypes.Acknowledged, error) {
	return apitypes.Acknowledged{}, nil
}

func TestOperatorsBadRequests(t *testing.T) {
	f := newFixture(t)
	f.refuse("operator", "PATCH /v1/nodes/-1", `{"state": "draining"}`, http.StatusBadRequest, "bad_node_id")
	f.refuse("operator", "GET /debug/pprof/trace", "", http.StatusNotFound, "unknown_profile")
}

func TestAProfileShowsNoArguments(t *testing.T) {
	reply := newFixture(t).ask("operator", "GET /debug/pprof/goroutine?debug=2", "")
	if _, err := gzip.NewReader(bytes.NewReader(reply.Body)); err != nil {
		t.Errorf("the profile is not in the binary form, which has no arguments: %v", err)
	}
}
