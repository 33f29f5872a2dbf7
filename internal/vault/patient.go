package vault

import (
	"context"
	"iter"
	"time"
)

// A store may fail any call now and then. A read is made so many times, with pauses that double from the first.
const (
	patientTries = 5
	firstPause   = 100 * time.Millisecond
)

type patient struct{ Store }

// Patient returns a Store that repeats the reads which fail. It is for work of many reads, which one failure would undo.
func Patient(store Store) Store {
	if _, isPatient := store.(patient); isPatient {
		return store
	}
	return patient{store}
}

func repeat(ctx context.Context, read func() error) error {
	for tries, pause := 1, firstPause; ; tries, pause = tries+1, 2*pause {
		err := read()
		if err == nil || IsLost(err) || tries == patientTries {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

func (p patient) Get(ctx context.Context, name string) (data []byte, tag Tag, err error) {
	err = repeat(ctx, func() error {
		data, tag, err = p.Store.Get(ctx, name)
		return err
	})
	return data, tag, err
}

func (p patient) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() (names []string, err error) {
		err = repeat(ctx, func() error {
			names = nil
			for name, err := range p.Store.List(ctx, prefix) {
				if err != nil {
					return err
				}
				names = append(names, name)
			}
			return nil
		})
		return names, err
	})
}
