package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ringName is the file that has the Ring. Like the label, it is encrypted under the first key.
const ringName = "keys"

var errRingLost = fmt.Errorf("the vault's file %q is missing, damaged or old, so its other files cannot be read: a running node puts it back by itself", ringName)

// SyncKeys takes up the ring that the vault has, and stores what that lacks of the Keyring's. It returns the result.
func (v *Vault) SyncKeys(ctx context.Context) (Ring, error) {
	if _, err := v.checked(ctx); err != nil {
		return Ring{}, err
	}
	for {
		ring, err := v.syncKeysOnce(ctx)
		if err == errDeferred {
			select {
			case <-time.After(grace):
				continue
			case <-ctx.Done():
				return Ring{}, ctx.Err()
			}
		}
		if err == nil {
			v.storedGeneration.Store(int64(ring.Generation()))
		}
		if !errors.Is(err, ErrChanged) {
			return ring, err
		}
	}
}

// readRing returns the zero Ring if the file is missing or damaged.
func (v *Vault) readRing(ctx context.Context) (stored Ring, tag Tag, err error) {
	var file []byte
	if v.usesThree() {
		file, tag, err = v.three.Get(ctx, ringName)
	} else if file, tag, err = v.stores[0].Store.Get(ctx, ringName); err == nil { // so that a damaged file has a tag too
		file, err = v.stores[0].open(ctx, ringName, file)
	}
	if err == nil {
		stored, err = ParseRing(file)
	}
	if IsLost(err) {
		err = nil
	}
	return stored, tag, err
}

// KeepReady spares a write that comes soon its look at the ring, if it is called more than twice in each LeaseTime.
func (v *Vault) KeepReady(ctx context.Context) { _ = v.knowsRing.Keep(ctx, v.lookAtRing) }

// lookAtRing tells a node that is cut off from the catalog of a new key.
func (v *Vault) lookAtRing(ctx context.Context) error {
	stored, _, err := v.readRing(ctx)
	if err == nil {
		_, _ = v.keyring.learn(stored) // SyncKeys reports a ring of another history
	}
	return err
}

// ringWriting lets a process have one writer of the ring at a time. The others read until that is done.
type ringWriting struct {
	mutex sync.Mutex
	// dueSince is when the vault's ring was first found to lack something, or zero.
	dueSince time.Time
}

var errDeferred = errors.New("another process may be storing the vault's keys")

func (v *Vault) syncKeysOnce(ctx context.Context) (Ring, error) {
	stored, tag, err := v.readRing(ctx)
	if err != nil {
		return Ring{}, err
	}
	ring, err := v.keyring.learn(stored)
	isStored := err != nil || ring.Generation() == stored.Generation() && len(ring.Copies) == len(stored.Copies)
	if v.usesThree() {
		w := &v.ringWriting
		if !w.mutex.TryLock() {
			if isStored {
				return ring, err
			}
			return Ring{}, errDeferred
		}
		defer w.mutex.Unlock()
		if w.dueSince = cmp.Or(w.dueSince, time.Now()); isStored {
			w.dueSince = time.Time{}
		} else if time.Since(w.dueSince) < time.Duration(v.keyring.patience.Load()) {
			return Ring{}, errDeferred
		}
	}
	if !isStored {
		_, err = v.common().Swap(ctx, ringName, tag, ring.Encode())
	}
	return ring, err
}

// Admit seals the vault's present key to more holders.
func (v *Vault) Admit(ctx context.Context, ring Ring, holders []Holder) error {
	shared, err := v.keyring.Share(ring, holders...)
	if err != nil {
		return err
	}
	v.keyring.Follow(shared)
	stored, err := v.SyncKeys(ctx)
	if err == nil && stored.Generation() != ring.Generation() {
		err = errors.New("the vault's key has just been replaced: repeat this command")
	}
	return err
}

// writingKey implements keySource. No file is written under a key before the vault has that key's ring.
// And no write that begins LeaseTime after that is under an earlier key.
func (v *Vault) writingKey(ctx context.Context) (generation int, key []byte, _ error) {
	if err := v.knowsRing.Keep(ctx, v.lookAtRing); err != nil {
		return 0, nil, err
	}
	generation = v.keyring.generation()
	if int64(generation) > v.storedGeneration.Load() {
		ring, err := v.SyncKeys(ctx)
		if err != nil {
			return 0, nil, err
		}
		generation = ring.Generation()
	}
	key, err := v.readingKey(ctx, generation)
	return generation, key, err
}

// readingKey implements keySource.
func (v *Vault) readingKey(ctx context.Context, generation int) ([]byte, error) {
	if key := v.keyring.key(generation); key != nil {
		return key, nil
	}
	ring, err := v.SyncKeys(ctx)
	switch key := v.keyring.key(generation); {
	case key != nil:
		return key, nil
	case err != nil:
		return nil, err
	case ring.Generation() < generation:
		return nil, errRingLost
	}
	return nil, ErrNoKey
}
