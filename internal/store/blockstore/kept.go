package blockstore

import (
	"runtime"
	"slices"

	"ration/internal/store/blockstore/blockstorepb"
	"ration/internal/store/scanning"
)

// readEverKept returns one batch of the lists that this node has blocks for.
func (s *Store) readEverKept(keys []key, request *blockstorepb.BlockRequest) (found []key, lists [][]byte) {
	dataset := s.catalog.View().DatasetByID(request.Keys.GetDataset())
	if dataset == nil {
		return nil, nil // this node's catalog is behind
	}
	copies, _ := s.shelf.find(keys)
	size := 0
	for _, c := range copies {
		opened, err := c.open(dataset, s.memory, scanning.StallChecks)
		if digest := string(request.Digests[slices.Index(keys, c.key)]); err != nil || digest != "" && digest != *c.digest.Load() {
			continue
		}
		list := opened.block.EverKept(request.PatientFilter)
		runtime.KeepAlive(opened)
		if !hasRoom(len(lists), size, len(list)) {
			break
		}
		found, lists, size = append(found, c.key), append(lists, list), size+len(list)
	}
	return found, lists
}
