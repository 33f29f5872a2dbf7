package segmentstore

import (
	"sync"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
)

// Leaders spreads the shards' leaders over the bucket groups of the largest dataset. Its zero value is ready for use.
type Leaders struct {
	mutex     sync.Mutex
	basis     leadersBasis
	placement replica.Placement
}

// leadersBasis has all of a view that the leaders follow from.
type leadersBasis struct {
	arranged, restored uint64
	groups             int
}

// Placement returns a view's placement, with those leaders preferred. The caller must not change it.
func (l *Leaders) Placement(view *catalog.View) replica.Placement {
	basis := leadersBasis{arranged: view.Arranged, restored: view.Restored}
	for _, dataset := range datasetsOf(view) {
		basis.groups = max(basis.groups, groupsOf(view, dataset))
	}
	// A node of the last release would hand the lead back to the catalog's choice.
	if basis.groups < 2 || !view.Allows(catalog.Release070) {
		return view.Placement
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if basis != l.basis {
		l.basis, l.placement = basis, newPlacement(view, basis.groups).SpreadLeaders(view.Placement)
	}
	return l.placement
}
