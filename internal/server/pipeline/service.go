// Package pipeline runs analysts' jobs on the node that takes the request: it plans,
// scans and adds noise, and then asks the job's home shard to pay for the
// answer. It also connects this node's ledger replicas to the network.
//
// The node keeps nothing about a job. All that it reports comes from a record
// that the home has committed, so any node can take any retry.
package pipeline

import (
	"context"
	"crypto/ed25519"

	"github.com/prometheus/client_golang/prometheus"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/column"
)

// Scanner computes exact results, which must never leave the cluster.
type Scanner interface {
	Scan(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan) (*column.Partial, error)
}

// Config holds the parts of a node that jobs use.
type Config struct {
	Catalog    *catalog.Catalog
	Store      Scanner
	Transport  *transport.Transport
	SigningKey ed25519.PrivateKey
	Registry   prometheus.Registerer // may be nil
}

// Service is safe for concurrent use. Its errors are *apitypes.Error.
type Service struct {
	Config
	shards    int
	ledger    *shardClient
	admission *admission
	retries   retryShare
	offers    chan struct{} // bounds the offers being worked out for refused jobs
	metrics   metrics
}

// New returns a service that can build machines at once, and serves after Start.
func New(config Config) *Service {
	view := config.Catalog.View()
	nodes := len(view.NodesIn(catalog.Active))
	s := &Service{
		Config: config, shards: view.Shards, ledger: newShardClient(config.Transport, view.Shards, nodes),
		admission: newAdmission(slotsAmong(nodes)), offers: make(chan struct{}, 8),
		metrics: newMetrics(config.Registry),
	}
	config.Catalog.Watch(s.arrangeRelays)
	return s
}

func (s *Service) arrangeRelays(view *catalog.View) {
	var nodes []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active) {
		nodes = append(nodes, node.ID)
	}
	s.ledger.post.Arrange(nodes, func(shard int) []transport.NodeID { return view.Placement[groupOf(shard)] })
}

// Start connects the service to the node's replicas. It must come before the
// host's own Start.
func (s *Service) Start(host *replica.Host) { s.ledger.start(host) }

// Close fails the calls that are under way.
func (s *Service) Close() { s.ledger.close() }
