package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"ration/internal/apitypes"
)

type (
	// User is somebody who may call the API.
	User = apitypes.User
	// Token describes a token without revealing it.
	Token = apitypes.Token
	// NewUser asks for a user and their first token.
	NewUser = apitypes.NewUser
	// NewToken asks for another token for a user.
	NewToken = apitypes.NewToken
	// Credential is a new token.
	Credential = apitypes.Credential
)

// Me returns the user whose token c holds.
func (c *Client) Me(ctx context.Context) (User, error) {
	return call[User](ctx, c, request{method: http.MethodGet, path: "/v1/me"})
}

// Users lists every user.
func (c *Client) Users(ctx context.Context) ([]User, error) {
	list, err := call[apitypes.UserList](ctx, c, request{method: http.MethodGet, path: "/v1/users"})
	return list.Users, err
}

// AddUser creates a user. The token is made here, so a lost reply cannot lose it.
func (c *Client) AddUser(ctx context.Context, user NewUser) (Credential, error) {
	user.Token = cmp.Or(user.Token, apitypes.NewTokenText())
	return call[Credential](ctx, c, request{method: http.MethodPost, path: "/v1/users", body: user})
}

// AddToken gives a user another token. If it fails and the token may be in force all the same, it
// returns the credential with the error. Keep it: with Replace, it may be the user's only one.
func (c *Client) AddToken(ctx context.Context, name string, token NewToken) (Credential, error) {
	token.Token = cmp.Or(token.Token, apitypes.NewTokenText())
	add := request{method: http.MethodPost, path: "/v1/users/" + name + "/tokens", body: token}
	issued, err := order[Credential](ctx, c, add)
	if never, ok := errors.AsType[unsent](err); ok {
		return Credential{}, never.error
	}
	if token.Replace && apitypes.HasCode(err, "token_revoked") {
		// A first try whose reply was lost may have replaced the caller's own token.
		again, againErr := order[Credential](ctx, c.WithToken(token.Token), add)
		if apitypes.HasCode(againErr, "unknown_token") { // as it is until the vault has the replacement
			return Credential{Name: name, Token: token.Token, Expires: token.Expires}, err
		}
		issued, err = again, againErr
	}
	if failure, ok := errors.AsType[*apitypes.Error](err); err == nil || ok && !failure.Retryable() && failure.Code != "not_ration" {
		return issued, err
	}
	return Credential{Name: name, Token: token.Token, Expires: token.Expires}, err
}

// RevokeTokens revokes all of a user's tokens. Their spend and their jobs stay.
func (c *Client) RevokeTokens(ctx context.Context, name string) (User, error) {
	return order[User](ctx, c, request{method: http.MethodDelete, path: "/v1/users/" + name + "/tokens"})
}
