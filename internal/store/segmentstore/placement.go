package segmentstore

import (
	"math"
	"math/bits"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/layout"
)

// A bucketID is a dataset's number of buckets plus one bucket's position among them. So an only bucket
// is 1, the five that it is cut into are 5 to 9, and cutting any later bucket b gives 2b and 2b+1.
type bucketID uint32

const onlyBucket bucketID = 1

// parts returns the buckets into which b is cut.
func (b bucketID) parts() []bucketID {
	if b == onlyBucket {
		return bucketsAmong(catalog.FirstBuckets)
	}
	return []bucketID{2 * b, 2*b + 1}
}

// newestOf returns a dataset's newest checkpoint. One that is about to migrate from day blocks takes parcels for its first.
func newestOf(dataset *catalog.Dataset) *catalog.Checkpoint {
	if !dataset.OnSegments() {
		return &catalog.Checkpoint{Manifests: make([]bucket.Name, catalog.FirstBuckets)}
	}
	return dataset.Storage.Newest
}

// bucketsOf returns a dataset's buckets, which are the same in both of its checkpoints.
func bucketsOf(dataset *catalog.Dataset) []bucketID {
	return bucketsAmong(len(newestOf(dataset).Manifests))
}

func bucketsAmong(count int) []bucketID {
	buckets := make([]bucketID, count)
	for position := range buckets {
		buckets[position] = bucketID(len(buckets) + position)
	}
	return buckets
}

// Buckets returns the ranges of patients' hashes into which a load should divide its rows.
func Buckets(dataset *catalog.Dataset) []bucket.Range { return hashesOf(bucketsOf(dataset)) }

func hashesOf(buckets []bucketID) (ranges []bucket.Range) {
	for _, b := range buckets {
		ranges = append(ranges, b.hashes())
	}
	return ranges
}

// bucketWith returns the bucket that has a patient.
func bucketWith(dataset *catalog.Dataset, patient uint64) bucketID {
	count := uint64(len(newestOf(dataset).Manifests))
	position, _ := bits.Mul64(patient, count)
	return bucketID(count + position)
}

// count returns the number of buckets that b is one of.
func (b bucketID) count() int {
	if b == onlyBucket {
		return 1
	}
	return catalog.FirstBuckets << (bits.Len32(uint32(b)/catalog.FirstBuckets) - 1)
}

func (b bucketID) position() int { return int(b) - b.count() }

// isOf is false for a bucket that has been cut.
func (b bucketID) isOf(dataset *catalog.Dataset) bool {
	count := len(newestOf(dataset).Manifests)
	return count <= int(b) && int(b) < 2*count
}

// currentBuckets replaces each bucket that has been cut with its parts.
func currentBuckets(dataset *catalog.Dataset, buckets []bucketID) []bucketID {
	current := make([]bucketID, 0, len(buckets))
	for _, b := range buckets {
		if int(b) < len(newestOf(dataset).Manifests) {
			current = append(current, currentBuckets(dataset, b.parts())...)
		} else {
			current = append(current, b)
		}
	}
	return current
}

func (b bucketID) hashes() bucket.Range {
	count := uint64(b.count())
	start := func(position int) uint64 { // 2^64 × position / count, rounded up
		hash, _ := bits.Div64(uint64(position), count-1, count)
		return hash
	}
	if b.position() == b.count()-1 {
		return bucket.Range{First: start(b.position()), Last: math.MaxUint64}
	}
	return bucket.Range{First: start(b.position()), Last: start(b.position()+1) - 1}
}

// group returns which of some groups has the bucket. When the groups double, half of each one's buckets keep their number.
func (b bucketID) group(groups int) int {
	switch count := b.count(); {
	case count <= catalog.FirstBuckets:
		return b.position()
	case count <= groups && b%2 == 1:
		return (b / 2).group(groups) + count/2
	}
	return (b / 2).group(groups)
}

const (
	// mostGroups is what package layout can place.
	mostGroups = 160
	// A cluster is small if this many of its nodes hold one copy of everything between them.
	smallClusterCalls = 8
)

// placement says which nodes hold a dataset's buckets. Neighbouring buckets form a group, which has the same holders.
// The first holders of a group are its keepers, one for each replica. They are spread over zones, take its parcels and
// apply its loads. Any further holders only add capacity for scans.
type placement struct {
	*layout.Layout
	groups int
}

func activeNodes(view *catalog.View) (active int) {
	for i := range view.Nodes {
		if view.Nodes[i].State == catalog.Active {
			active++
		}
	}
	return active
}

// groupsOf returns the number of groups. A job makes a call to each, so a large cluster has only as many as the data
// needs. A job on a small cluster makes few calls anyway, and there more groups share the data more evenly.
func groupsOf(view *catalog.View, dataset *catalog.Dataset) int {
	newest := newestOf(dataset)
	groups := min(len(newest.Manifests), mostGroups)
	if activeNodes(view) <= smallClusterCalls*view.Replicas {
		return groups
	}
	return min(groups, catalog.FirstBuckets<<newest.SizeClass)
}

func newPlacement(view *catalog.View, groups int) *placement {
	return &placement{layout.New(view, layout.Shape{Stripes: groups, Holders: len(view.NodesIn(catalog.Active)) / groups}), groups}
}

// Layouts returns those that say which nodes keep the rows of a view's datasets.
func Layouts(view *catalog.View) map[int]*layout.Layout {
	byGroups := map[int]*layout.Layout{}
	for _, dataset := range datasetsOf(view) {
		if groups := groupsOf(view, dataset); groups > 0 && byGroups[groups] == nil {
			byGroups[groups] = newPlacement(view, groups).Layout
		}
	}
	return byGroups
}

func (c *common) placementOf(view *catalog.View, dataset *catalog.Dataset) *placement {
	return c.placementIn(view, groupsOf(view, dataset))
}

// FewHolders returns how many nodes hold each of a dataset's groups, or 0 unless that is at most half of the cluster.
func (c *common) FewHolders(id uint32) int {
	view := c.view()
	dataset := view.DatasetByID(id)
	if dataset == nil {
		return 0
	}
	if p := c.placementOf(view, dataset); p.groups > 1 && 2*p.Holders <= activeNodes(view) {
		return p.Holders
	}
	return 0
}

func (c *common) placementIn(view *catalog.View, groups int) *placement {
	if known, found := c.placements.Load(groups); found && known.(*placement).Arranged == view.Arranged {
		return known.(*placement)
	}
	p := newPlacement(view, groups)
	c.placements.Store(groups, p)
	return p
}

// ranking lists every node that could have a file of the bucket, holders first.
func (p *placement) ranking(b bucketID) []transport.NodeID { return p.Rankings[b.group(p.groups)] }
func (p *placement) holders(b bucketID) []transport.NodeID { return p.ranking(b)[:p.Holders] }
func (p *placement) keepers(b bucketID) []transport.NodeID { return p.ranking(b)[:p.Durable] }

func (p *placement) isKeeper(node transport.NodeID, b bucketID) bool {
	return slices.Contains(p.keepers(b), node)
}

var noDays = day.Range{First: 1}

func overlap(a, b day.Range) bool { return a.Intersect(b).Len() > 0 }
