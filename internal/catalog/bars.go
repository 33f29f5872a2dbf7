package catalog

import (
	"slices"
	"sync"

	"ration/internal/catalog/catalogpb"
)

// bars has the tokens whose revocation waits for the vault. The nodes pass their hashes
// to each other, outside the catalog's history, and refuse them.
//
// All tokens of a provider's user have one hash, which an admission gives back. So a bar names
// the revocation that it stands in for, by the user's RevokedAt before it, and ends with that.
type bars struct {
	mutex  sync.RWMutex
	before map[tokenHash]uint64
}

// userRevokedBy returns the user whose tokens a change would revoke, or nil.
func (v *access) userRevokedBy(entry *catalogpb.Entry) *User {
	name := entry.GetRevokeTokens().GetUser()
	if entry.GetAddToken().GetReplace() {
		name = entry.GetAddToken().User
	}
	if name == "" {
		return nil
	}
	return v.UserNamed(name)
}

func (v *access) revokesTokens(entry *catalogpb.Entry) bool {
	user := v.userRevokedBy(entry)
	return user != nil && len(user.Tokens) > 0
}

func (b *bars) add(hash tokenHash, revokedBefore uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.before == nil {
		b.before = map[tokenHash]uint64{}
	}
	b.before[hash] = max(b.before[hash], revokedBefore)
}

// addFrom takes a peer's bars. One of an earlier release names no revocation, and so stands in for the first.
func (b *bars) addFrom(reply *catalogpb.Exchange) {
	for i, hash := range reply.BarredTokens {
		var revokedBefore uint64
		if i < len(reply.BarredAfter) {
			revokedBefore = reply.BarredAfter[i]
		}
		b.add(decodeToken(&catalogpb.Token{Hash: hash}).hash, revokedBefore)
	}
}

func (b *bars) has(view *View, hash tokenHash) bool {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	revokedBefore, found := b.before[hash]
	return found && !view.hasRevocation(hash, revokedBefore)
}

// IsBarred reports whether a revocation of a user's tokens waits for the vault.
func (c *follower) IsBarred(id uint32) bool {
	view := c.View()
	user := view.User(id)
	return user != nil && slices.ContainsFunc(user.Tokens, func(token Token) bool { return c.bars.has(view, token.hash) })
}

// passOn lists the bars for a peer, and forgets those whose revocation has reached a view.
func (b *bars) passOn(view *View, reply *catalogpb.Exchange) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for hash, revokedBefore := range b.before {
		if view.hasRevocation(hash, revokedBefore) {
			delete(b.before, hash)
		} else {
			reply.BarredTokens, reply.BarredAfter = append(reply.BarredTokens, hash[:]), append(reply.BarredAfter, revokedBefore)
		}
	}
}

func (v *access) hasRevocation(hash tokenHash, revokedBefore uint64) bool {
	user := v.indexed(hash)
	if user != nil && !user.IsLocal() {
		return user.RevokedAt > revokedBefore
	}
	return user != nil && !slices.ContainsFunc(user.Tokens, func(t Token) bool { return t.hash == hash })
}
