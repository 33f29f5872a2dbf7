// Package account shows the ledger to people: balances, who spent them, holds
// in doubt and audit exports.
package account

import (
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// Service is safe for concurrent use. Its Client tells when a change to the catalog binds.
type Service struct {
	catalog *catalog.Catalog
	*client.Client
}

// New returns a service on a node's catalog.
func New(cat *catalog.Catalog, ledger *client.Client) *Service { return &Service{cat, ledger} }
