package catalog_test

import (
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func TestAnUpgradeReplacesOnlyAnAllowanceThatNobodyChose(t *testing.T) {
	unlocked, tenth := catalog.Allowance{}, catalog.Allowance{Limited: true, PartsPerMillion: 100_000}
	for name, test := range map[string]struct {
		release        catalog.Release
		attached, want catalog.Allowance
		setAgain       bool
	}{
		"the old default":          {catalog.Release040, unlocked, catalog.NoAllowance, false},
		"the same, set by name":    {catalog.Release040, unlocked, unlocked, true},
		"a fraction":               {catalog.Release040, tenth, tenth, false},
		"unlocked, in new release": {catalog.Release050, unlocked, unlocked, false},
	} {
		c := catalogtest.FoundedBy(t, test.release, 1, 1, 1).Catalog(1)
		must(t, c.AttachVault(t.Context(), "admin", catalog.Attachment("file:///vault", "id", test.attached)))
		if test.setAgain {
			_, err := c.SetAllowance(t.Context(), "admin", test.attached)
			must(t, err)
		}
		must(t, c.DropOldDefault(t.Context(), c.View()))
		if got := c.View().Vault.Allowance; got != test.attached {
			t.Errorf("%s: it is %s before every node is upgraded", name, got)
		}
		must(t, c.RaiseRelease(t.Context(), catalog.ClusterActor, c.View(), catalog.Release050))
		must(t, c.DropOldDefault(t.Context(), c.View()))
		if got := c.View().Vault.Allowance; got != test.want {
			t.Errorf("%s: it is %s after the upgrade, want %s", name, got, test.want)
		}
	}
}
