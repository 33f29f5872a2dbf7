// Package door holds what the HTTP API and PostgreSQL's protocol share. Each is a door to the same jobs:
// it reads its own messages, passes them through admission and through these checks, and calls the pipeline.
package door

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

// MaxRequestBytes bounds a job as it is sent.
const MaxRequestBytes = 256 << 10

// A Witness has other nodes show that this one has missed no change of a user's standing, and has them log a change of a view.
type Witness interface {
	AwaitViews(ctx context.Context, version uint64) error
	ConfirmToken(context.Context, *catalog.User) error
}

// Checks decides whether a request may go on to the pipeline. It reads no rows.
type Checks struct {
	Admission *admission.Controller
	Catalog   *catalog.Catalog
	Node      interface{ CheckVaultKnown() error }
	Witness   Witness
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

// CheckFields refuses a request for what is wrong whatever its query means. The pipeline checks the rest.
func CheckFields(request apitypes.JobRequest) error {
	if request.SQL == "" {
		return apitypes.Errorf(http.StatusBadRequest, "no_sql", "give the query in the field sql")
	}
	if request.Then != nil && !syntax.IsDefinition(request.SQL) {
		return apitypes.Errorf(http.StatusBadRequest, syntax.BadSyntax, "then is only for CREATE VIEW and DROP VIEW: send each query as a job of its own")
	}
	if p := request.Patience; p != nil && (*p < 0 || *p > apitypes.MaxPatience.Seconds()) {
		return apitypes.Errorf(http.StatusBadRequest, "bad_patience", "patience must be from 0 to %.0f seconds", apitypes.MaxPatience.Seconds())
	}
	if request.From == apitypes.FromWhere || request.To == apitypes.FromWhere {
		return nil
	}
	return pipeline.CheckOrder(request.Days())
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
	return nil, unknownDataset(name)
}

func unknownDataset(name string) error {
	return apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, `there is no dataset %.80q; "ration dataset list" shows those that exist`, name)
}

// Describe returns the columns of a query's result. It needs no cost and no range, and charges nothing.
// It says that there is no such column only once the catalog's majority agrees.
func (c Checks) Describe(ctx context.Context, sql string) ([]query.Column, error) {
	columns, err := c.describe(ctx, sql)
	if fault, ok := errors.AsType[*query.Error](err); !ok || fault.Code != syntax.UnknownColumn {
		return columns, err
	}
	if doubt := c.Catalog.Recheck(ctx, "column"); doubt != nil {
		return nil, doubt
	}
	return c.describe(ctx, sql)
}

func (c Checks) describe(ctx context.Context, sql string) (columns []query.Column, err error) {
	err = c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, dataset, err := c.permitted(ctx, apitypes.JobRequest{SQL: sql}, planning)
		if err != nil {
			return err
		}
		columns, err = statement.Describe(dataset.Schema)
		return err
	})
	return columns, err
}
