package layout

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

const zoneCount = 5

// clusterOf has a replica of each group in each zone, and leaders that are even over nodes and zones, as the catalog's are.
func clusterOf(nodes, shards int) *catalog.View {
	view := &catalog.View{Members: catalog.Members{Shards: shards, Replicas: zoneCount, Placement: replica.Placement{}}}
	for i := range nodes {
		view.Nodes = append(view.Nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % zoneCount), State: catalog.Active})
	}
	for group := range shards + 1 {
		for i := range zoneCount {
			member := group%(nodes/zoneCount)*zoneCount + (group+i)%zoneCount + 1
			view.Placement[replica.GroupID(group)] = append(view.Placement[replica.GroupID(group)], transport.NodeID(member))
		}
	}
	return view
}

// surplusOf counts the leaders beyond their stripe's or their zone's even share.
func surplusOf(l *Layout, view *catalog.View, placement replica.Placement) (surplus int) {
	byStripe, byZone := map[int]int{}, map[string]int{}
	for shard := range view.Shards {
		leader := view.Node(placement[catalog.ShardGroup(shard)][0])
		stripe := slices.IndexFunc(l.Rankings, func(ranking []transport.NodeID) bool { return slices.Contains(ranking[:l.Holders], leader.ID) })
		if byStripe[stripe]*len(l.Rankings) >= view.Shards || byZone[leader.Zone]*zoneCount >= view.Shards {
			surplus++
		}
		byStripe[stripe]++
		byZone[leader.Zone]++
	}
	return surplus
}

func TestLeadersAreEvenOverStripesAndZones(t *testing.T) {
	for _, c := range []struct{ nodes, shards, stripes int }{{200, 40, 40}, {200, 20, 40}, {200, 80, 40}, {200, 40, 20}, {100, 40, 20}, {195, 30, 40}} {
		view := clusterOf(c.nodes, c.shards)
		l := New(view, Shape{Stripes: c.stripes, Holders: c.nodes / c.stripes})
		spread := l.SpreadLeaders(view.Placement)
		// The search can end one leader short of even.
		if before, after := surplusOf(l, view, view.Placement), surplusOf(l, view, spread); before <= 1 || after > 1 {
			t.Errorf("%+v: %d leaders were beyond an even share, and now %d are", c, before, after)
		}
		for group, members := range clusterOf(c.nodes, c.shards).Placement {
			if !slices.Equal(view.Placement[group], members) || !slices.Equal(slices.Sorted(slices.Values(spread[group])), slices.Sorted(slices.Values(members))) {
				t.Errorf("%+v: group %d had %v, and now has %v in the view and %v in the result", c, group, members, view.Placement[group], spread[group])
			}
		}
		if !reflect.DeepEqual(l.SpreadLeaders(view.Placement), spread) {
			t.Errorf("%+v: two nodes would disagree", c)
		}
	}
}

func TestLeadersStayIfThereIsNothingToGain(t *testing.T) {
	for _, c := range []struct{ nodes, shards, stripes int }{{200, 1, 40}, {10, 8, 40}} {
		view := clusterOf(c.nodes, c.shards)
		if spread := New(view, Shape{Stripes: c.stripes}).SpreadLeaders(view.Placement); !reflect.DeepEqual(spread, view.Placement) {
			t.Errorf("%+v: the placement became %v", c, spread)
		}
	}
}
