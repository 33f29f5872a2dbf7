package catalog

import (
	"context"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/trim"
)

// CodeOvertaken refuses a commit whose trial is out of date. Unlike any other refusal it is not final: the node tries the load again.
const CodeOvertaken = "trial_overtaken"

// A Trial is what a node found when it had the holders of the rows try a load.
type Trial struct {
	// Version is the catalog's when the trial began, and History the dataset's. The load
	// is committed only if it directly follows the loads that it was tried on.
	Version, History uint64
	// Counted is the catalog's version when the load's copies were counted.
	// A node that was removed since may have had them.
	Counted uint64
	Source  string       // the name of Load.Source
	Tallies []trim.Tally // one for each day
	IDForm  []byte       // if not empty, it replaces the form of the IDs whose Owner is IDsOf
	IDsOf   string
	MaxLoss trim.Bound // if not 0, it replaces the dataset's bound
	Listing *Listing   // only for an erasure, once every node has release 0.6.0
	// HeldCopies are only for an erasure or a retirement, once every node has release 0.7.0. Other held loads lose their rows.
	HeldCopies []HeldCopy
}

// CommitDelivery changes all of a load's days at once, and returns the load's version. If the load was decided
// before, through any node, it returns that outcome. Other nodes learn of the load within a second, or by Announce.
func (c *Catalog) CommitDelivery(ctx context.Context, actor, dataset string, load Load, trial Trial) (version uint64, err error) {
	return c.submitCostly(ctx, signed(ctx, actor, deliveryEntry(dataset, load, trial)))
}

func deliveryEntry(dataset string, load Load, trial Trial) *catalogpb.Entry {
	delivery := encodeDelivery(load.Delivery)
	delivery.SourceName = trial.Source
	return loadEntry(dataset, load, &catalogpb.CommitLoad{
		Delivery: delivery, Appends: !load.Kind.Folds(), Resumes: load.Resumes, Begun: trial.Version, History: trial.History,
		Counted: trial.Counted, IdForm: trial.IDForm, IdsOf: trial.IDsOf, Tallies: encodeTallies(trial.Tallies), MaxLoss: uint32(trial.MaxLoss),
		Listing: encodeListing(trial.Listing), HeldCopies: encodeHeldCopies(trial.HeldCopies),
	})
}

// Announce returns once every reachable node has a version that this node has.
func (c *follower) Announce(ctx context.Context, version uint64) {
	c.announce(ctx, version, c.everyone())
}

// checkTrial refuses a delivery if anything that its trial rested on has changed.
func (v *View) checkTrial(d *Dataset, change *catalogpb.CommitLoad) error {
	if d.OnSegments() && d.KeepsBlocks() || change.Begun >= v.Version || d.LoadedSince(change.Begun) || d.History(change.Begun) != change.History ||
		d.SourceNumber(change.Delivery.SourceName) != change.Delivery.Source || !v.StillHasCopiesOf(change.Counted) ||
		max(d.Created, d.Revision, d.Senders.lastAssigned, d.Held.lastVersion()) > change.Begun || d.OnSegments() && d.Storage.gaveUp > change.Begun {
		return refuse(CodeOvertaken, "the catalog has changed since this load was tried")
	}
	return nil
}

// StillHasCopiesOf reports whether copies that were counted at a version are still enough. They
// may not be once a node has been removed, or a vault attached.
func (v *View) StillHasCopiesOf(counted uint64) bool {
	return v.lastRemoval <= counted && (v.Vault == nil || v.Vault.Attached <= counted)
}

// A resumption says that a load was committed in place of a refused one. They are rare, and are kept for good.
type resumption struct{ refusedID, version uint64 }

// ResumedAt returns the version of the load that took the place of a refused one, or 0.
func (d *Dataset) ResumedAt(refusedID uint64) uint64 {
	if index := slices.IndexFunc(d.resumptions, func(r resumption) bool { return r.refusedID == refusedID }); index >= 0 {
		return d.resumptions[index].version
	}
	return 0
}
