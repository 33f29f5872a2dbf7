// Package account reads the ledger for people: balances, who spent them, holds
// in doubt and audit exports. It also tells when a change to the catalog binds.
package account

import (
	"context"
	"crypto/ed25519"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc"
)

// Catalog is a node's copy of the catalog.
type Catalog interface {
	View() *catalog.View
	Changes(after uint64) []apitypes.Change
	Refresh(ctx context.Context)
	Await(ctx context.Context, version uint64) error
	ReceiptKey(version uint64) ed25519.PrivateKey
}

// Shards calls the leaders of the ledger's shards, as shardrpc.Client does.
type Shards interface {
	Count() int
	All() []int
	Call(ctx context.Context, shard int, patience shardrpc.Patience, request *pb.Request) (*pb.Reply, error)
	CallEach(ctx context.Context, shards []int, patience shardrpc.Patience, request *pb.Request) ([]*pb.Reply, error)
}

// Service is safe for concurrent use.
type Service struct {
	catalog Catalog
	shards  Shards
}

// New returns a service on a node's catalog.
func New(cat Catalog, shards Shards) *Service {
	return &Service{cat, shards}
}
