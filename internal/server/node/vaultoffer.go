package node

import (
	"os"
	"path/filepath"
	"strings"

	"ration/internal/vault"
)

// VaultOfferFile, beside the VaultFile and in its form, has the keys of stores that are about to be given to the vault.
// So a change that is refused leaves the VaultFile as it was.
const VaultOfferFile = "vault-offer.yaml"

// OfferVaultKeys writes the VaultOfferFile, or removes it if the Config is empty.
func OfferVaultKeys(dir string, offer vault.Config) error {
	if offer == (vault.Config{}) {
		return os.RemoveAll(filepath.Join(dir, VaultOfferFile))
	}
	return writeVaultFile(dir, VaultOfferFile, offer)
}

// withOfferedKeys gives each store of a Config the keys that the VaultOfferFile has for it.
func withOfferedKeys(dir string, config vault.Config) vault.Config {
	offer, _ := readVaultFile(dir, VaultOfferFile) // without its keys, the store says what is wrong
	bucketOf := func(place vault.Place) string {
		bucket, _, _ := strings.Cut(place.URL, "&") // a node may have added a region
		return bucket
	}
	slots := config.Slots()
	for store, offered := range offer.Slots() {
		if offered.Keys != (vault.Keys{}) && offered.URL != "" && bucketOf(offered) == bucketOf(slots[store]) {
			slots[store].Keys = offered.Keys
		}
	}
	return config.With(slots)
}
