package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
)

// labelName is the file that makes a store the vault of one cluster. It holds the vault's random
// ID, encrypted like any other file, so only that cluster can read it. It is written once.
const labelName = "label"

// unfilledName is a file that lies in a vault from before it is labelled a second time, until the catalog has noted that it must be filled.
const unfilledName = "unfilled"

var (
	// ErrNone means that the cluster has no vault.
	ErrNone = errors.New("no vault is attached")
	// ErrNoLabel means that a store has never been made a vault, or has been emptied.
	ErrNoLabel = errors.New("the store holds no vault: check its URL, and that nobody has emptied it")
	// ErrForeign means that a store is not this cluster's vault.
	ErrForeign = errors.New("another cluster uses this vault: give each cluster a folder or prefix of its own")
	// ErrKeepsVersions means that a bucket cannot be a vault, since nothing would ever leave it.
	ErrKeepsVersions = errors.New("this bucket keeps old versions of its files, so each job would leave one, and erased rows would stay: " +
		"suspend its versioning, or use a bucket without it")
)

// Vault is one cluster's encrypted Store. Its calls fail unless the last Check found the cluster's
// label, so a wrong or emptied store is an outage, and never looks like a vault with no files.
type Vault struct {
	Store
	plain Store // without encryption, or the check of the label
	// These too are without that check. The files that tell nothing are common: they stay under the first key.
	common, files encrypted
	keyring       *Keyring
	id            string // from Config
	labelled      atomic.Bool
	unfilled      atomic.Bool
	// storedGeneration is that of the ring which the vault was last seen to have.
	storedGeneration atomic.Int64
	knowsRing        Lease
}

// Open returns the vault of the cluster whose keys are given. It reads and writes nothing.
func Open(config Config, keyring *Keyring) (*Vault, error) {
	store, err := openStore(config)
	if err != nil {
		return nil, err
	}
	v := &Vault{id: config.ID, plain: store, common: encrypted{store, firstKey(keyring.first)}, keyring: keyring}
	v.Store, v.files = Finder(v.checked), encrypted{store, v}
	return v, nil
}

// Claim probes the store, labels it as this cluster's vault unless it is one, and returns its ID.
// Only a person's order may lead to it, since it makes a new vault wherever it finds none.
func (v *Vault) Claim(ctx context.Context) (id string, err error) {
	if folder, ok := v.plain.(*folder); ok {
		if err := folder.prepare(); err != nil {
			return "", err
		}
	}
	if err := Probe(ctx, v.common); err != nil {
		return "", err
	}
	if v.KeepsVersions() {
		return "", ErrKeepsVersions
	}
	if v.id != "" {
		_, err := v.Check(ctx)
		if err == ErrNoLabel {
			err = v.common.Put(ctx, unfilledName, nil)
		}
		if err != nil {
			return "", err
		}
	}
	if _, err := swapSurely(ctx, v.common, labelName, Absent, cmp.Or(v.id, rand.Text())); err != nil && !errors.Is(err, ErrDamaged) {
		return "", err
	}
	if id, err = v.Check(ctx); err == nil && v.keyring.generation() > 0 {
		_, err = v.SyncKeys(ctx)
	}
	return id, err
}

// Check reads the label, and returns the vault's ID.
func (v *Vault) Check(ctx context.Context) (id string, err error) {
	label, _, err := v.common.Get(ctx, labelName)
	switch {
	case errors.Is(err, ErrNotFound):
		err = ErrNoLabel
	case errors.Is(err, ErrDamaged):
		err = ErrForeign
	case err == nil && v.id != "" && v.id != string(label):
		err = errors.New("this is not the vault that the cluster attached: check its URL")
	case err != nil:
		return "", err // which says nothing of the label
	}
	if err == nil && (!v.labelled.Load() || v.unfilled.Load()) {
		unfilled, err := IsUnfilled(ctx, v.common)
		if err != nil {
			return "", err
		}
		v.unfilled.Store(unfilled)
	}
	if v.labelled.Store(err == nil); err != nil {
		v.storedGeneration.Store(0)
	}
	return string(label), err
}

// IsUnfilled reports whether a vault was made anew, and nobody has undertaken to fill it.
func IsUnfilled(ctx context.Context, store Store) (bool, error) {
	_, _, err := store.Get(ctx, unfilledName)
	if err != nil && !IsLost(err) {
		return false, err
	}
	return !errors.Is(err, ErrNotFound), nil
}

// Unfilled is IsUnfilled as of the last Check.
func (v *Vault) Unfilled() bool { return v.unfilled.Load() }

// NoteFilling ends Unfilled.
func (v *Vault) NoteFilling(ctx context.Context) error {
	err := v.Delete(ctx, unfilledName)
	if err == nil {
		v.unfilled.Store(false)
	}
	return err
}

func (v *Vault) checked(ctx context.Context) (_ Store, err error) {
	if !v.labelled.Load() {
		_, err = v.Check(ctx)
	}
	return v.files, err
}
