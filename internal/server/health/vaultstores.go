package health

import (
	"slices"

	"ration/internal/vault"
)

// Problems of one of a vault's three stores. Jobs run on the other two meanwhile.
var (
	vaultStoreDown     = Kind{"vault_store_down", Nothing, `mend the store, its keys or the network; if it is gone for good, replace it with "ration vault stores"`}
	vaultStoreEmpty    = Kind{"vault_store_empty", Nothing, `check its URL; if it is not refilled within a minute, run "ration vault stores"`}
	vaultStoreCatching = Kind{"vault_store_catching_up", Nothing, wait}
	vaultStoreStuck    = Kind{"vault_store_stuck", Nothing, `check that the store has room and takes writes, or replace it with "ration vault stores"`}
)

// fromBestToWorst orders the conditions of a store.
var fromBestToWorst = []vault.Condition{vault.Sound, vault.Behind, vault.Joins, vault.Lost, vault.Empty, vault.Down}

// checkStores returns the worst that some node says of each of three stores.
func checkStores(urls []string, reports []Report, found *Problems) (conditions []string) {
	for store, url := range urls {
		worst, nodes := vault.StoreState{Condition: vault.Sound}, []int(nil)
		for i, r := range reports {
			state := vault.StoreState{Condition: vault.Sound}
			if store < len(r.Vault.Stores) {
				state = r.Vault.Stores[store]
			}
			if slices.Index(fromBestToWorst, state.Condition) > slices.Index(fromBestToWorst, worst.Condition) {
				worst, nodes = state, nil
			}
			if state.Condition == worst.Condition {
				nodes = append(nodes, i+1)
			}
		}
		switch conditions = append(conditions, string(worst.Condition)); worst.Condition {
		case vault.Sound:
		case vault.Down:
			found.Add(vaultStoreDown, "nodes %v cannot use the vault's store %s: %s", nodes, url, worst.Fault)
		case vault.Empty:
			found.Add(vaultStoreEmpty, "nodes %v find the vault's store %s empty", nodes, url)
		case vault.Lost:
			found.Add(vaultStoreCatching, "the vault's store %s is new, or was emptied or rolled back, so it does not count until it has caught up from both others", url)
		case vault.Behind, vault.Joins:
			found.Add(vaultStoreCatching, "the vault's store %s has yet to get some files", url)
		}
	}
	for _, r := range reports {
		if r.Vault.CatchUpFault != "" {
			found.Add(vaultStoreStuck, "a store of the vault cannot catch up: %s", r.Vault.CatchUpFault)
		}
	}
	return conditions
}
