package restore

import (
	"context"
	"errors"
	"slices"
	"time"

	"ration/internal/shipping"
	"ration/internal/vault"
)

// A call that hangs is given up, so that it can be made again. A write has longer the larger it is.
const (
	readTimeout, listTimeout = 30 * time.Second, 2 * time.Minute
	leastWriteTimeout        = 5 * time.Second
	slowestBytesPerSecond    = 100 << 10
)

// Files returns a vault as shipping uses it. Its calls end when ctx does.
func Files(ctx context.Context, store vault.Store) shipping.Files { return files{ctx, store} }

type files struct {
	ctx   context.Context
	store vault.Store
}

// slowWrite is how long the process's recent writes took, or were waited for. Without it, a store
// that takes longer than leastWriteTimeout would have each write given up just before it ends.
var slowWrite shipping.SlowCall

func (f files) write(data []byte, call func(context.Context) error) error {
	began, forSize := time.Now(), time.Duration(len(data))*time.Second/slowestBytesPerSecond
	ctx, cancel := context.WithTimeout(f.ctx, min(max(leastWriteTimeout, 2*slowWrite.Took()), readTimeout)+forSize)
	defer cancel()
	err := call(ctx)
	if err == nil || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		slowWrite.Note(time.Since(began))
	}
	return err
}

func (f files) Get(name string) ([]byte, string, error) {
	ctx, cancel := context.WithTimeout(f.ctx, readTimeout)
	defer cancel()
	data, tag, err := f.store.Get(ctx, name)
	if errors.Is(err, vault.ErrNotFound) {
		return nil, "", nil
	}
	if errors.Is(err, vault.ErrDamaged) {
		err = translatedError{err, shipping.ErrDamaged}
	} else if errors.Is(err, vault.ErrNoKey) {
		err = translatedError{err, shipping.ErrNoKey}
	}
	return data, tag.String(), err
}

// A translatedError is the vault's, and also the one by which shipping knows it.
type translatedError struct {
	error
	meaning error
}

func (e translatedError) Unwrap() []error { return []error{e.error, e.meaning} }

func (f files) Put(name string, data []byte) error {
	return f.write(data, func(ctx context.Context) error { return f.store.Put(ctx, name, data) })
}

func (f files) Swap(name, old string, data []byte) (string, error) {
	var tag vault.Tag
	err := f.write(data, func(ctx context.Context) (err error) {
		tag, err = f.store.Swap(ctx, name, vault.ParseTag(old), data)
		return err
	})
	return tag.String(), err
}

func (f files) Delete(name string) error {
	return f.write(nil, func(ctx context.Context) error { return f.store.Delete(ctx, name) })
}

func (f files) List(prefix string) (names []string, err error) {
	ctx, stop := vault.UntilSilent(f.ctx, listTimeout)
	defer stop()
	for name, err := range f.store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names, nil
}
