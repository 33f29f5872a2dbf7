package blockstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
)

func viewOf(nodes, zones, replicas int) *catalog.View {
	view := &catalog.View{Replicas: replicas}
	for i := range nodes {
		view.Nodes = append(view.Nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % zones)})
	}
	return view
}

func TestPlacementIsEvenAndSpreadOverZones(t *testing.T) {
	for _, size := range []struct{ nodes, zones, replicas int }{{1, 1, 1}, {3, 1, 3}, {7, 1, 3}, {9, 3, 3}, {40, 5, 5}, {200, 1, 5}, {200, 3, 5}} {
		view := viewOf(size.nodes, size.zones, size.replicas)
		p, load := newPlacement(view), make([]int, size.nodes)
		for _, ranking := range p.Rankings {
			if len(slices.Compact(slices.Sorted(slices.Values(ranking)))) != size.nodes || len(ranking) != size.nodes {
				t.Fatalf("%+v: %v doesn't list each node once", size, ranking)
			}
			zones := map[string]bool{}
			for _, node := range ranking[:p.Durable] {
				zones[view.Node(node).Zone] = true
			}
			if len(zones) != min(size.zones, size.replicas) || !p.Survives(ranking[:p.Quorum]) {
				t.Errorf("%+v: %v lies in %d zones", size, ranking[:p.Durable], len(zones))
			}
			for _, node := range ranking[:p.holders] {
				load[node-1]++
			}
		}
		if slices.Min(load) == 0 || slices.Max(load)-slices.Min(load) > 1 {
			t.Errorf("%+v: nodes hold %v stripes", size, load)
		}
	}
}

func TestOneZoneIsNotEnoughForALoad(t *testing.T) {
	if p := newPlacement(viewOf(9, 3, 3)); p.Survives([]transport.NodeID{1, 4, 7}) || p.Survives([]transport.NodeID{1}) || !p.Survives([]transport.NodeID{1, 2}) {
		t.Error("a load must have a majority of copies, in two zones")
	}
}

func TestLosingANodeMovesFewCopies(t *testing.T) {
	before := newPlacement(viewOf(195, 3, 5))
	moved := 0
	for lost := range 195 {
		view := viewOf(195, 3, 5)
		view.Nodes[lost].State = catalog.Lost
		after := newPlacement(view)
		for stripe, ranking := range after.Rankings {
			for _, node := range ranking[:after.holders] {
				if !slices.Contains(before.Rankings[stripe][:before.holders], node) {
					moved++
				}
			}
			if ranking[len(ranking)-1] != view.Nodes[lost].ID {
				t.Fatalf("the lost node is not tried last in %v", ranking)
			}
		}
	}
	mean := float64(moved) / 195
	if t.Logf("%.1f of 190 copies of stripes move", mean); mean > 10 {
		t.Fail()
	}
}

// BenchmarkFanOut measures what placement costs a job on 100 nodes. The blocks
// are tiny, so nearly all of the time goes to calls, at both of their ends.
func BenchmarkFanOut(b *testing.B) {
	const nodes = 100
	c := startCluster(b, nodes, 5, func(c *cluster) { c.limits = standardLimits })
	loaded := day.Range{First: 0, Last: 1099}
	c.load(1, loaded)
	c.settle(0)
	totals := func() (calls, copies float64, processor time.Duration) {
		for _, store := range c.stores {
			calls, copies = calls+float64(store.Status().Calls), copies+float64(store.Status().Blocks)
		}
		var usage unix.Rusage
		c.must(unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return calls, copies, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	job := func(node int, days day.Range) {
		scan := &column.Scan{Days: days, Measures: []column.Measure{{Kind: column.Count}}}
		_, err := c.stores[transport.NodeID(1+node)].Scan(b.Context(), c.dataset(), scan)
		c.must(err)
	}
	for node := range nodes {
		job(node, loaded) // opens the connections
	}
	mix := slices.Concat(slices.Repeat([]day.Day{7}, 50), slices.Repeat([]day.Day{30}, 25),
		slices.Repeat([]day.Day{90}, 12), slices.Repeat([]day.Day{365}, 8), slices.Repeat([]day.Day{1095}, 5))
	for name, widths := range map[string][]day.Day{"mix": mix, "three years": {1095}} {
		b.Run(name, func(b *testing.B) {
			callsBefore, copies, processorBefore := totals()
			for b.Loop() {
				width, last := widths[rand.IntN(len(widths))], loaded.Last
				if rand.IntN(100) >= 85 {
					last -= rand.N(day.Day(loaded.Len()) - width)
				}
				job(rand.IntN(nodes), day.Range{First: last - width + 1, Last: last})
			}
			calls, _, processor := totals()
			b.ReportMetric((calls-callsBefore)/float64(b.N), "calls/op")
			b.ReportMetric(float64((processor-processorBefore).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(copies/float64(loaded.Len()), "copies/block")
		})
	}
}
