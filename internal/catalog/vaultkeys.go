package catalog

import (
	"context"

	"ration/internal/catalog/catalogpb"
	"ration/internal/vault"
)

// RemovedNodeHasVaultKey is true from a node's removal until the vault has a new key.
func (v *View) RemovedNodeHasVaultKey() bool { return v.lastRemoval > v.vaultKeyMade }

// EditVaultKeys replaces View.VaultKeys with what edit makes of them, unless that is nil.
// edit is called again if a removal or another edit commits first.
func (c *Catalog) EditVaultKeys(ctx context.Context, edit func(*View) (*vault.Ring, error)) error {
	ctx = context.WithValue(ctx, orderKey{}, nil) // this follows from a client's change, and is not that change
	return c.retryConflicts(ctx, func(view *View) error {
		ring, err := edit(view)
		if err != nil || ring == nil {
			return err
		}
		change := &catalogpb.SetVaultKeys{Ring: ring.Encode(), BaseVersion: view.Version}
		_, err = c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_SetVaultKeys{SetVaultKeys: change}})
		return err
	})
}

func (v *draft) setVaultKeys(change *catalogpb.SetVaultKeys) error {
	if change.BaseVersion < max(v.lastRemoval, v.VaultKeysSet) {
		return errNodesChanged
	}
	ring, err := vault.ParseRing(change.Ring)
	if err != nil {
		return refuse(CodeInvalid, "%v", err)
	}
	if ring.Generation() > v.VaultKeys.Generation() {
		v.vaultKeyMade = v.Version
		// In an upgrade, the receipt key is replaced first, and so is shipped under a key that the removed node has.
		v.RemovedNodeHasKey = v.RemovedNodeHasKey || v.Vault != nil
	}
	v.VaultKeys, v.VaultKeysSet = ring, v.Version
	return nil
}
