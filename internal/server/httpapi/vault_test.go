package httpapi

import (
	"context"
	"net/http"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (idleCluster) AttachVault(context.Context, string, []string, catalog.Allowance) error {
	return nil
}

func (idleCluster) SetVaultStores(context.Context, string, []string) error { return nil }

func (idleCluster) RebuildVault(context.Context, string, apitypes.Rebuild) error { return nil }

func (idleCluster) AwaitVault(context.Context) error { return nil }

func (idleCluster) CheckVaultKnown() error { return nil }

func TestAStewardSetsTheAllowanceOfAnAttachedVault(t *testing.T) {
	f := newFixture(t)
	f.refuse("steward", "PATCH /v1/vault", `{"allowance": "none"}`, http.StatusConflict, catalog.CodeNoVault)
	if err := f.Catalog.AttachVault(t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"1.5", "-0.1", "NaN", "5%"} {
		f.refuse("steward", "PATCH /v1/vault", `{"allowance": "`+text+`"}`, http.StatusBadRequest, catalog.CodeInvalid)
	}
	for text, want := range map[string]catalog.Allowance{
		"0": {Limited: true}, "none": {Limited: true}, "0.05": {Limited: true, PartsPerMillion: 50_000}, "default": {Limited: true}, "unlocked": {},
	} {
		reply := f.ask("steward", f.ordered("PATCH /v1/vault", "next"), `{"allowance": "`+text+`"}`)
		if got := f.Catalog.View().Vault.Allowance; reply.Status != http.StatusOK || got != want {
			t.Errorf("%s gave %+v: %s", text, got, reply.Body)
		}
	}
}
