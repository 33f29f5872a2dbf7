package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrIgnoresConditions means that a store cannot be a vault, because its Swap does not compare.
var ErrIgnoresConditions = errors.New("this store does not honour conditional writes (If-Match and If-None-Match), or not when they overlap, " +
	"so it could not keep a budget from being spent twice: use Amazon S3, MinIO or a folder")

// ProbeTimeout is long enough for a Probe or a Claim, which make about twenty calls in a row, on a store that is busy.
const ProbeTimeout = 30 * time.Second

// WriteProbe is the name of an empty file that anybody may write, to see whether the store takes writes.
const WriteProbe = probesFolder + "write"

const probesFolder = "probes/"

// probeTries lets a probe pass although some replies are lost.
const probeTries = 4

// Probe tries Swap on a file of its own, in each way that must succeed and each that must fail, alone and in a race.
func Probe(ctx context.Context, store Store) error {
	name := probesFolder + rand.Text()
	for _, probe := range []func(context.Context, Store, string) error{probeSwaps, probeRaces} {
		err := probe(ctx, store, name)
		if err := cmp.Or(err, persist(func() error { return store.Delete(ctx, name) })); err != nil {
			return err
		}
	}
	return nil
}

// ProbeListings fails if one of three stores is otherwise sound, and does not list its files. The other two hide that from List.
func (v *Vault) ProbeListings(ctx context.Context) error {
	if !v.usesThree() {
		return nil
	}
	states := v.Stores()
	return v.three.eachStore(func(m *member) (err error) {
		if states[m.index].Condition == Sound {
			_, err = listAll(ctx, m.plain, probesFolder)
		}
		return err
	})
}

const (
	// A race is between so many writes, each about as large as a record. A store that tests a condition as
	// a write arrives, and not as it takes effect, then has time to let in a second.
	rivalWrites, rivalBytes = 4, 64 << 10
	// After the first two, a slow store gets no more races than fit raceTime.
	mostRaces, raceTime = 8, time.Second
)

// probeRaces has rivals create a file, and then replace it.
func probeRaces(ctx context.Context, store Store, name string) error {
	began, err := time.Now(), race(ctx, store, name, Absent)
	for races := 1; err == nil && (races < 2 || races < mostRaces && time.Since(began) < raceTime); races++ {
		var tag Tag
		err = persist(func() (err error) {
			// A store may save a call when it swaps what it swapped last, which would give one rival a start.
			if err = store.Put(ctx, name, []byte(rand.Text())); err == nil {
				_, tag, err = store.Get(ctx, name)
			}
			return err
		})
		if err == nil {
			err = race(ctx, store, name, tag)
		}
	}
	return err
}

// race fails if two swaps from one Tag both succeed.
func race(ctx context.Context, store Store, name string, old Tag) error {
	var winners atomic.Int64
	var rivals sync.WaitGroup
	for range rivalWrites {
		rivals.Go(func() {
			if _, err := store.Swap(ctx, name, old, append(make([]byte, rivalBytes), rand.Text()...)); err == nil {
				winners.Add(1)
			}
		})
	}
	if rivals.Wait(); winners.Load() > 1 {
		return ErrIgnoresConditions
	}
	return ctx.Err()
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
