package restore

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// contested is a slow store in which a busy leader wins every swap.
type contested struct{ vault.Store }

func (contested) Get(ctx context.Context, _ string) ([]byte, vault.Tag, error) {
	if time.Sleep(300 * time.Millisecond); ctx.Err() != nil {
		return nil, vault.Absent, ctx.Err()
	}
	record, err := proto.Marshal(&shipping.Record{Head: &shipping.Position{Index: 1}})
	return record, vault.ParseTag("tag"), err
}

func (contested) Swap(context.Context, string, vault.Tag, []byte) (vault.Tag, error) {
	return vault.Absent, vault.ErrChanged
}

func TestAnOrderThatCannotWinSaysWhyWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := Restorer{Store: contested{}}.Order(ctx, []replica.GroupID{1})
		if err == nil || !strings.Contains(err.Error(), "its old leader is alive") {
			t.Errorf("the order ended with %v", err)
		}
	})
}

func TestAWaitThatEndsSaysThatTheRestoreGoesOn(t *testing.T) {
	store := vault.NewMemory()
	record, err := proto.Marshal(&shipping.Record{Head: &shipping.Position{Index: 1}, Stage: shipping.Stage_STAGE_CLAIMED})
	if err = errors.Join(err, store.Put(t.Context(), "groups/1/record", record)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := (Restorer{Store: store}).Await(ctx, []Order{{Group: 1}}); err == nil || !strings.Contains(err.Error(), "goes on without this command") {
			t.Errorf("the wait ended with %v", err)
		}
	})
}

// claimedUnheard is a store that loses the reply to a swap, after a node has claimed the order in it.
type claimedUnheard struct{ vault.Store }

func (s claimedUnheard) Swap(ctx context.Context, name string, old vault.Tag, data []byte) (vault.Tag, error) {
	_, err := s.Store.Swap(ctx, name, old, data)
	order, readErr := Restorer{Store: s.Store}.Read(ctx, 1)
	_, claimErr := shipping.Claim(Files(ctx, s.Store), order, 1)
	return vault.Absent, errors.Join(errors.New("no reply"), err, readErr, claimErr)
}

// dropping is a store that some swaps never reach.
type dropping struct {
	vault.Store
	swaps int
}

func (s *dropping) Swap(ctx context.Context, name string, old vault.Tag, data []byte) (vault.Tag, error) {
	if s.swaps--; s.swaps >= 0 {
		return vault.Absent, errors.New("no reply")
	}
	return s.Store.Swap(ctx, name, old, data)
}

func TestAnOrderWithNoReplySucceedsOnlyIfItHasLandedOnce(t *testing.T) {
	store := vault.NewMemory()
	record, err := proto.Marshal(&shipping.Record{Head: &shipping.Position{Index: 1}})
	if err = errors.Join(err, store.Put(t.Context(), "groups/1/record", record)); err != nil {
		t.Fatal(err)
	}
	for restores, through := range []vault.Store{&dropping{store, mostOrderWrites}, claimedUnheard{store}, &dropping{store, 1}} {
		r := Restorer{Store: through}
		_, err := r.Order(t.Context(), []replica.GroupID{1})
		if now, _ := r.Read(t.Context(), 1); (err == nil) != (restores > 0) || shipping.Epoch(now.GetEpoch()).Restores() != restores {
			t.Errorf("through store %d, the order gave %v and left %v", restores, err, now.Record)
		}
	}
}

// backwards is a store that lists its files in reverse.
type backwards struct{ vault.Store }

func (backwards) List(context.Context, string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { _ = yield("b", nil) && yield("a", nil) }
}

func TestAListingIsSortedForAReplay(t *testing.T) {
	if names, err := Files(t.Context(), backwards{}).List(""); err != nil || !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("the listing is %q: %v", names, err)
	}
}

type slowStore struct{ vault.Store }

func (s slowStore) Put(ctx context.Context, name string, data []byte) error {
	select {
	case <-time.After(3 * leastWriteTimeout):
		return s.Store.Put(ctx, name, data)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAQuickWriteDoesNotCutTheNextSlowOneShort(t *testing.T) {
	defer func() { slowWrite = shipping.SlowCall{} }()
	synctest.Test(t, func(t *testing.T) {
		quick := vault.NewMemory()
		for Files(t.Context(), slowStore{quick}).Put("file", nil) != nil {
		}
		if err := errors.Join(Files(t.Context(), quick).Put("file", nil), Files(t.Context(), slowStore{quick}).Put("file", nil)); err != nil {
			t.Error(err)
		}
	})
}

func TestAStoreWhoseWritesAreAllSlowIsWaitedFor(t *testing.T) {
	defer func() { slowWrite = shipping.SlowCall{} }()
	synctest.Test(t, func(t *testing.T) {
		files := Files(t.Context(), slowStore{vault.NewMemory()})
		for try := range 5 {
			if err := files.Put("file", nil); err != nil && try >= 2 {
				t.Fatalf("write %d gave %v", try, err)
			}
		}
	})
}
