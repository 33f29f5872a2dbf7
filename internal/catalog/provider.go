package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
)

// Provider is the OpenID Connect provider whose tokens the cluster accepts.
type Provider struct {
	apitypes.SignOn
	Discovered
	KeysVersion uint64 // the version that set Keys

	groupRoles []*catalogpb.GroupRoles
}

// Discovered is what a provider says of itself. Nodes call no other address of it.
type Discovered struct {
	AuthorizationURL, TokenURL, KeysURL string
	Scopes                              []string // that the console asks for
	Keys                                []byte   // a JSON Web Key Set, of public keys
	// IsPairwise says that it may give a person another sub for each client. It is not stored.
	IsPairwise bool
}

// rolesOf returns the roles that a user's groups give. A nil provider, or another than the user's, gives none.
func (p *Provider) rolesOf(user *User) (roles Roles) {
	if p == nil || p.Issuer != user.Identity.Issuer {
		return 0
	}
	for _, given := range p.groupRoles {
		if user.isIn(given.Group) {
			roles |= Roles(given.Roles)
		}
	}
	return roles
}

// SetProvider replaces the provider. Settings without an issuer turn single sign-on off.
func (c *Catalog) SetProvider(ctx context.Context, actor string, settings apitypes.SignOn, found Discovered) error {
	if found.IsPairwise && !settings.NewUsers && c.View().hasUsersOfAnotherClient(settings) {
		return refuse(CodeInvalid, "this provider may give each person another identity under a new client ID. They would all become new users, "+
			"with new limits, and a revoked person whose name is that identity would be let in: keep the client ID, or give --new-users and then revoke and limit them again")
	}
	change := &catalogpb.SetProvider{
		Issuer: settings.Issuer, ClientId: settings.ClientID,
		NameClaim: cmp.Or(settings.NameClaim, "email"), GroupsClaim: cmp.Or(settings.GroupsClaim, "groups"),
		AuthorizationUrl: found.AuthorizationURL, TokenUrl: found.TokenURL, KeysUrl: found.KeysURL, Scopes: found.Scopes, Keys: found.Keys,
	}
	for _, name := range slices.Sorted(maps.Keys(settings.Roles)) {
		role, err := ParseRoles(name)
		if role == Source {
			err = refuse(CodeInvalid, "the role source cannot come from a group: add a local user for each source")
		}
		if err := cmp.Or(err, checkGroups(settings.Roles[name])); err != nil {
			return err
		}
		for _, group := range sortedSet(settings.Roles[name]) {
			change.GroupRoles = append(change.GroupRoles, &catalogpb.GroupRoles{Group: group, Roles: uint32(role)})
		}
	}
	return c.orderAccess(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_SetProvider{SetProvider: change}})
}

func (v *access) hasUsersOfAnotherClient(settings apitypes.SignOn) bool {
	return v.clientIDs[settings.Issuer] != settings.ClientID && slices.ContainsFunc(v.users, func(u *User) bool { return u.Identity.Issuer == settings.Issuer })
}

func describeProvider(change *catalogpb.SetProvider) apitypes.SignOn {
	if change.Issuer == "" {
		return apitypes.SignOn{}
	}
	groups := map[string][]string{}
	for _, given := range change.GroupRoles {
		for _, role := range Roles(given.Roles).Names() {
			groups[role] = append(groups[role], given.Group)
		}
	}
	return apitypes.SignOn{Issuer: change.Issuer, ClientID: change.ClientId, NameClaim: change.NameClaim, GroupsClaim: change.GroupsClaim, Roles: groups}
}

func (v *draft) setProvider(change *catalogpb.SetProvider) {
	v.Provider = nil
	if change.Issuer != "" {
		found := Discovered{AuthorizationURL: change.AuthorizationUrl, TokenURL: change.TokenUrl, KeysURL: change.KeysUrl, Scopes: change.Scopes, Keys: change.Keys}
		v.Provider = &Provider{describeProvider(change), found, v.Version, change.GroupRoles}
		v.clientIDs = maps.Collect(maps.All(v.clientIDs))
		v.clientIDs[change.Issuer] = change.ClientId
	}
	v.users = slices.Clone(v.users)
	for _, user := range v.users {
		if !user.IsLocal() {
			altered := *user
			altered.Roles = v.Provider.rolesOf(user)
			v.changeAccess(altered, v.datasets)
		}
	}
}

// RecordProviderKeys replaces the keys that a provider has. It fails if the provider or its keys have changed since.
func (c *Catalog) RecordProviderKeys(ctx context.Context, provider *Provider, keys []byte) error {
	change := &catalogpb.SetProviderKeys{Keys: keys, BaseVersion: provider.KeysVersion}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_SetProviderKeys{SetProviderKeys: change}})
	return err
}

func (v *draft) setProviderKeys(change *catalogpb.SetProviderKeys) error {
	if v.Provider == nil || v.Provider.KeysVersion != change.BaseVersion {
		return refuse(CodeConflict, "the provider or its keys have changed meanwhile")
	}
	altered := *v.Provider
	altered.Keys, altered.KeysVersion, v.Provider = change.Keys, v.Version, &altered
	return nil
}
