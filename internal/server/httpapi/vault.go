package httpapi

import (
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (h *clusterRoutes) addVaultRoutes(s *Server) {
	handleChange(s, route{
		name: "attachVault", method: http.MethodPut, path: "/v1/vault", roles: catalog.Operator,
		summary: "Attach a vault, for good",
	}, func(c *call, vault apitypes.NewVault) (apitypes.Vault, error) {
		if vault.URL != "" && len(vault.Stores) > 0 {
			return apitypes.Vault{}, badRequest("bad_field", "give either url or stores")
		}
		allowance, err := catalog.ParseAllowance(vault.Allowance)
		if err == nil {
			err = h.cluster.AttachVault(c.context(), c.user.Name, apitypes.Vault{URL: vault.URL, Stores: vault.Stores}.URLs(), allowance)
		}
		return h.vaultInForce(c, err)
	})

	handleChange(s, route{
		name: "setVaultStores", method: http.MethodPut, path: "/v1/vault/stores", roles: catalog.Operator,
		summary: "Grow the vault to three stores, or replace or refill one of them",
	}, func(c *call, order apitypes.VaultStores) (apitypes.Vault, error) {
		return h.vaultInForce(c, h.cluster.SetVaultStores(c.context(), c.user.Name, order.Stores))
	})

	handleChange(s, route{
		name: "declineVault", method: http.MethodPost, path: "/v1/vault/decline", roles: catalog.Operator,
		summary: "Record that the cluster is meant to run without a vault",
	}, func(c *call, _ none) (struct{}, error) {
		return struct{}{}, catalog.DeclineVault(c.context(), h.catalog, c.user.Name)
	})

	handleChange(s, route{
		name: "rebuildVault", method: http.MethodPost, path: "/v1/vault/rebuilds", roles: catalog.Operator, bodyIsOptional: true,
		summary: "Fill a vault that has lost its files from the running cluster",
	}, func(c *call, order apitypes.Rebuild) (apitypes.Vault, error) {
		if view := h.catalog.View(); view.Vault != nil && view.Vault.BackfillStarted > view.Vault.Attached {
			if isRecorded, err := h.catalog.CheckMadeSince(c.context(), view, view.Vault.BackfillStarted, "the vault"); isRecorded {
				return h.vaultInForce(c, nil)
			} else if err != nil {
				return apitypes.Vault{}, err
			}
		}
		return h.vaultInForce(c, h.cluster.RebuildVault(c.context(), c.user.Name, order))
	})

	handleChange(s, route{
		name: "setAllowance", method: http.MethodPatch, path: "/v1/vault", roles: catalog.Steward,
		summary: "Set how much of a day's cap may be spent while the vault is out of reach",
	}, func(c *call, change apitypes.VaultAllowance) (apitypes.Vault, error) {
		if change.Allowance == "" {
			return apitypes.Vault{}, badRequest("bad_field", "give the allowance")
		}
		allowance, err := catalog.ParseAllowance(change.Allowance)
		if err == nil {
			_, err = h.catalog.SetAllowance(catalog.Setting(c.context(), "the vault's allowance"), c.user.Name, allowance)
		}
		return h.vaultInForce(c, err)
	})
}

// vaultInForce is the reply to a change, unless that has failed.
func (h *clusterRoutes) vaultInForce(c *call, failure error) (described apitypes.Vault, _ error) {
	vault := h.catalog.View().Vault
	if failure != nil || vault == nil {
		return described, failure
	}
	described = apitypes.DescribeVault(vault.URLs, vault.Allowance.String())
	described.AsOf = slices.Max(vault.Replaced[:])
	return described, h.cluster.AwaitVault(c.context())
}
