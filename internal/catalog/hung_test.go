package catalog

import (
	"context"
	"testing"
	"time"
)

func TestAWriteThatHangsHoldsUpNoReader(t *testing.T) {
	l := newFeedLog(t)
	c := l.store()()
	defer c.Close()
	stored := c.View().Version
	l.loadNights(1)
	defer c.file.lock()()
	go c.accept(l.entries[stored:])
	for !c.IsStalled() || c.View().Version == stored {
		time.Sleep(10 * time.Millisecond)
	}
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		ended <- c.awaitLocal(ctx, c.log().version+1)
	}()
	select {
	case err := <-ended:
		l.equal(err, context.DeadlineExceeded)
	case <-time.After(30 * time.Second):
		t.Error("a wait for a later version outlasted its context")
	}
}
