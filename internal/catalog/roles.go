package catalog

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
)

const maxGroupBytes = 256

// isGroupName allows much, since a provider's groups can be paths, IDs or LDAP names.
func isGroupName(name string) bool {
	return name != "" && len(name) <= maxGroupBytes && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsGraphic(r) })
}

func checkGroups(groups []string) error {
	for _, name := range groups {
		if !isGroupName(name) {
			return refuse(CodeInvalid, "%.80q is no name for a group: give 1 to %d bytes of printable text", name, maxGroupBytes)
		}
	}
	return nil
}

// ChangeUser changes a local user's roles or groups, or admits a user of the provider again.
// An admission accepts the tokens that are issued from a time on, by the provider's clock.
func (c *Catalog) ChangeUser(ctx context.Context, actor, name string, wanted apitypes.UserChange, admitted time.Time) error {
	roles, err := ParseRoles(wanted.Roles...)
	switch {
	case err != nil:
		return err
	case wanted.Roles != nil && roles == 0:
		return refuse(CodeInvalid, "leave the user at least one role, or revoke their tokens")
	case wanted.Roles == nil && wanted.Groups == nil && !wanted.Admit:
		return refuse(CodeInvalid, "give the user's roles, or their groups")
	}
	change := &catalogpb.SetUser{User: name, Roles: uint32(roles), Admit: wanted.Admit, AdmittedUnixSeconds: admitted.Unix()}
	if user := c.View().UserNamed(name); user != nil {
		change.AdmittedUnixSeconds = max(change.AdmittedUnixSeconds, user.groupsIssued+1)
	}
	if wanted.Groups != nil {
		change.Membership = &catalogpb.Membership{Groups: sortedSet(wanted.Groups)}
	}
	return c.orderAccess(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_SetUser{SetUser: change}})
}

func (v *draft) setUser(change *catalogpb.SetUser) error {
	user := v.UserNamed(change.User)
	if user == nil {
		return unknownUser(change.User)
	}
	if err := v.checkSetUser(user, change); err != nil {
		return err
	}
	altered := *user
	if change.Membership != nil {
		altered.Groups, altered.groupsIssued = change.Membership.Groups, change.Membership.IssuedUnixSeconds
	}
	if change.Admit && len(user.Tokens) == 0 {
		altered.Tokens, altered.admitted = []Token{{hash: user.Identity.hash()}}, change.AdmittedUnixSeconds
	}
	if !user.IsLocal() {
		altered.Roles = v.Provider.rolesOf(&altered)
	} else if change.Roles != 0 {
		altered.Roles = Roles(change.Roles)
	}
	v.users = slices.Clone(v.users)
	if onlyRenews := !user.IsLocal() && !change.Admit && slices.Equal(altered.Groups, user.Groups); onlyRenews && v.Allows(Release050) {
		v.users[user.place()-1] = &altered
	} else {
		v.changeAccess(altered, v.datasets)
	}
	return nil
}

func (v *access) checkSetUser(user *User, change *catalogpb.SetUser) error {
	roles, issued := Roles(change.Roles), change.Membership.GetIssuedUnixSeconds()
	leavesOperators := roles != 0 && !roles.Has(Operator)
	switch {
	case user.IsLocal() && change.Admit:
		return refuse(CodeInvalid, `%s is a local user: let them back in with "ration user token"`, user.Name)
	case !user.IsLocal() && (roles != 0 || change.Membership != nil && issued == 0):
		return refuse(CodeInvalid, "the roles and groups of %s come from the sign-on provider: change them there, or revoke the user", user.Name)
	case issued != 0 && issued <= user.groupsIssued:
		return refuse(CodeConflict, "the groups of a newer token are on record")
	case roles != 0 && (roles | user.Roles).Has(Source):
		return refuse(CodeInvalid, "the role source cannot be given or taken away: add another user")
	case leavesOperators && !change.Repeated && v.hasLastLastingToken(user):
		return errLastLastingToken(user)
	case leavesOperators && !change.Repeated && v.isLastOperator(user):
		return refuse(CodeLastOperator, "%s is the last operator with a token: add another operator first", user.Name)
	case leavesOperators && user.ID == 1:
		return refuse(CodeLastOperator, `%s stays an operator, since "ration user recover" gives that user a token: revoke their tokens instead`, user.Name)
	}
	return checkGroups(change.Membership.GetGroups())
}

// isLocalOperator leaves out the provider's users, who can lose the role or their way in at any time.
func (u *User) isLocalOperator() bool { return u.IsLocal() && u.Roles.Has(Operator) }

// isLastOperator reports whether a user is an operator, and no other has a token.
func (v *access) isLastOperator(user *User) bool {
	isAnother := func(other *User) bool { return other != user && other.isLocalOperator() && len(other.Tokens) > 0 }
	return user.isLocalOperator() && !slices.ContainsFunc(v.users, isAnother)
}

func describeSetUser(r *apitypes.Change, change *catalogpb.SetUser) {
	r.User, r.Roles, r.Groups = change.User, Roles(change.Roles).Names(), change.Membership.GetGroups()
	switch {
	case change.Admit:
		r.Kind = "admit_user"
	case change.Membership == nil:
		r.Kind = "set_roles"
	case change.Roles == 0:
		r.Kind = "set_groups"
	default:
		r.Kind = "set_roles_and_groups"
	}
}
