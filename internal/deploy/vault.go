package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
	"ration/internal/server/node"
	"ration/internal/server/restore"
	"ration/internal/vault"
)

// foundVault makes the vault of a new cluster, if its Shape has one, and names it in the founding entry.
func (f *Folder) foundVault() error {
	shape := f.secrets.Shape
	if shape.Vault.URL == "" {
		return nil
	}
	store, err := f.openVault(shape.Vault)
	if err := errors.Join(err, f.checkVaultPlace(shape.Vault)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), vault.ProbeTimeout)
	defer cancel()
	id, err := store.Claim(ctx)
	if err != nil {
		return fmt.Errorf("cannot use the vault %s: %w", strings.Join(shape.Vault.URLs(), " and "), err)
	}
	founding := new(catalogpb.Entry)
	if err := proto.Unmarshal(f.secrets.Founding, founding); err != nil {
		return err
	}
	founding.GetFound().Vault = catalog.Attachment(shape.Vault.URL, id, shape.Allowance, shape.Vault.URLs()[1:]...)
	f.secrets.Founding, err = proto.Marshal(founding)
	return err
}

// openVault opens it as the cluster's authority, which holds each of its keys.
func (f *Folder) openVault(config vault.Config) (*vault.Vault, error) {
	authority, err := pki.PrivateKey(f.secrets.Authority.KeyPEM)
	if err != nil {
		return nil, err
	}
	return vault.Open(config, vault.NewKeyring(f.secrets.ReceiptKey, authority))
}

func (f *Folder) checkVaultPlace(config vault.Config, present ...string) error {
	return node.CheckVaultPlace(config, present, filepath.Join(f.Dir, "data"), filepath.Join(f.Dir, "config"), node.DataFolder)
}

// confirmVault checks the vault that is given for an existing cluster, and stores its present keys.
func (f *Folder) confirmVault(given vault.Config) error {
	switch stored, err := f.Vault(); {
	case err != nil || given.URL == "":
		return err
	case stored.URL == "" && f.hasShippedTo(given):
		// The folder is a backup from before the vault. Naming the vault keeps its nodes from spending, and lets them be restored.
	case stored.URL == "": // it is attached once the cluster runs
		return f.checkVaultPlace(given)
	default:
		given = given.InOrderOf(stored.URLs())
		if len(given.URLs()) > 1 && !slices.Equal(stored.URLs(), given.URLs()) { // the stores are changed once the cluster runs
			return errors.Join((&catalog.Vault{URLs: stored.URLs()}).CheckStores(given.URLs()), f.checkVaultPlace(given, stored.URLs()...))
		}
		if !slices.Equal(stored.URLs(), given.URLs()) {
			return fmt.Errorf("the cluster in %s has the vault %s: leave --vault out, or if that vault has moved, correct each node's %s",
				f.Dir, strings.Join(stored.URLs(), " and "), node.VaultFile)
		}
	}
	return f.UpdateVault(given)
}

// hasShippedTo reports whether a store has a record that this cluster's key opens.
func (f *Folder) hasShippedTo(config vault.Config) bool {
	store, err := f.openVault(config)
	if err != nil {
		return false // attaching says why
	}
	ctx, cancel := context.WithTimeout(context.Background(), vault.ProbeTimeout)
	defer cancel()
	record, _ := restore.Restorer{Store: store}.Read(ctx, catalog.Group) // likewise
	return record.Record != nil
}

// writeVault gives a new node's configuration folder the vault that the others have. The folder of
// a node that was removed may still be here, with keys that have since been replaced.
func (f *Folder) writeVault(dir string, members map[transport.NodeID]string) error {
	stored, err := f.Vault()
	if ids := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(id transport.NodeID) bool { return !f.HasNode(id) }); len(ids) > 0 {
		stored, err = node.ReadVaultConfig(f.ConfigDir(ids[0]))
	}
	return errors.Join(err, node.UpdateVaultConfig(dir, cmp.Or(stored, f.secrets.Shape.Vault)))
}

// UpdateVault is node.UpdateVaultConfig for every node's configuration in the folder.
func (f *Folder) UpdateVault(changes vault.Config) error {
	ids, err := f.nodes()
	for _, id := range ids {
		err = errors.Join(err, node.UpdateVaultConfig(f.ConfigDir(id), changes))
	}
	return err
}

// OfferVaultKeys is node.OfferVaultKeys for every node's configuration in the folder.
func (f *Folder) OfferVaultKeys(offer vault.Config) error {
	ids, err := f.nodes()
	for _, id := range ids {
		err = errors.Join(err, node.OfferVaultKeys(f.ConfigDir(id), offer))
	}
	return err
}

// Vault returns what the nodes' configuration says of the vault, which is nothing if there is none.
func (f *Folder) Vault() (vault.Config, error) {
	ids, err := f.nodes()
	if len(ids) == 0 {
		return vault.Config{}, err
	}
	return node.ReadVaultConfig(f.ConfigDir(ids[0]))
}
