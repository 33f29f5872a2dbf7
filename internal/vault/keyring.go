package vault

import (
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrNoKey means that the vault's key has been replaced, and that this process has no way to the new one.
var ErrNoKey = errors.New("the vault's key was replaced when a node was removed, and this node does not have the new one. " +
	`A running member gets it from its peers. Otherwise use another node's folder, or run "ration vault admit --dir" with any copy of the cluster's folder`)

// A Keyring is what one process knows of the keys that encrypt its cluster's vault. It is safe for concurrent use.
type Keyring struct {
	first []byte
	own   ed25519.PrivateKey

	patience atomic.Int64 // see Defer

	mutex sync.Mutex
	ring  Ring     // the latest that it has met
	later [][]byte // the first of that ring's keys, as far as it could open them
}

// NewKeyring starts from the cluster's first receipt key, and the private key of a node or of the authority.
func NewKeyring(firstReceiptKey, own ed25519.PrivateKey) *Keyring {
	return &Keyring{first: firstReceiptKey.Seed(), own: own}
}

// Defer has this process leave the writing of a new ring to another for some time, in a vault of three.
// All nodes learn of a ring at once, and rival writers of a register hold each other up.
func (k *Keyring) Defer(patience time.Duration) { k.patience.Store(int64(patience)) }

// Public returns the key by which a Ring knows this holder.
func (k *Keyring) Public() ed25519.PublicKey { return k.own.Public().(ed25519.PublicKey) }

// Follow takes up the catalog's ring, which prevails over one of another history.
func (k *Keyring) Follow(ring Ring) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	joined, err := ring.join(k.ring)
	if err != nil {
		k.later = nil
	}
	k.take(joined, ring)
}

// learn takes up the vault's ring, and returns what that file should now hold.
func (k *Keyring) learn(stored Ring) (Ring, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	joined, err := k.ring.join(stored)
	if err == nil {
		k.take(joined, stored)
	}
	return joined, err
}

func (k *Keyring) take(joined, met Ring) {
	if k.ring = joined; met.Generation() > len(k.later) {
		if keys := met.open(k.own); keys != nil {
			k.later = keys
		}
	}
}

func (k *Keyring) generation() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.ring.Generation()
}

// key returns nil if the holder lacks it.
func (k *Keyring) key(generation int) []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case generation == 0:
		return k.first
	case generation <= len(k.later):
		return k.later[generation-1]
	}
	return nil
}

// newestOf returns the last key in a ring, which is nil for the zero Ring.
func (k *Keyring) newestOf(ring Ring) ([]byte, error) {
	if ring.Generation() == 0 {
		return nil, nil
	}
	keys := ring.unwind(k.key(ring.Generation()))
	if keys == nil {
		keys = ring.open(k.own)
	}
	if keys == nil {
		return nil, ErrNoKey
	}
	return keys[len(keys)-1], nil
}

// Rotate returns a ring that continues another with a new key, which only these holders have.
func (k *Keyring) Rotate(ring Ring, holders []Holder) (Ring, error) {
	newest, err := k.newestOf(ring)
	if err != nil {
		return Ring{}, err
	}
	return ring.next(newest, holders)
}

// Share returns a ring with more holders.
func (k *Keyring) Share(ring Ring, holders ...Holder) (Ring, error) {
	newest, err := k.newestOf(ring)
	if err != nil {
		return Ring{}, err
	}
	return ring.with(newest, holders)
}
