// Package door holds what the HTTP API and PostgreSQL's protocol share. Each is a door to the same jobs:
// it reads its own messages, passes them through admission and through these checks, and calls the pipeline.
package door

import (
	"context"
	"net/http"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/query"
)

// MaxRequestBytes bounds a job as it is sent.
const MaxRequestBytes = 256 << 10

// CodeNoRange refuses a request whose days follow neither from its range nor from its query.
const CodeNoRange = "no_range"

// Checks decides whether a request may go on to the pipeline. It reads no rows.
type Checks struct {
	Admission *admission.Controller
	Catalog   *catalog.Catalog
	Node      interface{ CheckVaultKnown() error }
}

// Permit refuses a user who has none of some roles.
func (c Checks) Permit(user *catalog.User, roles catalog.Roles) error {
	if !user.Roles.Has(roles) {
		return apitypes.Errorf(http.StatusForbidden, "wrong_role", "this needs the role %s, and %s has only %s",
			strings.Join(roles.Names(), " or "), user.Name, strings.Join(user.Roles.Names(), " and "))
	}
	if roles == catalog.Analyst {
		return c.Node.CheckVaultKnown()
	}
	return nil
}

// Complete fills in a request's range, and checks that the caller may send it. The planner checks the rest of its SQL, and its cost.
func (c Checks) Complete(ctx context.Context, request apitypes.JobRequest) (apitypes.JobRequest, error) {
	if request.SQL == "" {
		return request, apitypes.Errorf(http.StatusBadRequest, "no_sql", "give the query in the field sql")
	}
	if p := request.Patience; p != nil && (*p < 0 || *p > apitypes.MaxPatience.Seconds()) {
		return request, apitypes.Errorf(http.StatusBadRequest, "bad_patience", "patience must be from 0 to %.0f seconds", apitypes.MaxPatience.Seconds())
	}
	user, lacksRange := catalog.ActorOf(ctx), request.From == apitypes.FromWhere || request.To == apitypes.FromWhere
	if lacksRange || c.Catalog.View().HidesAnyFrom(user) {
		err := c.Admission.Plan(ctx, func(planning *admission.Planning) error {
			statement, dataset, err := c.permitted(ctx, request.SQL, planning)
			if err != nil || !lacksRange {
				return err
			}
			return takeRangeFromWhere(&request, statement, dataset)
		})
		if err != nil {
			return request, err
		}
	}
	return request, CheckOrder(request.Days())
}

// takeRangeFromWhere fills in the missing ends of a request's range. They depend
// on the query and the schema alone, never on which days are loaded, so that a
// retry is the same request.
func takeRangeFromWhere(request *apitypes.JobRequest, statement *query.Statement, dataset *catalog.Dataset) error {
	first, last, err := statement.Days(dataset.Schema)
	if err != nil {
		return err
	}
	if request.From == apitypes.FromWhere && first != nil {
		request.From = *first
	}
	if request.To == apitypes.FromWhere && last != nil {
		request.To = *last
	}
	if request.From == apitypes.FromWhere || request.To == apitypes.FromWhere {
		advice := "give from and to"
		if columns := statement.DayColumns(dataset.Schema); columns != nil {
			advice += ", or bound " + strings.Join(columns, " and ") + " on both sides in WHERE"
		}
		return apitypes.Errorf(http.StatusBadRequest, CodeNoRange, "say which days to read: %s", advice)
	}
	return nil
}

// Dataset finds a dataset. It says that there is none only once the catalog's majority agrees.
func (c Checks) Dataset(ctx context.Context, name string) (*catalog.Dataset, error) {
	name = strings.ToLower(name)
	if dataset := c.Catalog.View().Dataset(name); dataset != nil {
		return dataset, nil
	}
	doubt := c.Catalog.Recheck(ctx, "dataset")
	if dataset := c.Catalog.View().Dataset(name); dataset != nil {
		return dataset, nil
	}
	if doubt != nil {
		return nil, doubt
	}
	return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, `there is no dataset %.80q; "ration dataset list" shows those that exist`, name)
}

// CheckOrder refuses a range that ends before it starts.
func CheckOrder(days day.Range) error {
	if days.Len() == 0 {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "from (%s) is after to (%s); swap them", days.First, days.Last)
	}
	return nil
}

// Describe returns the columns of a query's result. It needs no cost and no range, and charges nothing.
func (c Checks) Describe(ctx context.Context, sql string) (columns []query.Column, err error) {
	err = c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, dataset, err := c.permitted(ctx, sql, planning)
		if err != nil {
			return err
		}
		columns, err = statement.Describe(dataset.Schema)
		return err
	})
	return columns, err
}
