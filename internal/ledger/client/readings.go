package client

import (
	"context"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// Readings lists the jobs that are charged on any of some days. Any that it lacks reads the rows of a version, or later ones.
// It goes through the whole charge log of each possible home, so it is only for recoveries.
func (c *Client) Readings(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) (readings []catalog.Reading, err error) {
	homes := c.homesOf(dataset, days)
	err = c.await(ctx, "The load", homes, version)
	for i := 0; i < len(homes) && err == nil; i++ {
		readings, err = c.appendReadings(ctx, readings, dataset, days, homes[i])
	}
	return readings, err
}

func (c *Client) appendReadings(ctx context.Context, readings []catalog.Reading, dataset *catalog.Dataset, days day.Range, home int) ([]catalog.Reading, error) {
	head, err := c.ask(ctx, home, required, headRequest(dataset))
	if err != nil {
		return nil, err
	}
	isCharged := map[pb.Key]bool{}
	for charge, err := range c.Charges(ctx, dataset, home, head.Head.GetCharges()) {
		if err != nil {
			return nil, err
		}
		if int(charge.Home) != home || charge.Days.Intersect(days).Len() == 0 {
			continue
		}
		reply, err := c.ask(ctx, home, required, &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: charge.Analyst, Id: charge.ID}}})
		if err != nil {
			return nil, err
		}
		// After a rollback an ID can have two charges, and its record is of only one.
		reading, key := catalog.Reading{Days: charge.Days}, pb.Key{Analyst: charge.Analyst, ID: charge.ID}
		if job := jobIn(reply, nil); job != nil && job.State == Charged && job.Claim.Days == charge.Days && !isCharged[key] {
			reading.History = job.Draw.Data.History
		}
		readings, isCharged[key] = append(readings, reading), true
	}
	return readings, nil
}
