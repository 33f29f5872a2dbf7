package wire

import "time"

// User is somebody who may call the API.
type User struct {
	Name   string   `json:"name"`
	Roles  []string `json:"roles" enum:"analyst,steward,auditor,operator"`
	Tokens []Token  `json:"tokens" doc:"The tokens that were not revoked."`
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
	Roles   []string  `json:"roles" enum:"analyst,steward,auditor,operator"`
	Expires time.Time `json:"expires,omitzero" doc:"When the token stops working. Default: never."`
}

// NewToken asks for another token for a user.
type NewToken struct {
	Expires time.Time `json:"expires,omitzero" doc:"When the token stops working. Default: never."`
	Replace bool      `json:"replace,omitempty" doc:"Revoke the user's other tokens in the same step."`
}

// Credential is a new token. The cluster keeps only its hash.
type Credential struct {
	Name    string    `json:"name"`
	Token   string    `json:"token"`
	Expires time.Time `json:"expires,omitzero"`
}
