package apitypes

import "strings"

// CodeAccessDenied refuses a request about something that a steward has hidden from the caller.
const CodeAccessDenied = "access_denied"

// Rule says who may query a dataset, or one of its tables, lookups or columns.
type Rule struct {
	Table    string   `json:"table,omitempty" doc:"A table or lookup. Without it and without column, the rule is for the whole dataset."`
	Column   string   `json:"column,omitempty" doc:"A column of the table. In a dataset of one table it needs no table."`
	Users    []string `json:"users,omitempty"`
	Groups   []string `json:"groups,omitempty"`
	Everyone bool     `json:"everyone,omitempty" doc:"Remove the rule, or open a copy of a restricted column. Without this, users or groups, nobody may."`
}

// NameIn names what the rule is about, as in health.labs.value.
func (r Rule) NameIn(dataset string) string {
	return strings.TrimRight(dataset+"."+r.Table+"."+r.Column, ".")
}

// Access has all of a dataset's rules. Every analyst may query what has none.
type Access struct {
	Rules      []Rule      `json:"rules"`
	Extensions []Extension `json:"extensions,omitempty" doc:"Where the rules of columns also bind, since their values would show there."`
}

// Extension is a column's rule, as it binds a copy of that column, or the table whose rows it dates.
type Extension struct {
	Rule Rule   `json:"rule"`
	From string `json:"from" doc:"The column whose rule it is."`
}

// UserChange changes what it has, and leaves the rest.
type UserChange struct {
	Roles  []string `json:"roles,omitzero" enum:"analyst,steward,auditor,operator,monitor" doc:"All of the user's roles."`
	Groups []string `json:"groups,omitzero" doc:"All of the user's groups."`
	Admit  bool     `json:"admit,omitempty" doc:"Let a revoked user of the sign-on provider back in."`
}

// SignOn names an OpenID Connect provider whose tokens the cluster accepts.
type SignOn struct {
	Issuer      string              `json:"issuer,omitempty" doc:"The provider's URL. Without it, single sign-on is off."`
	ClientID    string              `json:"client_id,omitempty" doc:"Ration's ID at the provider. A token must have it as an audience."`
	NameClaim   string              `json:"name_claim,omitempty" doc:"The claim that a new user is named after. Default: email."`
	GroupsClaim string              `json:"groups_claim,omitempty" doc:"Default: groups."`
	Roles       map[string][]string `json:"roles,omitempty" doc:"For each role, the groups whose members have it."`
	NewUsers    bool                `json:"new_users,omitempty" doc:"Accept that a new client ID may make a new user of everybody, even of those who were revoked if their name changes too."`
}

// SignOnStart is what a browser needs to sign on. It is empty while single sign-on is off.
type SignOnStart struct {
	AuthorizationURL string   `json:"authorization_url,omitempty"`
	ClientID         string   `json:"client_id,omitempty"`
	Scopes           []string `json:"scopes,omitempty"`
}

// SignOnCode is an authorization code, with the secret that PKCE has bound it to.
type SignOnCode struct {
	Code        string `json:"code"`
	Verifier    string `json:"verifier"`
	RedirectURL string `json:"redirect_url"`
	AsPage      *bool  `json:"as_page,omitempty" doc:"Whether to name the page's origin to the provider. Give true with a new code after origin_needed, and false after origin_refused."`
}

// SignOnToken is the provider's ID token.
type SignOnToken struct {
	Token string `json:"token"`
}
