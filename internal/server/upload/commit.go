package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// Commit publishes a load, all of whose days must have been uploaded. Only a refusal among apitypes.LoadRefusals is final.
// If a guard stops a token's load, the catalog holds it, and the reply is the same.
func (s *Service) Commit(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, id string, request apitypes.CommitRequest) (reply apitypes.LoadCommit, err error) {
	dataset, t, err := s.open(ctx, user, dataset, id)
	if err != nil {
		return reply, err
	}
	defer s.store.BeginStep(t.Dataset, t.loadID())()
	c := newCandidate(t, user, request)
	came := c.triedAt
	if reply.Version = published(dataset, t); reply.Version == 0 {
		if err = s.joinFolder(ctx, dataset, c); err == nil {
			reply, err = s.decide(ctx, c)
		}
	}
	if refusal := asStop(s.explainCommit(t, err)); refusal != nil {
		reply.Version, err = s.refuse(ctx, user, t, &catalog.Error{Code: refusal.Code, Message: refusal.Message})
	}
	if err != nil {
		return reply, s.explainCommit(t, err)
	}
	err = s.awaitInForce(ctx, t.Dataset, t.Days, reply.Version)
	view := s.catalog.View()
	dataset = view.DatasetByID(t.Dataset)
	reply.Ready, reply.IsAnothers = err == nil, !dataset.HasReceived(t.loadID())
	switch held := dataset.Held.At(reply.Version); {
	case isToken(user):
		awaitReplyTime(ctx, came, c.triedAt)
		reply.Version, reply.Outcome, reply.Received = 0, nil, true
	case held != nil && !held.IsAccepted:
		return reply, apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadHeld, `this load was stopped, and held as number %d: see "ration source held %s"`, held.Version, dataset.Schema.Name)
	case reply.Outcome == nil && !reply.IsAnothers: // an earlier copy of the request has committed it
		reply.Outcome = new(apitypes.LoadOutcome)
		if load := dataset.LoadOf(t.loadID(), c.namedDays().First); load != nil {
			reply.Outcome.Counts = load.Counts
		}
	}
	return reply, err
}

func newCandidate(t ticket, user *catalog.User, request apitypes.CommitRequest) *candidate {
	return &candidate{ticket: t, user: user, request: request, waivesUnnamed: request.SkipRepeats && !isToken(user), triedAt: time.Now()}
}

// awaitInForce returns once no job on some days can be charged without what a version did to them.
func (s *Service) awaitInForce(ctx context.Context, id uint32, days day.Range, version uint64) error {
	s.catalog.Announce(ctx, version)
	dataset := s.catalog.View().DatasetByID(id)
	if days == day.UndatedRange {
		days = dataset.LoadedDays()
	}
	return s.ledger.AwaitLoad(ctx, dataset, days, version)
}

// asStop returns the final refusal that an error is, or nil.
func asStop(err error) *apitypes.Error {
	if refusal, ok := errors.AsType[*apitypes.Error](explain(err)); ok && apitypes.LoadRefusals[refusal.Code] != 0 {
		return refusal
	}
	return nil
}

// explainCommit is explain, and also makes it final that a retirement has overtaken the load.
func (s *Service) explainCommit(t ticket, err error) error {
	refusal, ok := errors.AsType[*catalog.Error](err)
	if ok && refusal.Code == catalog.CodeInvalid && s.catalog.View().DatasetByID(t.Dataset).CheckNotRetired(t.Days) != nil {
		return stop(apitypes.CodeLoadConflict, "%s", refusal.Message)
	}
	return explain(err)
}

// published returns the version at which a load was committed or held, or that of another that resumes the same. It is 0 if this node knows of none.
func published(dataset *catalog.Dataset, t ticket) uint64 {
	own, first := t.loadID(), t.firstID()
	if held := cmp.Or(dataset.Held.WithID(own), dataset.Held.WithID(first)); held != nil {
		return held.Version
	}
	for i := len(dataset.Loads) - 1; i >= 0; i-- {
		if load := &dataset.Loads[i]; load.ID == own || load.ID == first {
			return load.Version
		}
	}
	return dataset.ResumedAt(first)
}

// refuse makes a refusal final, and returns it. If the load was published before, or one that resumes it, refuse returns that version instead.
func (s *Service) refuse(ctx context.Context, user *catalog.User, t ticket, why *catalog.Error) (version uint64, _ error) {
	name := s.catalog.View().DatasetByID(t.Dataset).Schema.Name
	version, outcome := s.catalog.RefuseLoad(ctx, user.Name, name, t.named(), why)
	if version = cmp.Or(version, published(s.catalog.View().DatasetByID(t.Dataset), t)); version != 0 {
		return version, nil
	}
	return 0, outcome
}

var errDeleted = apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, "the dataset was deleted meanwhile")

// decide tries a load on top of all that are committed, and commits it unless a guard stops it.
func (s *Service) decide(ctx context.Context, c *candidate) (reply apitypes.LoadCommit, err error) {
	if err := s.assemble(c); err != nil {
		return reply, err
	}
	if err := s.countCopies(ctx, c); err != nil {
		return reply, err
	}
	place, err := s.queue.wait(ctx, c.Dataset, segmentstore.IsLarge(c.load))
	if err != nil {
		return reply, err
	}
	defer place.leave()
	_ = s.catchUp(ctx, place.catalogVersion) // or else the trial is overtaken
	for {
		if reply, err = s.decideOn(ctx, s.catalog.View(), place, c); !isOvertaken(err) {
			return reply, err
		}
		if err := cmp.Or(s.catalog.Confirm(ctx), s.countCopies(ctx, c)); err != nil {
			return reply, err
		}
	}
}

// decideOn is one try of decide, which a later load than a view's may overtake.
func (s *Service) decideOn(ctx context.Context, view *catalog.View, place place, c *candidate) (reply apitypes.LoadCommit, err error) {
	dataset := view.DatasetByID(c.Dataset)
	if dataset.IsDeleted() { // the catalog would take the load for one of the next dataset of that name
		return reply, errDeleted
	}
	if reply.Version = c.decidedAt(dataset); reply.Version != 0 {
		return reply, nil
	}
	switch tried, hidden, err := s.judge(ctx, view, c, place.holdDuring); {
	case hidden != nil:
		reply.Version, err = s.hold(ctx, view, c, hidden)
		return reply, err
	case err != nil:
		return reply, err
	case givesUpFiles(tried.byBucket):
		place.holdDuring(func() { err = s.store.GiveUpLostFiles(ctx, c.Dataset, c.load) })
		return reply, cmp.Or[error](err, &catalog.Error{Code: catalog.CodeOvertaken})
	default:
		return s.publish(ctx, view, tried)
	}
}

// judge tries a load on top of a view's loads, within during. A stop that a token must not hear of is hidden, and not an error.
func (s *Service) judge(ctx context.Context, view *catalog.View, c *candidate, during func(trial func())) (tried *trial, hidden *apitypes.Error, err error) {
	dataset := view.DatasetByID(c.Dataset)
	c.follow(view)
	if err := c.checkPlace(view, knownTo(c.user, dataset)); err != nil { // before any lost file is given up
		return nil, nil, err
	}
	during(func() { tried, err = s.try(ctx, dataset, c) })
	if c.triedAt = time.Now(); err == nil && tried.hasKeyTwice {
		return nil, nil, errKeyTwice
	}
	if err == nil && isToken(c.user) { // whose load may rest on one that was held
		err = c.checkPlace(view, dataset)
	}
	if err == nil {
		err = tried.check()
	}
	if why := asStop(err); why != nil && why.Code != apitypes.CodeLoadIncomplete && isToken(c.user) {
		return nil, why, nil
	}
	return tried, nil, err
}

var errKeyTwice = stop(apitypes.CodeUnsureRepeats, "two rows of the file have the same key, and a key names one row; keep only the newer row, or export a key that differs between all rows")

// decidedAt returns the version at which another request has done what this one is to do, or 0.
func (c *candidate) decidedAt(dataset *catalog.Dataset) uint64 {
	if c.accepts == 0 {
		return published(dataset, c.ticket)
	}
	if held := dataset.Held.At(c.accepts); held.IsAccepted {
		return held.Settled
	}
	return 0
}

// checkPlace refuses a load that can't be the next of a dataset. It goes by which loads there were, and by no row.
func (c *candidate) checkPlace(view *catalog.View, dataset *catalog.Dataset) error {
	if c.accepts != 0 {
		held := dataset.Held.At(c.accepts)
		if err := held.CheckAcceptable(dataset); err != nil {
			return explain(err)
		}
		if held.ID != c.loadID() {
			return stop(apitypes.CodeLoadConflict, "an erasure or a retirement has just changed its rows: accept it again")
		}
	}
	if err := cmp.Or(view.CheckNewDays(dataset, c.Days), c.check(dataset), c.checkYears(view, dataset)); err != nil {
		return stop(apitypes.CodeLoadConflict, "%v", err)
	}
	return cmp.Or(c.checkIDs(dataset), c.checkOrder(dataset))
}

// publish commits a load that has passed its trial on a view's loads.
func (s *Service) publish(ctx context.Context, view *catalog.View, tried *trial) (reply apitypes.LoadCommit, err error) {
	commit, found := s.catalog.CommitDelivery, tried.forCatalog(tried.dataset, view.Version)
	if found.Tallies = tried.tallies; tried.accepts != 0 {
		commit = s.catalog.AcceptDelivery
	}
	reply.Version, err = commit(ctx, tried.user.Name, tried.dataset.Schema.Name, tried.load, found)
	if err == nil && s.isCommittedAs(tried.candidate, reply.Version) {
		reply.Outcome = tried.outcome()
	}
	return reply, err
}

func givesUpFiles(trials []segmentstore.Trial) bool {
	return slices.ContainsFunc(trials, func(found segmentstore.Trial) bool { return found.GivesUpFiles })
}

func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && refusal.Code == catalog.CodeOvertaken
}

// isCommittedAs is false if another copy of the request has committed the load, after a trial of its own.
func (s *Service) isCommittedAs(c *candidate, version uint64) bool {
	loads := s.catalog.View().DatasetByID(c.Dataset).AsOf(version).Loads
	return len(loads) > 0 && loads[len(loads)-1].Seed == c.load.Seed
}

// assemble checks a candidate's request, and fills in its load.
func (s *Service) assemble(c *candidate) (err error) {
	kind := c.Kind
	if c.prepares() {
		kind = bucket.Prepare
	}
	c.load = catalog.Load{
		ID: c.loadID(), Days: c.Days, Appends: !kind.Folds(), Resumes: c.Resumes,
		Delivery: catalog.Delivery{Table: int(c.Table), Kind: kind, Restore: bucket.Restore(c.request.Restore)},
	}
	rand.Read(c.load.Seed[:])
	if c.load.Parcels, err = s.unseal(c.ticket, c.request.Parts); err != nil {
		return err
	}
	dataset := knownTo(c.user, s.catalog.View().DatasetByID(c.Dataset))
	c.load.Later = dataset.LaterTablesOf(c.request.LaterTables)
	return cmp.Or(c.checkAhead(dataset), c.checkRequest(dataset))
}

// countCopies makes sure that the load's parcels are safe, unless an earlier count still stands.
func (s *Service) countCopies(ctx context.Context, c *candidate) error {
	for c.counted == 0 || !s.catalog.View().StillHasCopiesOf(c.counted) {
		view := s.catalog.View()
		if err := s.store.Confirm(ctx, view.DatasetByID(c.Dataset), c.load); err != nil {
			return err
		}
		if s.catalog.View().Arranged == view.Arranged { // or else the copies may have been on a node that is gone
			c.counted = view.Version
		}
	}
	return nil
}

// Try says what Commit would do now, and changes nothing.
func (s *Service) Try(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, id string, request apitypes.CommitRequest) (reply apitypes.LoadTrial, err error) {
	_, t, err := s.open(ctx, steward, dataset, id)
	if err != nil {
		return reply, err
	}
	return s.tryAlone(ctx, newCandidate(t, steward, request))
}

// tryAlone tries a load outside the queue.
func (s *Service) tryAlone(ctx context.Context, c *candidate) (reply apitypes.LoadTrial, _ error) {
	if err := s.assemble(c); err != nil {
		return reply, err
	}
	view := s.catalog.View()
	c.follow(view)
	c.load.IsDryRun = true
	dataset := view.DatasetByID(c.Dataset)
	tried, err := s.try(ctx, dataset, c)
	if err != nil {
		return reply, explain(err)
	}
	reply = apitypes.LoadTrial{Outcome: tried.outcome(), Excess: tried.excess}
	if tried.unreached != nil {
		reply.StoredKey = tried.unreached.Key
	}
	if err = c.checkPlace(view, dataset); err == nil && tried.hasKeyTwice {
		err = errKeyTwice
	}
	if refusal := asStop(cmp.Or(err, tried.check())); refusal != nil {
		reply.Stop = &apitypes.Reason{Code: refusal.Code, Message: refusal.Message}
	}
	return reply, nil
}

// Abandon makes sure that a load is never published, and then deletes its parcels.
func (s *Service) Abandon(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, id string) error {
	dataset, t, err := s.open(ctx, user, dataset, id)
	if err != nil {
		return err
	}
	_, err = s.refuse(ctx, user, t, &catalog.Error{Code: apitypes.CodeLoadIncomplete, Message: "this load was abandoned; begin another"})
	if err == nil {
		return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadPublished, "this load is already published")
	}
	if asStop(err) == nil {
		return err
	}
	s.store.Discard(dataset, t.named())
	return nil
}
