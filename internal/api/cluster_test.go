package api

import (
	"context"
	"net/http"
	"testing"

	"ration/internal/wire"
)

// idleCluster stands in for the node.
type idleCluster struct{}

func (idleCluster) Readiness() (wire.Readiness, error)              { return wire.Readiness{}, nil }
func (idleCluster) Status(context.Context) wire.Status              { return wire.Status{} }
func (idleCluster) ServeMetrics(http.ResponseWriter, *http.Request) {}

func (idleCluster) AddNode(context.Context, string, wire.NewNode) (wire.NodeState, error) {
	return wire.NodeState{}, nil
}

func (idleCluster) SetNodeState(_ context.Context, _ string, id uint32, state string) (wire.NodeState, error) {
	return wire.NodeState{ID: id, State: state}, nil
}

func TestOperatorsBadRequests(t *testing.T) {
	f := newFixture(t)
	f.refuse("operator", "PATCH /v1/nodes/-1", `{"state": "draining"}`, http.StatusBadRequest, "bad_node_id")
	f.refuse("operator", "GET /debug/pprof/trace", "", http.StatusNotFound, "unknown_profile")
}
