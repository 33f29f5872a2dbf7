package segmentstore

import (
	"context"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/lanes/shape"
)

// shapeAt returns slabs that have room for a bucket's rows at a point, if those are on these days. It is the only way to a shape that a job may feel.
//
// The loads that were committed while a bucket was cut are applied again to its halves, and the cut pays for one count of them all.
// So the points before the last of those loads have the shape of that one, whose classes are no lower.
func (s *Store) shapeAt(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point, ladder *shape.Ladder, days day.Range) (shape.Shape, error) {
	for _, load := range dataset.LoadsAfter(at.version) {
		if dataset.Storage.CutsAfter(load.Version, b.count()) == 0 {
			break
		}
		at.version = load.Version
	}
	state, err := s.stateAt(ctx, dataset, b, at)
	if err != nil {
		return nil, err
	}
	return state.Shape(ladder, days)
}
