package catalog

import (
	"crypto/ed25519"
	"testing"

	"ration/internal/catalog/catalogpb"
	"ration/internal/vault"
)

func TestANewKeyForTheVaultIsFollowedByANewReceiptKey(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keyring := vault.NewKeyring(key, key)
	ring, err := keyring.Rotate(vault.Ring{}, []vault.Holder{{Node: 1, Key: keyring.Public()}})
	if err != nil {
		t.Fatal(err)
	}
	view := &draft{View{Version: 9, Vault: new(Vault), lastRemoval: 5}} // an upgrade has ended, in which the receipt key was replaced
	if err := view.setVaultKeys(&catalogpb.SetVaultKeys{Ring: ring.Encode(), BaseVersion: 8}); err != nil || !view.RemovedNodeHasKey {
		t.Errorf("the receipt key that the removed node could read stays in force: %v", err)
	}
}
