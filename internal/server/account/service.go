// Package account reads the ledger for people: balances, who spent them, holds
// in doubt and audit exports. It also tells when a change to the catalog binds.
package account

import (
	"ration/internal/catalog"
	"ration/internal/server/shardrpc"
)

// Service is safe for concurrent use.
type Service struct {
	catalog *catalog.Catalog
	shards  *shardrpc.Client
}

// New returns a service on a node's catalog.
func New(cat *catalog.Catalog, shards *shardrpc.Client) *Service {
	return &Service{cat, shards}
}
