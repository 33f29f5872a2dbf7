package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"ration/internal/apitypes"
)

// The types of the operator's calls.
type (
	Status       = apitypes.Status
	NodeStatus   = apitypes.NodeStatus
	GroupStatus  = apitypes.GroupStatus
	MemberStatus = apitypes.MemberStatus
	Survives     = apitypes.Survives
	Problem      = apitypes.Problem
	NewNode      = apitypes.NewNode
	NodeState    = apitypes.NodeState
)

// Status describes the nodes, the shards and the holds in doubt.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, request{method: http.MethodGet, path: "/v1/status"})
}

// StatusSince is Status for a caller who has waited for health since a moment, when the catalog had at most some version.
// It overlooks the copying and merging of later loads and answers.
func (c *Client) StatusSince(ctx context.Context, began time.Time, version uint64) (Status, error) {
	query := url.Values{"since_version": {fmt.Sprint(version)}, "waited_ms": {fmt.Sprint(time.Since(began).Milliseconds())}}
	return call[Status](ctx, c, request{method: http.MethodGet, path: "/v1/status", query: query})
}

// AddNode gives a new node its ID and its share of replicas and blocks.
func (c *Client) AddNode(ctx context.Context, node NewNode) (NodeState, error) {
	return order[NodeState](ctx, c, request{method: http.MethodPost, path: "/v1/nodes", body: node})
}

// SetNodeState makes a node "active", "draining", "spare" or "removed". Removal is
// refused with the code not_drained while the cluster still needs the node.
func (c *Client) SetNodeState(ctx context.Context, id uint32, state string) (NodeState, error) {
	return c.changeNode(ctx, id, apitypes.NodeChange{State: state})
}

// RemoveNode removes a draining or lost node. lose names what the cluster may lose with it,
// of "answers", "blocks" and "replicas". Any other risk is refused with the code not_drained.
// "secrecy" lets the node keep the vault's key until an upgrade ends.
func (c *Client) RemoveNode(ctx context.Context, id uint32, lose ...string) (NodeState, error) {
	return c.changeNode(ctx, id, apitypes.NodeChange{State: "removed", Lose: lose})
}

func (c *Client) changeNode(ctx context.Context, id uint32, change apitypes.NodeChange) (NodeState, error) {
	return order[NodeState](ctx, c, request{method: http.MethodPatch, path: fmt.Sprint("/v1/nodes/", id), body: change})
}

// SetReplicas gives each shard, block and answer more copies, or fewer. The status is healthy again once they are in place.
func (c *Client) SetReplicas(ctx context.Context, replicas int) error {
	return c.putReplicas(ctx, apitypes.Replicas{Replicas: replicas, MayLower: true})
}

// RaiseReplicas is SetReplicas, but refuses a lower number than the cluster has.
func (c *Client) RaiseReplicas(ctx context.Context, replicas int) error {
	return c.putReplicas(ctx, apitypes.Replicas{Replicas: replicas})
}

func (c *Client) putReplicas(ctx context.Context, wanted apitypes.Replicas) error {
	_, err := order[apitypes.Replicas](ctx, c, request{method: http.MethodPut, path: "/v1/replicas", body: wanted})
	return err
}

// Acknowledged lists the reports that AcknowledgeRollbacks has ended.
type Acknowledged = apitypes.Acknowledged

// AcknowledgeRollbacks ends the status's reports of losses, and of charges that were recovered after a rollback.
func (c *Client) AcknowledgeRollbacks(ctx context.Context) (Acknowledged, error) {
	return order[Acknowledged](ctx, c, request{method: http.MethodDelete, path: "/v1/rollbacks"})
}
