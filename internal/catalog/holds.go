package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A source's token must not learn whether a guard has stopped its load, since that depends on others' rows. So such a load is
// held for the stewards, and the token is told of the dataset only as if each load were committed when it was received.
// journal/what-a-token-is-told.md has the argument.

// A HeldLoad is a load by a source's own user that a guard has stopped.
type HeldLoad struct {
	// Load has no source's number, and no parcels once it is settled. Its Version is that of the hold, by which stewards name it.
	Load
	SourceName string
	Received   time.Time
	// Reason is the guard's refusal. It comes from the rows, so it is secret.
	Reason Error
	// Request is what a node needs to try the load again. It is nil once the load is settled.
	Request []byte
	// Settled is the version at which a steward accepted or dismissed the load, or 0.
	Settled    uint64
	IsAccepted bool

	begun    uint64 // the catalog's version before any of its rows were uploaded
	copiedAt uint64 // that of the last withdrawal which it has outlived: see HeldCopy
	hasRival bool   // a load since then may be a rival: see isRival
}

// HeldLoads are all that a dataset has ever had, in order of version.
type HeldLoads []*HeldLoad

// Open returns those that wait for a steward.
func (h HeldLoads) Open() HeldLoads {
	return slices.DeleteFunc(slices.Clone(h), func(held *HeldLoad) bool { return held.Settled != 0 })
}

// WithID returns the one with a load's ID, or nil.
func (h HeldLoads) WithID(id uint64) *HeldLoad {
	return h.find(func(held *HeldLoad) bool { return held.ID == id })
}

// At returns the one that was held at a version, or nil.
func (h HeldLoads) At(version uint64) *HeldLoad {
	return h.find(func(held *HeldLoad) bool { return held.Version == version })
}

func (h HeldLoads) find(matches func(*HeldLoad) bool) *HeldLoad {
	if index := slices.IndexFunc(h, matches); index >= 0 {
		return h[index]
	}
	return nil
}

func (h HeldLoads) lastVersion() uint64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Version
}

// settling returns the list with one of its loads settled.
func (h HeldLoads) settling(held *HeldLoad, version uint64, isAccepted bool) HeldLoads {
	settled, next := *held, slices.Clone(h)
	settled.Request, settled.Settled, settled.IsAccepted = nil, version, isAccepted
	settled.Parcels = nil
	next[slices.Index(h, held)] = &settled
	return next
}

// KeepsRows reports whether the nodes and the vault must keep a held load's parcels. Once false, it stays false.
// An erasure or a retirement that makes no HeldCopy ends it, since the parcels may have the withdrawn rows.
func (h *HeldLoad) KeepsRows(d *Dataset) bool {
	return h != nil && h.Settled == 0 && d.Withdrawn <= max(h.begun, h.copiedAt) && !d.IsDeleted()
}

// CheckAcceptable returns the reason why a held load can never be committed, or nil.
func (h *HeldLoad) CheckAcceptable(d *Dataset) error {
	switch {
	case h.Settled != 0:
		return refuse(CodeConflict, "the held load %d is settled already", h.Version)
	case !h.KeepsRows(d):
		return refuse(CodeConflict, "an erasure or a retirement has deleted its rows, so %s must send the file again", h.SourceName)
	case h.undoesLater(d):
		return refuse(CodeConflict, "a later load has changed the same days, and this one could undo that; unless that load had all of its rows, %s must send them again", h.SourceName)
	}
	return nil
}

// undoesLater is UndoesLoadAfter, except that loads which were held before this one may be accepted before it.
func (h *HeldLoad) undoesLater(d *Dataset) bool {
	load := h.Load
	load.Source = d.SourceNumber(h.SourceName)
	return h.hasRival && d.UndoesLoadAfter(load, h.begun)
}

// isRival reports whether a held load could undo a load that was committed after it began.
func (h *HeldLoad) isRival(d *Dataset, later Load) bool {
	isOwn := later.Source == d.SourceNumber(h.SourceName) || later.Kind == bucket.ReplaceAll
	if !isOwn || later.Table != h.Table || later.Kind.Withdraws() || later.Days.Intersect(h.Days).Len() == 0 || later.Appends && h.Appends {
		return false
	}
	earlier := d.Held.WithID(later.ID)
	return earlier == nil || earlier.Version > h.Version
}

// noteRival marks the open held loads that could undo a load. The dataset may have forgotten that load when they are settled.
func (d *Dataset) noteRival(load Load) {
	for i, held := range d.Held {
		if held.Settled == 0 && !held.hasRival && held.isRival(d, load) {
			marked := *held
			marked.hasRival, d.Held = true, slices.Clone(d.Held)
			d.Held[i] = &marked
		}
	}
}

// A Hold is what the catalog is to keep of a load that a guard has stopped.
type Hold struct {
	Reason  *Error
	Request []byte
	Begun   uint64 // see HeldLoad
}

// HoldDelivery takes the place of CommitDelivery, and decides the load just as that would.
func (c *Catalog) HoldDelivery(ctx context.Context, actor, dataset string, load Load, trial Trial, hold Hold) (version uint64, err error) {
	load.Delivery, trial.Tallies = Delivery{Table: load.Table, Source: load.Source, Kind: load.Kind, Rules: load.Rules, Received: load.Received}, nil
	entry := deliveryEntry(dataset, load, trial)
	entry.Change = &catalogpb.Entry_HoldLoad{HoldLoad: &catalogpb.HoldLoad{
		Load: entry.GetCommitLoad(), Reason: &catalogpb.Outcome{Code: hold.Reason.Code, Message: hold.Reason.Message}, Request: hold.Request, Begun: hold.Begun,
	}}
	return c.submit(ctx, signed(ctx, actor, entry), decideTimeout)
}

// AcceptDelivery is CommitDelivery for a load that was held. The load's own proposal is decided already, so this is another.
func (c *Catalog) AcceptDelivery(ctx context.Context, actor, dataset string, load Load, trial Trial) (version uint64, err error) {
	entry := deliveryEntry(dataset, load, trial)
	entry.Id, entry.GetCommitLoad().Accepts = []byte(rand.Text()), true
	return c.submitCostly(ctx, signed(ctx, actor, entry))
}

// DismissLoad makes sure that a held load is never committed.
func (c *Catalog) DismissLoad(ctx context.Context, actor, dataset string, held *HeldLoad) error {
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DismissLoad{DismissLoad: &catalogpb.DismissLoad{Dataset: dataset, LoadId: held.ID}}})
	return err
}

func (v *draft) holdLoad(entry *catalogpb.Entry) error {
	hold := entry.GetHoldLoad()
	change := hold.Load
	return v.alterDataset(change.Dataset, func(d *Dataset) error {
		held := &HeldLoad{
			Load: v.loadOf(entry, change), SourceName: change.Delivery.GetSourceName(), Received: time.UnixMilli(entry.UnixMillis),
			Reason: Error{hold.Reason.GetCode(), hold.Reason.GetMessage()}, Request: hold.Request, begun: hold.Begun,
		}
		if err := d.CheckNotRetired(held.Days); err != nil {
			return err
		}
		if err := v.checkTrial(d, change); err != nil {
			return err
		}
		held.hasRival = d.ForgottenUpTo() > held.begun ||
			slices.ContainsFunc(d.LoadsAfter(held.begun), func(later Load) bool { return held.isRival(d, later) })
		d.Senders.noteSent(held.SourceName)
		d.noteDecided(held.Load, change)
		d.noteReceived(held.Load, held.SourceName)
		held.Source, d.Held = 0, append(slices.Clip(d.Held), held)
		held.Parcels = parcelsOfRequest(hold.Request)
		return nil
	})
}

// settleAccepted returns false for a load that was not held. That may be an accepted one, if a rollback has lost its hold.
func (d *Dataset) settleAccepted(load Load, change *catalogpb.CommitLoad) (wasHeld bool, _ error) {
	if !change.Accepts {
		return false, nil
	}
	held := d.Held.WithID(load.ID)
	if held == nil {
		return false, nil
	}
	if !held.KeepsRows(d) {
		return true, held.CheckAcceptable(d)
	}
	d.Held = d.Held.settling(held, load.Version, true)
	return true, nil
}

func (d *Dataset) dismissLoad(version uint64, change *catalogpb.DismissLoad) error {
	if change.Folder != 0 {
		d.dismissFolder(change.Folder)
		return nil
	}
	held := d.Held.WithID(change.LoadId)
	if held == nil || held.Settled != 0 {
		return refuse(CodeConflict, "that load is not held any more")
	}
	d.Held = d.Held.settling(held, version, false)
	return nil
}

// received is what a dataset's days and feeds would be if each load had been committed when it was received. It has no totals.
type received struct {
	days           pages[dayPage]
	hasDays        bool
	oldest, newest day.Day
	feeds          []*feed
	feedNumbers    map[feedName]int
	sources        []string
	sourceNumbers  map[string]uint32
}

// AsReceived returns the dataset as a source's own user may know it: its days and feeds count each held load, whatever
// became of it. Its sources may have other numbers. It is only for asking which days and feeds exist, and when they were loaded.
func (d *Dataset) AsReceived() *Dataset {
	twin := *d
	if r := d.received; r != nil {
		twin.days, twin.hasDays, twin.Oldest, twin.Newest = r.days, r.hasDays, r.oldest, r.newest
		twin.feeds, twin.feedNumbers, twin.Sources, twin.sourceNumbers, twin.expected = r.feeds, r.feedNumbers, r.sources, r.sourceNumbers, nil
	}
	return &twin
}

// noteReceived adds a load to AsReceived. Until a load has been held that is the dataset itself, and only a hold needs this.
func (d *Dataset) noteReceived(load Load, source string) {
	twin := d.AsReceived()
	load.Days = *cmp.Or(load.Received, &load.Days)
	twin.Loads, twin.daysAfter, twin.hasForgotten, twin.nights, twin.expected, load.Parcels = nil, nil, false, nil, nil, nil
	if !load.Kind.Withdraws() {
		load.Source, _ = twin.addSource(source) // a source beyond the most is not told so
		twin.recordFeedDays(load, 0, nil)
	}
	twin.add(load, true)
	d.received = &received{twin.days, twin.hasDays, twin.Oldest, twin.Newest, twin.feeds, twin.feedNumbers, twin.Sources, twin.sourceNumbers}
}

// HasReceived reports whether a load was ever committed or held.
func (d *Dataset) HasReceived(id uint64) bool {
	for committed := range d.CommittedIDs {
		if committed == id {
			return true
		}
	}
	return d.Held.WithID(id) != nil
}

// Revisions lists the versions of the dataset's revisions, in order.
func (d *schemaHistory) Revisions() (versions []uint64) {
	for _, older := range d.earlier {
		versions = append(versions, older.version)
	}
	return append(versions, d.Revision)
}
