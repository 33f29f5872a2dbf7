package blockstore

import (
	"context"
	"flag"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

func TestPatientsAreCountedOnceOverPortionsAndNodes(t *testing.T) {
	c := newCluster(t, 4, 1, func(c *cluster) { c.limits.entriesPerPortion = 500 })
	c.load(1, allDays)
	var laterPortions atomic.Int32
	for _, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			request, scan := new(blockstorepb.ScanRequest), new(column.Scan)
			if proto.Unmarshal(payload, request) == nil && scan.UnmarshalBinary(request.Scan) == nil && scan.Portion.Index > 0 {
				laterPortions.Add(1)
			}
			return store.serveScan(ctx, from, payload)
		})
	}
	scan := &column.Scan{Days: allDays, Measures: []column.Measure{
		{Kind: column.Distinct}, {Kind: column.Count}, {Kind: column.Distinct, Where: column.In(0, column.Span{First: 2, Last: 2})}, {Kind: column.Distinct},
	}}
	partial, err := c.stores[1].Scan(t.Context(), c.dataset(), scan)
	c.must(err)
	var rows uint64
	for d := allDays.First; d <= allDays.Last; d++ {
		rows += uint64(rowsOn(d))
	}
	got := []uint64{partial.Cells(0)[0].Low, partial.Cells(1)[0].Low, partial.Cells(2)[0].Low, partial.Cells(3)[0].Low}
	if want := []uint64{7, rows, 0, 7}; !slices.Equal(got, want) || laterPortions.Load() == 0 {
		t.Errorf("got %v after %d calls for later portions, want %v", got, laterPortions.Load(), want)
	}
}

var patientRows = flag.Int("rows", 60_000_000, "rows in BenchmarkDistinctPatients")

// BenchmarkDistinctPatients counts three years on 8 nodes, over real sockets.
// Each patient has about four rows.
func BenchmarkDistinctPatients(b *testing.B) {
	c := startCluster(b, 8, 1, func(c *cluster) { c.limits = standardLimits })
	days, patients, next := day.Range{Last: 1094}, uint64(*patientRows/4), uint64(0)
	for first := days.First; first <= days.Last; first += 20 {
		blocks := map[day.Day][]byte{}
		for d := first; d <= min(first+19, days.Last); d++ {
			rows := column.Rows{Patients: make([]uint64, *patientRows/days.Len())}
			for i := range rows.Patients {
				hash := next % patients * 0xbf58476d1ce4e5b9
				rows.Patients[i], next = hash^hash>>31, next+1
			}
			rows.Codes = [][]uint32{make([]uint32, len(rows.Patients))}
			var err error
			blocks[d], err = column.Build(c.dataset().Schema.Tables[0], rows)
			c.must(err)
		}
		c.must(c.stores[1].Put(b.Context(), c.dataset(), Draft{ID: 1}, blocks))
	}
	c.commit(1, days)
	c.settle(0)
	for b.Loop() {
		partial, err := c.stores[1].Scan(b.Context(), c.dataset(), &column.Scan{Days: days, Measures: []column.Measure{{Kind: column.Distinct}}})
		if c.must(err); partial.Cells(0)[0].Low != patients {
			b.Fatalf("got %v, want %d", partial.Cells(0), patients)
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys)/1e6, "peak-heap-MB")
}
