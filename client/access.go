package client

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"ration/internal/apitypes"
)

type (
	// Rule says who may query a dataset, or one of its tables, lookups or columns.
	Rule = apitypes.Rule
	// Access has all of a dataset's rules.
	Access = apitypes.Access
	// UserChange changes a user's roles or groups.
	UserChange = apitypes.UserChange
	// SignOn names an OpenID Connect provider.
	SignOn = apitypes.SignOn
)

// Access returns a dataset's rules.
func (c *Client) Access(ctx context.Context, dataset string) (Access, error) {
	return call[Access](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/access"})
}

// SetAccess replaces the rule of one part of a dataset. It binds on every node once this has succeeded.
func (c *Client) SetAccess(ctx context.Context, dataset string, rule Rule) (Access, error) {
	return order[Access](ctx, c, request{method: http.MethodPatch, path: "/v1/datasets/" + dataset + "/access", body: rule})
}

// ChangeUser changes a user's roles or groups, and leaves their tokens valid.
func (c *Client) ChangeUser(ctx context.Context, name string, change UserChange) (User, error) {
	user, err := order[User](ctx, c, request{method: http.MethodPatch, path: "/v1/users/" + name, body: change})
	// An operator who has given that role up is refused a second copy of the very request that did it.
	if apitypes.HasCode(err, "wrong_role") && !errors.As(err, new(unsent)) && change.Groups == nil && !change.Admit {
		me, unread := c.Me(ctx)
		if unread == nil && me.Name == name && slices.Equal(slices.Sorted(slices.Values(me.Roles)), slices.Sorted(slices.Values(change.Roles))) {
			return me, nil
		}
	}
	return user, err
}

// SignOn returns the cluster's provider. It has no issuer while single sign-on is off.
func (c *Client) SignOn(ctx context.Context) (SignOn, error) {
	return call[SignOn](ctx, c, request{method: http.MethodGet, path: "/v1/sign-on"})
}

// SetSignOn replaces the provider. Empty settings turn single sign-on off.
func (c *Client) SetSignOn(ctx context.Context, settings SignOn) (SignOn, error) {
	return order[SignOn](ctx, c, request{method: http.MethodPut, path: "/v1/sign-on", body: settings})
}
