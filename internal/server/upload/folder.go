package upload

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// A token can't be told that one of its folder's tables has stopped, so the nodes keep the tables together for it. The first
// commit brings the later tables along, and is held if a guard would stop any of them. Each later one is held if the one before it is.
// Either rule only turns a commit into a hold, after the same trials. journal/half-a-folder.md has the argument.

// joinFolder notes what a token's request says of the folder's other tables. It fails only as their own commits would.
func (s *Service) joinFolder(ctx context.Context, dataset *catalog.Dataset, c *candidate) error {
	if !isToken(c.user) {
		return nil
	}
	if c.request.Follows != "" {
		earlier, err := s.readTicket(c.user, c.request.Follows, dataset)
		if err != nil {
			return err
		}
		c.follows = earlier.loadID()
	}
	if len(c.request.LaterTables) > len(dataset.Schema.Tables) {
		return apitypes.Errorf(http.StatusBadRequest, "bad_request", "give each table at most once in later_tables")
	}
	for i, later := range c.request.LaterTables {
		if later.Commit == nil {
			continue
		}
		hidden, err := s.tryLater(ctx, c.user, dataset, later)
		if told := asStop(err); told == nil && err != nil {
			return err
		} else if told != nil && told.Code != apitypes.CodeLoadConflict && told.Code != apitypes.CodeLoadIncomplete { // those pass under a new ticket
			return stop(told.Code, "in the later table %s, %s", later.Table, told.Message)
		}
		if hidden != nil && c.laterStop == nil { // the rest are still tried, or the time would show this
			c.laterStop = stop(hidden.Code, "its folder's table %s stops, since %s", later.Table, hidden.Message)
		}
		c.request.LaterTables[i].Load, c.request.LaterTables[i].Commit = "", nil // which a hold need not keep
	}
	return nil
}

// tryLater judges a later table as if it came first.
func (s *Service) tryLater(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, later apitypes.LaterTable) (hidden *apitypes.Error, _ error) {
	_, t, err := s.open(ctx, user, dataset, later.Load)
	if err != nil {
		return nil, err
	}
	defer s.store.BeginStep(t.Dataset, t.loadID())()
	c := newCandidate(t, user, *later.Commit)
	if err := s.assemble(c); err != nil {
		return nil, err
	}
	_, hidden, err = s.judge(ctx, s.catalog.View(), c, func(trial func()) { trial() })
	return hidden, err
}

// checkFolder keeps a token's load from passing its folder's other tables. A steward who dismisses one lets the later ones be accepted.
func (t *trial) checkFolder() error {
	if earlier := t.dataset.Held.Latest(t.follows); earlier != nil && (earlier.Settled == 0 || !earlier.IsAccepted && t.accepts == 0) {
		return stop(apitypes.CodeLoadConflict, "it follows the held load %d in a folder, so settle that one first", earlier.Version)
	}
	return t.laterStop
}

// dismissFolder ends the wait for the tables that were to follow the load of some version.
func (s *Service) dismissFolder(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, version uint64) error {
	if err := s.catalog.DismissFolder(ctx, steward.Name, dataset.Schema.Name, version); err != nil {
		return err
	}
	s.catalog.Announce(ctx, s.catalog.View().Version)
	return nil
}
