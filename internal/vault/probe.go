package vault

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// ErrIgnoresConditions means that a store cannot be a vault, because its Swap does not compare.
var ErrIgnoresConditions = errors.New("this store does not honour conditional writes (If-Match and If-None-Match), " +
	"so it could not keep a budget from being spent twice: use Amazon S3, MinIO or a folder")

// Probe tries Swap on a file of its own, in each way that must succeed and each that must fail.
func Probe(ctx context.Context, store Store) (err error) {
	name := "probes/" + rand.Text()
	defer func() {
		if failure := store.Delete(ctx, name); err == nil {
			err = failure
		}
	}()
	first, err := store.Swap(ctx, name, Absent, []byte("first"))
	if err != nil {
		return err
	}
	second, err := store.Swap(ctx, name, first, []byte("second"))
	if err != nil {
		return err
	}
	for _, stale := range []Tag{Absent, first} {
		if _, err := store.Swap(ctx, name, stale, []byte("third")); err == nil {
			return ErrIgnoresConditions
		} else if !errors.Is(err, ErrChanged) {
			return err
		}
	}
	data, tag, err := store.Get(ctx, name)
	if err == nil && (string(data) != "second" || tag != second) {
		return fmt.Errorf("a file did not read back as it was written: %w", ErrIgnoresConditions)
	}
	return err
}
