package vault

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"slices"

	"ration/internal/format"
)

const (
	ringFormat = 1
	keyBytes   = 32
)

// A Ring has the keys that have replaced a vault's first, in a form that only its holders can open.
// It is not secret, and never changes. The zero Ring has none. See journal/vault-keys.md.
type Ring struct {
	Format int
	Keys   []ringKey // from generation 1 on
	Copies []sealedKey
}

type ringKey struct {
	Hash     []byte
	Previous []byte // the key before, encrypted under this one; absent from generation 1
}

// A sealedKey is the newest key, for one holder.
type sealedKey struct {
	Holder
	Sealed []byte
}

// A Holder is a node, or with Node 0 the cluster's authority.
type Holder struct {
	Node uint32
	Key  ed25519.PublicKey
}

// ParseRing reads what Ring.Encode wrote.
func ParseRing(data []byte) (r Ring, err error) {
	if err = json.Unmarshal(data, &r); r.Format > ringFormat {
		err = format.Newer("the vault's keys", uint64(r.Format), ringFormat)
	}
	return r, err
}

// Encode returns the stored form.
func (r Ring) Encode() []byte {
	r.Format = ringFormat
	return must(json.Marshal(r))
}

// Generation counts how often the key has been replaced.
func (r Ring) Generation() int { return len(r.Keys) }

// Holders lists those who can open the ring.
func (r Ring) Holders() (holders []Holder) {
	for _, each := range r.Copies {
		holders = append(holders, each.Holder)
	}
	return holders
}

// Admits reports whether the owner of a public key can read the vault. Everybody has generation 0.
func (r Ring) Admits(key ed25519.PublicKey) bool {
	return r.Generation() == 0 || slices.ContainsFunc(r.Copies, func(each sealedKey) bool { return each.Key.Equal(key) })
}

// continues reports whether r begins with all the keys of another.
func (r Ring) continues(other Ring) bool {
	return len(r.Keys) >= len(other.Keys) &&
		slices.EqualFunc(r.Keys[:len(other.Keys)], other.Keys, func(a, b ringKey) bool { return bytes.Equal(a.Hash, b.Hash) })
}

var errOtherHistory = errors.New("the vault's keys are from another history of this cluster, as they are after a rollback: see docs/recovery.md")

// join returns the later of two rings, or all copies of both if they have the same keys.
func (r Ring) join(other Ring) (Ring, error) {
	switch isLater, isEarlier := r.continues(other), other.continues(r); {
	case isLater && isEarlier:
		known := map[string]bool{}
		for _, each := range r.Copies {
			known[string(each.Sealed)] = true
		}
		r.Copies = slices.Concat(r.Copies, slices.DeleteFunc(slices.Clone(other.Copies), func(each sealedKey) bool { return known[string(each.Sealed)] }))
		return r, nil
	case isLater:
		return r, nil
	case isEarlier:
		return other, nil
	}
	return r, errOtherHistory
}

func derive(key []byte, purpose string) []byte {
	return must(hkdf.Key(sha256.New, key, nil, "ration vault ring "+purpose, keyBytes))
}

// mask encrypts or decrypts the key before another. A key has only one before it, so the pad is used once.
func mask(key, previous []byte) []byte {
	masked := make([]byte, keyBytes)
	return masked[:subtle.XORBytes(masked, previous, derive(key, "previous"))]
}

// next returns the ring with a new key, given its newest, for these holders alone.
func (r Ring) next(newest []byte, holders []Holder) (Ring, error) {
	key := make([]byte, keyBytes)
	rand.Read(key)
	return Ring{Keys: append(slices.Clip(r.Keys), ringKey{derive(key, "hash"), mask(key, newest)})}.with(key, holders)
}

// with returns the ring with more holders, given its newest key.
func (r Ring) with(newest []byte, holders []Holder) (Ring, error) {
	r.Copies = slices.Clip(r.Copies)
	for _, holder := range holders {
		if r.Admits(holder.Key) {
			continue
		}
		sealed, err := sealTo(holder.Key, newest)
		if err != nil {
			return Ring{}, err
		}
		r.Copies = append(r.Copies, sealedKey{holder, sealed})
	}
	return r, nil
}

// open returns every key from generation 1 on, or nil if own is not a holder's.
func (r Ring) open(own ed25519.PrivateKey) [][]byte {
	for _, each := range r.Copies {
		if !each.Key.Equal(own.Public()) {
			continue
		}
		if newest, err := unseal(own, each.Sealed); err == nil {
			if keys := r.unwind(newest); keys != nil {
				return keys
			}
		}
	}
	return nil
}

// unwind returns nil unless every key has its hash.
func (r Ring) unwind(key []byte) [][]byte {
	keys := make([][]byte, len(r.Keys))
	for i, each := range slices.Backward(r.Keys) {
		if !bytes.Equal(each.Hash, derive(key, "hash")) {
			return nil
		}
		keys[i], key = key, mask(key, each.Previous)
	}
	return keys
}
