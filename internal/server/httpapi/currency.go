package httpapi

import (
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A witness is who must show, before a request is served, that the node has missed nothing of
// the catalog that matters to it. A node that is cut off cannot tell that from its own copy.
type witness int

const (
	// catalogMajority is for a change, a secret, or anything that is read from the catalog alone.
	catalogMajority witness = iota
	// anyShard may stand in for that majority, for a read of the ledger that needs only a valid token.
	anyShard
	// peers is for what an operator looks at in an outage. It needs anyShard only once the node has been cut off for longestCut.
	peers
	// nobody is for a job, whose shards check its token, and for a handler that finds its own witness.
	nobody
)

const longestCut = time.Minute

var errCutOff = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale,
	"this node has not reached most of the catalog's nodes for over a minute, so it cannot know which tokens are revoked. "+
		`Use another node, or run "ration status --config DIR" with this one's configuration folder`)

var allDays = day.Range{First: day.Date(0, 1, 1), Last: day.Date(9999, 12, 31)}

// hear has a route's witness speak, and then checks the token again.
func (s *Server) hear(c *call, r route) error {
	if r.roles == public {
		return nil
	}
	switch r.witness {
	case catalogMajority:
		return s.checkTokenAgain(c, s.Catalog.Confirm(c.context()))
	case anyShard:
		return s.checkTokenAgain(c, s.Accounts.ConfirmToken(c.context(), c.user))
	case peers:
		if s.Catalog.CutOffFor() > longestCut && s.hear(c, route{witness: anyShard}) != nil {
			return errCutOff
		}
		return nil
	default:
		return nil
	}
}

// confirmDays is for a handler that tells which of some days are loaded.
func (s *Server) confirmDays(c *call, days day.Range) error {
	return s.checkTokenAgain(c, s.Accounts.ConfirmDays(c.context(), c.user, days))
}

func (s *Server) checkTokenAgain(c *call, doubt error) error {
	if err := s.Catalog.View().StillAccepts(c.token, c.user, time.Now()); err != nil {
		return err
	}
	return doubt
}
