package replica

import (
	"context"
	"errors"
	"slices"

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

// Ended describes this node's replicas of earlier epochs, each under the ID of its own epoch.
func (h *Host) Ended() []Status {
	s := h.session.Load()
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(s.node.Status(), func(status Status) bool { return status.Group >= h.present(status.Group) })
}

// Survivor returns a Filler that copies the state of a node's replica, which is named under the ID of its epoch.
// That needs no majority, so the state may lack any number of the group's last entries.
func (h *Host) Survivor(ctx context.Context, node NodeID, replica Status) Filler {
	return func(store kv.Store, flush func()) error {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		name, b := random(), borrowing{make(chan *SnapshotChunk), ctx.Done()}
		wanted := &WantedState{Group: uint32(replica.Group), Lineage: h.Lineage(), LeastIndex: replica.Committed}
		request, err := proto.Marshal(&SnapshotChunk{Store: name, Wanted: wanted})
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
