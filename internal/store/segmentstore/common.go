package segmentstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// common is what every part of a Store may use: the node's configuration, the placement of buckets, and calls to other nodes.
// It reads and writes no file.
type common struct {
	config     Config
	self       transport.NodeID
	limits     limits
	opened     time.Time // from which ticks are counted
	placements sync.Map  // from a number of groups to a *placement

	ctx context.Context // ends at Close
}

func (c *common) view() *catalog.View { return c.config.Catalog.View() }

// catalogPatience bounds a call's wait for the catalog, which a node whose disk hangs may never store.
const catalogPatience = 5 * time.Second

// awaitDataset returns a dataset as of a version of the catalog, or a later one.
func (c *common) awaitDataset(ctx context.Context, id uint32, version uint64) (*catalog.Dataset, error) {
	if c.view().Version < version {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		if err := c.config.Catalog.Await(ctx, version); err != nil {
			return nil, err
		}
	}
	if dataset := c.view().DatasetByID(id); dataset != nil && dataset.OnSegments() {
		return dataset, nil
	}
	return nil, fmt.Errorf("there is no dataset %d on segments", id)
}
