package vocabularystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog"
	"ration/internal/schema"
	"ration/internal/vault"
)

const (
	vaultFolder = "vocabularies/"
	// vaultTimeout is for one call, which may move a piece.
	vaultTimeout = 3 * time.Minute
)

// ErrVault means that the vault did not take a vocabulary.
var ErrVault = errors.New("the vault is out of reach, and a vocabulary is used only once it is there")

func readFromVault(ctx context.Context, store vault.Store, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, vaultTimeout)
	defer cancel()
	data, _, err := store.Get(ctx, vaultFolder+name)
	if err == nil && nameOf(data) != name {
		return nil, vault.ErrDamaged
	}
	return data, err
}

// CheckVault reads from a vault each piece that a catalog names, with no node. It returns how many are missing or damaged.
func CheckVault(ctx context.Context, store vault.Store, view *catalog.View) (lost int, _ error) {
	for name := range piecesOf(Named(view)) {
		if _, err := readFromVault(ctx, store, name); vault.IsLost(err) {
			lost++
		} else if err != nil {
			return lost, err
		}
	}
	return lost, nil
}

func (s *Store) listVault(ctx context.Context) (map[string]bool, error) {
	if err := s.config.Vault.Outage(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, vaultTimeout)
	defer cancel()
	names := map[string]bool{}
	for name, err := range s.config.Vault.List(ctx, vaultFolder) {
		if err != nil {
			return nil, err
		}
		if name = strings.TrimPrefix(name, vaultFolder); schema.IsPieceName(name) {
			names[name] = true
		}
	}
	return names, nil
}

func (s *Store) putInVault(ctx context.Context, name string) error {
	data, err := s.folder.read(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vaultTimeout)
	defer cancel()
	return s.config.Vault.Put(ctx, vaultFolder+name, data)
}

// fillVault gives any vault the pieces of some vocabularies that it lacks.
func (s *Store) fillVault(ctx context.Context, vocabularies ...*schema.Vocabulary) error {
	if s.config.Catalog.View().Vault == nil || len(vocabularies) == 0 {
		return nil
	}
	present, err := s.listVault(vault.Confirmed(ctx))
	for name := range piecesOf(vocabularies) {
		if err == nil && !present[name] {
			err = s.putInVault(ctx, name)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrVault, err)
	}
	return nil
}

// A VaultKeeper keeps the vault's pieces in step with the catalog. It is for one goroutine.
type VaultKeeper struct {
	store *Store
	// read has when each named piece was last found sound in the vault, and unnamed when each other was first listed.
	read, unnamed map[string]time.Time
}

// NewVaultKeeper returns one that has read nothing yet.
func (s *Store) NewVaultKeeper() *VaultKeeper {
	return &VaultKeeper{s, map[string]time.Time{}, map[string]time.Time{}}
}

// Fill gives the vault each named piece that it lacks or has damaged. It reads each once a week.
func (k *VaultKeeper) Fill(ctx context.Context) error {
	const readAge = 7 * 24 * time.Hour
	named := Named(k.store.config.Catalog.View())
	if err := k.store.fillVault(ctx, named...); err != nil {
		return err
	}
	for name := range piecesOf(named) {
		if time.Since(k.read[name]) < readAge {
			continue
		}
		_, err := readFromVault(ctx, k.store.config.Vault, name)
		if vault.IsLost(err) {
			err = k.store.putInVault(ctx, name)
		}
		if err != nil {
			return err
		}
		k.read[name] = time.Now()
	}
	return nil
}

// Clean deletes the pieces that no schema has named, and that no steward has sent, for a lease.
// confirmShipped must fail unless a restore would have the catalog as it is now.
func (k *VaultKeeper) Clean(ctx context.Context, confirmShipped func(context.Context) (uint64, error)) error {
	present, err := k.store.listVault(ctx)
	if err != nil {
		return err
	}
	isWanted := k.store.wanted()
	maps.DeleteFunc(k.unnamed, func(name string, _ time.Time) bool { return !present[name] || isWanted(name) })
	for _, name := range slices.Sorted(maps.Keys(present)) {
		if isWanted(name) {
			continue
		}
		if k.unnamed[name] = cmp.Or(k.unnamed[name], time.Now()); time.Since(k.unnamed[name]) < lease {
			continue
		}
		if _, err := confirmShipped(ctx); err != nil {
			return err
		}
		if !k.store.wanted()(name) {
			delete(k.read, name)
			if err := k.store.config.Vault.Delete(ctx, vaultFolder+name); err != nil {
				return err
			}
		}
	}
	return nil
}

// wanted returns a test for the pieces that are named or leased.
func (s *Store) wanted() func(name string) bool {
	named := piecesOf(Named(s.config.Catalog.View()))
	return func(name string) bool {
		s.folder.mutex.Lock()
		defer s.folder.mutex.Unlock()
		return named[name] || time.Since(s.folder.leases[name]) < lease
	}
}
