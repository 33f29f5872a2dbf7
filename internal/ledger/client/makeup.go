package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A read of so many peaks on so many days takes about a millisecond of a leader's time, among 74,000 counters.
const peaksPerRead, daysPerMakeupRead = 32, 13 * day.RunDays

// Makeup returns the base of a range of days, and each column's largest counter. They include
// the charge of every answer released before the call.
func (c *Client) Makeup(ctx context.Context, dataset *catalog.Dataset, days day.Range) (whole budget.Makeup, err error) {
	if _, err := c.settle(ctx, dataset, days); err != nil {
		return whole, err
	}
	parts, err := c.readMakeup(ctx, days, &pb.ReadMakeup{Dataset: dataset.ID, Columns: uint32(dataset.Schema.ColumnCount())})
	for _, part := range parts {
		makeup := budget.Makeup{FullestDay: day.Day(part.FullestDay)}
		for _, level := range part.Levels {
			makeup.Levels = append(makeup.Levels, budget.Level{OnFullestDay: privacy.Rho(level.OnFullestDay), Largest: privacy.Rho(level.Largest)})
		}
		whole.Include(makeup)
	}
	return whole, err
}

// Fullest returns the values of a column that have the highest counters on a range of days, and whether
// the list may have been cut short.
func (c *Client) Fullest(ctx context.Context, dataset *catalog.Dataset, days day.Range, column uint32) (tiers []slicing.Tier, cut bool, err error) {
	parts, err := c.readMakeup(ctx, days, &pb.ReadMakeup{Dataset: dataset.ID, FullestOf: column, MostPeaks: peaksPerRead})
	peaks := make([][]slicing.Peak, len(parts))
	for i, part := range parts {
		cut = cut || len(part.Peaks) == peaksPerRead
		for _, peak := range part.Peaks {
			peaks[i] = append(peaks[i], slicing.Peak{Values: slicing.Range{First: peak.First, Last: peak.Last}, Amount: privacy.Rho(peak.Amount)})
		}
	}
	return slicing.Tiers(peaks, peaksPerRead), cut, err
}

// readMakeup puts one question to the shards of a range, a year at a time, so that jobs go on between the reads.
func (c *Client) readMakeup(ctx context.Context, days day.Range, question *pb.ReadMakeup) (parts []*pb.Makeup, err error) {
	for first := days.First; first <= days.Last; first += daysPerMakeupRead {
		page, read := day.Range{First: first, Last: min(days.Last, first+daysPerMakeupRead-1)}, proto.CloneOf(question)
		read.First, read.Last = int32(page.First), int32(page.Last)
		replies, err := c.caller.askEach(ctx, ledger.ShardsOf(page, c.Shards()), required, &pb.Request{Kind: &pb.Request_Makeup{Makeup: read}})
		if err != nil {
			return nil, err
		}
		for _, reply := range replies {
			parts = append(parts, reply.Makeup)
		}
	}
	return parts, nil
}
