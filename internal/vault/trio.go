package vault

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/vault/register"
)

// trio is an encrypted Store made of three, of which any two suffice. A file goes to all, and counts once two have it.
// A file that is swapped is a register. See journal/three-stores.md.
//
// A deletion may miss a store, so a listing may show a deleted file again until that store has caught up.
type trio struct {
	*roster
	keyring       *Keyring
	files, common cipherBox // see boxFor
	registers     registers
	stragglers    [register.Stores]stragglers
	orders        [register.Stores]writeOrder
	missed        [register.Stores]misses
	// narrows says that every process keeps the spans in a label, so that this one may write them.
	narrows    atomic.Bool
	unfinished comparisons
}

// A cipherBox seals and opens files, and stores none.
type cipherBox interface {
	seal(ctx context.Context, name string, data []byte) ([]byte, error)
	open(ctx context.Context, name string, file []byte) ([]byte, error)
}

func (t *trio) boxFor(name string) cipherBox {
	if name == ringName || name == unfilledName {
		return t.common
	}
	return t.files
}

// getFrom reads one store's copy.
func (t *trio) getFrom(ctx context.Context, m *member, name string) ([]byte, Tag, error) {
	file, tag, err := m.plain.Get(ctx, name)
	if err == nil {
		file, err = t.boxFor(name).open(ctx, name, file)
	}
	return file, tag, err
}

func (t *trio) Put(ctx context.Context, name string, data []byte) error {
	file, err := t.boxFor(name).seal(ctx, name, data)
	if err != nil {
		return err
	}
	return t.write(ctx, Put, name, len(file), func(ctx context.Context, store Store) error { return store.Put(ctx, name, file) })
}

func (t *trio) Delete(ctx context.Context, name string) error {
	return t.write(ctx, Delete, name, 0, func(ctx context.Context, store Store) error { return store.Delete(ctx, name) })
}

// writeTries lets a write pass a failure, which would otherwise cost a comparison of the stores.
const writeTries = 3

// write reaches each store, or has it catch up. That also holds if the write fails, since others may come to see the file.
func (t *trio) write(ctx context.Context, operation Operation, name string, sizeBytes int, write func(context.Context, Store) error) error {
	if err := cmp.Or(checkWritable(name), ctx.Err()); err != nil {
		return err
	}
	if err := t.checkReady(ctx); err != nil {
		return err
	}
	var turns [register.Stores]*pendingWrite
	for store := range turns {
		turns[store] = t.orders[store].begin(operation, name)
	}
	ended := func(store int, err error) {
		if err != nil && isCopied(name) {
			t.missed[store].add(spanOf(name))
		}
		t.orders[store].end(name, turns[store])
	}
	_, err := callEach(ctx, t, fanOut{writesFile: true, sizeBytes: sizeBytes, ended: ended}, func(ctx context.Context, m *member) (any, error) {
		if err := turns[m.index].awaitTurn(ctx); err != nil {
			return nil, err
		}
		return nil, repeat(ctx, writeTries, func() error { return t.watchFor(write(ctx, m.plain)) })
	})
	return err
}

func (t *trio) Get(ctx context.Context, name string) (data []byte, _ Tag, err error) {
	if isRegister(name) {
		return t.readRegister(ctx, name)
	}
	if lacks, isInspected := ctx.Value(inspectionKey{}).(inspection); isInspected {
		data, err = t.inspect(ctx, name, lacks)
	} else {
		data, err = t.getAny(ctx, name)
	}
	if err != nil {
		return nil, Absent, err
	}
	return data, unswappable, nil
}

// hedgeAfter is how long a file is awaited from one store, before the others are asked too.
const hedgeAfter = time.Second

// getAny asks the quickest store first, since stores charge for what is read.
func (t *trio) getAny(ctx context.Context, name string) ([]byte, error) {
	now, err := t.majority(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked, outcomes := slices.Clone(t.members[:]), make(chan outcome[[]byte], register.Stores)
	slices.SortFunc(unasked, func(a, b *member) int { return cmp.Compare(now.slowness(a.index), now.slowness(b.index)) })
	ask := func(count int) {
		for _, m := range unasked[:count] {
			go func() {
				o := outcome[[]byte]{store: m.index, err: t.admit(ctx, m.index, false)}
				if o.err == nil {
					o.value, _, o.err = t.getFrom(ctx, m, name)
				}
				outcomes <- o
			}()
		}
		unasked = unasked[count:]
	}
	var come []outcome[[]byte]
	began := time.Now()
	for ask(1); len(come) < register.Stores; ask(len(unasked)) {
		patience, isAbsent := hedgeAfter, whyUnread(come) == ErrNotFound
		if isAbsent {
			patience = grace
		}
		select {
		case o := <-outcomes:
			if come = append(come, o); o.err == nil {
				return o.value, nil
			}
		case <-time.After(patience):
			if isAbsent && !t.isWorthWaiting(ctx, unheard(come), began) {
				return nil, ErrNotFound
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, whyUnread(come)
}

// slowness goes by the last reading of a store's label, and by how long ago that began, which shows a store that has fallen silent.
func (s *standing) slowness(store int) time.Duration {
	if s.unusable(store) != nil {
		return labelLifetime
	}
	return s.seen[store].took + time.Since(s.seen[store].began).Truncate(hedgeAfter)
}

// whyUnread explains outcomes that have no sound copy. A file is lost only if no store that is away can have one that was confirmed.
func whyUnread[T any](come []outcome[T]) error {
	var absent int
	var damage error
	var failures noMajority
	for _, o := range come {
		switch {
		case errors.Is(o.err, ErrNotFound):
			absent++
		case errors.Is(o.err, ErrDamaged):
			damage = o.err
		default:
			failures = append(failures, atStore(o.store, o.err))
		}
	}
	switch {
	case damage != nil && len(come)-len(failures) == register.Stores:
		return damage
	case absent >= register.Majority:
		return ErrNotFound
	}
	return failures
}

func (t *trio) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() (names []string, _ error) {
		listings, err := callAll(ctx, t, fanOut{patience: grace, abandons: true}, func(ctx context.Context, m *member) ([]string, error) {
			return listAll(ctx, m.plain, prefix)
		})
		for _, listing := range listings {
			names = append(names, listing.value...)
		}
		if slices.Sort(names); ctx.Value(confirmedKey{}) != nil {
			names = repeated(names)
		}
		return slices.Compact(names), err
	})
}

type confirmedKey struct{}

// Confirmed returns a context whose listings have only the files that two of three stores show. Whoever would leave out a write,
// because the vault has that file already, must list in it. Other listings also have files that reached one store as their writer died.
func Confirmed(ctx context.Context) context.Context {
	return context.WithValue(ctx, confirmedKey{}, true)
}

// repeated returns those of some sorted names that equal the one before them.
func repeated(names []string) (kept []string) {
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			kept = append(kept, names[i])
		}
	}
	return kept
}

// Stamps shows no change in a file unless the stores differ on it. One that is behind may lack it.
func (t *trio) Stamps(ctx context.Context, prefix string) (map[string]Stamp, error) {
	listings, err := callAll(ctx, t, fanOut{patience: grace, abandons: true}, func(ctx context.Context, m *member) (map[string]Stamp, error) {
		return m.plain.Stamps(ctx, prefix)
	})
	stamps, states := map[string]Stamp{}, t.states()
	listings = slices.DeleteFunc(listings, outcome[map[string]Stamp].hasFailed)
	for _, listing := range listings {
		maps.Copy(stamps, listing.value)
	}
	for name, stamp := range stamps {
		stamps[name] = Stamp{storedBytes: stamp.storedBytes}
		for _, listing := range listings {
			own, isListed := listing.value[name]
			extra := max(own.storedBytes-stamp.storedBytes, stamp.storedBytes-own.storedBytes) // a copy may be under a later key
			if isListed && extra != 0 && extra != generationBytes || !isListed && states[listing.store].Condition == Sound {
				stamps[name] = Stamp{storedBytes: -1}
			}
		}
	}
	return stamps, err
}
