package catalog

import (
	"cmp"
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog/catalogpb"
)

// SignOnPrefix starts the name of every user of a provider. No local name can have its colon.
const SignOnPrefix = "sso:"

// A known user's request waits this long for their new groups to be recorded.
const groupsPatience = time.Second

// ErrSignOnExpired refuses a provider's token that has run out.
var ErrSignOnExpired = &Error{CodeTokenExpired, "the token from the sign-on provider has expired: sign on again"}

var errNoRole = &Error{CodeNoRole, "none of your groups at the sign-on provider has a role here: ask an operator which group you need"}

// Identity is who a person is to a provider. Unlike a name or an address, it never changes or passes to another.
type Identity struct{ Issuer, Subject string }

// hash stands among a user's tokens for all that the provider issues them, so revoking works as for anybody.
// It is another function than that of tokens, so that no text is a token for it.
func (i Identity) hash() tokenHash { return sha512.Sum512_256([]byte(i.Issuer + "\x00" + i.Subject)) }

func (i Identity) message() *catalogpb.Identity {
	return &catalogpb.Identity{Issuer: i.Issuer, Subject: i.Subject}
}

// IsLocal reports whether the user's tokens come from an operator, and not from a provider.
func (u *User) IsLocal() bool { return u.Identity.Issuer == "" }

// UserWith returns the user who has an identity, or nil.
func (v *access) UserWith(identity Identity) *User { return v.indexed(identity.hash()) }

// Claims are what a provider's token says, once its signature, issuer and audience have been checked.
type Claims struct {
	Identity
	Issued, Expires time.Time

	name   string
	groups []string // in order
}

// NewClaims leaves out the groups that no rule could name. The name is only a wish, for a new user.
func NewClaims(identity Identity, name string, groups []string, issued, expires time.Time) *Claims {
	groups = slices.DeleteFunc(sortedSet(groups), func(group string) bool { return !isGroupName(group) })
	return &Claims{identity, issued, expires, name, groups}
}

func (c *Claims) membership() *catalogpb.Membership {
	return &catalogpb.Membership{Groups: c.groups, IssuedUnixSeconds: c.Issued.Unix()}
}

// SignOn is Authenticate for a provider's token. A person's first one adds a user, and only that needs the catalog's majority.
//
// The user that it returns has the groups that are both in the token and on record. So an old token brings no group back.
func (c *Catalog) SignOn(ctx context.Context, claims *Claims) (*User, error) {
	if !time.Now().Before(claims.Expires) {
		return nil, ErrSignOnExpired
	}
	c.catchUpAfterPause()
	if err := c.CheckTokensMayPass(); err != nil {
		return nil, err
	}
	hash := claims.hash()
	if c.bars.has(c.View(), hash) {
		return nil, ErrRevokedToken
	}
	user, err := c.View().authenticate(hash, time.Now())
	if errors.Is(err, ErrUnknownToken) {
		if err = c.addSignedOn(ctx, claims); err == nil {
			user, err = c.View().authenticate(hash, time.Now())
		}
	}
	// A newer token goes on record even if its groups are the same, or one from in between would pass for the newest.
	if err == nil && claims.Issued.Unix() > user.groupsIssued {
		c.recordGroups(ctx, user, claims)
		user, err = c.View().authenticate(hash, time.Now())
	}
	if err != nil {
		return nil, err
	}
	if claims.Issued.Unix() < user.admitted {
		return nil, ErrRevokedToken
	}
	bearer := *user
	if !slices.Equal(claims.groups, user.Groups) {
		bearer.Groups = slices.DeleteFunc(slices.Clone(claims.groups), func(group string) bool { return !user.isIn(group) })
	}
	if bearer.Roles, bearer.Until = c.View().Provider.rolesOf(&bearer), claims.Expires; bearer.Roles == 0 {
		return nil, errNoRole
	}
	return &bearer, nil
}

// addSignedOn returns nil once the node's copy has a user with the claims' identity.
func (c *Catalog) addSignedOn(ctx context.Context, claims *Claims) (err error) {
	c.Refresh(ctx) // another node may have added them
	hash := claims.hash()
	wish := claims.wish()
	for _, name := range []string{wish, fmt.Sprintf("%s-%x", wish, hash[:4]), fmt.Sprintf("%x", hash[:16])} {
		view := c.View()
		if view.indexed(hash) != nil {
			return nil
		}
		roles := view.Provider.rolesOf(&User{Identity: claims.Identity, Groups: claims.groups})
		if roles == 0 {
			return errNoRole
		}
		change := &catalogpb.AddUser{
			Name: SignOnPrefix + name, Roles: uint32(roles), Token: &catalogpb.Token{Hash: hash[:]}, Identity: claims.message(), Membership: claims.membership(),
		}
		if view.hasRevokedNamesake(SignOnPrefix+wish, claims.Subject) {
			change.Token = nil // until an operator admits them
		}
		if _, err = c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: change}}); !hasCode(err, CodeUserExists) {
			return err
		}
		if err := c.Confirm(ctx); err != nil {
			return err
		}
	}
	if c.View().indexed(hash) != nil { // the last name was taken by this very person
		return nil
	}
	return err
}

// wish returns the person's name at the provider, or its hash if no user can have that name. Neither depends on the issuer.
func (c *Claims) wish() string {
	name := cmp.Or(c.name, c.Subject)
	if userName.MatchString(name) && len(SignOnPrefix+name+"-12345678") <= maxUserNameBytes {
		return name
	}
	hash := sha512.Sum512_256([]byte(name))
	return fmt.Sprintf("%x", hash[:16])
}

// suffixOfNamesake is what addSignedOn adds to a name that is taken.
var suffixOfNamesake = regexp.MustCompile(`^(-[0-9a-f]{8})?$`)

// hasRevokedNamesake reports whether a revoked user once wished for a name, or has a subject. A new issuer or client may give that person a new identity.
func (v *access) hasRevokedNamesake(wish, subject string) bool {
	return slices.ContainsFunc(v.users, func(user *User) bool {
		suffix, isAlike := strings.CutPrefix(user.Name, wish)
		return len(user.Tokens) == 0 && (isAlike && suffixOfNamesake.MatchString(suffix) || user.Identity.Subject == subject)
	})
}

func (v *draft) addProvidersUser(change *catalogpb.AddUser) error {
	user := &User{
		Name: change.Name, Identity: Identity{change.Identity.Issuer, change.Identity.Subject},
		Groups: change.Membership.GetGroups(), groupsIssued: change.Membership.GetIssuedUnixSeconds(),
	}
	if v.UserNamed(user.Name) != nil || v.UserWith(user.Identity) != nil {
		return refuse(CodeUserExists, "there is already a user named %s, or with their identity", user.Name)
	}
	user.Roles = v.Provider.rolesOf(user)
	v.appendUser(user, change)
	v.index(user.Identity.hash(), user) // so that a user of a lost history counts as revoked, and is not added twice
	return nil
}

// recordGroups may fail, since a job must not need the catalog's majority. The user's next request then tries again.
func (c *Catalog) recordGroups(ctx context.Context, user *User, claims *Claims) {
	if !c.IsRecent() {
		return
	}
	ctx, cancel := c.withPatience(ctx, groupsPatience)
	defer cancel()
	change := &catalogpb.SetUser{User: user.Name, Membership: claims.membership()}
	id := fmt.Appendf(nil, "groups %d %d", user.ID, claims.Issued.Unix()) // requests that come together make one change
	_, _ = c.commit(ctx, ClusterActor, &catalogpb.Entry{Id: id, Change: &catalogpb.Entry_SetUser{SetUser: change}})
}
