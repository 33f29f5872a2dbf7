// Package account reads the ledger for people: balances, who spent them, holds
// in doubt and audit exports. It also tells when a change to the catalog binds.
package account

import (
	"crypto/ed25519"

	"ration/internal/catalog"
	"ration/internal/server/shardrpc"
)

// Service is safe for concurrent use.
type Service struct {
	catalog    *catalog.Catalog
	shards     *shardrpc.Client
	signingKey ed25519.PrivateKey
}

// New returns a service that signs exports with signingKey.
func New(cat *catalog.Catalog, shards *shardrpc.Client, signingKey ed25519.PrivateKey) *Service {
	return &Service{cat, shards, signingKey}
}
