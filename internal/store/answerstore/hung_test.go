package answerstore

import (
	"errors"
	"testing"
	"time"

	"ration/internal/stall"
)

func TestAWriteThatHangsIsAFaultUntilItEnds(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.limits.hung = 100 * time.Millisecond
	c.open(1, c.disks[1])
	store := c.stores[1]
	must(t, store.withShelf(func(shelf *shelf) error {
		shelf.writing.Lock()
		defer shelf.writing.Unlock()
		c.eventually("the hang is reported", func() bool { return errors.Is(store.Status().Fault, stall.ErrHung) })
		return nil
	}))
	c.eventually("the fault is over", func() bool { return store.Status().Fault == nil })
}
