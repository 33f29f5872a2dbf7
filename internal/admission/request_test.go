package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func newController() *Controller {
	return New(Config{Cores: 2, Processors: 3, MemoryBytes: 4 << 30, Descriptors: 1 << 16, StoredBytesPerDay: 24_000})
}

func TestAUserHoldsThousandsOfRequestsAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		var open []*Request
		for {
			_, request, err := c.Enter(t.Context(), Arrival{User: 1})
			if err != nil {
				if err != ErrTooManyOpen || len(open) < 7000 {
					t.Errorf("got %v after %d", err, len(open))
				}
				break
			}
			open = append(open, request)
		}
		_, other, err := c.Enter(t.Context(), Arrival{User: 2})
		if err != nil {
			t.Fatalf("another user got %v", err)
		}
		for _, request := range append(open, other) {
			request.Leave()
		}
		if used := c.open.Usage().Used; used != 0 {
			t.Errorf("%d bytes are still held", used)
		}
	})
}

func TestAFloodIsPacedAndDelaysNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newController(), time.Now()
		enter := func(user uint32) {
			_, request, err := c.Enter(t.Context(), Arrival{User: user})
			if err != nil {
				t.Error(err)
				return
			}
			request.Leave()
		}
		var clients sync.WaitGroup
		for range 3 * requestsPerProcessor {
			clients.Go(func() { enter(1) })
		}
		synctest.Wait()
		if enter(2); time.Since(start) > 0 {
			t.Errorf("another user waited %v", time.Since(start))
		}
		clients.Wait()
		if took := time.Since(start); took < time.Second-2*paceBurst || took > time.Second {
			t.Errorf("a second's worth of requests took %v", took)
		}
	})
}

func TestLargeRepliesAreSpacedOutBeforeTheyAreMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		const aSecondsWorth = 3 * requestsPerProcessor * replyBytesPerPace
		first, one, _ := c.Enter(t.Context(), Arrival{User: 1})
		defer one.Leave()
		second, another, _ := c.Enter(t.Context(), Arrival{User: 1})
		defer another.Leave()
		start := time.Now()
		if err := c.Reserve(first, 2*aSecondsWorth); err != nil || time.Since(start) > 0 {
			t.Errorf("the first got %v after %v", err, time.Since(start))
		}
		one.Replying(first, aSecondsWorth)
		err := c.Reserve(second, 1<<20)
		if took := time.Since(start); err != nil || took < time.Second-paceBurst || took > time.Second {
			t.Errorf("the second got %v after %v", err, took)
		}
	})
}

func TestARequestEndsAtItsDeadlineAndItsChargedWorkGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newController(), time.Now()
		ctx, request, _ := c.Enter(t.Context(), Arrival{User: 1, Wait: time.Minute})
		defer request.Leave()
		charged, end := c.Outlive(ctx, t.Context())
		defer end()
		<-ctx.Done()
		if want := WorkTimeout + time.Minute; context.Cause(ctx) != ErrDeadline || time.Since(start) != want {
			t.Errorf("got %v after %v, want %v", context.Cause(ctx), time.Since(start), want)
		}
		if time.Sleep(time.Hour); charged.Err() != nil {
			t.Error("the charged work was cut short, so its rows would be scanned again")
		}
	})
}

func TestARevocationEndsOnlyItsTokensWork(t *testing.T) {
	cat, c := catalogtest.New(t, 1, 1, 1).Catalog(1), newController()
	c.Follow(cat.View())
	enter := func(name string) context.Context {
		token := apitypes.NewTokenText()
		if err := cat.AddUser(t.Context(), "admin", name, catalog.Analyst, token, time.Time{}); err != nil {
			t.Fatal(err)
		}
		view := cat.View()
		ctx, request, err := c.Enter(t.Context(), Arrival{User: view.UserNamed(name).ID, Token: token, CatalogVersion: view.Version})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(request.Leave)
		return ctx
	}
	leaver, stayer := enter("leaver"), enter("stayer")
	charged, end := c.Outlive(leaver, t.Context())
	defer end()
	if err := cat.RevokeTokens(t.Context(), "admin", "leaver"); err != nil {
		t.Fatal(err)
	}
	c.Follow(cat.View())
	if context.Cause(leaver) != catalog.ErrRevokedToken || context.Cause(charged) != catalog.ErrRevokedToken || stayer.Err() != nil {
		t.Errorf("got %v, %v and %v", context.Cause(leaver), context.Cause(charged), stayer.Err())
	}
}

func TestStorageRefillsWithTimeForEachUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController() // 1,000 bytes an hour
		allowed := func(user uint32) bool { return c.MayStore(as(t, user)) == nil }
		if c.Stored(as(t, 1), 23_000); !allowed(1) {
			t.Error("refused within the allowance")
		}
		c.Stored(as(t, 1), 3000)
		if time.Sleep(119 * time.Minute); allowed(1) || !allowed(2) {
			t.Errorf("when overdrawn: %v, and another user: %v", allowed(1), allowed(2))
		}
		if time.Sleep(2 * time.Minute); !allowed(1) {
			t.Error("refused after the refill")
		}
	})
}

func TestABodyOfAnySizeCanComeAloneButNotTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		for _, want := range []error{nil, ErrTooManyOpen} {
			ctx, request, err := c.Enter(t.Context(), Arrival{User: 1, Timeout: time.Hour})
			if err != nil {
				t.Fatal(err)
			}
			defer request.Leave()
			for size := int64(4 << 10); size <= 256<<20 && err == nil; size *= 2 {
				err = request.Receiving(ctx, size)
			}
			if err != want {
				t.Errorf("got %v, want %v", err, want)
			}
			time.Sleep(10 * time.Minute) // for its user's pace
		}
	})
}
