package client

import (
	"context"
	"net/http"
	"time"

	"ration/internal/apitypes"
)

// probingTimeout allows for one node to probe a busy store, and then all others.
const probingTimeout = 90 * time.Second

// Vault describes the store outside the cluster from which it can be restored.
type Vault = apitypes.Vault

// AttachVault gives the cluster its vault, for good. The allowance is "none" (the default), "unlocked", or the
// fraction of a day's cap that may be spent while the vault is out of reach, such as "0.05".
func (c *Client) AttachVault(ctx context.Context, url, allowance string) (Vault, error) {
	body := apitypes.NewVault{URL: url, VaultAllowance: apitypes.VaultAllowance{Allowance: allowance}}
	return order[Vault](ctx, c, request{method: http.MethodPut, path: "/v1/vault", body: body, timeout: probingTimeout})
}

// AttachVaultOfThree is AttachVault for three stores, of which any two suffice.
func (c *Client) AttachVaultOfThree(ctx context.Context, urls []string, allowance string) (Vault, error) {
	body := apitypes.NewVault{Stores: urls, VaultAllowance: apitypes.VaultAllowance{Allowance: allowance}}
	return order[Vault](ctx, c, request{method: http.MethodPut, path: "/v1/vault", body: body, timeout: probingTimeout})
}

// SetVaultStores names all three of the vault's stores. That grows a vault of one, replaces one of three, or
// refills one that is empty. Status shows when the copying is done.
func (c *Client) SetVaultStores(ctx context.Context, urls []string) (Vault, error) {
	return order[Vault](ctx, c, request{method: http.MethodPut, path: "/v1/vault/stores", body: apitypes.VaultStores{Stores: urls}, timeout: probingTimeout})
}

// DeclineVault records that the cluster is meant to run without a vault. One can still be attached later.
func (c *Client) DeclineVault(ctx context.Context) error {
	_, err := order[struct{}](ctx, c, request{method: http.MethodPost, path: "/v1/vault/decline"})
	return err
}

// SetAllowance replaces the allowance that AttachVault gave.
func (c *Client) SetAllowance(ctx context.Context, allowance string) (Vault, error) {
	return order[Vault](ctx, c, request{method: http.MethodPatch, path: "/v1/vault", body: apitypes.VaultAllowance{Allowance: allowance}})
}

// RebuildVault starts to fill a vault that has lost its files for good. Status shows when that is done.
// It refuses a new folder on a node's own disk, which may be a mount point whose storage is only away.
func (c *Client) RebuildVault(ctx context.Context) (Vault, error) {
	return order[Vault](ctx, c, request{method: http.MethodPost, path: "/v1/vault/rebuilds", timeout: probingTimeout})
}

// RebuildVaultOnOwnDisk is RebuildVault for a vault whose folder always was on such a disk.
func (c *Client) RebuildVaultOnOwnDisk(ctx context.Context) (Vault, error) {
	return order[Vault](ctx, c, request{method: http.MethodPost, path: "/v1/vault/rebuilds", body: apitypes.Rebuild{OnOwnDisk: true}, timeout: probingTimeout})
}
