package apitypes

import (
	"crypto/rand"
	"encoding/base32"
	"regexp"
	"time"
)

// NewTokenText returns a fresh bearer token.
func NewTokenText() string { return "ration_" + rand.Text() }

// TokenText returns the token that a secret of the caller's own stands for.
func TokenText(secret [32]byte) string {
	return "ration_" + base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(secret[:])
}

var tokenText = regexp.MustCompile(`^ration_[A-Z2-7]{26,64}$`)

// IsTokenText reports whether text has the form that NewTokenText gives.
func IsTokenText(text string) bool { return tokenText.MatchString(text) }

// User is somebody who may call the API.
type User struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles" enum:"analyst,steward,auditor,operator,monitor,source"`
	Dataset string   `json:"dataset,omitempty" doc:"With the role source, the one dataset that the user may load."`
	Source  string   `json:"source,omitempty" doc:"With the role source, the one source that the user may load as."`
	Tokens  []Token  `json:"tokens" doc:"The tokens that were not revoked. A user of the sign-on provider has one, until they are revoked."`
	Groups  []string `json:"groups,omitempty"`
	Issuer  string   `json:"issuer,omitempty" doc:"The sign-on provider that the user comes from."`
	Subject string   `json:"subject,omitempty" doc:"That provider's ID for the user."`
}

// Token describes a token without revealing it.
type Token struct {
	Expires time.Time `json:"expires,omitzero" doc:"Absent if it never does."`
}

// UserList holds every user.
type UserList struct {
	Users []User `json:"users"`
}

// NewUser asks for a user and their first token.
type NewUser struct {
	Name    string    `json:"name"`
	Roles   []string  `json:"roles" enum:"analyst,steward,auditor,operator,monitor,source"`
	Dataset string    `json:"dataset,omitempty" doc:"With the role source, the one dataset that the user may load."`
	Source  string    `json:"source,omitempty" doc:"With the role source, the one source that the user may load as."`
	Expires time.Time `json:"expires,omitzero" doc:"When the token stops working. Default: never."`
	Token   string    `json:"token,omitempty" doc:"The token, as ration_ and 26 random characters of base 32. With it the request is safe to repeat. Default: the node makes one."`
}

// NewToken asks for another token for a user.
type NewToken struct {
	Expires time.Time `json:"expires,omitzero" doc:"When the token stops working. Default: never."`
	Replace bool      `json:"replace,omitempty" doc:"Revoke the user's other tokens in the same step."`
	Token   string    `json:"token,omitempty" doc:"The token, as ration_ and 26 random characters of base 32. With it the request is safe to repeat. Default: the node makes one."`
}

// Credential is a new token. The cluster keeps only its hash.
type Credential struct {
	Name    string    `json:"name"`
	Token   string    `json:"token"`
	Expires time.Time `json:"expires,omitzero"`
}
