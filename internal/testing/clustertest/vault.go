package clustertest

import (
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
	shape.Vault, err = vault.NewConfig(options.Vault)
	Must(t, err)
	shape.Vault.Keys = vault.Keys{AccessKeyID: vaulttest.AccessKeyID, SecretAccessKey: vaulttest.SecretAccessKey}
	shape.Allowance, err = catalog.ParseAllowance(options.Allowance)
	Must(t, err)
}
