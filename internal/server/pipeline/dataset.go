package pipeline

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// DatasetWith returns the one dataset that a query's tables and lookups belong to, or says why there is none.
func DatasetWith(view *catalog.View, names ...string) (*catalog.Dataset, *apitypes.Error) {
	switch datasets := view.DatasetsWith(names...); {
	case len(names) == 0:
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.BadSyntax, "the query names no table: add FROM, as in SELECT COUNT(*) FROM visits")
	case len(datasets) == 0:
		return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, "There is no dataset %.80q, and no table of that name. List them with: ration dataset list", names[0])
	case len(datasets) > 1:
		first, second := datasets[0].Schema.Name, datasets[1].Schema.Name
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "the datasets %s and %s both have these tables: name one, as in FROM %[1]s.%.80[3]s", first, second, names[0])
	default:
		return datasets[0], nil
	}
}

// RetryAtDoor returns the refusal of a request that failed a door's checks, unless it is the retry of a stored job.
// Such a job's query can stop making sense, because a later dataset has a table of the same name.
// A later column can also make a name ambiguous, or bring something hidden into DISTINCT *.
func (s *Service) RetryAtDoor(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration, refusal error) (Outcome, error) {
	_, ofQuery := errors.AsType[*query.Error](refusal)
	isDenied, datasets := apitypes.HasCode(refusal, apitypes.CodeAccessDenied), s.Catalog.View().Datasets()
	mayHaveChanged := len(datasets) > 1 || len(datasets) == 1 && datasets[0].Revision != 0
	if !ofQuery && !isDenied && !apitypes.HasCode(refusal, syntax.AmbiguousName) || !mayHaveChanged {
		return Outcome{}, refusal
	}
	outcome, err := s.report(ctx, user, id, time.Now().Add(wait), func(ctx context.Context, user *catalog.User, id string) (*client.Job, error) {
		stored, err := s.Ledger.Find(ctx, user, id)
		if err == nil && (!isRetryOf(stored, request) || isDenied && states[stored.State] != apitypes.Answered) {
			return nil, client.ErrUnknownJob
		}
		return stored, err
	})
	if errors.Is(err, client.ErrUnknownJob) {
		err = refusal
	}
	return outcome, err
}

// isRetryOf reports whether a request is a stored job's, apart from any ends of the range that it leaves to its query.
func isRetryOf(stored *client.Job, request apitypes.JobRequest) bool {
	first, _, _ := chargeOf(&stored.Request) // a request that cannot be read equals no other
	if request.From == apitypes.FromWhere {
		request.From = first.From
	}
	if request.To == apitypes.FromWhere {
		request.To = first.To
	}
	return bytes.Equal(stored.Text, identityOf(request))
}
