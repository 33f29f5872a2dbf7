package answerstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"ration/internal/vault"
)

const (
	// packPatience is how long new answers wait for the vault. After that they are stored without
	// it, and their homes keep their seeds until CopyToVault has been called for them.
	packPatience = time.Second
	// findPatience bounds the search of the vault for one answer.
	findPatience = 7 * time.Second
)

// pack gives the vault those of a batch's answers that it lacks, if it takes them in time.
func (s *Store) pack(writes []*write) {
	if s.config.Catalog.View().Vault == nil || s.config.Vault.Outage() != nil {
		return
	}
	var records []record
	for _, w := range writes {
		if !w.inVault {
			records = append(records, w.record)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, packPatience)
	defer cancel()
	if writePacks(ctx, s.config.Vault, records) == nil {
		for _, w := range writes {
			w.inVault = true
		}
	}
}

// ErrNotInVault means that the vault did not take an answer which must not be stored without it.
var ErrNotInVault = errors.New("the vault did not take the answer")

// PutVaultFirst is Put for an answer that could not be computed again. If there is a vault, no node gets the answer before that has it.
// The key and the pack follow from the time and the bytes alone, so a repeat through any node adds no copy.
func (s *Store) PutVaultFirst(ctx context.Context, millis int64, answer []byte) (Stored, error) {
	key, result := Key{Millis: millis}, make(chan error, 1)
	w := &write{end: func(err error) { result <- err }}
	err := s.config.Cores.Compute(ctx, time.Duration(len(answer))*packTime, func() {
		key.SHA256 = sha256.Sum256(answer)
		key.Stripe = 1 + uint16(key.SHA256[0])
		w.record = newRecord(key.recordKey(), answer)
	})
	if err != nil {
		return Stored{}, err
	}
	if w.inVault = s.config.Catalog.View().Vault != nil; w.inVault {
		if err = s.config.Vault.Outage(); err == nil {
			err = writePacks(ctx, s.config.Vault, []record{w.record})
		}
		if err != nil {
			return Stored{}, fmt.Errorf("%w: %w", ErrNotInVault, err)
		}
	}
	s.Hurry()
	s.enqueue(w)
	if err := s.await(ctx, result); err != nil {
		return Stored{}, err
	}
	return Stored{key, len(w.record), w.inVault}, nil
}

// getFromVault returns an answer, or vault.ErrNotFound if there is no vault or it has no sound copy.
func (s *Store) getFromVault(ctx context.Context, key Key) (answer []byte, err error) {
	if s.config.Catalog.View().Vault == nil {
		return nil, vault.ErrNotFound
	}
	if err := s.config.Vault.Outage(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, findPatience)
	defer cancel()
	if err := s.vaultReaders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.vaultReaders.Release(1)
	records, err := findPack(ctx, s.config.Vault, key.recordKey())
	if err != nil {
		return nil, err
	}
	return s.unpack(ctx, records[slices.Index(keysOf(records), key.recordKey())], key)
}

// NewRefill returns a walk that gives the vault's answers to their keepers.
func (s *Store) NewRefill() *VaultWalk {
	w := newVaultWalk(s.config.Vault)
	w.use = func(ctx context.Context, records []record) error {
		results := make(chan error, len(records))
		s.Hurry()
		for _, r := range records {
			s.enqueue(&write{record: r, inVault: true, end: func(err error) { results <- err }})
		}
		for range records {
			if err := s.await(ctx, results); err != nil {
				return err
			}
		}
		return nil
	}
	return w
}

// ErrVaultLacks means that the vault has lost answers which the nodes have, and has not taken them again.
var ErrVaultLacks = errors.New("the vault lacks some answers")

// NewVaultScrub returns a walk that copies from the nodes the answers which the vault lacks, or has damaged.
// One that no running node has either is for a Checker to report.
func (s *Store) NewVaultScrub() *VaultWalk {
	w := newVaultWalk(s.config.Vault)
	w.lacks = func(ctx context.Context, keys []recordKey) error {
		for page := range slices.Chunk(keys, pageKeys) {
			if _, err := s.copyFromNodes(ctx, page, silence{}); err != nil {
				return fmt.Errorf("%w: %w", ErrVaultLacks, err)
			}
		}
		return nil
	}
	return w
}

// PutAgain stores an answer whose copies were lost, under the key that it had, on the nodes and in the vault.
func (s *Store) PutAgain(ctx context.Context, key Key, answer []byte) error {
	s.Hurry()
	stored, err := s.putUnder(ctx, key, answer)
	if err != nil || stored.InVault {
		return err
	}
	left, err := s.copyFromNodes(ctx, []recordKey{key.recordKey()}, silence{})
	if err == nil && len(left) > 0 {
		return ErrUnavailable
	}
	return err
}
