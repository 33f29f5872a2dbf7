package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// heldLink calls held while a file is on its way to the vault.
type heldLink struct {
	vault.Store
	held func()
}

func (heldLink) Outage() error { return nil }

func (heldLink) MayStillWrite(time.Time) bool { return false }

func (heldLink) ConfirmDeleted(context.Context, string) error { return nil }

func (l heldLink) Put(ctx context.Context, name string, data []byte) error {
	l.held()
	return l.Store.Put(ctx, name, data)
}

func oldMachine(store vault.Store, held func()) *fencedLink {
	return &fencedLink{Link: heldLink{store, held}, view: func() *catalog.View { return new(catalog.View) }}
}

func restoreElsewhere(t *testing.T, store vault.Store) {
	if err := shipping.AskForRecord(restore.Files(t.Context(), store), shipping.Group(catalog.Group), 1, 1); err != nil {
		t.Fatal(err)
	}
	time.Sleep(vault.LeaseTime)
}

func TestMachinesThatOutliveARestoreChangeNoRowsInTheVault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := vault.NewMemory()
		old := oldMachine(store, func() {})
		if err := old.Put(t.Context(), "segments/kept", nil); err != nil {
			t.Fatal(err)
		}
		restoreElsewhere(t, store)
		for _, err := range []error{old.Put(t.Context(), "segments/erased", nil), old.Delete(t.Context(), "segments/kept")} {
			if !errors.Is(err, errReplacedByRestore) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAWriteToAFolderThatIsPausedOnItsWayLeavesNothingAfterARestore(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	store, err := vault.Open(vault.Config{URL: "file://" + t.TempDir()}, vault.NewKeyring(key, key))
	if err == nil {
		_, err = store.Claim(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := oldMachine(store, func() { restoreElsewhere(t, store) }).Put(t.Context(), "segments/erased", nil); !errors.Is(err, errReplacedByRestore) {
		t.Errorf("the write gave %v", err)
	}
	for _, prefix := range []string{"segments/", vault.Drafts} {
		for name, err := range store.List(t.Context(), prefix) {
			t.Errorf("the vault has %s, %v", name, err)
		}
	}
}
