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
	// peers is for what an operator looks at in an outage, and for dry runs. It needs anyShard only once the node has been cut off for longestCut.
	peers
	// nobody is for a job, whose shards check its token, and for a handler that finds its own witness.
	nobody
)

const longestCut = time.Minute

var errCutOff = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale,
	"this node has not reached most of the catalog's nodes for over a minute, so it cannot know which tokens are revoked. "+
		`Use another node, or run "ration status --config DIR" with this one's configuration folder`)

// hear has a route's witness speak, and then checks the token again.
func (c *call) hear(r route) error {
	if r.roles == public {
		return nil
	}
	switch r.witness {
	case catalogMajority:
		return c.checkTokenAgain(c.server.Catalog.Confirm(c.context()))
	case anyShard:
		return c.checkTokenAgain(c.server.Accounts.ConfirmToken(c.context(), c.user))
	case peers:
		if c.server.Catalog.CutOffFor() > longestCut && c.hear(route{witness: anyShard}) != nil {
			return errCutOff
		}
		return nil
	default:
		return nil
	}
}

// confirmDays is for a handler that tells which of some days are loaded.
func (c *call) confirmDays(days day.Range) error {
	return c.checkTokenAgain(c.server.Accounts.ConfirmDays(c.context(), c.user, days))
}

func (c *call) checkTokenAgain(doubt error) error {
	if err := c.server.Catalog.View().StillAccepts(c.token, c.user, time.Now()); err != nil {
		return err
	}
	return doubt
}
