package upload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
)

// A guard's stop of a token's load goes to the stewards. The catalog holds the load until one of them accepts or dismisses it.

// A heldRequest is what the catalog keeps of a held load, in JSON.
type heldRequest struct {
	Format int                    `json:"format"`
	Ticket string                 `json:"ticket"`
	Commit apitypes.CommitRequest `json:"commit"`
	// Follows is the ID of the load before this one in its folder. Unlike the commit's, it needs no key to be read.
	Follows uint64 `json:"follows,omitempty"`
}

const heldRequestFormat = 1

func readHeld(held *catalog.HeldLoad, dataset uint32) (request heldRequest, t ticket, err error) {
	if err := json.Unmarshal(held.Request, &request); err != nil || request.Format != heldRequestFormat {
		return request, t, fmt.Errorf("the held load %d has a format that this node doesn't know", held.Version)
	}
	t, err = parseTicket(request.Ticket, dataset)
	return request, t, err
}

// hold decides a token's load that a guard has stopped, on top of a view's loads.
func (s *Service) hold(ctx context.Context, view *catalog.View, c *candidate, why *apitypes.Error) (version uint64, _ error) {
	request, err := json.Marshal(heldRequest{heldRequestFormat, c.String(), c.request, c.follows})
	if err != nil {
		return 0, err
	}
	dataset := view.DatasetByID(c.Dataset)
	hold := catalog.Hold{Reason: &catalog.Error{Code: why.Code, Message: why.Message}, Request: request, Begun: c.Begun}
	load := c.load
	load.Days = c.Days // its acceptance chooses among them again
	return s.catalog.HoldDelivery(ctx, c.user.Name, dataset.Schema.Name, load, c.forCatalog(dataset, view.Version), hold)
}

// checkHeldBefore keeps a change to a source's rows from passing a held load of the same days. It could create those days with only its own few rows.
// A replacement has all that its days should hold, so it goes on. A steward's own load does too.
func (t *trial) checkHeldBefore() error {
	if t.Kind == bucket.Replace || !isToken(t.user) && t.accepts == 0 {
		return nil
	}
	for _, held := range t.dataset.Held.Open() {
		isEarlier := t.accepts == 0 || held.Version < t.accepts
		if isEarlier && held.Table == t.load.Table && strings.EqualFold(held.SourceName, t.Source) && held.Days.Intersect(t.Days).Len() > 0 {
			return stop(apitypes.CodeLoadConflict, "it changes days of the held load %d, so settle that one first", held.Version)
		}
	}
	return nil
}

// mostOpenHolds bounds what made-up files can show an analyst before a steward looks: see journal/holding-one-patient.md.
const mostOpenHolds = 5

// checkOpenHolds holds a token's load whatever its rows are, once guards have stopped that many of its source's.
// It passes over the loads that only wait behind another.
func (t *trial) checkOpenHolds() error {
	if !isToken(t.user) {
		return nil
	}
	stopped := 0
	for _, held := range t.dataset.Held.Open() {
		if strings.EqualFold(held.SourceName, t.Source) && held.Reason.Code != apitypes.CodeLoadConflict {
			stopped++
		}
	}
	if stopped < mostOpenHolds {
		return nil
	}
	return stop(apitypes.CodeLoadConflict, "%d of its source's loads were stopped before it, and are not settled. Made-up files can ask about a patient, "+
		"so revoke the token if you can't explain those. If you can, settle them, and accept this one", stopped)
}

// HeldLoads describes the loads that wait for a steward, the oldest first, and the folders that jobs wait for.
func HeldLoads(dataset *catalog.Dataset) apitypes.HeldLoadList {
	list := apitypes.HeldLoadList{Loads: []apitypes.HeldLoad{}, Folders: dataset.UnfinishedFolders()}
	for _, held := range dataset.Held.Open() {
		described := apitypes.HeldLoad{
			Number: held.Version, Source: held.SourceName, User: held.Steward, Table: dataset.Schema.Tables[held.Table].Name, Kind: kindNames[held.Kind],
			Received: held.Received.UTC(), Stop: apitypes.Reason{Code: held.Reason.Code, Message: held.Reason.Message},
		}
		if days := cmp.Or(held.Load.Received, &held.Days).Intersect(held.Days); !held.IsUndated() {
			described.From, described.To = &days.First, &days.Last
		}
		if err := held.CheckAcceptable(dataset); err != nil {
			described.Unacceptable = err.Error()
		}
		list.Loads = append(list.Loads, described)
	}
	return list
}

// kindNames has the kinds that a source's load can have.
var kindNames = [...]string{"replace", "append", "append", "correct", "delete"}

// findHeld returns a load that is or was held.
func (s *Service) findHeld(id uint32, number uint64) (*catalog.Dataset, *catalog.HeldLoad, error) {
	dataset := s.catalog.View().DatasetByID(id)
	held := dataset.Held.At(number)
	if held == nil {
		return nil, nil, apitypes.Errorf(http.StatusNotFound, apitypes.CodeUnknownLoad, `%s has no held load %d: see "ration source held %[1]s"`, dataset.Schema.Name, number)
	}
	return dataset, held, nil
}

// Accept commits a held load, if it passes the guards with a steward's flags beside its own. Otherwise it stays held.
func (s *Service) Accept(ctx context.Context, steward *catalog.User, id uint32, number uint64, flags apitypes.Acceptance) (reply apitypes.LoadCommit, _ error) {
	dataset, held, err := s.findHeld(id, number)
	if err != nil {
		return reply, err
	}
	if reply.Version = held.Settled; !held.IsAccepted {
		if reply, err = s.tryAccepting(ctx, steward, dataset, held, flags); err != nil || flags.DryRun {
			return reply, err
		}
	}
	reply.Ready = true
	return reply, s.awaitInForce(ctx, id, held.Days, reply.Version)
}

func (s *Service) tryAccepting(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, held *catalog.HeldLoad, flags apitypes.Acceptance) (reply apitypes.LoadCommit, err error) {
	if err := held.CheckAcceptable(dataset); err != nil {
		return reply, explain(err)
	}
	kept, t, err := readHeld(held, dataset.ID)
	if err != nil {
		return reply, err
	}
	c := &candidate{ticket: t, user: steward, request: kept.Commit, accepts: held.Version, follows: kept.Follows, waivesUnnamed: flags.SkipRepeats}
	if c.keepsRekeyed = flags.KeepRepeats; c.keepsRekeyed && (t.Kind != bucket.Append || !t.table(dataset).DeclaresKey()) {
		return reply, apitypes.Errorf(http.StatusBadRequest, "bad_request",
			"here --repeats keep is only for an append to a table with a key; dismiss the load, and have the source send it again with that flag")
	}
	r := &c.request
	r.AllowFewer, r.AllowNulls, r.SkipRepeats = r.AllowFewer || flags.AllowFewer, r.AllowNulls || flags.AllowNulls, r.SkipRepeats || flags.SkipRepeats
	r.MaxLoss = flags.MaxLoss
	defer s.store.BeginStep(dataset.ID, held.ID)()
	if flags.DryRun {
		tried, err := s.tryAlone(ctx, c)
		if err == nil && tried.Stop != nil {
			err = stop(tried.Stop.Code, "%s%s", tried.Stop.Message, describeCounts(tried.Outcome.Counts))
		}
		reply.Outcome = tried.Outcome
		return reply, err
	}
	reply, err = s.decide(ctx, c)
	if refusal, ok := errors.AsType[*apitypes.Error](explain(err)); ok && refusal.Code == apitypes.CodeLoadIncomplete {
		return reply, stop(refusal.Code, "some of the load's rows are on no node that is up, and not in the vault; once all nodes are up, try again, or have %s send the file again", held.SourceName)
	}
	return reply, explain(err)
}

func describeCounts(counts apitypes.LoadCounts) string {
	return fmt.Sprintf(". The load would store %d rows, drop %d by the limits on rows and %d by days_per_year, change %d and remove %d",
		counts.Stored, counts.BeyondRows, counts.BeyondDays, counts.Changed, counts.Removed)
}

// Dismiss gives up a held load for good, and deletes its rows. Given an unfinished folder's number, it gives up the rest of that.
func (s *Service) Dismiss(ctx context.Context, steward *catalog.User, id uint32, number uint64) error {
	if dataset := s.catalog.View().DatasetByID(id); dataset.NamedLaterTablesAt(number) {
		return s.dismissFolder(ctx, steward, dataset, number)
	}
	dataset, held, err := s.findHeld(id, number)
	if err != nil {
		return err
	}
	if held.Settled == 0 {
		err = s.catalog.DismissLoad(ctx, steward.Name, dataset.Schema.Name, held)
		if err != nil && s.catalog.Confirm(ctx) != nil {
			return err
		}
		dataset, held, _ = s.findHeld(id, number) // another request may have settled it
	}
	switch {
	case held.IsAccepted:
		return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadPublished, "the held load %d was accepted, and its rows are stored", number)
	case held.Settled == 0:
		return err
	}
	s.store.Discard(dataset, held.Load)
	return nil
}
