package restore

import (
	"context"
	"errors"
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
	return record, "tag", err
}

func (contested) Swap(context.Context, string, vault.Tag, []byte) (vault.Tag, error) {
	return vault.Absent, vault.ErrChanged
}

func TestAnOrderThatCannotWinSaysWhyWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := Restorer{Store: contested{}}.Order(ctx, []replica.GroupID{1})
		if err == nil || !strings.Contains(err.Error(), "its old leader is alive") {
			t.Errorf("the order ended with %v", err)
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

type readOnly struct{ vault.Store }

func (readOnly) Swap(context.Context, string, vault.Tag, []byte) (vault.Tag, error) {
	return vault.Absent, errors.New("no reply")
}

func TestAnOrderWithNoReplySucceedsOnlyIfItHasLanded(t *testing.T) {
	store := vault.NewMemory()
	record, err := proto.Marshal(&shipping.Record{Head: &shipping.Position{Index: 1}})
	if err = errors.Join(err, store.Put(t.Context(), "groups/1/record", record)); err != nil {
		t.Fatal(err)
	}
	for restores, through := range []vault.Store{readOnly{store}, claimedUnheard{store}} {
		r := Restorer{Store: through}
		err := r.Order(t.Context(), []replica.GroupID{1})
		if now, _ := r.Read(t.Context(), 1); (err == nil) != (restores == 1) || shipping.Epoch(now.GetEpoch()).Restores() != restores {
			t.Errorf("through a %T, the order gave %v and left %v", through, err, now.Record)
		}
	}
}
