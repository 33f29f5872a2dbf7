package segmentstore

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func datasetOfSize(buckets, class int) *catalog.Dataset {
	return &catalog.Dataset{Storage: &catalog.Storage{Newest: &catalog.Checkpoint{SizeClass: class, Manifests: make([]bucket.Name, buckets)}}}
}

func TestBucketsCoverAllHashesAndAreCutInHalves(t *testing.T) {
	for count := catalog.FirstBuckets; count < 1000; count *= 2 {
		dataset, next := datasetOfSize(count, 0), uint64(0)
		for _, b := range bucketsOf(dataset) {
			hashes, low, high := b.hashes(), (2 * b).hashes(), (2*b + 1).hashes()
			if hashes.First != next || low.First != hashes.First || low.Last+1 != high.First || high.Last != hashes.Last ||
				bucketWith(dataset, hashes.First) != b || bucketWith(dataset, hashes.Last) != b {
				t.Fatalf("bucket %d is %x, with the halves %x and %x", b, hashes, low, high)
			}
			next = hashes.Last + 1
		}
		if next != 0 {
			t.Errorf("%d buckets end at %x", count, next)
		}
	}
}

func TestWhatANodeHoldsFallsWithTheNodes(t *testing.T) {
	for _, test := range []struct {
		nodes, replicas, buckets, class int
		groups, mostBuckets             int
	}{
		{nodes: 200, replicas: 5, buckets: 10, class: 0, groups: 5, mostBuckets: 2},  // 60 million rows
		{nodes: 200, replicas: 5, buckets: 40, class: 3, groups: 40, mostBuckets: 1}, // 5 billion
		{nodes: 3, replicas: 3, buckets: 20, class: 2, groups: 20, mostBuckets: 20},  // 1 billion
		{nodes: 6, replicas: 3, buckets: 20, class: 2, groups: 20, mostBuckets: 10},
		{nodes: 12, replicas: 3, buckets: 20, class: 2, groups: 20, mostBuckets: 5},
		{nodes: 24, replicas: 3, buckets: 20, class: 2, groups: 20, mostBuckets: 3},
	} {
		view, dataset := &catalog.View{Members: catalog.Members{Replicas: test.replicas}}, datasetOfSize(test.buckets, test.class)
		for i := range test.nodes {
			view.Nodes = append(view.Nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % test.replicas)})
		}
		p, held := newPlacement(view, groupsOf(view, dataset)), make([]int, 1+test.nodes)
		for _, b := range bucketsOf(dataset) {
			zones := map[string]bool{}
			for _, node := range p.keepers(b) {
				zones[view.Node(node).Zone] = true
			}
			for _, node := range p.holders(b) {
				held[node]++
			}
			if len(zones) != test.replicas {
				t.Errorf("%+v: bucket %d is kept in the zones %v", test, b, zones)
			}
		}
		if p.groups != test.groups || slices.Max(held) != test.mostBuckets {
			t.Errorf("%+v: there are %d groups, and a node holds %d buckets", test, p.groups, slices.Max(held))
		}
	}
}

func TestALostNodesGroupsAreSharedEvenlyInItsZone(t *testing.T) {
	for _, test := range []struct{ nodes, zones, replicas, groups int }{{4, 1, 3, 20}, {6, 3, 3, 20}, {9, 3, 5, 20}, {12, 3, 3, 160}, {200, 3, 5, 40}} {
		for lost := range min(test.nodes, 6) {
			view, held := &catalog.View{Members: catalog.Members{Replicas: test.replicas}}, map[string][]int{}
			for i := range test.nodes {
				view.Nodes = append(view.Nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % test.zones)})
			}
			view.Nodes[lost].State = catalog.Lost
			p, groups := newPlacement(view, test.groups), map[transport.NodeID]int{}
			for group := range test.groups {
				for _, node := range p.Keepers(group) {
					groups[node]++
				}
			}
			for _, node := range view.NodesIn(catalog.Active) {
				held[node.Zone] = append(held[node.Zone], groups[node.ID])
			}
			for zone, counts := range held {
				if slices.Max(counts) > slices.Min(counts)+1 {
					t.Fatalf("%+v: without node %d, the nodes of zone %s keep %v groups", test, lost+1, zone, counts)
				}
			}
		}
	}
}
