package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"
)

// ErrIgnoresConditions means that a store cannot be a vault, because its Swap does not compare.
var ErrIgnoresConditions = errors.New("this store does not honour conditional writes (If-Match and If-None-Match), " +
	"so it could not keep a budget from being spent twice: use Amazon S3, MinIO or a folder")

// ProbeTimeout is long enough for a Probe or a Claim, which make a dozen calls in a row, on a store that is busy.
const ProbeTimeout = 30 * time.Second

// probeTries lets a probe pass although some replies are lost.
const probeTries = 4

// Probe tries Swap on a file of its own, in each way that must succeed and each that must fail.
func Probe(ctx context.Context, store Store) error {
	name := "probes/" + rand.Text()
	err := probeSwaps(ctx, store, name)
	return cmp.Or(err, persist(func() error { return store.Delete(ctx, name) }))
}

func persist(try func() error) (err error) {
	for range probeTries {
		if err = try(); err == nil {
			break
		}
	}
	return err
}

func probeSwaps(ctx context.Context, store Store, name string) error {
	tags := []Tag{Absent} // all that the file has had
	// Create the file, replace it, and then try both again with tags that are stale by now.
	for _, from := range []int{0, 1, 0, 1} {
		tag, err := swapSurely(ctx, store, name, tags[from], rand.Text())
		if err != nil {
			return err
		}
		if landed, isCurrent := tag != Absent, from == len(tags)-1; landed != isCurrent {
			return ErrIgnoresConditions
		} else if landed {
			tags = append(tags, tag)
		}
	}
	return nil
}

// swapSurely swaps in a content that the file has never had. It returns the new Tag, or Absent if the store refused.
func swapSurely(ctx context.Context, store Store, name string, old Tag, content string) (tag Tag, _ error) {
	err := persist(func() error {
		claimed, failure := store.Swap(ctx, name, old, []byte(content))
		data, found, err := store.Get(ctx, name)
		switch {
		case err != nil && !errors.Is(err, ErrNotFound):
			return err
		case failure == nil && (string(data) != content || claimed != found):
			return ErrIgnoresConditions
		case string(data) == content:
			tag = found
		case !errors.Is(failure, ErrChanged):
			return failure
		}
		return nil
	})
	return tag, err
}
