package node

import (
	"context"
	"errors"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

func TestAVaultIsNotCalledBadWhileANodeIsOnlyStarting(t *testing.T) {
	cluster := catalogtest.New(t, 1, 1, 1)
	n := &node{catalog: cluster.Catalog(1), transport: cluster.Transport(1)}
	for _, want := range []string{apitypes.CodeVaultUnavailable, "bad_vault"} {
		if err := refuseVault("no", n.offerVault(t.Context(), vaultOffer{})); !apitypes.HasCode(err, want) {
			t.Errorf("got %v, want %s", err, want)
		}
		n.transport.Serve(transport.Vault, func(context.Context, transport.NodeID, []byte) ([]byte, error) { return nil, errors.New("no keys") })
	}
}
