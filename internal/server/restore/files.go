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

func (f files) toWrite(data []byte) (context.Context, context.CancelFunc) {
	return context.WithTimeout(f.ctx, leastWriteTimeout+time.Duration(len(data))*time.Second/slowestBytesPerSecond)
}

func (f files) Get(name string) ([]byte, string, error) {
	ctx, cancel := context.WithTimeout(f.ctx, readTimeout)
	defer cancel()
	data, tag, err := f.store.Get(ctx, name)
	if errors.Is(err, vault.ErrNotFound) {
		return nil, "", nil
	}
	if errors.Is(err, vault.ErrDamaged) {
		err = damagedError{err}
	}
	return data, string(tag), err
}

// damagedError is vault.ErrDamaged, and also shipping.ErrDamaged.
type damagedError struct{ error }

func (e damagedError) Unwrap() []error { return []error{e.error, shipping.ErrDamaged} }

func (f files) Put(name string, data []byte) error {
	ctx, cancel := f.toWrite(data)
	defer cancel()
	return f.store.Put(ctx, name, data)
}

func (f files) Swap(name, old string, data []byte) (string, error) {
	ctx, cancel := f.toWrite(data)
	defer cancel()
	tag, err := f.store.Swap(ctx, name, vault.Tag(old), data)
	return string(tag), err
}

func (f files) Delete(name string) error {
	ctx, cancel := f.toWrite(nil)
	defer cancel()
	return f.store.Delete(ctx, name)
}

func (f files) List(prefix string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(f.ctx, listTimeout)
	defer cancel()
	for name, err := range f.store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names, nil
}
