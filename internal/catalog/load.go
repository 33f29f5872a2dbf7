package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/trim"
)

// The catalog alone decides a load, once. Every proposal about a load has the same ID, be it to
// commit or to refuse, and the group keeps the first outcome. So a refusal stands for good, and no
// node refuses a load that another has committed.

// DigestBytes is the length of the hash of one day's block.
const DigestBytes = 16

// A LoadBase is what a load was made against. If that has changed, it is refused with CodeConflict.
type LoadBase struct {
	// Begun is the catalog's version when the load began, or 0 if it rests on nothing.
	Begun uint64
	// History is Dataset.History of that version.
	History uint64
	// Alone says that a load of any day changes the base, and not just one of the same days.
	Alone bool
	// IDForm, if not empty, replaces the dataset's.
	IDForm []byte
	// Counted, if not 0, is the catalog's version when the load's copies were counted.
	// A node that was removed since may have had them.
	Counted uint64
}

// Overtaken reports whether another load has changed the base of a load of some days.
// Once true, it is true of every later version.
func (d *Dataset) Overtaken(days day.Range, base LoadBase) bool {
	version, _ := d.Version(days)
	return base.Begun != 0 && (version > base.Begun || base.Alone && d.LoadedSince(base.Begun))
}

// CheckBase returns the refusal of a load whose base has changed, or nil. The Dataset value must be
// of version base.Begun or later.
func (d *Dataset) CheckBase(days day.Range, base LoadBase) error {
	if d.Overtaken(days, base) || d.History(base.Begun) != base.History {
		return d.conflict()
	}
	return nil
}

func (d *Dataset) conflict() error {
	return refuse(CodeConflict, "another load of %s finished first, so this one changed nothing: run it again", d.Schema.Name)
}

// Digest returns the hash of the load's block for a day. It is empty for a load of release 0.2.0 or earlier.
func (l *Load) Digest(of day.Day) string {
	if l.Digests == "" {
		return ""
	}
	return l.Digests[int(of-l.Days.First)*DigestBytes:][:DigestBytes]
}

// LoadOf returns the load with this ID that includes a day, or nil.
func (d *Dataset) LoadOf(id uint64, of day.Day) *Load {
	for i := range slices.Backward(d.Loads) {
		if load := &d.Loads[i]; load.ID == id && load.Days.Contains(of) {
			return load
		}
	}
	return nil
}

// CommitLoad is how release 0.3.0 commits, and is for tests of datasets on blocks. It makes a load's blocks the current ones for its days, all at once, and returns the
// load's version. If the load was decided before, through any node, it returns that outcome.
func (c *Catalog) CommitLoad(ctx context.Context, actor, dataset string, load Load, base LoadBase) (version uint64, err error) {
	return c.decideLoad(ctx, actor, dataset, load, &catalogpb.CommitLoad{
		Appends: load.Appends, Resumes: load.Resumes, Digests: []byte(load.Digests),
		Begun: base.Begun, History: base.History, Alone: base.Alone, IdForm: base.IDForm, Counted: base.Counted,
	})
}

// AnyDays stands for the days of a load in the refusal of a node that knows only its ID. Every node must have release 0.5.0.
// That refusal is returned even if the load was committed before.
var AnyDays = day.Range{First: 1, Last: 0}

// checkNotRefused repeats a refusal with AnyDays to each later proposal about its load.
func (m *machine) checkNotRefused(entry *catalogpb.Entry) error {
	change := cmp.Or(entry.GetCommitLoad(), entry.GetHoldLoad().GetLoad())
	if change == nil {
		return nil
	}
	stored := m.store.Get(outcomeKey(proposalID(change.Dataset, Load{ID: change.LoadId, Days: AnyDays})))
	if stored == nil {
		return nil
	}
	refusal := decode(stored, new(catalogpb.Outcome))
	return &Error{refusal.Code, refusal.Message}
}

// RefuseLoad makes sure that a load is never committed, and returns the refusal. If the load
// was decided before, it returns that outcome instead.
func (c *Catalog) RefuseLoad(ctx context.Context, actor, dataset string, load Load, why *Error) (version uint64, err error) {
	return c.decideLoad(ctx, actor, dataset, load, &catalogpb.CommitLoad{Refusal: &catalogpb.Outcome{Code: why.Code, Message: why.Message}})
}

func (c *Catalog) decideLoad(ctx context.Context, actor, dataset string, load Load, change *catalogpb.CommitLoad) (uint64, error) {
	return c.commit(ctx, actor, loadEntry(dataset, load, change))
}

func loadEntry(dataset string, load Load, change *catalogpb.CommitLoad) *catalogpb.Entry {
	change.Dataset, change.LoadId, change.FirstDay, change.LastDay = dataset, load.ID, int32(load.Days.First), int32(load.Days.Last)
	return &catalogpb.Entry{Id: proposalID(dataset, load), Change: &catalogpb.Entry_CommitLoad{CommitLoad: change}}
}

func proposalID(dataset string, load Load) []byte {
	return fmt.Appendf(nil, "load %s %d %s", dataset, load.ID, load.SentDays())
}

func (v *draft) commitLoad(entry *catalogpb.Entry) error {
	change := entry.GetCommitLoad()
	v.lastLoad = v.Version
	return v.alterDataset(change.Dataset, func(d *Dataset) error {
		load := v.loadOf(entry, change)
		if err := v.checkLoad(d, load.Days, change); err != nil {
			return err
		}
		if _, err := d.addSource(change.Delivery.GetSourceName()); err != nil {
			return err
		}
		if wasHeld, err := d.settleAccepted(load, change); err != nil {
			return err
		} else if !wasHeld {
			d.noteDecided(load, change)
			if d.received != nil {
				d.noteReceived(load, change.Delivery.GetSourceName())
			}
		}
		if source := change.Delivery.GetSourceName(); !load.Kind.Withdraws() && v.isSendersOwn(d, load.Kind, source) {
			d.Senders.noteSent(source)
		}
		load.keepsExpected = load.CreatesNoDay() && v.Allows(Release060)
		d.commitLoad(load, change, cmp.Or(v.UserNamed(entry.Actor), &User{}).ID)
		return nil
	})
}

func (v *View) loadOf(entry *catalogpb.Entry, change *catalogpb.CommitLoad) Load {
	load := Load{
		Version: v.Version, ID: change.LoadId, Days: day.Range{First: day.Day(change.FirstDay), Last: day.Day(change.LastDay)},
		Appends: appends(change), Resumes: change.Resumes, Digests: string(change.Digests), Steward: entry.Actor,
		Delivery: decodeDelivery(change.Delivery), unixMillis: entry.UnixMillis,
	}
	if load.Appends && change.Delivery == nil {
		load.Kind = bucket.Append
	}
	return load
}

func (v *View) checkLoad(d *Dataset, days day.Range, change *catalogpb.CommitLoad) error {
	switch current, _ := d.Version(days); {
	case change.Refusal != nil:
		return &Error{change.Refusal.Code, change.Refusal.Message}
	case v.CheckNewDays(d, days) != nil && !bucket.Kind(change.Delivery.GetKind()).Withdraws():
		return v.CheckNewDays(d, days)
	case days.Len() == 0:
		return refuse(CodeInvalid, "a load needs at least one day")
	case d.IsRetired(days.First) && days != day.UndatedRange && !bucket.Kind(change.Delivery.GetKind()).Withdraws():
		return d.CheckNotRetired(days)
	case isReclaim(change):
		return cmp.Or(v.CheckReclaim(), v.checkTrial(d, change))
	case bucket.Kind(change.Delivery.GetKind()) == bucket.TakeCensus:
		return cmp.Or(v.checkTrial(d, change), v.checkCensus(d, change))
	case change.Delivery != nil:
		return v.checkTrial(d, change)
	case d.OnSegments() || v.Vault != nil && len(change.Digests) > 0: // a vault takes no day blocks
		return refuse(CodeConflict, "%s moved to a newer format during this load, so the load changed nothing: run it again", d.Schema.Name)
	case change.Counted != 0 && !v.StillHasCopiesOf(change.Counted):
		return refuse(CodeConflict, "a node was removed, or a vault was attached, just as this load ended, so it changed nothing: run it again")
	case change.Begun >= v.Version || change.BaseVersion != nil && current != *change.BaseVersion:
		return d.conflict()
	}
	return d.CheckBase(days, LoadBase{Begun: change.Begun, History: change.History, Alone: change.Alone})
}

// noteDecided records what follows from a load whether it is committed or held.
func (d *Dataset) noteDecided(load Load, change *catalogpb.CommitLoad) {
	d.setIDForm(change.IdsOf, change.IdForm, load.Version)
	if load.Resumes != 0 {
		d.resumptions = append(slices.Clip(d.resumptions), resumption{load.Resumes, load.Version})
	}
}

// commitLoad records a load that has passed every check.
func (d *Dataset) commitLoad(load Load, change *catalogpb.CommitLoad, sender uint32) {
	d.Closed, d.lastLoad = 0, load.Version
	tallies := decodeTallies(change.Tallies)
	isMeasured := len(tallies) == load.Days.Len()
	if load.bound = d.NewestLossBound(); isMeasured || change.Listing != nil && change.MaxLoss != 0 {
		load.bound = cmp.Or(trim.Bound(change.MaxLoss), load.bound, trim.Default)
	}
	if d.mayRemovePatients(load) {
		d.Erasures.noteDepartures()
	}
	if load.Kind.Withdraws() {
		d.replaceHeld(change.HeldCopies, load.Version)
		d.noteWithdrawal(load, decodeListing(change.Listing))
	} else {
		d.recordFeedDays(load, sender, tallies)
	}
	d.noteFolder(load)
	d.noteRival(load)
	d.add(load, isMeasured)
}

func appends(change *catalogpb.CommitLoad) bool { return change.Appends || change.BaseVersion != nil }
