package vault

import (
	"context"
	"errors"
	"slices"
)

// An inspection is told of each store that lacks a sound copy of a file which another has. If it is nil, the copy is put back.
type inspection func(store int, name string)

type inspectionKey struct{}

// Scrubbing returns a Thorough context in which Get reads each store's copy, and replaces one that is missing or damaged.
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
	data := outcomes[sound].value.data
	for _, o := range outcomes {
		switch {
		case o.value.loss == nil:
		case lacks != nil:
			lacks(o.store, name)
		case t.copyFile(ctx, name, data, t.members[outcomes[sound].store], t.members[o.store]) != nil:
			t.missed[o.store].Add(1)
		}
	}
	return data, nil
}
