package blockstore

import (
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/layout"
)

const (
	// Runs of days are dealt in turn to this many stripes, and all of a stripe
	// lives on the same nodes. So no job, however wide, needs more calls.
	stripes = 10
	// Every node holds this many of a dataset's newest days, which most jobs
	// read and nothing else. Such jobs need no call at all.
	everywhereDays = 35
)

// placement says which nodes should hold which blocks. A stripe's holders beyond
// its keepers only add capacity for scans.
type placement struct {
	*layout.Layout
	holders int
}

func newPlacement(view *catalog.View) *placement {
	l := layout.New(view, layout.Shape{Stripes: stripes, Holders: len(view.NodesIn(catalog.Active)) / stripes})
	return &placement{l, l.Holders}
}

// stripe starts each dataset's turn elsewhere, so that short ones spread too.
func (k key) stripe() int { return (k.day.Run() + day.Run(k.dataset)).Shard(stripes) }

// byStripe splits keys into a group for each stripe that has any, keeping their order.
func byStripe(keys []key) [][]key {
	groups := make([][]key, stripes)
	for _, k := range keys {
		groups[k.stripe()] = append(groups[k.stripe()], k)
	}
	return slices.DeleteFunc(groups, func(group []key) bool { return len(group) == 0 })
}

// ranking returns the ranking for a group of keys of one stripe.
func (p *placement) ranking(group []key) []transport.NodeID { return p.Rankings[group[0].stripe()] }

// wants reports whether a node should hold one of a dataset's current blocks.
func (p *placement) wants(node transport.NodeID, dataset *catalog.Dataset, k key) bool {
	if k.day > dataset.Newest-everywhereDays {
		return p.IsActive(node)
	}
	return slices.Contains(p.Rankings[k.stripe()][:p.holders], node)
}
