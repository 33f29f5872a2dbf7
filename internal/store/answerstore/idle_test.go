package answerstore

import (
	"context"
	"testing"

	"ration/internal/cluster/transport"
)

func TestKeepersThatOnlyAnswerPingsHoldUpNoWriteOrRead(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.settle()
	for _, node := range []transport.NodeID{2, 3} {
		c.Transport(node).Serve(transport.Answer, func(ctx context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
	}
	c.put(1, 20)
	c.getAll(5)
}
