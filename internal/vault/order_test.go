package vault

import (
	"context"
	"testing"
	"time"
)

// A distantStore takes some time to write a plain file, and a moment to read.
type distantStore struct {
	Store
	putTime time.Duration
}

func (s distantStore) Put(ctx context.Context, name string, data []byte) error {
	if isCopied(name) && !sleep(ctx, s.putTime) {
		return ctx.Err()
	}
	return s.Store.Put(ctx, name, data)
}

func (s distantStore) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	time.Sleep(time.Millisecond)
	return s.Store.Get(ctx, name)
}

func foundDistant(t *testing.T, putTimes ...time.Duration) *Vault {
	var stores []Store
	for _, putTime := range putTimes {
		stores = append(stores, distantStore{NewMemory(), putTime})
	}
	v := newVault(stores, "", keyOf(1))
	must(v.Claim(t.Context()))
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return v
}

func TestADeletionDoesNotOvertakeAWriteToASlowStore(t *testing.T) {
	onOneThread(t, func(t *testing.T) {
		v := foundDistant(t, 0, 0, 8*time.Second)
		expect(t, "writing", v.Put(t.Context(), "segments/1/a", nil), nil)
		expect(t, "deleting", v.Delete(t.Context(), "segments/1/a"), nil)
		expect(t, "settling", v.Settle(t.Context()), nil)
		if names := namesIn(t, v.stores[2], "segments/"); len(names) > 0 {
			t.Errorf("the slow store has %v", names)
		}
	})
}

func TestAWriteThatItsCallerGivesUpStillReachesEachStore(t *testing.T) {
	onOneThread(t, func(t *testing.T) {
		v := foundDistant(t, 0, 8*time.Second, 8*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expect(t, "writing", v.Put(ctx, "answers/1/a", nil), context.DeadlineExceeded)
		expect(t, "settling", v.Settle(t.Context()), nil)
		_, _, err := v.Get(Inspecting(t.Context(), func(store int, _ string) { t.Errorf("store %d lacks it", store+1) }), "answers/1/a")
		expect(t, "reading", err, nil)
	})
}
