package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// Commit publishes a load, all of whose days must have been uploaded. Only a refusal among apitypes.LoadRefusals is final.
func (s *Service) Commit(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, id string, request apitypes.CommitRequest) (reply apitypes.LoadCommit, err error) {
	dataset, t, err := s.open(ctx, user, dataset, id)
	if err != nil {
		return reply, err
	}
	defer s.store.BeginStep(t.Dataset, t.loadID())()
	if reply.Version = published(dataset, t); reply.Version == 0 {
		reply, err = s.decide(ctx, &candidate{ticket: t, user: user, request: request})
	}
	if refusal, ok := errors.AsType[*apitypes.Error](s.explainCommit(t, err)); ok && apitypes.LoadRefusals[refusal.Code] != 0 {
		reply.Version, err = s.refuse(ctx, user, t, &catalog.Error{Code: refusal.Code, Message: refusal.Message})
	}
	if err != nil {
		return reply, s.explainCommit(t, err)
	}
	s.catalog.Announce(ctx, reply.Version)
	dataset = s.catalog.View().DatasetByID(t.Dataset)
	if loads := dataset.AsOf(reply.Version).Loads; reply.Outcome == nil && loads[len(loads)-1].ID == t.loadID() {
		reply.Outcome = &apitypes.LoadOutcome{Counts: loads[len(loads)-1].Counts} // an earlier copy of the request has committed it
	}
	reply.IsAnothers = reply.Outcome == nil
	if !seesCounts(user) {
		reply.Outcome = nil
	}
	changed := t.Days
	if changed == day.UndatedRange {
		changed = dataset.LoadedDays()
	}
	err = s.ledger.AwaitLoad(ctx, dataset, changed, reply.Version)
	reply.Ready = err == nil
	return reply, err
}

// explainCommit is explain, and also makes it final that a retirement has overtaken the load.
func (s *Service) explainCommit(t ticket, err error) error {
	refusal, ok := errors.AsType[*catalog.Error](err)
	if ok && refusal.Code == catalog.CodeInvalid && s.catalog.View().DatasetByID(t.Dataset).CheckNotRetired(t.Days) != nil {
		return stop(apitypes.CodeLoadConflict, "%s", refusal.Message)
	}
	return explain(err)
}

// published returns the version of a load, or of another that resumes the same. It is 0 if this node knows of none.
func published(dataset *catalog.Dataset, t ticket) uint64 {
	own, first := t.loadID(), t.firstID()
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
		view := s.catalog.View()
		dataset := view.DatasetByID(c.Dataset)
		if dataset.IsDeleted() { // the catalog would take the load for one of the next dataset of that name
			return reply, errDeleted
		}
		if reply.Version = published(dataset, c.ticket); reply.Version != 0 {
			return reply, nil
		}
		if err := checkStops(view.User(c.user.ID)); err != nil {
			return reply, err
		}
		if err := view.CheckNewDays(dataset, c.Days); err != nil { // before any lost file is given up
			return reply, stop(apitypes.CodeLoadConflict, "%v", err)
		}
		c.follow(view)
		if err := cmp.Or(c.checkIDs(view, dataset), c.checkOrder(dataset)); err != nil {
			return reply, err
		}
		var tried *trial
		if place.holdDuring(func() { tried, err = s.try(ctx, dataset, c) }); err != nil {
			return reply, err
		}
		if err := tried.check(); err != nil {
			return reply, cmp.Or(s.noteStop(ctx, c.user), err)
		}
		if givesUpFiles(tried.byBucket) {
			if place.holdDuring(func() { err = s.store.GiveUpLostFiles(ctx, c.Dataset, c.load) }); err != nil {
				return reply, err
			}
			continue
		}
		reply.Version, err = s.catalog.CommitDelivery(ctx, c.user.Name, dataset.Schema.Name, c.load, tried.forCatalog(view.Version))
		if !isOvertaken(err) {
			if err == nil && s.isCommittedAs(c, reply.Version) {
				reply.Outcome = tried.outcome()
			}
			if isRefusal(err) { // as of a load that was abandoned, whose trial must leave the same record whatever it found
				err = cmp.Or(s.noteStop(ctx, c.user), err)
			}
			return reply, err
		}
		if err := cmp.Or(s.catalog.Confirm(ctx), s.countCopies(ctx, c)); err != nil {
			return reply, err
		}
	}
}

func givesUpFiles(trials []segmentstore.Trial) bool {
	return slices.ContainsFunc(trials, func(found segmentstore.Trial) bool { return found.GivesUpFiles })
}

func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && apitypes.LoadRefusals[refusal.Code] != 0
}

func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && refusal.Code == catalog.CodeOvertaken
}

// isCommittedAs is false if another copy of the request has committed the load, after a trial of its own.
func (s *Service) isCommittedAs(c *candidate, version uint64) bool {
	loads := s.catalog.View().DatasetByID(c.Dataset).AsOf(version).Loads
	return loads[len(loads)-1].Seed == c.load.Seed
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
	dataset := s.catalog.View().DatasetByID(c.Dataset)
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
	c := &candidate{ticket: t, user: steward, request: request}
	if err := s.assemble(c); err != nil {
		return reply, err
	}
	view := s.catalog.View()
	c.follow(view)
	dataset = view.DatasetByID(t.Dataset)
	tried, err := s.try(ctx, dataset, c)
	if err != nil {
		return reply, explain(err)
	}
	reply = apitypes.LoadTrial{Outcome: tried.outcome(), Excess: tried.excess}
	if tried.unreached != nil {
		reply.StoredKey = tried.unreached.Key
	}
	if refusal, ok := errors.AsType[*apitypes.Error](cmp.Or(c.checkIDs(view, dataset), c.checkOrder(dataset), tried.check())); ok {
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
	if refusal, ok := errors.AsType[*catalog.Error](err); !ok || apitypes.LoadRefusals[refusal.Code] == 0 {
		return err
	}
	s.store.Discard(dataset, t.named())
	return nil
}
