package upload

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/store/segmentstore"
	"ration/internal/trim"
)

// A candidate is a load that a client wants committed or tried.
type candidate struct {
	ticket
	user    *catalog.User
	request apitypes.CommitRequest
	load    catalog.Load
	counted uint64 // see catalog.Trial
	// accepts is the number under which the load is held, if a steward is accepting it.
	accepts uint64
	// These are for a token's folder: the ID of the load before this one, or 0, and the stop of a later one, or nil.
	follows   uint64
	laterStop error
	// waivesUnnamed is a steward's word that the rows with no source are to stay beside the load's. A token's --repeats skip is not.
	waivesUnnamed bool
	// keepsRekeyed is the --repeats keep of a steward who accepts it.
	keepsRekeyed bool
	// undeclared is what checkDeclared says of its sender.
	undeclared error
	triedAt    time.Time // when its last trial ended, or else when its request came
}

// prepares reports whether the load stores no rows. The guards still judge it as the load that will.
func (c *candidate) prepares() bool {
	return bucket.Restore(c.request.Restore) == bucket.RestorePrepare
}

// A trial is what a candidate would do to a dataset, as the holders of the rows report it.
type trial struct {
	*candidate
	// Days are those that the load covers. The ticket may have more.
	Days day.Range

	dataset  *catalog.Dataset
	byBucket []segmentstore.Trial
	days     []dayTally
	tallies  []trim.Tally // for each day
	excess   *trim.Excess

	// These are for all of the load's days: see bucket.Tally.
	unreached        *bucket.Unreached
	hasKeyTwice      bool
	overlapping      []day.Range
	crowdedOut       int64
	telling          int
	unsent, overlaps int
	wasUnrecorded    bool
	outlasts         bool
	addsRows         bool
}

// A dayTally adds up what the buckets say of one day, beyond its trim.Tally.
type dayTally struct {
	unsure, changed, removed, unplaced, erased int
	replaced, replacedOfNamed, unlike          int
	// goneOfNamed counts the changed and removed rows that were a named source's.
	goneOfNamed            int
	isUnread               bool
	wasLost, wasUnrecorded bool
	unmatched              int
	unnamed                int
	meetsUnnamed           bool
	stored                 int64 // unlike the trim.Tally, it has no erased patient's rows
	erasedPatients         int
	columns                columnTallies
}

// follow makes the candidate's load the next one after a view's.
func (c *candidate) follow(view *catalog.View) {
	dataset := view.DatasetByID(c.Dataset)
	c.load.Source, c.load.Rules = dataset.SourceNumber(c.Source), bucket.UsualRules|bucket.RulesOf060
	c.undeclared = checkDeclared(dataset, c.Source)
	if c.keepsApart(dataset) {
		c.load.Rules |= bucket.KeepsApart
	}
	if c.Kind == bucket.ReplaceAll && c.load.IsUndated() && !c.request.AllowFewer && c.request.Restore == "" {
		c.load.Rules |= bucket.SparesReserves
	}
	if (c.request.AllowFewer || bucket.Restore(c.request.Restore) == bucket.RestoreSome) && view.Allows(catalog.Release070) {
		c.load.Rules |= bucket.AllowsFewer
	}
	if c.request.Final {
		c.load.Rules |= bucket.IsFinal
	}
	if view.Allows(catalog.Release070) && c.joinsSources(dataset) {
		c.load.Rules |= bucket.JoinsSources
	}
	if view.Allows(catalog.Release070) && c.keepsRekeyed {
		c.load.Rules |= bucket.KeepsRekeyed
	}
	c.coverYears(view, dataset)
}

func (s *Service) try(ctx context.Context, dataset *catalog.Dataset, c *candidate) (*trial, error) {
	c.load.Order, c.load.ShortDays = nil, nil
	if c.mayRepeatChoice(dataset) {
		if t, err := s.tryRepeatingChoice(ctx, dataset, c); err != nil || t != nil {
			return t, err
		}
	}
	t, err := s.tryReadable(ctx, dataset, c)
	if err == nil && c.request.AllowShortDays {
		if c.load.ShortDays = t.shortDays(); c.load.ShortDays != nil {
			return s.tryReadable(ctx, dataset, c)
		}
	}
	return t, err
}

// tryReadable drops the rule that needs the replaced rows, if those can't be read.
func (s *Service) tryReadable(ctx context.Context, dataset *catalog.Dataset, c *candidate) (*trial, error) {
	t, err := s.tryOnce(ctx, dataset, c)
	if err == nil && c.load.Rules&bucket.KeepsPlaces != 0 && slices.ContainsFunc(t.days, func(tally dayTally) bool { return tally.isUnread }) {
		c.load.Rules &^= bucket.KeepsPlaces | bucket.SparesReserves // or else nobody could apply the load
		return s.tryOnce(ctx, dataset, c)
	}
	return t, err
}

func (s *Service) tryOnce(ctx context.Context, dataset *catalog.Dataset, c *candidate) (_ *trial, err error) {
	c.load.Counts = apitypes.LoadCounts{}
	days := c.load.Days
	t := &trial{candidate: c, Days: days, dataset: dataset, days: make([]dayTally, days.Len()), tallies: make([]trim.Tally, days.Len())}
	if t.byBucket, err = s.store.Try(ctx, dataset, c.load); err != nil {
		return nil, err
	}
	for i, clamps := range c.request.Clamps[days.First-c.Days.First:][:days.Len()] {
		if c.Kind != bucket.Delete {
			t.tallies[i] = trim.Tally{Clamped: clamps.Rows, Cuts: clamps.Cuts}
		}
		for _, found := range t.byBucket {
			t.add(i, found.Tallies[i])
		}
	}
	for _, found := range t.byBucket {
		t.unreached, t.hasKeyTwice = t.unreached.Or(found.Unreached), t.hasKeyTwice || found.KeyTwice != 0
	}
	t.excess = dataset.ExcessLoss(c.load, t.tallies, c.request.MaxLoss)
	return t, nil
}

// add includes one bucket's tally of the day at an index.
func (t *trial) add(index int, tally bucket.Tally) {
	guarded := *cmp.Or(tally.Unerased, &tally.Tally)
	if t.Kind.GoesByKey() {
		guarded.Displaced = max(guarded.Displaced, int64(tally.Changed+tally.Removed))
	}
	if t.load.IsUndated() { // a row is dropped only if its patient has one already, as from another source
		guarded.Repeated, guarded.Dropped, guarded.Drops = guarded.Repeated+guarded.Dropped, 0, nil
	}
	t.tallies[index] = t.tallies[index].Plus(guarded)
	sum := &t.days[index]
	sum.unsure, sum.changed, sum.removed = sum.unsure+tally.Unsure, sum.changed+tally.Changed, sum.removed+tally.Removed
	sum.erased, sum.unplaced = sum.erased+tally.Erased, sum.unplaced+tally.Unplaced
	t.addsRows = t.addsRows || tally.Stored > 0
	sum.columns.add(&tally)
	sum.wasUnrecorded, sum.erasedPatients = sum.wasUnrecorded || tally.WasUnrecorded, sum.erasedPatients+tally.ErasedPatients
	sum.goneOfNamed += tally.Changed + tally.Removed - tally.GoneBySource[0]
	sum.isUnread, sum.wasLost = sum.isUnread || tally.Unread, sum.wasLost || tally.WasLost
	sum.unnamed, sum.meetsUnnamed, sum.stored = sum.unnamed+tally.Unnamed, sum.meetsUnnamed || tally.MeetsUnnamed, sum.stored+tally.Stored
	sum.replaced, sum.replacedOfNamed, sum.unlike = sum.replaced+tally.Replaced, sum.replacedOfNamed+tally.ReplacedOfNamed, sum.unlike+tally.Unlike
	t.wasUnrecorded, t.outlasts = t.wasUnrecorded || tally.WasUnrecorded, t.outlasts || tally.Outlasts
	sum.unmatched, t.overlapping = sum.unmatched+tally.Unmatched, append(t.overlapping, tally.SharedMonths...)
	t.crowdedOut, t.telling, t.unsent = t.crowdedOut+int64(tally.CrowdedOut), t.telling+tally.Telling, t.unsent+tally.Unsent
	t.overlaps += tally.Overlaps

	counts := &t.load.Counts
	counts.Stored += tally.Stored
	counts.Repeated += tally.Repeated
	counts.MaybeFurther += int64(tally.Repeats)
	counts.Erased += int64(tally.Erased)
	counts.BeyondRows += int64(tally.BeyondRows.Len())
	counts.BeyondDays += int64(tally.BeyondDays.Len())
	counts.Changed += int64(tally.Changed)
	counts.Removed += int64(tally.Removed)
}

// forCatalog returns what the catalog must know of a trial on a dataset's loads, apart from the tallies.
func (c *candidate) forCatalog(dataset *catalog.Dataset, version uint64) catalog.Trial {
	form, _ := c.newIDForm(dataset) // checkIDs has passed it
	maxLoss := c.request.MaxLoss
	if c.prepares() { // the rows that it was judged by are not stored
		maxLoss = 0
	}
	return catalog.Trial{
		Version: version, History: dataset.History(version), Counted: c.counted, Source: c.Source,
		IDForm: form, IDsOf: dataset.IDsOf(c.Source).Owner, MaxLoss: maxLoss,
	}
}

// mostListedBytes ends the list of dropped rows, after the day that reaches it. That takes millions of rows.
const mostListedBytes = 8 << 20

func (t *trial) outcome() *apitypes.LoadOutcome {
	outcome, listedBytes := &apitypes.LoadOutcome{Counts: t.load.Counts, Overlaps: int64(t.overlaps)}, 0
	for ; outcome.ListedDays < len(t.days) && listedBytes < mostListedBytes; outcome.ListedDays++ {
		for _, found := range t.byBucket {
			if tally := &found.Tallies[outcome.ListedDays]; tally.Dropped > 0 {
				drop := ingest.NewDrop(t.Days.First+day.Day(outcome.ListedDays), found.Hashes, tally)
				outcome.Drops, listedBytes = append(outcome.Drops, drop), listedBytes+drop.SizeBytes()
			}
		}
	}
	if t.load.Sent != nil {
		outcome.Days = &apitypes.Span{From: t.Days.First, To: t.Days.Last}
		outcome.ListedDays += int(t.Days.First - t.load.Sent.First)
	}
	return outcome
}
