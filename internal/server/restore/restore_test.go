package restore

import (
	"context"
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
