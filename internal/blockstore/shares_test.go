package blockstore

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/blockstore/blockstorepb"
	"ration/internal/column"
	"ration/internal/transport"
)

func TestPatientsAreCountedOnceOverSharesAndNodes(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	var laterShares atomic.Int32
	for _, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			request, scan := new(blockstorepb.ScanRequest), new(column.Scan)
			if proto.Unmarshal(payload, request) == nil && scan.UnmarshalBinary(request.Scan) == nil && scan.Share.Index > 0 {
				laterShares.Add(1)
			}
			return store.serveScan(ctx, from, payload)
		})
	}
	scan := &column.Scan{Days: allDays, Measures: []column.Measure{
		{Kind: column.Distinct}, {Kind: column.Count}, {Kind: column.Distinct, Where: column.In(0, column.Span{First: 2, Last: 2})},
	}}
	partial, err := c.stores[1].Scan(t.Context(), c.dataset(), scan)
	c.must(err)
	var rows uint64
	for d := allDays.First; d <= allDays.Last; d++ {
		rows += uint64(rowsOn(d))
	}
	got := []uint64{partial.Cells(0)[0].Low, partial.Cells(1)[0].Low, partial.Cells(2)[0].Low}
	if want := []uint64{7, rows, 0}; !slices.Equal(got, want) || laterShares.Load() == 0 {
		t.Errorf("got %v after %d calls for later shares, want %v", got, laterShares.Load(), want)
	}
}
