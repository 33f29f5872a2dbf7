package health

import (
	"crypto/ed25519"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/vault"
)

// Problems of the vault.
var (
	vaultUnknown        = Kind{"vault_unknown", Nothing, ""}
	vaultUndecided      = Kind{"vault_undecided", Nothing, ""}
	vaultUnreachable    = Kind{"vault_unreachable", Nothing, `mend the store, its keys or the network; if it is gone for good, see "ration vault rebuild"`}
	vaultSlow           = Kind{"vault_slow", Nothing, "check the vault's store, and the network to it: every job waits for it"}
	vaultRefusesMerge   = Kind{"vault_full", Nothing, ""}
	vaultScrubOverdue   = Kind{"vault_scrub_overdue", Nothing, ""}
	vaultUnlisted       = Kind{"vault_unlisted", Nothing, "let the nodes list and delete the files of each store"}
	vaultKeepsVersions  = Kind{"vault_keeps_versions", Nothing, ""}
	vaultFilling        = Kind{"vault_filling", Nothing, wait}
	vaultKeyChanging    = Kind{"vault_key_changing", Nothing, wait}
	vaultAllowanceIsOld = Kind{"vault_allowance_changing", Nothing, wait}
)

// VaultReport is what one node says of the vault.
type VaultReport struct {
	Fault  string // why the node cannot reach it
	Outage time.Duration
	Delay  time.Duration // of its last check that passed
	// Unknown is true if the node's configuration names a vault, and its catalog does not.
	Unknown bool
	// Lacks names what the node has found missing or damaged there, and is being copied again.
	Lacks []string
	// RefusesMerge is segmentstore.Status.VaultRefusesMerge. A full vault may still take the small files of a log.
	RefusesMerge bool
	// KeepsVersions is true if the vault is a bucket whose versioning has been turned on.
	KeepsVersions bool
	// Overdue names the kinds of files whose scrub has not ended for a week. Only the catalog's leader knows.
	Overdue []string
	// ListingFault says why that leader keeps failing to compare the vault's rows with the catalog, or to delete those that are not needed.
	ListingFault string `json:",omitempty"`
	// Stores is nil for a vault of one. CatchUpFault says why the catalog's leader could not bring one of three up to date.
	Stores       []vault.StoreState
	CatchUpFault string
	// HolderKey is the public key to which the vault's key is sealed for the node.
	HolderKey ed25519.PublicKey

	// Of the groups that the node leads:
	LagEntries    uint64
	Lag           time.Duration
	AnswersBehind int
}

// hasVault reports whether the catalog or some node's configuration names one.
func hasVault(view *catalog.View, reports []Report) bool {
	return view.Vault != nil || slices.ContainsFunc(reports, func(r Report) bool { return r.Vault.Unknown })
}

// summarizeVault joins the reports, and adds their problems. It returns nil if there is no vault.
func summarizeVault(view *catalog.View, reports []Report, found *Problems) *apitypes.VaultStatus {
	for i, r := range reports {
		if r.Vault.Unknown {
			found.addOnNode(vaultUnknown, transport.NodeID(i+1), "runs no jobs, because its vault.yaml names a vault that its data knows nothing of").
				Advise("see docs/vault.md. After a rollback, load nothing, and restore from that vault: see docs/recovery.md")
		}
	}
	if view.AwaitsChoiceOfVault() {
		found.Add(vaultUndecided, "the cluster has no vault, so a restored backup can spend a cap twice, and the loss of most disks is final").
			Advise(`an operator must run "ration vault attach", or accept the limits in docs/no-vault.md with "ration vault decline"`)
	}
	if view.Vault == nil {
		return nil
	}
	status := &apitypes.VaultStatus{OutOfReach: []uint32{}, Backfilling: view.Vault.Backfilling}
	status.Vault = apitypes.DescribeVault(view.Vault.URLs, view.Vault.Allowance.String())
	status.StoreStates = checkStores(status.Stores, reports, found)
	var fault string
	var lacks []string
	for i, r := range reports {
		lacks = append(lacks, r.Vault.Lacks...)
		status.LagEntries += r.Vault.LagEntries
		status.AnswersBehind += r.Vault.AnswersBehind
		status.LagSeconds = max(status.LagSeconds, r.Vault.Lag.Round(time.Millisecond).Seconds())
		status.DelaySeconds = max(status.DelaySeconds, r.Vault.Delay.Round(time.Millisecond).Seconds())
		if r.Vault.RefusesMerge {
			found.Add(vaultRefusesMerge, "the vault does not take the files of a merge, so replaced and erased rows stay").Advise("make room there, or see the log of node %d", i+1)
		}
		if r.Vault.ListingFault != "" {
			found.Add(vaultUnlisted, "the vault's rows cannot be listed or cannot be deleted, so a loss there may go unseen, a restore may fail, or erased rows may stay: %s", r.Vault.ListingFault)
		}
		for _, what := range r.Vault.Overdue {
			found.Add(vaultScrubOverdue, "the check of the vault's %s is overdue, as it has not ended for a week, so damage there may have gone unseen", what).
				Advise("see the log of node %d, which reads them as fast as it can", i+1)
		}
		if r.Vault.Fault != "" {
			status.OutOfReach, fault = append(status.OutOfReach, uint32(i+1)), r.Vault.Fault
			status.OutageSeconds = max(status.OutageSeconds, r.Vault.Outage.Round(time.Second).Seconds())
		}
	}
	if fault != "" {
		found.Add(vaultUnreachable, "nodes %v have not reached the vault for up to %v s: %s", status.OutOfReach, status.OutageSeconds, fault)
	}
	if slices.ContainsFunc(reports, func(r Report) bool { return r.Vault.KeepsVersions }) {
		found.Add(vaultKeepsVersions, "the vault's bucket has versioning, so erased rows stay in it").Advise("suspend that, and delete its noncurrent versions")
	}
	for _, what := range slices.Compact(slices.Sorted(slices.Values(lacks))) {
		found.Add(vaultFilling, "the vault lacks %s, which the nodes have yet to copy again", what)
	}
	*found = append(*found, checkVaultKeys(view, reports)...)
	if status.AnswersBehind > 0 {
		found.Add(vaultFilling, "the vault has yet to get %d answers", status.AnswersBehind)
	}
	if status.Backfilling {
		found.Add(vaultFilling, "rows and answers from before the vault was attached are still being copied to it")
	}
	return status
}

// checkVaultKeys finds a key that is where it should not be, or is not where it should.
func checkVaultKeys(view *catalog.View, reports []Report) (found Problems) {
	if view.RemovedNodeHasVaultKey() {
		found.Add(vaultKeyChanging, "a removed node has the vault's key, which is yet to be replaced")
	}
	for i, said := range reports {
		if key := said.Vault.HolderKey; key != nil && !view.VaultKeys.Admits(key) {
			found.addOnNode(vaultKeyChanging, transport.NodeID(i+1), "has yet to get the vault's key")
		}
	}
	return found
}

// checkFenced names the groups that the vault has fenced.
func checkFenced(reports []Report) (found Problems) {
	for _, said := range reports {
		for _, status := range said.Shipping {
			if status.Fenced {
				found.Add(groupFenced, "%s decides nothing, because %s", catalog.GroupName(replica.GroupID(status.Group)), status.Fault).Advise(`see "ration restore"`)
			}
		}
	}
	return found
}
