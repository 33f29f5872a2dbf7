package catalog

import (
	"context"

	"ration/internal/catalog/catalogpb"
)

func storesEntry(urls []string) *catalogpb.Entry {
	return &catalogpb.Entry{Change: &catalogpb.Entry_SetVaultStores{SetVaultStores: &catalogpb.SetVaultStores{Urls: urls}}}
}

// CheckThreeStores returns the reason why a vault cannot have three stores yet, or nil.
func CheckThreeStores(view *View) error {
	if view.Vault != nil && len(view.Vault.URLs) == 1 && !view.Allows(Release070) {
		return errUpgrading // an older node goes on confirming writes to the first store alone
	}
	return view.checkProposable(storesEntry(nil))
}

// CheckStores returns the reason why these cannot be the vault's three stores, in this order, or nil.
func (v *Vault) CheckStores(urls []string) error {
	if v == nil {
		return ErrNoVault
	}
	if len(urls) != len(v.Replaced) {
		return refuse(CodeInvalid, "give the URLs of all three stores")
	}
	var kept int
	for store, url := range v.URLs {
		if urls[store] == url {
			kept++
		}
	}
	if kept < min(len(v.URLs), len(urls)-1) {
		return refuse(CodeInvalid, "a vault of one store must keep it, and a vault of three must keep two: it has %q", v.URLs)
	}
	return nil
}

// SetVaultStores records three stores that the caller has probed and labelled.
func SetVaultStores(ctx context.Context, c *Catalog, actor string, urls []string) error {
	entry := storesEntry(urls)
	return c.order(Setting(ctx, subjectOf(entry)), actor, entry)
}

func (v *draft) setVaultStores(urls []string) error {
	if err := v.Vault.CheckStores(urls); err != nil {
		return err
	}
	v.alterVault(func(vault *Vault) {
		for store, url := range urls {
			if store >= len(vault.URLs) || url != vault.URLs[store] {
				vault.Replaced[store] = v.Version
			}
		}
		vault.URLs = urls
	})
	return nil
}
