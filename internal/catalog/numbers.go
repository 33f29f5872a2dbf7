package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// The ledger knows a user only by number, so two histories of the catalog must not give one number to two users.
// A history can part from another only while some replica is away. A user who is added then gets a hash of
// their name, and any other gets their place among the users. See journal/bugs/lost-users-number.md.

const leastHashedNumber, hashedNumbers = 1 << 29, 1 << 30

func (v *View) nextPlace() uint32 { return uint32(len(v.users) + 1) }

// numberUser is the leader's part. It leaves alone a lost history's user, who has no token.
func (m *machine) numberUser(change *catalogpb.AddUser) {
	isAway := func(node transport.NodeID) bool { return !m.catalog.config.Network.Up(node) }
	if change.GetToken() == nil || !m.view.Allows(Release050) || !slices.ContainsFunc(m.view.Placement[Group], isAway) {
		return
	}
	hash := sha256.Sum256([]byte(change.Name))
	number, shards := leastHashedNumber+binary.BigEndian.Uint32(hash[:])%hashedNumbers, uint32(m.view.Shards)
	// The remainder chooses the user's index, which so follows from their place in either case.
	if number += m.view.nextPlace()%shards - number%shards; m.view.User(number) == nil {
		change.Number = number
	}
}

// firstUnnumbered returns the first user of another history whose number is free in this one, or nil. If they are
// added in that order, none has a number that a later place would give out again.
func (v *View) firstUnnumbered(other *View) *User {
	if at := slices.IndexFunc(other.users, func(user *User) bool { return v.User(user.ID) == nil }); at >= 0 {
		return other.users[at]
	}
	return nil
}
