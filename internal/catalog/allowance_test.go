package catalog_test

import (
	"slices"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func TestAnAllowanceThatIsChosenDuringAnUpgradeStaysAndKeepsItsRecord(t *testing.T) {
	c, unlocked := catalogtest.FoundedBy(t, catalog.Release040, 1, 1, 1).Catalog(1), catalog.Allowance{}
	setAgain := func() {
		_, err := c.SetAllowance(t.Context(), "admin", unlocked)
		must(t, err)
	}
	must(t, c.AttachVault(t.Context(), "admin", catalog.Attachment("file:///vault", "id", unlocked)))
	if c.View().Vault.HasOldDefault {
		t.Error("the choice is taken for the old default")
	}
	setAgain()
	must(t, c.RaiseRelease(t.Context(), catalog.ClusterActor, c.View(), catalog.Release050))
	must(t, c.DropOldDefault(t.Context(), c.View()))
	setAgain()

	changes, err := catalog.AllChanges(c)
	must(t, err)
	var names []string
	for _, change := range changes {
		if change.Allowance != "" {
			names = append(names, change.Allowance)
		}
	}
	if want := []string{"default", "default", "unlocked"}; !slices.Equal(names, want) {
		t.Errorf("the records have %q, want %q", names, want)
	}
}
