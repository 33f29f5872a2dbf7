package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/server/health"
	"ration/internal/store/segmentstore"
	"ration/internal/vault"
)

func (n *node) reportVault() (r health.VaultReport) {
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
	leads := n.survey.LeadsCatalog()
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
		if fault := cmp.Or(n.vault.listingFault.Load(), n.vault.deletionFault.Load()); fault != nil && r.Fault == "" {
			r.ListingFault = segmentstore.WithoutNames(*fault).Error()
		}
	}
	if opened := n.vault.current(); opened.err == nil {
		r.Stores = opened.vault.Stores()
	}
	if fault := n.vault.catchUpFault.Load(); fault != nil {
		r.CatchUpFault = segmentstore.WithoutNames(*fault).Error()
	}
	r.Delay = time.Duration(n.vault.delay.Load())
	r.HolderKey, r.KeepsVersions = n.vault.keyring.Public(), n.vault.keepsVersions()
	r.Unknown, r.AnswersBehind = n.CheckVaultKnown() != nil, n.ledger.Backlog().Unvaulted
	return r
}

func (n *node) measureVault(gauge func(name, help string, value float64, labels prometheus.Labels)) {
	attached, r := n.vault.attached(), n.reportVault()
	gauge("vault_attached", "Whether the cluster has a vault.", oneIf(attached != nil), nil)
	gauge("vault_undecided", "Whether an operator has yet to attach a vault or decline one.", oneIf(n.catalog.View().AwaitsChoiceOfVault()), nil)
	gauge("vault_backfilling", "Whether the vault lacks files from before it was attached, or that it has lost.", oneIf(attached != nil && attached.Backfilling || r.Lacks != nil), nil)
	gauge("vault_scrub_overdue", "Whether this node leads the catalog, and some of the vault's files have not been read for a week.", oneIf(r.Overdue != nil), nil)
	gauge("vault_keeps_versions", "Whether the vault's bucket had versioning at this node's last write.", oneIf(r.KeepsVersions), nil)
	unsound := slices.DeleteFunc(r.Stores, func(state vault.StoreState) bool { return state.Condition == vault.Sound })
	gauge("vault_unsound_stores", "How many of a vault's three stores this node finds down, lost or behind.", float64(len(unsound)), nil)
	gauge("vault_outage_seconds", "For how long this node has not reached the vault.", r.Outage.Seconds(), nil)
	gauge("vault_lag_entries", "Log entries that the vault has yet to get, of the groups that this node leads.", float64(r.LagEntries), nil)
	gauge("vault_lag_seconds", "The longest time for which one of those groups has waited for the vault.", r.Lag.Seconds(), nil)
	gauge("vault_answers_behind", "Answers of those groups that the vault did not take at once, and has yet to get.", float64(r.AnswersBehind), nil)
}
