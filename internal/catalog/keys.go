package catalog

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
)

// The first key that signs receipts is in every node's configuration. Later ones are in
// the catalog, so they reach nodes that were down or are added later, and no node that
// was removed before: see Catalog.serve. Retired keys stay, since a retry of an old job
// must get the same signature.

// rotation is a key that is in force from a version on.
type rotation struct {
	version uint64
	key     ed25519.PrivateKey
}

// RotateReceiptKey puts a new key in force, and returns the version from which it is.
// It applies once for an ID, through any node.
func (c *Catalog) RotateReceiptKey(ctx context.Context, actor, id string) (version uint64, err error) {
	change := &catalogpb.RotateKey{Seed: make([]byte, ed25519.SeedSize)}
	rand.Read(change.Seed)
	entry := &catalogpb.Entry{Id: []byte("rotate " + id), Change: &catalogpb.Entry_RotateKey{RotateKey: change}}
	return c.commit(ctx, actor, entry)
}

// RetireExposedKey rotates the key if a node that a view has removed has it. That node must not choose the next.
func (c *Catalog) RetireExposedKey(ctx context.Context, view *View) error {
	self := view.Node(c.config.Self)
	if !view.RemovedNodeHasKey || self == nil || self.State == Removed {
		return nil
	}
	// Whoever has the removal sends that node nothing more: see show. It may have led the group, or still follow it.
	c.announce(ctx, view.Version, c.everyone())
	_, err := c.RotateReceiptKey(ctx, ClusterActor, fmt.Sprint("after the arrangement of version ", max(view.Arranged, view.vaultKeyMade)))
	return err
}

func (v *draft) rotateKey(change *catalogpb.RotateKey) {
	v.rotations = append(v.rotations, rotation{v.Version, ed25519.NewKeyFromSeed(change.Seed)})
	v.RemovedNodeHasKey = false
}

// ReceiptKey returns the key that is in force at a version, which View must have reached.
func (c *localCopy) ReceiptKey(version uint64) ed25519.PrivateKey {
	for _, r := range slices.Backward(c.View().rotations) {
		if r.version <= version {
			return r.key
		}
	}
	return c.config.FirstReceiptKey
}

// describeRotation gives the record of a rotation its public key, endorsed by the one before.
func (c *localCopy) describeRotation(r *apitypes.Change) {
	successor := c.ReceiptKey(r.Version).Public().(ed25519.PublicKey)
	r.PublicKey = fmt.Sprintf("%x", []byte(successor))
	r.Endorsement = ed25519.Sign(c.ReceiptKey(r.Version-1), apitypes.Endorsed(successor))
}
