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

// Patient returns a Store that is Thorough, and repeats the reads which fail. It is for work of many reads, which one failure would undo.
func Patient(store Store) Store {
	if _, isPatient := store.(patient); isPatient {
		return store
	}
	return patient{store}
}

func repeat(ctx context.Context, mostTries int, call func() error) error {
	for tries, pause := 1, firstPause; ; tries, pause = tries+1, 2*pause {
		err := call()
		if err == nil || IsLost(err) || tries == mostTries {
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
	err = repeat(ctx, patientTries, func() error {
		data, tag, err = p.Store.Get(Thorough(ctx), name)
		return err
	})
	return data, tag, err
}

func (p patient) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() (names []string, err error) {
		err = repeat(ctx, patientTries, func() error {
			names, err = listAll(Thorough(ctx), p.Store, prefix)
			return err
		})
		return names, err
	})
}

func (p patient) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	return p.Store.Swap(Thorough(ctx), name, old, data)
}
