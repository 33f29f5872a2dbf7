package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/door/signon"
)

// userRoutes decide who may sign in, and what they may read.
type userRoutes struct {
	catalog  *catalog.Catalog
	signOn   *signon.Service
	accounts Accounts
}

func (h *userRoutes) addUserRoutes(s *Server) {
	handleJSON(s, route{
		name: "getMe", method: http.MethodGet, path: "/v1/me", roles: catalog.AllRoles | catalog.Monitor | catalog.Source, witness: nobody,
		summary: "Get the user whose token this is",
	}, h.getMe)
	handleJSON(s, route{
		name: "listUsers", method: http.MethodGet, path: "/v1/users", roles: catalog.Operator | catalog.Steward | catalog.Auditor,
		summary: "List the users",
	}, h.listUsers)
	handleJSON(s, route{
		name: "addUser", method: http.MethodPost, path: "/v1/users", roles: catalog.Operator, witness: nobody,
		summary: "Create a user and get their token",
	}, h.addUser)
	handleChange(s, route{
		name: "changeUser", method: http.MethodPatch, path: "/v1/users/{user}", roles: catalog.Operator,
		summary: "Change a user's roles or groups, or admit a user of the sign-on provider again", changesTokens: true,
		largestBody: 64 << 10, // every node keeps the groups in memory
	}, h.changeUser)
	handleChange(s, route{
		name: "addToken", method: http.MethodPost, path: "/v1/users/{user}/tokens", roles: catalog.Operator,
		summary: "Issue another token to a user", changesTokens: true,
	}, h.addToken)
	handleChange(s, route{
		name: "revokeTokens", method: http.MethodDelete, path: "/v1/users/{user}/tokens", roles: catalog.Operator,
		summary: "Revoke all of a user's tokens", changesTokens: true,
	}, h.revokeTokens)
}

// getMe takes the node's word only for those who may read the status, and must sign in to see an outage.
func (h *userRoutes) getMe(c *call, _ none) (apitypes.User, error) {
	if c.user.Roles.Has(catalog.Operator | catalog.Monitor) {
		return describeUser(c.user), c.hear(route{witness: peers})
	}
	return describeUser(c.user), c.hear(route{witness: anyShard})
}

func (h *userRoutes) listUsers(*call, none) (apitypes.UserList, error) {
	var list apitypes.UserList
	for _, user := range h.catalog.View().Users() {
		list.Users = append(list.Users, describeUser(user))
	}
	return list, nil
}

func (h *userRoutes) addUser(c *call, in apitypes.NewUser) (apitypes.Credential, error) {
	roles, err := catalog.ParseRoles(in.Roles...)
	if err != nil {
		return apitypes.Credential{}, err
	}
	issued, err := newCredential(in.Name, in.Token, in.Expires)
	switch {
	case err != nil:
	case roles == catalog.Source:
		err = h.catalog.AddSourceUser(c.context(), c.user.Name, in.Name, strings.ToLower(in.Dataset), in.Source, issued.Token, issued.Expires)
	case roles.Has(catalog.Source) || in.Dataset+in.Source != "":
		err = badRequest("bad_role", "--dataset and --source go with --role source, and that role goes with no other")
	default:
		err = h.catalog.AddUser(c.context(), c.user.Name, in.Name, roles, issued.Token, issued.Expires)
	}
	return issued, err
}

func (h *userRoutes) changeUser(c *call, change apitypes.UserChange) (apitypes.User, error) {
	name := c.request.PathValue("user")
	var admitted time.Time
	if change.Admit {
		admitted = signon.AwaitNextSecond(c.context(), h.catalog.View().Provider)
	}
	if err := h.awaitAccess(c, h.catalog.ChangeUser(c.context(), c.user.Name, name, change, admitted)); err != nil {
		return apitypes.User{}, err
	}
	return describeUser(h.catalog.View().UserNamed(name)), nil
}

func (h *userRoutes) addToken(c *call, in apitypes.NewToken) (apitypes.Credential, error) {
	issued, err := newCredential(c.request.PathValue("user"), in.Token, in.Expires)
	if err == nil {
		err = h.catalog.AddToken(settingTokens(c, issued.Name), c.user.Name, issued.Name, issued.Token, issued.Expires, in.Replace)
	}
	if err == nil && in.Replace {
		err = h.accounts.AwaitRevocation(c.context(), h.catalog.View().UserNamed(issued.Name))
	}
	return issued, err
}

func (h *userRoutes) revokeTokens(c *call, _ none) (apitypes.User, error) {
	name := c.request.PathValue("user")
	if err := h.catalog.RevokeTokens(settingTokens(c, name), c.user.Name, name); err != nil {
		return apitypes.User{}, err
	}
	user := h.catalog.View().UserNamed(name)
	return describeUser(user), h.accounts.AwaitRevocation(c.context(), user)
}

func settingTokens(c *call, user string) context.Context {
	return catalog.Setting(c.context(), "the tokens of "+user)
}

// newCredential checks a request for a token, and rounds its expiry as the catalog will.
func newCredential(name, token string, expires time.Time) (apitypes.Credential, error) {
	expires = expires.UTC().Truncate(time.Millisecond)
	const lastYear = 9999 // that JSON's times can hold
	if !expires.IsZero() && (!expires.After(time.Now()) || expires.Year() > lastYear) {
		return apitypes.Credential{}, badRequest("bad_expiry", "the expiry must be in the future; leave it out for a token that never expires")
	}
	if token = cmp.Or(token, apitypes.NewTokenText()); !apitypes.IsTokenText(token) {
		return apitypes.Credential{}, badRequest("bad_token", "a token is ration_ and 26 random characters from A-Z and 2-7; leave it out to have one made")
	}
	return apitypes.Credential{Name: name, Token: token, Expires: expires}, nil
}

func describeUser(user *catalog.User) apitypes.User {
	described := apitypes.User{Name: user.Name, Roles: user.Roles.Names(), Dataset: user.Source.Dataset, Source: user.Source.Name, Tokens: []apitypes.Token{}}
	described.Groups, described.Issuer, described.Subject = user.Groups, user.Identity.Issuer, user.Identity.Subject
	for _, token := range user.Tokens {
		described.Tokens = append(described.Tokens, apitypes.Token{Expires: token.Expires})
	}
	return described
}
