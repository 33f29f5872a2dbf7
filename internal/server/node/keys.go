package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
	"ration/internal/server/repair"
	"ration/internal/vault"
)

// A removed node has the vault's key and the receipt key, so both are replaced. See journal/vault-keys.md.

const (
	keyInterval = 250 * time.Millisecond
	// Each node compares the vault's ring with its own this often, or so that the whole cluster does once a second.
	leastKeySyncInterval = 3 * time.Second
)

// tendKeys makes this node a holder of the vault's key, and finishes any removal that has left a removed node with a key.
func (n *node) tendKeys(ctx context.Context) {
	repair.Repeat(ctx, keyInterval, func() {
		// The next turn tries again.
		if n.survey.LeadsCatalog() {
			_ = n.retireExposedKeys(ctx)
		}
		_ = n.joinKeyHolders(ctx)
	})
}

var errCannotRetireKeys = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUnavailable,
	"this node is removed, so it cannot replace the keys that it has: repeat the request through another")

// retireExposedKeys takes the vault's key first, since the new receipt key goes to the vault.
func (n *node) retireExposedKeys(ctx context.Context) error {
	view := n.catalog.View()
	for ; view.RemovedNodeHasVaultKey() && !isRemoved(view, n.transport.Self()); view = n.catalog.View() {
		if err := n.catalog.EditVaultKeys(ctx, func(view *catalog.View) (*vault.Ring, error) { return n.nextVaultKey(ctx, view) }); err != nil {
			return err
		}
	}
	if isRemoved(view, n.transport.Self()) {
		return errCannotRetireKeys
	}
	return n.catalog.RetireExposedKey(ctx, view)
}

// finishRemoval returns once no node begins a write that the removed one can read.
func (n *node) finishRemoval(ctx context.Context, accepted health.Stakes) error {
	err := n.retireExposedKeys(ctx)
	if err != nil || n.catalog.View().Vault == nil || accepted&health.Secrecy != health.Nothing {
		return err
	}
	opened := n.vault.reopen()
	if err = opened.err; err == nil {
		_, err = opened.vault.SyncKeys(ctx)
	}
	if err != nil {
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable, "the node is removed, but the vault has yet to get its new key: %v", err)
	}
	time.Sleep(vault.LeaseTime + vault.LeaseTime/10) // clocks differ a little in speed
	return nil
}

// nextVaultKey returns nil if none is due from this node.
func (n *node) nextVaultKey(ctx context.Context, view *catalog.View) (*vault.Ring, error) {
	if !view.RemovedNodeHasVaultKey() || isRemoved(view, n.transport.Self()) {
		return nil, nil
	}
	ring, err := n.ringWithSelf(ctx, view)
	if err != nil {
		return nil, err
	}
	holders := append(view.VaultKeys.Holders(), n.vault.authority, n.asHolder())
	for i, said := range n.survey.Gather(ctx, view) {
		key := said.Vault.HolderKey
		if key == nil {
			key = n.transport.PublicKeyOf(transport.NodeID(i + 1))
		}
		if key != nil {
			holders = append(holders, vault.Holder{Node: uint32(i + 1), Key: key})
		}
	}
	ring, err = n.vault.keyring.Rotate(ring, slices.DeleteFunc(holders, func(holder vault.Holder) bool {
		return isRemoved(view, transport.NodeID(holder.Node))
	}))
	return &ring, err
}

func (n *node) asHolder() vault.Holder {
	return vault.Holder{Node: uint32(n.transport.Self()), Key: n.vault.keyring.Public()}
}

// HolderOf names the node of a configuration folder as a vault.Ring does.
func HolderOf(dir string) (vault.Holder, error) {
	identity, err := readIdentity(dir)
	if err != nil {
		return vault.Holder{}, err
	}
	id, _, idErr := identity.Credentials.TLS()
	key, err := pki.PublicKey(identity.Credentials.CertificatePEM)
	return vault.Holder{Node: id, Key: key}, errors.Join(idErr, err)
}

// joinKeyHolders is for a node that is new, or was down when the key was first replaced.
func (n *node) joinKeyHolders(ctx context.Context) error {
	if n.catalog.View().VaultKeys.Admits(n.vault.keyring.Public()) {
		return nil
	}
	return n.catalog.EditVaultKeys(ctx, func(view *catalog.View) (*vault.Ring, error) {
		if view.VaultKeys.Admits(n.vault.keyring.Public()) {
			return nil, nil
		}
		ring, err := n.ringWithSelf(ctx, view)
		return &ring, err
	})
}

// ringWithSelf returns a view's ring, with this node among its holders. The node uses the key at once,
// since it may lead the catalog, which without the key can ship no change.
func (n *node) ringWithSelf(ctx context.Context, view *catalog.View) (vault.Ring, error) {
	ring, err := n.vault.keyring.Share(view.VaultKeys, n.asHolder())
	for peer := range view.Peers() {
		if err != nil && peer != n.transport.Self() {
			ring, err = n.askForVaultKey(ctx, peer, view)
		}
	}
	if err != nil {
		return ring, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUnavailable, "node %d has yet to get the vault's key: %v", n.transport.Self(), err)
	}
	if view.Vault != nil {
		n.vault.keyring.Follow(ring)
	}
	return ring, nil
}

func (n *node) askForVaultKey(ctx context.Context, peer transport.NodeID, view *catalog.View) (vault.Ring, error) {
	ctx, cancel := context.WithTimeout(ctx, health.ReportTimeout)
	defer cancel()
	reply, err := n.transport.Call(ctx, peer, transport.VaultKey, n.vault.keyring.Public())
	if err != nil {
		return vault.Ring{}, err
	}
	ring, err := vault.ParseRing(reply)
	isLeftOut := func(holder vault.Holder) bool { return !ring.Admits(holder.Key) }
	if err == nil && (ring.Generation() != view.VaultKeys.Generation() || slices.ContainsFunc(view.VaultKeys.Holders(), isLeftOut)) {
		err = fmt.Errorf("node %d has another version of the catalog", peer)
	}
	return ring, err
}

// serveVaultKey shares only the ring of a view in which the asker is a member.
func (n *node) serveVaultKey(_ context.Context, from transport.NodeID, key []byte) ([]byte, error) {
	view := n.catalog.View()
	if view.Node(from) == nil || isRemoved(view, from) {
		return nil, errors.New("only a member gets the vault's key")
	}
	ring, err := n.vault.keyring.Share(view.VaultKeys, vault.Holder{Node: uint32(from), Key: key})
	return ring.Encode(), err
}

// followKeys waits for the vault to be attached. Until then the catalog may be from a backup, and its ring of another history.
func (l *vaultLink) followKeys() {
	c := l.catalog.Load()
	if c == nil {
		return
	}
	if view := c.View(); view.Vault != nil && view.VaultKeysSet != l.followed.Load() {
		l.keyring.Follow(view.VaultKeys)
		l.followed.Store(view.VaultKeysSet)
	}
}

// keySyncer puts the vault's ring back if it is lost.
func (n *node) keySyncer(ctx context.Context) chore {
	var dueAt time.Time
	return func(view *catalog.View) error {
		if view.VaultKeysSet == n.vault.keysStored.Load() && time.Now().Before(dueAt) {
			return nil
		}
		dueAt = time.Now().Add(max(leastKeySyncInterval, time.Duration(len(view.Peers()))*time.Second))
		opened := n.vault.reopen()
		if opened.err != nil {
			return opened.err
		}
		ctx, cancel := context.WithTimeout(ctx, vault.ProbeTimeout)
		defer cancel()
		if _, err := opened.vault.SyncKeys(ctx); err != nil {
			n.vault.keysStored.Store(0)
			return err
		}
		n.vault.keysStored.Store(view.VaultKeysSet)
		return nil
	}
}
