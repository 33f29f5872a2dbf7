package node

import (
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// vaultReport is what one node says of the vault.
type vaultReport struct {
	Fault  string // why the node cannot reach it
	Outage time.Duration
	// Unknown is true if the node's configuration names a vault, and its catalog does not.
	Unknown bool
}

func (n *node) reportVault() (r vaultReport) {
	if outage := n.vault.outage.Load(); outage != nil {
		r.Fault, r.Outage = outage.cause.Error(), time.Since(outage.since)
	}
	r.Unknown = n.CheckVaultKnown() != nil
	return r
}

// summarizeVault joins the reports, and adds their problems. It returns nil if there is no vault.
func summarizeVault(view *catalog.View, reports []report, found *problems) *apitypes.VaultStatus {
	for i, r := range reports {
		if r.Vault.Unknown {
			found.add(nothing, "node %d runs no jobs, because its %s names a vault that its data knows nothing of: see docs/vault.md", i+1, VaultFile)
		}
	}
	if view.Vault == nil {
		return nil
	}
	status := &apitypes.VaultStatus{OutOfReach: []uint32{}}
	status.URL, status.Allowance = view.Vault.URL, view.Vault.Allowance.String()
	var fault string
	for i, r := range reports {
		if r.Vault.Fault != "" {
			status.OutOfReach, fault = append(status.OutOfReach, uint32(i+1)), r.Vault.Fault
			status.OutageSeconds = max(status.OutageSeconds, r.Vault.Outage.Round(time.Second).Seconds())
		}
	}
	if fault != "" {
		found.add(nothing, "nodes %v have not reached the vault for up to %v s: %s", status.OutOfReach, status.OutageSeconds, fault)
	}
	return status
}
