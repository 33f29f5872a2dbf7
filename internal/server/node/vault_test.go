package node

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/pki"
	"ration/internal/vault"
)

func TestARestoreThatFindsNoVaultNamesTheVaultFile(t *testing.T) {
	dir := t.TempDir()
	authority, authorityErr := pki.NewAuthority()
	credentials, issueErr := authority.Issue(1)
	identity, err := json.Marshal(Identity{Format: IdentityFormat, Credentials: credentials, ReceiptKey: make([]byte, ed25519.PrivateKeySize)})
	if err = errors.Join(authorityErr, issueErr, err, os.WriteFile(filepath.Join(dir, IdentityFile), identity, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenRestorer(dir); !errors.Is(err, vault.ErrNone) || !strings.Contains(err.Error(), filepath.Join(dir, VaultFile)) {
		t.Errorf("got %v", err)
	}
}

func TestAVaultFileKeepsItsOwnURLsOfStoresThatWereOnlyAdded(t *testing.T) {
	grown := &catalog.Vault{URLs: []string{"file:///a", "file:///b", "file:///c"}, Replaced: [3]uint64{0, 7, 7}}
	file := vault.Config{}.At("file:///mnt/a", "file:///mnt/b", "file:///mnt/c")
	if urls := newsOf(grown, file).Over(file).URLs(); !slices.Equal(urls, file.URLs()) {
		t.Errorf("the file now has %v", urls)
	}
}

func TestStoresAreComparedOnlyOnceEveryNodeIsUpgraded(t *testing.T) {
	config := vault.Config{}.At("file://"+t.TempDir(), "file://"+t.TempDir(), "file://"+t.TempDir())
	stores, err := vault.Open(config, vault.NewKeyring(make([]byte, ed25519.PrivateKeySize), nil))
	if err == nil {
		_, err = stores.Claim(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	stores.Survey(t.Context())
	link := new(vaultLink)
	link.opened.Store(&openedVault{vault: stores})
	link.compare()
	for _, release := range []catalog.Release{catalog.Release060, catalog.Release070} {
		if link.compareIfOwed(&catalog.View{Release: release}); stores.IsSound() != (release == catalog.Release060) {
			t.Errorf("under release %d the stores are %v", release, stores.Stores())
		}
	}
}
