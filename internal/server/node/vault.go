package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.yaml.in/yaml/v3"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/pki"
	"ration/internal/durable"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// VaultFile, in a node's configuration folder, holds a vault.Config. It is there, and not only in
// the catalog, because a restore starts from empty disks. It is secret if it has a bucket's keys.
const VaultFile = "vault.yaml"

const (
	// A check gets three times as long as the slow ones before it, within these bounds. Otherwise the nodes
	// take turns to find an uneven vault out of reach, and keep handing their groups to each other.
	vaultCheckTimeout, longestVaultCheck = 4 * time.Second, 15 * time.Second
	// A node checks the vault every second, or less often in a cluster of over 20 nodes.
	vaultCheckSpacing = 50 * time.Millisecond
)

// ReadVaultConfig reads a configuration folder's VaultFile, which need not exist.
func ReadVaultConfig(dir string) (vault.Config, error) { return readVaultFile(dir, VaultFile) }

func readVaultFile(dir, name string) (config vault.Config, err error) {
	path := filepath.Join(dir, name)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return config, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&config); err != nil && err != io.EOF { // its text might quote a key
		return vault.Config{}, fmt.Errorf("%s must be YAML with only url, access_key_id, secret_access_key and session_token, and those again under second and third", path)
	}
	return config, nil
}

// UpdateVaultConfig sets the URLs and the keys in a VaultFile, each only if changes has it.
func UpdateVaultConfig(dir string, changes vault.Config) error {
	old, err := ReadVaultConfig(dir)
	config := changes.Over(old)
	if err != nil || config == old {
		return err
	}
	return writeVaultFile(dir, VaultFile, config)
}

func writeVaultFile(dir, name string, config vault.Config) error {
	text, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(dir, name), text), durable.SyncFolder(vfs.Default, dir))
}

// OpenVault opens the vault that a node's configuration folder names, or returns vault.ErrNone.
func OpenVault(dir string) (*vault.Vault, error) {
	identity, err := readIdentity(dir)
	if err != nil {
		return nil, err
	}
	link, err := newVaultLink(dir, identity)
	if err != nil {
		return nil, err
	}
	opened := link.current()
	if opened.err == vault.ErrNone {
		return nil, fmt.Errorf(`%w, or %s does not name it. If one was attached after "ration init", copy that file here from this node's folder under config/ in the cluster's folder, `+
			`or put the vault's URL in it as "url: URL"`, opened.err, filepath.Join(dir, VaultFile))
	}
	return opened.vault, opened.err
}

// vaultLink is a node's one vault.Store. Its calls fail with vault.ErrNone until the VaultFile or
// the catalog names a vault. The file's URL comes first, as a mount or an endpoint may have moved.
type vaultLink struct {
	vault.Store
	dir     string
	catalog atomic.Pointer[catalog.Catalog] // nil until it is open

	keyring   *vault.Keyring
	authority vault.Holder
	// These are the View.VaultKeysSet that the keyring has, and the one that the vault was last seen to have.
	followed, keysStored atomic.Uint64

	reopening    sync.Mutex
	opened       atomic.Pointer[openedVault]
	outage       atomic.Pointer[vaultOutage] // nil if the last check passed
	delay        atomic.Int64                // the time.Duration of the last check that passed
	reached      atomic.Bool                 // by the last check, or there was no vault to reach
	lastCheck    time.Duration               // how long the last that passed took; only watchVault uses it
	slowCheck    shipping.SlowCall           // likewise
	tryingAnyway atomic.Int32                // counts the intents that are being sent in spite of an outage
	// unwritable is set while the vault can be read, and refuses this node's writes.
	unwritable atomic.Pointer[vaultOutage]
	route      atomic.Pointer[vaultRoute]
	// These are set from when this node, as the catalog's leader, finds a file missing or damaged, until it is put back.
	lacksRows, lacksAnswers atomic.Bool
	// listingFault is set while the listing of rows has failed for longer than its interval.
	listingFault atomic.Pointer[error]
	// deletionFault is set while the last two tidyings of rows have failed to delete.
	deletionFault atomic.Pointer[error]
	hasStrayRows  atomic.Bool           // until the next tidying begins
	comparison    owedComparison        // of three stores, until it is safe
	catchUpFault  atomic.Pointer[error] // of this node's last try, as the catalog's leader
	scrubs        scrubs
}

type openedVault struct {
	config vault.Config
	vault  *vault.Vault
	err    error
}

type vaultOutage struct {
	since time.Time
	cause error
}

// newVaultLink reads the VaultFile, and nothing of the vault.
func newVaultLink(dir string, identity Identity) (*vaultLink, error) {
	own, ownErr := pki.PrivateKey(identity.Credentials.KeyPEM)
	authority, err := pki.PublicKey(identity.Credentials.AuthorityPEM)
	if err := errors.Join(ownErr, err); err != nil {
		return nil, fmt.Errorf("%s: %w", IdentityFile, err)
	}
	l := &vaultLink{dir: dir, keyring: vault.NewKeyring(identity.ReceiptKey, own), authority: vault.Holder{Key: authority}}
	l.Store = vault.Finder(func(context.Context) (vault.Store, error) {
		l.followKeys()
		opened := l.current()
		return opened.vault, opened.err
	})
	l.shipThrough(0)
	l.reached.Store(l.reopen().err == vault.ErrNone)
	return l, nil
}

// Named reports whether the configuration or the catalog names a vault.
func (l *vaultLink) Named() bool { return l.current().err != vault.ErrNone }

// Outage implements vault.Link.
func (l *vaultLink) Outage() error {
	if outage := l.outage.Load(); outage != nil {
		return outage.cause
	}
	return nil
}

// ConfirmDeleted implements vault.Link.
func (l *vaultLink) ConfirmDeleted(ctx context.Context, prefix string) error {
	opened := l.current()
	if opened.err != nil {
		return opened.err
	}
	return opened.vault.ConfirmDeleted(ctx, prefix)
}

func (l *vaultLink) keepsVersions() bool {
	opened := l.current()
	return opened.err == nil && opened.vault.KeepsVersions()
}

// MayStillWrite implements vault.Link.
func (l *vaultLink) MayStillWrite(before time.Time) bool {
	opened := l.current()
	return opened.err == nil && opened.vault.MayStillWrite(before)
}

// Unreached is true in an outage, and also until the node has checked its vault for the first time.
func (l *vaultLink) Unreached() bool { return !l.reached.Load() }

func (l *vaultLink) cannotShip() bool { return l.Unreached() || l.unwritable.Load() != nil }

func (l *vaultLink) attached() *catalog.Vault {
	if c := l.catalog.Load(); c != nil {
		return c.View().Vault
	}
	return nil
}

func (l *vaultLink) current() *openedVault {
	if opened, attached := l.opened.Load(), l.attached(); attached == nil || opened.config.ID != "" && opened.config.AsOf >= slices.Max(attached.Replaced[:]) {
		return opened
	}
	return l.reopen()
}

// reopen takes up a change to the VaultFile, such as new keys, or to the catalog.
func (l *vaultLink) reopen() *openedVault {
	l.reopening.Lock()
	defer l.reopening.Unlock()
	l.followKeys()
	opened := new(openedVault)
	opened.config, opened.err = ReadVaultConfig(l.dir)
	if attached := l.attached(); attached != nil {
		opened.config = withOfferedKeys(l.dir, newsOf(attached, opened.config)).Over(opened.config)
		opened.config.ID = attached.ID
	}
	switch old := l.opened.Load(); {
	case opened.err != nil:
	case opened.config.URL == "":
		opened.err = vault.ErrNone
	case old != nil && old.err == nil && old.config == opened.config:
		return old
	default:
		opened.vault, opened.err = vault.Open(opened.config, l.keyring)
		if opened.err == nil && old != nil && old.err != vault.ErrNone && old.config.ID != "" { // what that one's writes miss, nobody will publish
			defer l.compare()
		}
	}
	l.opened.Store(opened)
	return opened
}

// newsOf returns the catalog's URL for each store that a VaultFile lacks, or that has been replaced since the file was written.
func newsOf(attached *catalog.Vault, file vault.Config) vault.Config {
	// Release 0.6.0 left AsOf out of the cluster's folder. But if two stores came at once, they replaced none.
	hasOnlyGrown := attached.Replaced[1] == attached.Replaced[2]
	var news vault.Slots
	for store, url := range attached.URLs {
		if file.Slots()[store].URL == "" || attached.Replaced[store] > file.AsOf && (store == 0 || !hasOnlyGrown) {
			news[store].URL = url
		}
	}
	return vault.Config{AsOf: slices.Max(attached.Replaced[:])}.With(news)
}

// watchVault keeps the VaultFile and the link up to date, and notes when the vault is out of reach.
func (n *node) watchVault(ctx context.Context) {
	var remembered atomic.Uint64 // one more than the version of the last change of a store
	n.catalog.Watch(func(view *catalog.View) {
		if view.Vault == nil {
			return
		}
		if changed := 1 + slices.Max(view.Vault.Replaced[:]); remembered.Swap(changed) == changed {
			return
		}
		config, err := ReadVaultConfig(n.vault.dir)
		if err == nil {
			err = UpdateVaultConfig(n.vault.dir, withOfferedKeys(n.vault.dir, newsOf(view.Vault, config)))
		}
		if err != nil {
			n.logger.Warn("cannot note the vault in the configuration, where a restore looks for it", "error", err)
		}
	})
	for {
		n.checkVault(ctx)
		n.checkVaultWrites(ctx)
		select {
		case <-time.After(max(time.Second, time.Duration(len(n.catalog.View().Nodes))*vaultCheckSpacing)):
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) checkVault(ctx context.Context) {
	began, opened := time.Now(), n.vault.reopen()
	err := opened.err
	if err == nil {
		checking, cancel := context.WithTimeout(ctx, min(max(vaultCheckTimeout, 3*n.vault.slowCheck.Took()), longestVaultCheck))
		defer cancel()
		if _, err = opened.vault.Check(checking); err == nil && opened.vault.KeepsVersions() {
			_ = opened.vault.Put(checking, vault.WriteProbe, nil) // only a write shows that versioning has been suspended
		}
	}
	if took := time.Since(began); err == nil {
		n.admission.Loans.SetVaultWait(min(took, n.vault.lastCheck)) // one slow call says nothing of the distance
		n.vault.lastCheck = took
		n.vault.slowCheck.Note(took)
	}
	n.vault.reached.Store(err == nil || err == vault.ErrNone)
	switch outage := n.vault.outage.Load(); {
	case ctx.Err() != nil:
	case n.vault.reached.Load():
		n.vault.delay.Store(int64(time.Since(began)))
		if n.vault.outage.Swap(nil) != nil {
			n.logger.Info("the vault is in reach again")
		}
	case outage == nil:
		n.logger.Warn("the vault is out of reach", "error", err)
		n.vault.outage.Store(&vaultOutage{began, err})
	default:
		n.vault.outage.Store(&vaultOutage{outage.since, err})
	}
}

// keepVaultReady saves a job that comes after a quiet spell one round trip to the vault.
func (n *node) keepVaultReady(ctx context.Context) {
	shipsJobs := func(group shipping.Status) bool { return group.Leading && group.Group != shipping.Group(catalog.Group) }
	if !n.vault.Unreached() && slices.ContainsFunc(n.host.Shipping(), shipsJobs) {
		if opened := n.vault.current(); opened.err == nil {
			opened.vault.KeepReady(ctx)
		}
	}
}

// checkVaultWrites finds a vault that is read-only or full, which passes checkVault. It writes only from
// when one of this node's groups fails to ship, until a write succeeds.
func (n *node) checkVaultWrites(ctx context.Context) {
	failed := n.vault.unwritable.Load()
	inOutage := func(group shipping.Status) bool { return group.Outage && !group.Fenced }
	if n.vault.Unreached() || failed == nil && !slices.ContainsFunc(n.host.Shipping(), inOutage) {
		return
	}
	since := cmp.Or(failed, &vaultOutage{since: time.Now()}).since
	if err := restore.Files(ctx, n.vault).Put(vault.WriteProbe, nil); err != nil {
		n.vault.unwritable.Store(&vaultOutage{since, err})
	} else {
		n.vault.unwritable.Store(nil)
	}
}

var errVaultNotInCatalog = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
	"this node's data is from before its cluster had a vault, so it runs no jobs: if that lasts, an operator must restore from the vault")

// CheckVaultKnown fails if the configuration names a vault and the catalog does not. The node's
// data may then be an old backup, whose ledger would spend again without asking the vault.
func (n *node) CheckVaultKnown() error {
	if n.vault.Named() && n.vault.attached() == nil {
		return errVaultNotInCatalog
	}
	return nil
}
