package vault

import (
	"context"
	"errors"
	"slices"

	"ration/internal/vault/register"
)

// An inspection is told of each store that lacks a sound copy of a file which another has. If it is nil, the copy is put back.
type inspection func(store int, name string)

type inspectionKey struct{}

// Scrubbing returns a Thorough context in which Get reads each store's copy, and replaces one that is missing or damaged.
// It succeeds only if two of three stores then have the file.
func Scrubbing(ctx context.Context) context.Context { return Inspecting(ctx, nil) }

// Inspecting is Scrubbing, but only reports such a copy. It does so from the goroutine that called Get.
func Inspecting(ctx context.Context, lacks func(store int, name string)) context.Context {
	return context.WithValue(Thorough(ctx), inspectionKey{}, inspection(lacks))
}

func (t *trio) inspect(ctx context.Context, name string, lacks inspection) ([]byte, error) {
	type reading struct {
		data []byte
		loss error
	}
	outcomes, err := callAll(ctx, t, fanOut{abandons: true}, func(ctx context.Context, m *member) (reading, error) {
		data, _, err := t.getFrom(ctx, m, name)
		if IsLost(err) {
			return reading{loss: err}, nil
		}
		return reading{data: data}, err
	})
	if err != nil {
		return nil, err
	}
	sound := slices.IndexFunc(outcomes, func(o outcome[reading]) bool { return o.err == nil && o.value.loss == nil })
	if sound < 0 {
		for i, o := range outcomes {
			outcomes[i].err = errors.Join(o.err, o.value.loss)
		}
		return nil, whyUnread(outcomes)
	}
	data, copies := outcomes[sound].value.data, 0
	for _, o := range outcomes {
		switch {
		case o.err != nil:
		case o.value.loss == nil:
			copies++
		case lacks != nil:
			lacks(o.store, name)
		case t.copyFile(ctx, name, data, t.members[outcomes[sound].store], t.members[o.store]) != nil:
			t.missed[o.store].add(spanOf(name))
		default:
			copies++
		}
	}
	if lacks == nil && copies < register.Majority {
		return nil, errOneCopy
	}
	return data, nil
}

var errOneCopy = errors.New("only one of the vault's stores has a file, and no other takes it")

// A Mender reads every copy of each log and answer in three stores, and replaces those that are missing or damaged.
// Its zero value begins with the first. It is for one goroutine.
type Mender struct{ done checklist }

// Mend returns nil once that is done. After an error, the next call carries on.
func (m *Mender) Mend(ctx context.Context, v *Vault) error {
	if _, err := v.checked(ctx); err != nil || !v.usesThree() {
		return err
	}
	now, err := v.three.majority(ctx)
	if err != nil {
		return err
	}
	if m.done == nil {
		m.done = checklist{}
	}
	stores := now.usableBeside(v.three.members, -1)
	ctx, stop := v.three.whileInReach(ctx, stores)
	defer stop()
	return m.done.forEachBatch(ctx, stores, []string{answersFolder, recordsFolder}, func(listed batch) error {
		return forEachFile(ctx, listed.inAny(stores), func(ctx context.Context, name string) error {
			_, _, err := v.Get(Scrubbing(ctx), name)
			return unlessLost(err)
		})
	})
}
