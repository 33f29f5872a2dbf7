package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strconv"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// Cluster is what the operator's endpoints need of the node.
type Cluster interface {
	URLs(ctx context.Context) []string
	Readiness() (apitypes.Readiness, error)
	Status(ctx context.Context, wait apitypes.HealthWait) apitypes.Status
	AddNode(ctx context.Context, actor string, node apitypes.NewNode) (apitypes.NodeState, error)
	SetNodeState(ctx context.Context, actor string, id uint32, change apitypes.NodeChange) (apitypes.NodeState, error)
	SetReplicas(ctx context.Context, actor string, wanted apitypes.Replicas) error
	AcknowledgeRollbacks(ctx context.Context, actor string) (apitypes.Acknowledged, error)
	AttachVault(ctx context.Context, actor string, urls []string, allowance catalog.Allowance) error
	SetVaultStores(ctx context.Context, actor string, urls []string) error
	RebuildVault(ctx context.Context, actor string, order apitypes.Rebuild) error
	// AwaitVault returns once every shard has logged the vault and its allowance.
	AwaitVault(ctx context.Context) error
	// CheckVaultKnown fails if the node must run no jobs, because its catalog lacks its vault.
	CheckVaultKnown() error
	RestartShard(ctx context.Context, actor string, shard int, dryRun bool) (apitypes.Restart, error)
	ServeMetrics(w http.ResponseWriter, r *http.Request)
}

// clusterRoutes show and change the cluster's nodes, keys and vault.
type clusterRoutes struct {
	admission *admission.Controller
	catalog   *catalog.Catalog
	accounts  Accounts
	cluster   Cluster
}

func (h *clusterRoutes) addClusterRoutes(s *Server) {
	handleJSON(s, route{
		name: "getHealth", method: http.MethodGet, path: "/healthz", roles: public,
		summary: "Succeed if the process is alive",
	}, func(*call, none) (struct{}, error) { return struct{}{}, nil })

	handleJSON(s, route{
		name: "getReadiness", method: http.MethodGet, path: "/readyz", roles: public,
		summary: "Succeed if this node serves clients",
	}, func(*call, none) (apitypes.Readiness, error) { return h.cluster.Readiness() })

	handleJSON(s, route{
		name: "getStatus", method: http.MethodGet, path: "/v1/status", roles: catalog.Operator | catalog.Monitor, witness: peers,
		summary:         "Describe the nodes, shards, leaders, lag and holds in doubt",
		servesAfterBoot: true, // it says what the node waits for
		query: []parameter{
			{"since_version", "For a caller who waits for health: overlook the copying and merging of loads after this version of the catalog.", 0},
			{"waited_ms", "With that, also overlook answers that were stored in the last so many milliseconds.", 0},
		},
	}, func(c *call, _ none) (apitypes.Status, error) {
		query := c.request.URL.Query()
		version, versionErr := strconv.ParseUint(cmp.Or(query.Get("since_version"), "0"), 10, 64)
		millis, millisErr := strconv.ParseUint(cmp.Or(query.Get("waited_ms"), "0"), 10, 40)
		if versionErr != nil || millisErr != nil {
			return apitypes.Status{}, badRequest("bad_parameter", "since_version and waited_ms are whole numbers")
		}
		return h.cluster.Status(c.context(), apitypes.HealthWait{SinceVersion: version, Waited: time.Duration(millis) * time.Millisecond}), nil
	})

	handleChange(s, route{
		name: "addNode", method: http.MethodPost, path: "/v1/nodes", roles: catalog.Operator,
		summary: "Add a node",
	}, func(c *call, node apitypes.NewNode) (apitypes.NodeState, error) {
		return h.cluster.AddNode(c.context(), c.user.Name, node)
	})

	handleChange(s, route{
		name: "setNodeState", method: http.MethodPatch, path: "/v1/nodes/{id}", roles: catalog.Operator,
		summary: "Drain, resume or remove a node, or make it a spare",
	}, func(c *call, change apitypes.NodeChange) (apitypes.NodeState, error) {
		id, err := strconv.ParseUint(c.request.PathValue("id"), 10, 32)
		if err != nil {
			return apitypes.NodeState{}, badRequest("bad_node_id", `a node's ID is a number, as "ration status" shows it`)
		}
		ctx := catalog.Setting(c.context(), "node "+strconv.FormatUint(id, 10))
		return h.cluster.SetNodeState(ctx, c.user.Name, uint32(id), change)
	})

	handleChange(s, route{
		name: "raiseReplicas", method: http.MethodPut, path: "/v1/replicas", roles: catalog.Operator,
		summary: "Raise or lower the number of replicas",
	}, func(c *call, wanted apitypes.Replicas) (apitypes.Replicas, error) {
		ctx := c.context()
		if wanted.MayLower {
			ctx = catalog.Setting(ctx, "the number of replicas")
		}
		return wanted, h.cluster.SetReplicas(ctx, c.user.Name, wanted)
	})

	handleChange(s, route{
		name: "acknowledgeRollbacks", method: http.MethodDelete, path: "/v1/rollbacks", roles: catalog.Steward,
		summary: "Acknowledge reported losses, and the charges that were recovered after a rollback",
	}, func(c *call, _ none) (apitypes.Acknowledged, error) {
		return h.cluster.AcknowledgeRollbacks(c.context(), c.user.Name)
	})

	s.handle(route{
		name: "getMetrics", method: http.MethodGet, path: "/metrics", roles: catalog.Operator | catalog.Monitor, witness: peers,
		summary: "Read this node's Prometheus metrics", response: mediaType("text/plain"),
		servesStale: true, // it is how an operator hears that the copy is stale
	}, func(c *call) error {
		return c.read(func() error {
			h.cluster.ServeMetrics(c.writer, c.request)
			return nil
		})
	})

	// There is no execution trace, since it would time each draw of noise.
	s.handle(route{
		name: "getProfile", method: http.MethodGet, path: "/debug/pprof/{profile}", roles: catalog.Operator, witness: anyShard,
		summary:  "Take a Go profile of this node: profile (CPU), heap, allocs or goroutine",
		query:    []parameter{{"seconds", "How long to profile for.", 0}},
		response: mediaType("application/octet-stream"),
	}, func(c *call) error {
		turn, err := h.admission.Exports.Take(c.context(), 1)
		if err != nil {
			return err
		}
		defer turn.Release()
		request := c.request.WithContext(c.context())
		// Only seconds is passed on: with debug=2, a profile prints arguments, and a seed is one.
		request.URL = &url.URL{RawQuery: url.Values{"seconds": c.request.URL.Query()["seconds"]}.Encode()}
		request.Form = nil
		switch name := c.request.PathValue("profile"); name {
		case "profile":
			pprof.Profile(c.writer, request)
		case "heap", "allocs", "goroutine":
			pprof.Handler(name).ServeHTTP(c.writer, request)
		default:
			return apitypes.Errorf(http.StatusNotFound, "unknown_profile", "the profiles are profile (CPU), heap, allocs and goroutine")
		}
		return nil
	})
}
