package answerstore

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"ration/internal/stall"
	pb "ration/internal/store/answerstore/answerstorepb"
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

func TestReadsThatHangAreBoundedAndAFault(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.limits.hung = 100 * time.Millisecond
	c.open(1, c.disks[1])
	store, mended := c.stores[1], make(chan struct{})
	defer close(mended)
	var begun sync.WaitGroup
	begun.Add(parallelReads)
	for range parallelReads {
		go func() {
			_ = store.readShelf(t.Context(), func(*shelf) error {
				begun.Done()
				<-mended
				return nil
			})
		}()
	}
	begun.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := store.carryOut(ctx, &pb.Request{Verb: pb.Request_HAS}); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(store.Status().Fault, stall.ErrHung) {
		t.Errorf("one more read ended with %v, and the fault is %v", err, store.Status().Fault)
	}
}
