package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"ration/internal/ledger"
)

// place counts from 1, in the order that users were added.
func (u *User) place() uint32 { return ledger.PlaceOf(u.ID) }

// numberFor returns a new user's ID. A lost history's user keeps their old one if they get their old place.
func (v *draft) numberFor(user *User, old uint32) uint32 {
	place := uint32(len(v.users) + 1)
	switch {
	case ledger.PlaceOf(old) == place:
		return old
	case place == 1 || !v.Allows(Release070):
		return place
	}
	hash := tokenHash(sha256.Sum256([]byte(user.Name)))
	if !user.IsLocal() {
		hash = user.Identity.hash()
	}
	return ledger.TaggedAnalyst(place, binary.BigEndian.Uint32(hash[:]))
}

// userAt returns the user at a place, or nil.
func (v *access) userAt(place uint32) *User {
	if place == 0 || int(place) > len(v.users) {
		return nil
	}
	return v.users[place-1]
}

// User returns the user with this ID, or nil. If a lost history's user had it, and another has their place, it returns a stand-in with no role.
func (v *access) User(id uint32) *User {
	if id == Buyer.ID {
		return Buyer
	}
	user := v.userAt(ledger.PlaceOf(id))
	if user != nil && user.ID != id {
		return &User{ID: id, Name: standInName(user.place(), "user")}
	}
	return user
}

// IsLostUser reports whether an ID is that of a user of a history that is known to be lost, whose place another user has.
func (v *View) IsLostUser(id uint32) bool {
	user := v.userAt(ledger.PlaceOf(id))
	return v.Forks.Healed > 0 && user != nil && user.ID != id
}
