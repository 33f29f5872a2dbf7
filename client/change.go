package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"

	"ration/internal/apitypes"
)

// unsent is the failure of a change that is known not to have been made.
type unsent struct{ error }

func (u unsent) Unwrap() error { return u.error }

// order is call for a request that changes the catalog. It names the change and the version
// that it is made against, so a copy that arrives twice, or late, undoes nothing. If another
// change gets in first, this one is made anew, since its caller is still waiting for it.
func order[Out any](ctx context.Context, c *Client, r request) (out Out, err error) {
	for {
		seen, err := call[apitypes.Catalog](ctx, c, request{method: http.MethodGet, path: "/v1/catalog"})
		if apitypes.HasCode(err, "unknown_path") { // the cluster has yet to be upgraded
			return call[Out](ctx, c, r)
		}
		if err != nil {
			return out, unsent{err}
		}
		r.query = url.Values{"change": {rand.Text()}, "seen": {strconv.FormatUint(seen.Version, 10)}}
		if out, err := call[Out](ctx, c, r); !apitypes.HasCode(err, "concurrent_change") {
			return out, err
		}
	}
}

// catalogVersion returns the version that a change of views is made against.
func (s *submitter) catalogVersion(ctx context.Context) (uint64, error) {
	reply, err := s.sender.send(ctx, request{method: http.MethodGet, path: "/v1/catalog", hedgeAfter: hedgeAfter})
	if err == nil {
		err = reply.Err()
	}
	var seen apitypes.Catalog
	if err == nil {
		err = decode(reply.Body, &seen)
	}
	return seen.Version, err
}
