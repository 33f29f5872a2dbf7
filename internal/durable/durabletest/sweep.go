// Package durabletest holds a store to one rule: what it has confirmed outlives a failed write or sync, and then a power cut.
package durabletest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Items is how many things a Store is given, numbered from 0.
const Items = 6

// A Store is one kind of storage, as Sweep uses it.
type Store struct {
	// Open starts a process. Its put confirms an item by returning nil.
	Open func(vfs.FS) (put func(item int) error, stop func(), _ error)
	// Check fails unless a new process finds every item.
	Check func(vfs.FS) error
	// CarriesOn says that a process may put again after an error.
	CarriesOn bool
}

// Sweep fails each change to the disk in turn, repeats what failed, and cuts the power once every item is confirmed.
func Sweep(t *testing.T, store Store) {
	t.Helper()
	for _, restarts := range map[bool][]bool{false: {true}, true: {true, false}}[store.CarriesOn] {
		for failing, isReached := int64(1), true; isReached; failing++ {
			d := &disk{MemFS: vfs.NewCrashableMem(), files: map[string]*[]fate{}}
			d.changesLeft.Store(failing)
			stop, err := store.fill(d, restarts)
			for _, percent := range []int{0, 100} {
				var after vfs.FS
				if err == nil {
					after, err = d.afterPowerCut(percent)
				}
				if err == nil {
					err = store.Check(after)
				}
			}
			if stop(); err != nil {
				t.Errorf("after a failure of change %d (with a restart: %v): %v", failing, restarts, err)
			}
			isReached = d.changesLeft.Load() <= 0
		}
	}
}

// mostErrors allows one failure to show in several calls.
const mostErrors = 3

func (s Store) fill(d *disk, restarts bool) (stop func(), err error) {
	var put func(int) error
	for item, failures := 0, 0; item < Items; {
		if put == nil {
			if put, stop, err = s.Open(d); err != nil {
				put, stop = nil, func() {}
			}
		} else if err = put(item); err == nil {
			item++
		} else if restarts {
			stop()
			put, stop = nil, func() {}
		}
		if err != nil {
			if failures++; failures > mostErrors {
				return stop, err
			}
		}
	}
	return stop, nil
}
