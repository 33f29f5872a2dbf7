// Package pipeline takes an analyst's job from its request to its answer, on the
// node that is asked. It plans and prices the job, has the job's home charge it,
// and only then scans, draws the noise and evaluates the analyst's expressions.
// So no reply that is not paid for comes after any work on rows.
//
// The node keeps nothing that matters about a job. All that it reports follows
// from a record that the home has committed, so any node can take any retry.
package pipeline

import (
	"context"
	"crypto/sha256"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/scan"
	"ration/internal/server/account"
	"ration/internal/sharedtable/stock"
	"ration/internal/store/answerstore"
)

// Rows computes exact results, which must never leave the cluster.
type Rows interface {
	Scan(ctx context.Context, dataset *catalog.Dataset, table int, scan *scan.Scan) (*scan.Partial, error)
	Run(ctx context.Context, dataset *catalog.Dataset, program *cohort.Program) (*scan.Partial, error)
	ScanBytes(cost scan.Cost) int64
	// MustAwaitSlabs reports whether charging a job in lanes now would add to a queue of builds, or may leave it with no slabs.
	MustAwaitSlabs(dataset uint32, days day.Range) bool
	// FailsSlabs reports the second of those alone.
	FailsSlabs(dataset uint32, days day.Range) bool
	// AwaitSlabs holds such a job back for a while. It reports whether some node can be expected to have its slabs.
	AwaitSlabs(ctx context.Context, dataset uint32, days day.Range) bool
	// FewHolders returns how many nodes hold each of a dataset's rows, or 0 unless that is at most half of the cluster.
	FewHolders(dataset uint32) int
	// ExpectScan prepares the way for a long scan while its job is charged. It reads no row, and does not wait.
	ExpectScan(dataset uint32)
	// DayRows returns the rows a day that one node is taken to scan for a job. It follows from public numbers alone.
	DayRows(dataset uint32) int64
	// Reachable is false if some day is known to have no copy that this node can use.
	Reachable(dataset *catalog.Dataset, days day.Range) bool
	// ReachableByAny is also true if only other nodes can use the copies.
	ReachableByAny(dataset *catalog.Dataset, days day.Range) bool
	// CanRead is also true if a scan of some tables reads none of the files that are out of reach.
	CanRead(dataset *catalog.Dataset, days day.Range, tables []int) bool
	// Advanced reports whether any scan has made progress since the last call.
	Advanced() bool
	// Lost is true once every node has said that it has no copy of some day.
	Lost(dataset *catalog.Dataset, days day.Range) bool
}

// Answers keeps what has been released, as answerstore.Store does.
type Answers interface {
	PutThen(ctx context.Context, millis int64, sha256 [sha256.Size]byte, answer []byte, then func(answerstore.Stored, error))
	PutVaultFirst(ctx context.Context, millis int64, answer []byte) (answerstore.Stored, error)
	Get(ctx context.Context, key answerstore.Key) ([]byte, error)
	Hurry()
}

// Config holds the parts of a node that jobs use.
type Config struct {
	Admission *admission.Controller
	Cluster   *admission.ClusterWindow
	Catalog   *catalog.Catalog
	Rows      Rows
	Answers   Answers
	Ledger    *client.Client
	Accounts  *account.Service
	Registry  prometheus.Registerer // may be nil
	Logger    *slog.Logger
	// MostCellsOfAny asks the nodes for the largest result that any may work on. A silent one may work on any.
	MostCellsOfAny func(context.Context) int
}

// Service is safe for concurrent use. Its errors are *apitypes.Error, *admission.Error or *catalog.Error.
type Service struct {
	Config
	metrics  metrics
	planner  *planner
	executor *executor
	shared   *sharedTables

	// ctx ends at Close. Charged jobs are finished under it, not under their requests.
	ctx  context.Context
	stop context.CancelFunc
}

// New returns a service, which also finishes the jobs that homes pass to this node.
func New(config Config) *Service {
	s := &Service{Config: config, metrics: newMetrics(config.Registry, config.Ledger)}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.planner = &planner{Config: &s.Config}
	s.executor = &executor{Config: &s.Config, ctx: s.ctx, metrics: s.metrics, planner: s.planner}
	s.shared = &sharedTables{Config: &s.Config, ctx: s.ctx, planner: s.planner, executor: s.executor}
	s.shared.stock = stock.Stock{Catalog: s.Catalog, Ledger: s.Ledger, Read: func(ctx context.Context, answer client.StoredAnswer) ([]byte, error) {
		return s.Answers.Get(admission.For(ctx, catalog.Buyer.ID), keyOf(answer))
	}}
	s.Ledger.Finisher.Serve(worker{s})
	return s
}

// Close abandons the jobs being finished. Their homes will ask other nodes.
func (s *Service) Close() { s.stop() }
