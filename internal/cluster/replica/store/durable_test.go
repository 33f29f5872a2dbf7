package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/durable/durabletest"
)

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	durabletest.Sweep(t, durabletest.Store{
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			ctx, fail := context.WithCancelCause(t.Context())
			db, err := Open(disk, "state", slog.New(slog.DiscardHandler), fail)
			if err != nil {
				return nil, nil, err
			}
			s, at, err := db.Open(1)
			if err != nil {
				return nil, nil, errors.Join(err, db.Close())
			}
			return func(item int) error {
				if index := uint64(item + 1); index > at.GetIndex() {
					s.Set([]byte{byte(item)}, fmt.Appendf(nil, "%20000d", item))
					s.Commit(&pb.SnapshotMetadata{Index: &index})
					s.(*Store).committing.Wait()
				}
				_, err := db.Flush(ctx.Done())
				return cmp.Or(err, context.Cause(ctx))
			}, func() { _ = db.Close() }, nil
		},
		Check: func(disk vfs.FS) error {
			pairs, index, err := readBack(disk)
			if err == nil && (index != durabletest.Items || len(pairs) != durabletest.Items) {
				err = fmt.Errorf("savepoint %d has %d pairs", index, len(pairs))
			}
			return err
		},
	})
}
