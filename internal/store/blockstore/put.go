package blockstore

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

const (
	// Loads leave one of this many parts of a disk free, and at most so many bytes.
	reservedParts, mostReservedBytes = 10, 1 << 30
)

var errNoRoom = errors.New("a node's disk is nearly full")

// A Draft is a load that is not yet committed. Once it is overtaken its blocks are deleted.
type Draft struct {
	ID   uint64
	Days day.Range
	Base catalog.LoadBase
}

// storeDraft leaves the ledger and the catalog room on the disk. Without them no load could be
// decided, and so none of these blocks could ever be deleted.
func (s *Store) storeDraft(keys []key, request *blockstorepb.BlockRequest) error {
	size := int64(proto.Size(request))
	arriving := s.shelf.arrivingBytes.Add(size)
	defer s.shelf.arrivingBytes.Add(-size)
	disk, err := s.shelf.disk.GetDiskUsage(s.shelf.dir)
	if err == nil && disk.AvailBytes < uint64(arriving)+min(disk.TotalBytes/reservedParts, mostReservedBytes) {
		return errNoRoom
	}
	if base := request.Base; base != nil && len(keys) > 0 {
		days := day.Range{First: day.Day(base.FirstDay), Last: day.Day(base.LastDay)}
		s.shelf.noteDraft(Draft{keys[0].load, days, catalog.LoadBase{Begun: base.Begun, Alone: base.Alone}})
	}
	return s.shelf.write(keys, request.Files)
}
