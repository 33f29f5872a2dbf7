package node

import (
	"context"
	"errors"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/vault"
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

func TestANewStoreNeitherLiesInANodesFolderNorHoldsOne(t *testing.T) {
	top := t.TempDir()
	for path, isFine := range map[string]bool{"": false, "/node": false, "/node/vault": false, "/node2": true} {
		config := vault.Config{URL: "file://" + top + path}
		if err := CheckVaultPlace(config, nil, top+"/node"); (err == nil) != isFine {
			t.Errorf("%q: %v", path, err)
		}
		if err := CheckVaultPlace(config, config.URLs(), top+"/node"); err != nil {
			t.Errorf("%q, which the vault has already: %v", path, err)
		}
	}
}
