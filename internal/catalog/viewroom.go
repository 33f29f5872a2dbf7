package catalog

import "ration/internal/catalog/catalogpb"

// Every node keeps every saved view in memory. The log's rules can't depend on a node's size, so the node that proposes a change checks it.

func bytesOfView(sql string) int64 {
	const otherBytes = 512
	return int64(len(sql)) + otherBytes
}

func (s *SavedViews) memory() int64 {
	if s == nil {
		return 0
	}
	return s.bytes
}

// CheckRoomForViews refuses changes that would leave an owner with more of some memory than before, and more than is free.
// So one owner can have half, two a third each, and there is always room for another.
func (v *View) CheckRoomForViews(steps []*catalogpb.ChangeViews, mostBytes int64) error {
	owners := cloned(v.savedViews)
	for _, step := range steps {
		if next, err := v.viewsAfter(owners[ownerOf(step)], step, v.Version); err == nil { // the log judges any other
			owners[ownerOf(step)] = next
		}
	}
	free := mostBytes
	for _, views := range owners {
		free -= views.memory()
	}
	for _, step := range steps {
		if owner := ownerOf(step); owners[owner].memory() > max(free, v.savedViews[owner].memory()) {
			return refuse(CodeTooManyViews, "these views would take more than their share of the %d MiB that this node has for everybody's: "+
				"drop some, or ask the operator for nodes with more memory", mostBytes>>20)
		}
	}
	return nil
}
