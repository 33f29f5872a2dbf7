package node

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
)

// vaultReport is what one node says of the vault.
type vaultReport struct {
	Fault  string // why the node cannot reach it
	Outage time.Duration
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
	// HolderKey is the public key to which the vault's key is sealed for the node.
	HolderKey ed25519.PublicKey

	// Of the groups that the node leads:
	LagEntries    uint64
	Lag           time.Duration
	AnswersBehind int
}

func (n *node) reportVault() (r vaultReport) {
	for _, group := range n.host.Shipping() {
		r.LagEntries, r.Lag = r.LagEntries+group.LagEntries, max(r.Lag, group.Waiting)
		if group.LacksFiles || group.CatchingUp && !group.Outage && !group.Fenced {
			r.Lacks = append(r.Lacks, "part of the log of "+catalog.GroupName(replica.GroupID(group.Group)))
		}
		if group.Outage && !group.Fenced {
			r.Fault, r.Outage = cmp.Or(group.Fault, "it does not answer"), max(r.Outage, group.Waiting)
		}
	}
	if outage := cmp.Or(n.vault.outage.Load(), n.vault.unwritable.Load()); outage != nil {
		r.Fault, r.Outage = outage.cause.Error(), time.Since(outage.since)
	}
	leads := n.host.Leader(catalog.Group) == n.transport.Self()
	for what, isLacking := range map[string]bool{
		"the rows and answers from before it was rebuilt": n.vault.isUnfilled(),
		"its newest keys": r.Fault == "" && n.vault.attached() != nil && n.catalog.View().VaultKeysSet > n.vault.keysStored.Load(),
		"some rows":       leads && n.vault.lacksRows.Load(),
		"some answers":    leads && n.vault.lacksAnswers.Load(),
	} {
		if isLacking {
			r.Lacks = append(r.Lacks, what)
		}
	}
	if leads {
		r.Overdue = n.vault.scrubs.overdue()
	}
	r.HolderKey, r.KeepsVersions = n.vault.keyring.Public(), n.vault.keepsVersions()
	r.Unknown, r.AnswersBehind = n.CheckVaultKnown() != nil, n.ledger.Backlog().Unvaulted
	return r
}

// restoreAdvice ends the sentence about a frozen group. A node sets a disk aside if it sees that it is a backup.
func restoreAdvice(view *catalog.View, reports []report) string {
	if view.Vault == nil && !slices.ContainsFunc(reports, func(r report) bool { return r.Vault.Unknown }) {
		return ""
	}
	return `, or they are older than the vault: see "ration restore"`
}

// summarizeVault joins the reports, and adds their problems. It returns nil if there is no vault.
func summarizeVault(view *catalog.View, reports []report, found *problems) *apitypes.VaultStatus {
	for i, r := range reports {
		if r.Vault.Unknown {
			found.add(nothing, "node %d runs no jobs, because its %s names a vault that its data knows nothing of: see docs/vault.md. "+
				"After a rollback, load nothing, and restore from that vault: see docs/recovery.md", i+1, VaultFile)
		}
	}
	if view.AwaitsChoiceOfVault() {
		found.add(nothing, `the cluster has no vault, so a restored backup can spend a cap twice, and the loss of most disks is final: `+
			`an operator must run "ration vault attach", or accept the limits in docs/no-vault.md with "ration vault decline"`)
	}
	if view.Vault == nil {
		return nil
	}
	status := &apitypes.VaultStatus{OutOfReach: []uint32{}, Backfilling: view.Vault.Backfilling}
	status.URL, status.Allowance = view.Vault.URL, view.Vault.Allowance.String()
	var fault string
	var lacks []string
	for i, r := range reports {
		lacks = append(lacks, r.Vault.Lacks...)
		status.LagEntries += r.Vault.LagEntries
		status.AnswersBehind += r.Vault.AnswersBehind
		status.LagSeconds = max(status.LagSeconds, r.Vault.Lag.Round(time.Millisecond).Seconds())
		if r.Vault.RefusesMerge {
			found.add(nothing, "the vault does not take the files of a merge, so replaced and erased rows stay: make room there, or see the log of node %d", i+1)
		}
		for _, what := range r.Vault.Overdue {
			found.add(nothing, "the check of the vault's %s is overdue, as it has not ended for a week, so damage there may have gone unseen: "+
				"see the log of node %d, which reads them as fast as it can", what, i+1)
		}
		if r.Vault.Fault != "" {
			status.OutOfReach, fault = append(status.OutOfReach, uint32(i+1)), r.Vault.Fault
			status.OutageSeconds = max(status.OutageSeconds, r.Vault.Outage.Round(time.Second).Seconds())
		}
	}
	if fault != "" {
		found.add(nothing, "nodes %v have not reached the vault for up to %v s: %s", status.OutOfReach, status.OutageSeconds, fault)
	}
	if slices.ContainsFunc(reports, func(r report) bool { return r.Vault.KeepsVersions }) {
		found.add(nothing, "the vault's bucket has versioning, so erased rows stay in it: suspend that, and delete its noncurrent versions")
	}
	for _, what := range slices.Compact(slices.Sorted(slices.Values(lacks))) {
		found.add(nothing, "the vault lacks %s, which the nodes have yet to copy again", what)
	}
	*found = append(*found, checkVaultKeys(view, reports)...)
	if status.AnswersBehind > 0 {
		found.add(nothing, "the vault has yet to get %d answers", status.AnswersBehind)
	}
	if status.Backfilling {
		found.add(nothing, "rows and answers from before the vault was attached are still being copied to it")
	}
	return status
}

func (n *node) measureVault(gauge func(name, help string, value float64, labels prometheus.Labels)) {
	attached, r := n.vault.attached(), n.reportVault()
	gauge("vault_attached", "Whether the cluster has a vault.", oneIf(attached != nil), nil)
	gauge("vault_undecided", "Whether an operator has yet to attach a vault or decline one.", oneIf(n.catalog.View().AwaitsChoiceOfVault()), nil)
	gauge("vault_backfilling", "Whether the vault lacks files from before it was attached, or that it has lost.", oneIf(attached != nil && attached.Backfilling || r.Lacks != nil), nil)
	gauge("vault_scrub_overdue", "Whether this node leads the catalog, and some of the vault's files have not been read for a week.", oneIf(r.Overdue != nil), nil)
	gauge("vault_keeps_versions", "Whether the vault's bucket had versioning at this node's last write.", oneIf(r.KeepsVersions), nil)
	gauge("vault_outage_seconds", "For how long this node has not reached the vault.", r.Outage.Seconds(), nil)
	gauge("vault_lag_entries", "Log entries that the vault has yet to get, of the groups that this node leads.", float64(r.LagEntries), nil)
	gauge("vault_lag_seconds", "The longest time for which one of those groups has waited for the vault.", r.Lag.Seconds(), nil)
	gauge("vault_answers_behind", "Answers of those groups that the vault did not take at once, and has yet to get.", float64(r.AnswersBehind), nil)
}
