package replica

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// A borrowing passes the chunks of a survivor's state to the goroutine that fills a store with them.
type borrowing struct {
	chunks chan *SnapshotChunk
	ended  <-chan struct{}
}

func (b borrowing) receiveChunk(chunk *SnapshotChunk) error {
	select {
	case b.chunks <- chunk:
		return nil
	case <-b.ended:
		return errStopped
	}
}

// Survivor returns a Filler that copies a node's state of a group in its present epoch. That needs no
// majority, so the state may lack any number of the group's last entries.
func (h *Host) Survivor(ctx context.Context, node NodeID, group GroupID) Filler {
	return func(store kv.Store, flush func()) error {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		name, b := random(), borrowing{make(chan *SnapshotChunk), ctx.Done()}
		request, err := proto.Marshal(&SnapshotChunk{Store: name, Wanted: &WantedState{Group: uint32(h.present(group)), Lineage: h.Lineage()}})
		if err != nil {
			return err
		}
		h.borrowings.Store(name, b)
		defer h.borrowings.Delete(name)
		go func() {
			_, err := h.config.Transport.Call(ctx, node, transport.Snapshot, request) // it succeeds only after the last chunk was taken
			end(err)
		}()
		for number := uint64(0); ; number++ {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case chunk := <-b.chunks:
				pairs, at, err := chunk.contents()
				if err != nil || chunk.Number != number {
					return errors.Join(errors.New("a part of the state has been lost"), err)
				}
				for key, value := range pairs {
					store.Set(key, value)
				}
				if flush(); at != nil {
					return nil
				}
			}
		}
	}
}
