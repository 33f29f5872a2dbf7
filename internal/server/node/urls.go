package node

import (
	"context"
	"encoding/json"
	"sync"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
)

// URLs lists where clients reach the active nodes. The catalog has only a node's first
// URL, so each is asked once after it has come up. One that has moved is left out until it has answered.
func (n *node) URLs(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, health.ReportTimeout)
	defer cancel()
	view := n.catalog.View()
	active, addresses := view.NodesIn(catalog.Active), n.peers(view)
	var calls sync.WaitGroup
	for _, node := range active {
		if _, known := n.urls.Load(node.ID); !known && (n.transport.Up(node.ID) || addresses[node.ID] != node.PeerAddress) {
			calls.Go(func() {
				var said health.Report
				if reply, err := n.transport.Call(ctx, node.ID, transport.Status, nil); err == nil && json.Unmarshal(reply, &said) == nil {
					n.urls.Store(node.ID, said.Node.URL)
				}
			})
		}
	}
	calls.Wait()
	urls := []string{}
	for _, node := range active {
		if url, known := n.urls.Load(node.ID); known {
			urls = append(urls, url.(string))
		} else if addresses[node.ID] == node.PeerAddress {
			urls = append(urls, node.URL)
		}
	}
	return urls
}

func (n *node) forgetURL(node transport.NodeID, up bool) {
	if up {
		n.urls.Delete(node)
	}
}
