package segmentstore

import (
	"context"
	"math/rand/v2"
	"slices"

	"ration/internal/cluster/transport"
)

// In a large cluster, dozens of nodes want each new segment of a bucket, and at first only its few keepers have it.
// So those nodes take what they can from each other, and the keepers send only the rest.

// peersAsked is how many other holders are asked for a file. The keepers then send about one file in so many.
const peersAsked = 8

// peersToAsk returns a bucket's other holders that aren't its keepers. A keeper asks none.
func (c *common) peersToAsk(p *placement, b bucketID) []transport.NodeID {
	if p.isKeeper(c.self, b) {
		return nil
	}
	return those(p.holders(b)[p.Durable:], func(node transport.NodeID) bool { return node != c.self })
}

// downloadFromPeers returns nil if none of a few random peers sends the file.
func (c *common) downloadFromPeers(ctx context.Context, peers []transport.NodeID, b bucketID, file liveFile) []byte {
	if len(peers) == 0 {
		return nil
	}
	asked := slices.Clone(peers)
	rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	for _, node := range asked[:min(peersAsked, len(asked))] {
		if data := c.downloadFrom(ctx, []transport.NodeID{node}, b, file); data != nil {
			return data
		}
	}
	return nil
}
