package node

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
