package blockstore

import (
	"context"
	"errors"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/vault"
)

var vaultDays = day.Range{First: -3, Last: 4}

func (c *cluster) attach() {
	c.must(c.Catalog(1).AttachVault(c.t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})))
}

func vaultIsDown(vault.Operation, string) (bool, error) { return false, errors.New("down") }

func (c *cluster) wantInVault(blocks int) {
	c.t.Helper()
	files, err := c.stores[1].listVault(c.t.Context(), vaultFolder)
	c.must(err)
	_, lost, err := CheckVault(c.t.Context(), c.vault, c.Catalog(1).View())
	if len(files) != blocks || lost != nil || err != nil {
		c.t.Fatalf("the vault has %d blocks, want %d; it lacks %v: %v", len(files), blocks, lost, err)
	}
}

func TestALoadIsConfirmedOnlyWithItsBlocksInTheVault(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.must(c.put(1, vaultDays))
	counted := c.Catalog(1).View().Version
	c.attach()
	if _, err := c.Catalog(1).CommitLoad(t.Context(), "admin", "visits", catalog.Load{ID: 9, Days: vaultDays}, catalog.LoadBase{Counted: counted}); err == nil {
		t.Fatal("a load that was confirmed before the vault was attached is committed after it")
	}
	c.vault.SetFault(vaultIsDown)
	_, confirming := c.stores[1].Confirm(t.Context(), c.dataset(), Draft{ID: 1, Days: vaultDays})
	for _, err := range []error{confirming, c.put(2, vaultDays)} {
		if refusal, ok := errors.AsType[*apitypes.Error](err); !ok || refusal.Code != apitypes.CodeVaultUnavailable {
			t.Fatalf("in an outage: %v", err)
		}
	}
	c.vault.SetFault(nil)
	c.commit(1, vaultDays)
	c.wantInVault(vaultDays.Len())
}

func TestBlocksComeBackFromTheVaultAndAreNotLostMeanwhile(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.load(1, vaultDays)
	pinned := c.dataset()
	c.load(2, vaultDays)
	c.attach()
	c.must(c.stores[1].FillVault(t.Context()))
	c.vault.SetFault(vaultIsDown)
	c.empty(1)
	s, view := c.stores[1], c.Catalog(1).View()
	for range 3 {
		s.search(view, allCurrentKeys(view))
	}
	if s.Lost(c.dataset(), vaultDays) || s.Reachable(c.dataset(), vaultDays) {
		t.Fatal("blocks that only a silent vault has count as lost, or as reachable")
	}
	c.vault.SetFault(nil)
	c.eventually("both loads can be scanned", func() bool { return c.scan(1, pinned, vaultDays) == nil && c.scan(1, c.dataset(), vaultDays) == nil })
}

func TestTheVaultLosesABlockOnlyForAShippedReason(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.attach()
	c.load(1, vaultDays)
	c.load(2, vaultDays)
	c.must(c.put(3, vaultDays))
	c.must(c.vault.Put(t.Context(), vaultFile{c.key(2, 0), vaultDays, "of other rows"}.name(), nil))
	s, pin := c.stores[1], uint64(0)
	cleaner := s.NewVaultCleaner(func(context.Context, *catalog.Dataset, day.Range) (uint64, error) { return pin, nil })
	if pinned, err := cleaner.Clean(t.Context()); !pinned || err != nil {
		t.Fatalf("pinned is %v: %v", pinned, err)
	}
	c.wantInVault(3 * vaultDays.Len())

	s.stopLoops()
	s.limits.lease, pin = 0, c.Catalog(1).View().Version
	c.StopShipping(true) // as in a cluster that a restore has fenced off
	if _, err := cleaner.Clean(t.Context()); err == nil {
		t.Error("a cluster that cannot ship has cleaned the vault")
	}
	c.wantInVault(3 * vaultDays.Len())

	c.StopShipping(false)
	_, err := cleaner.Clean(t.Context())
	c.must(err)
	c.wantInVault(vaultDays.Len())
	if _, err := c.Catalog(1).CommitLoad(t.Context(), "admin", "visits", catalog.Load{ID: 3, Days: vaultDays}, catalog.LoadBase{}); err == nil {
		t.Error("a load was committed after its blocks were deleted")
	}
}
