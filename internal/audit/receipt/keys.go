package receipt

import (
	"crypto/ed25519"
	"slices"
)

// Key is in force for the charges that are logged under catalog versions from From on.
type Key struct {
	From   uint64
	Public ed25519.PublicKey
}

// Keys are a cluster's, oldest first. The first is in force from version 0.
type Keys []Key

// Newest returns the key that no other has retired.
func (k Keys) Newest() ed25519.PublicKey { return k[len(k)-1].Public }

// Has reports whether a key is or was the cluster's.
func (k Keys) Has(public ed25519.PublicKey) bool {
	return slices.ContainsFunc(k, func(key Key) bool { return key.Public.Equal(public) })
}

// check requires a signature by a key that was not yet retired at a charge's catalog
// version. It may be a later key, since an answer can be reused after a rotation.
func (k Keys) check(text, signature []byte, chargedAt uint64) error {
	inForce := len(k) - 1
	for k[inForce].From > chargedAt {
		inForce--
	}
	signed := func(key Key) bool { return ed25519.Verify(key.Public, text, signature) }
	switch {
	case slices.ContainsFunc(k[inForce:], signed):
		return nil
	case slices.ContainsFunc(k[:inForce], signed):
		return ErrRetiredKey
	}
	return ErrSignature
}
