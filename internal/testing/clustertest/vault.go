package clustertest

import (
	"strings"
	"testing"

	"ration/internal/catalog"
	"ration/internal/deploy"
	"ration/internal/vault"
	"ration/internal/vault/vaulttest"
)

func addVault(t testing.TB, options Options, shape *deploy.Shape) {
	if options.Vault == "" {
		return
	}
	var err error
	shape.Vault, err = vault.NewConfig(strings.Fields(options.Vault)...)
	Must(t, err)
	slots := shape.Vault.Slots()
	for store := range shape.Vault.Places() {
		slots[store].Keys = vault.Keys{AccessKeyID: vaulttest.AccessKeyID, SecretAccessKey: vaulttest.SecretAccessKey}
	}
	shape.Vault = shape.Vault.With(slots)
	shape.Allowance, err = catalog.ParseAllowance(options.Allowance)
	Must(t, err)
}
