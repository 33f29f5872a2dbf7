package catalog

import (
	"errors"
	"slices"
	"time"
)

// ErrAccessChanged refuses a request that was checked under rules, roles or groups that have since changed.
// The token is still good, so a retry is checked under the new ones.
var ErrAccessChanged = &Error{CodeAccessChanged, "your access has just changed, so the request must be checked again: send it again, with the same ID if it is a job"}

// IsOutOfStanding reports whether an error says that a request's Standing is out of date.
func IsOutOfStanding(err error) bool {
	return errors.Is(err, ErrRevokedToken) || errors.Is(err, ErrAccessChanged)
}

// Standing returns the version that last revoked the user's tokens or changed their access. A request carries it to the
// ledger and to the catalog's group, which refuse it if they know a later one. So a node with a stale copy can grant nothing.
func (u *User) Standing() uint64 { return max(u.RevokedAt, u.AccessChangedAt) }

// CheckStanding returns ErrAccessChanged if a user's standing has risen since an earlier View accepted them.
func (v *access) CheckStanding(bearer *User) error {
	if v.User(bearer.ID).Standing() > bearer.Standing() {
		return ErrAccessChanged
	}
	return nil
}

// StillAccepts returns why a request that an earlier View accepted must end, or nil.
// The bearer is the user as they were accepted. Without one, only a local token is checked.
func (v *access) StillAccepts(token string, bearer *User, now time.Time) (err error) {
	var user *User
	switch {
	case bearer == nil || bearer.IsLocal():
		user, err = v.Authenticate(token, now)
	case now.Before(bearer.Until):
		user, err = v.authenticate(bearer.Identity.hash(), now)
	default:
		err = ErrSignOnExpired
	}
	if err == nil && bearer != nil && user.Standing() > bearer.Standing() {
		return ErrAccessChanged
	}
	return err
}

// changeAccess puts a user's altered copy in their place, and raises their standing. It notes each dataset of which
// they could query more before, under the datasets as they were then. The caller has cloned v.users.
func (v *draft) changeAccess(altered User, before []*Dataset) {
	user := v.User(altered.ID)
	altered.AccessChangedAt, altered.WithdrawnAt = v.Version, slices.Clone(user.WithdrawnAt)
	if user.Roles.Has(Analyst) && !altered.Roles.Has(Analyst) {
		altered.BarredAt = v.Version
	}
	for _, was := range before {
		if !v.losesAny(user, was, &altered) {
			continue
		}
		for len(altered.WithdrawnAt) <= int(was.ID) {
			altered.WithdrawnAt = append(altered.WithdrawnAt, 0)
		}
		altered.WithdrawnAt[was.ID] = v.Version
	}
	v.users[user.place()-1] = &altered
	v.Analysts += altered.activeAnalysts() - user.activeAnalysts()
}

// losesAny reports whether a user could query some part of a dataset before a change, and cannot after it.
func (v *View) losesAny(userBefore *User, before *Dataset, userAfter *User) bool {
	if !userBefore.Roles.Has(Analyst) {
		return false
	}
	wasHidden := v.AsShardsKnow(before).HiddenFrom(userBefore)
	for _, part := range v.AsShardsKnow(v.DatasetByID(before.ID)).HiddenFrom(userAfter) {
		table := before.Schema.Table(part.Table)
		isNew := part.Column != "" && (table == nil || table.Index(part.Column) < 0)
		if !isNew && !wasHidden.Covers(part.Table, part.Column) {
			return true
		}
	}
	return !userAfter.Roles.Has(Analyst)
}
