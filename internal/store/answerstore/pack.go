package answerstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"time"

	"ration/internal/format"
	"ration/internal/tally"
	"ration/internal/vault"
)

// A pack is a file of answers in the vault: one byte of format, and then records. It lies in the
// folder of the shortest period that has all of its answers. Its name has their first and last times,
// their stripe, and its hash. So listing one folder for each level of periods finds any answer.
const (
	packFormat  = 1
	packPattern = "%d_%d_%d_" // and then the hash
	// mixedStripes stands for the stripe of a pack that has several.
	mixedStripes    = stripes
	lowestPackLevel = vault.LowestAnswerLevel

	packTimeout = time.Minute
	// parallelPacks is how many packs are read at once.
	parallelPacks = 32
)

func samePeriod(level int, a, b record) bool {
	return tally.PeriodOf(level, uint64(a.key().millis)) == tally.PeriodOf(level, uint64(b.key().millis))
}

// writePacks puts records in the vault. It sorts them.
func writePacks(ctx context.Context, store vault.Store, records []record) error {
	ctx, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	slices.SortFunc(records, func(a, b record) int { return compareKeys(a.key(), b.key()) })
	for len(records) > 0 {
		pack, count := []byte{packFormat}, 0
		for count < len(records) && hasRoom(len(pack)-1, records[count]) && samePeriod(tally.TopLevel, records[0], records[count]) {
			pack, count = append(pack, records[count]...), count+1
		}
		if err := store.Put(ctx, packName(records[:count], pack), pack); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

func packName(records []record, pack []byte) string {
	first, last, level := records[0], records[len(records)-1], lowestPackLevel
	for !samePeriod(level, first, last) {
		level++
	}
	stripe, sum := first.key().stripe(), sha256.Sum256(pack)
	if slices.ContainsFunc(records, func(r record) bool { return r.key().stripe() != stripe }) {
		stripe = mixedStripes
	}
	return vault.AnswersOf(tally.PeriodOf(level, uint64(first.key().millis))) + fmt.Sprintf(packPattern+"%x", first.key().millis, last.key().millis, stripe, sum[:16])
}

// mayHold reports whether a pack of this name could have an answer.
func mayHold(name string, key recordKey) bool {
	var first, last int64
	var stripe int
	_, err := fmt.Sscanf(path.Base(name), packPattern, &first, &last, &stripe)
	return err == nil && first <= key.millis && key.millis <= last && (stripe == mixedStripes || stripe == key.stripe())
}

func readPack(ctx context.Context, store vault.Store, name string) ([]record, error) {
	ctx, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	pack, _, err := store.Get(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case len(pack) == 0:
		return nil, vault.ErrDamaged
	case pack[0] > packFormat:
		return nil, format.Newer("the vault's file "+name, uint64(pack[0]), packFormat)
	}
	return splitRecords(pack[1:])
}

// findPack returns the records of a pack that has an answer, or vault.ErrNotFound.
func findPack(ctx context.Context, store vault.Store, key recordKey) ([]record, error) {
	for level := lowestPackLevel; level <= tally.TopLevel; level++ {
		for name, err := range store.List(ctx, vault.AnswersOf(tally.PeriodOf(level, uint64(key.millis)))) {
			var records []record
			if err == nil && mayHold(name, key) {
				records, err = readPack(ctx, store, name)
			}
			if err != nil && !vault.IsLost(err) || slices.Contains(keysOf(records), key) {
				return records, err
			}
		}
	}
	return nil, vault.ErrNotFound
}
