package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
)

func TestTheLifeOfAToken(t *testing.T) {
	f := newFixture(t)
	const newUser = `{"name": "epi", "roles": ["analyst", "auditor"], "expires": "2999-01-01T00:00:00Z"}`
	f.tokens["first"] = succeed[apitypes.Credential](f, "operator", "POST /v1/users", newUser).Token
	me := succeed[apitypes.User](f, "first", "GET /v1/me", "")
	if me.Name != "epi" || !slices.Equal(me.Roles, []string{"analyst", "auditor"}) || me.Tokens[0].Expires.Year() != 2999 {
		t.Errorf("got %+v", me)
	}
	f.refuse("operator", "POST /v1/users", newUser, http.StatusConflict, "user_exists")
	if list := f.ask("operator", "GET /v1/users", "").Body; strings.Contains(string(list), f.tokens["first"]) {
		t.Errorf("the list shows a token: %s", list)
	}

	f.tokens["second"] = succeed[apitypes.Credential](f, "operator", "POST /v1/users/epi/tokens", `{"replace": true}`).Token
	f.refuse("first", "GET /v1/me", "", http.StatusUnauthorized, "token_revoked")
	succeed[apitypes.User](f, "second", "GET /v1/me", "")

	succeed[apitypes.User](f, "operator", "DELETE /v1/users/epi/tokens", "")
	f.refuse("second", "GET /v1/me", "", http.StatusUnauthorized, "token_revoked")
}

func TestBadUsers(t *testing.T) {
	f := newFixture(t)
	for body, code := range map[string]string{
		`{"name": "a", "roles": ["root"]}`:                                             "invalid_change",
		`{"name": "a", "roles": []}`:                                                   "invalid_change",
		`{"name": "", "roles": ["analyst"]}`:                                           "invalid_change",
		`{"name": "a", "roles": ["analyst"], "expires": "2001-01-01T00:00:00Z"}`:       "bad_expiry",
		`{"name": "a", "roles": ["analyst"], "token": "secret"}`:                       "bad_token",
		`{"name": "a", "roles": ["analyst"], "token": "` + f.tokens["operator"] + `"}`: "invalid_change",
	} {
		f.refuse("operator", "POST /v1/users", body, http.StatusBadRequest, code)
	}
	f.refuse("operator", "DELETE /v1/users/nobody/tokens", "", http.StatusNotFound, "unknown_user")
}
