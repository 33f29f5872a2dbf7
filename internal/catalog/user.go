package catalog

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
)

// Roles is a set of the things that a user may do.
type Roles uint32

// The roles. Their values are stored.
const (
	Analyst Roles = 1 << iota
	Steward
	Auditor
	Operator
	Monitor // may read the metrics and the status, and nothing else
	Source  // may load one source of one dataset, and nothing else

	// AllRoles are those that may read about datasets. An operator can do all that a monitor can.
	AllRoles = Analyst | Steward | Auditor | Operator
)

var roleNames = []string{"analyst", "steward", "auditor", "operator", "monitor", "source"}

// ParseRoles reads role names such as "analyst".
func ParseRoles(names ...string) (Roles, error) {
	var roles Roles
	for _, name := range names {
		i := slices.Index(roleNames, name)
		if i < 0 {
			return 0, refuse(CodeInvalid, "%q is not a role: choose from %s", name, strings.Join(roleNames, ", "))
		}
		roles |= 1 << i
	}
	return roles, nil
}

// Has reports whether r includes at least one of the wanted roles.
func (r Roles) Has(wanted Roles) bool { return r&wanted != 0 }

// Names returns the names of the roles in r.
func (r Roles) Names() []string {
	names := []string{}
	for i, name := range roleNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return names
}

// User is somebody who may call the API. Users are never deleted, because the
// ledger keeps their spend: a user who leaves has their tokens revoked.
type User struct {
	ID     uint32 // the user's number in the ledger: see numbers.go
	Name   string
	Roles  Roles
	Source OwnSource // empty without the role Source
	Tokens []Token   // those not revoked
	// RevokedAt is the version that last revoked the user's tokens, or zero. What
	// a token began is revoked once this has risen past its value at the time.
	RevokedAt uint64
	// AccessChangedAt is the version that last changed the user's roles or groups, or hid something from them.
	AccessChangedAt uint64
	// WithdrawnAt has, at a dataset's ID, the version at which the user last lost some of that dataset. It may end early.
	WithdrawnAt []uint64
	// BarredAt is the version that last took the role of analyst from the user.
	BarredAt uint64

	Groups []string // in order
	// Identity is empty for a local user. For a user of the provider, groupsIssued is the time of their newest token, which gave Groups.
	Identity     Identity
	groupsIssued int64
	// admitted is when an operator last let that user back in. Earlier tokens stay revoked.
	admitted int64

	// Until is when the token that Authenticate accepted expires. It is zero if that is never.
	Until time.Time
	// project is that of a copy from InProject, and draft that of one from WithDraft.
	project string
	draft   Draft
}

// Token is what the cluster keeps of a bearer token.
type Token struct {
	hash    tokenHash
	Expires time.Time // zero if it never does
}

type tokenHash [sha256.Size]byte

func (t Token) isLasting() bool { return t.Expires.IsZero() }

func (u *User) holds(stored *catalogpb.Token) bool {
	return slices.Contains(u.Tokens, decodeToken(stored))
}

// access has the users of a View, and the ways by which they prove who they are.
type access struct {
	Analysts int // users who have the analyst role and a token
	// Provider is nil while single sign-on is off.
	Provider *Provider

	users       []*User
	userIndex   *sync.Map         // from a name or a tokenHash to an indexEntry
	lastIndexed uint64            // the version that last added to userIndex; later keys are those of later Views
	clientIDs   map[string]string // the last that each issuer had, even if sign-on is off
}

// replacedAllWith reports whether the issue of a token was the user's last revocation, and nothing has been issued since.
func (v *access) replacedAllWith(user *User, stored *catalogpb.Token) bool {
	issued, found := v.userIndex.Load(decodeToken(stored).hash)
	return found && issued.(indexEntry).since == user.RevokedAt && len(user.Tokens) == 1
}

// Expired reports whether the token has run out.
func (t Token) Expired(now time.Time) bool { return !t.Expires.IsZero() && !now.Before(t.Expires) }

// storedToken returns what is kept of a token. Its text holds 130 random bits,
// so a fast hash of it cannot be searched.
func storedToken(text string, expires time.Time) *catalogpb.Token {
	hash := sha256.Sum256([]byte(text))
	stored := &catalogpb.Token{Hash: hash[:]}
	if !expires.IsZero() {
		stored.ExpiresUnixMillis = expires.UnixMilli()
	}
	return stored
}

func decodeToken(stored *catalogpb.Token) Token {
	var token Token
	copy(token.hash[:], stored.GetHash())
	if millis := stored.GetExpiresUnixMillis(); millis != 0 {
		token.Expires = time.UnixMilli(millis).UTC()
	}
	return token
}

// Authenticate returns the user whose token this is.
func (v *access) Authenticate(token string, now time.Time) (*User, error) {
	return v.authenticate(sha256.Sum256([]byte(token)), now)
}

func (v *access) authenticate(hash tokenHash, now time.Time) (*User, error) {
	user := v.indexed(hash)
	if user == nil {
		return nil, ErrUnknownToken
	}
	for _, t := range user.Tokens {
		if t.hash != hash {
			continue
		}
		if t.Expired(now) {
			return nil, expiredAt(t.Expires)
		}
		if t.isLasting() {
			return user, nil
		}
		bearer := *user
		bearer.Until = t.Expires
		return &bearer, nil
	}
	return nil, ErrRevokedToken
}

func expiredAt(expires time.Time) error {
	return &Error{CodeTokenExpired, fmt.Sprintf("the token expired at %s: ask an operator for a new one", expires.Format(time.RFC3339))}
}

// Expiry returns the refusal of the user's token from Until on.
func (u *User) Expiry() error {
	if u.IsLocal() {
		return expiredAt(u.Until)
	}
	return ErrSignOnExpired
}

// OwnerOf returns the user who was issued a token, even one that is no longer valid, or nil.
func (v *access) OwnerOf(token string) *User {
	return v.indexed(tokenHash(sha256.Sum256([]byte(token))))
}

// IsActiveAnalyst reports whether a user counts in Analysts.
func (v *access) IsActiveAnalyst(id uint32) bool {
	user := v.User(id)
	return user != nil && user.activeAnalysts() > 0
}

// Buyer is the user whose jobs buy shared tables. It has no role or token, and is not among Users.
var Buyer = &User{ID: uint32(budget.Buyer), Name: budget.BuyerName}

// UserNamed returns the user with this name, or nil.
func (v *access) UserNamed(name string) *User { return v.indexed(name) }

// Users returns every user, in order of ID.
func (v *access) Users() []*User { return slices.Clip(v.users) }

// indexEntry has the version that added it, since Views share their index. One that
// saw a later View's token, and not among its user's, would take it for revoked.
type indexEntry struct {
	user  uint32
	since uint64
}

func (v *draft) index(nameOrHash any, user *User) {
	v.userIndex.Store(nameOrHash, indexEntry{user.ID, v.Version})
	v.lastIndexed = v.Version
}

func (v *access) indexed(nameOrHash any) *User {
	entry, found := v.userIndex.Load(nameOrHash)
	if !found || entry.(indexEntry).since > v.lastIndexed {
		return nil
	}
	return v.User(entry.(indexEntry).user)
}
