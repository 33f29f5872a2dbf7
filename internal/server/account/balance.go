package account

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
	"ration/internal/server/shardrpc"
)

// analystsPerRead keeps one read from holding up a shard's leader.
const analystsPerRead = 128

// readOf asks for a dataset's balances as of at least the last change to it
// that this node knows of.
func readOf(dataset *catalog.Dataset, days day.Range, freshness pb.Freshness) *pb.Read {
	version := dataset.SettingsVersion
	if n := len(dataset.Loads); n > 0 {
		version = max(version, dataset.Loads[n-1].Version)
	}
	if n := len(dataset.EarlyUnlocks); n > 0 {
		version = max(version, dataset.EarlyUnlocks[n-1].Version)
	}
	return &pb.Read{Dataset: dataset.ID, First: int32(days.First), Last: int32(days.Last), Freshness: freshness, CatalogVersion: version}
}

func readRequest(read *pb.Read) *pb.Request { return &pb.Request{Kind: &pb.Request_Read{Read: read}} }

func assemble(replies []*pb.Reply) *budget.Book {
	snapshots := make([]*budget.Snapshot, len(replies))
	for i, reply := range replies {
		snapshots[i] = reply.GetSnapshot()
	}
	return budget.Assemble(snapshots...)
}

// Budget returns the balances of the loaded days in a range. They include the
// charge of every answer released before the call.
func (s *Service) Budget(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (apitypes.Budget, error) {
	balances := apitypes.Budget{Blocks: []apitypes.Block{}}
	if days = days.Intersect(loadedDays(dataset)); days.Len() == 0 {
		return balances, nil
	}
	book, _, err := s.readBook(ctx, user, dataset, days, pb.Freshness_FRESHNESS_SETTLED, shardrpc.Required)
	if err != nil {
		return balances, err
	}
	balances.EqualShare = book.Share(budget.Analyst(user.ID))
	own, available := book.Spend(budget.Analyst(user.ID), days), book.Available(budget.Analyst(user.ID), days)
	for i, block := range book.Blocks(days) {
		balances.Blocks = append(balances.Blocks, apitypes.Block{
			Day: block.Day, Cap: block.Cap, Unlocked: block.Unlocked, Held: block.Held, Spent: block.Spent, Mine: own[i], Available: available[i],
		})
	}
	return balances, nil
}

// Usage returns each analyst's spend on a range, heaviest first.
func (s *Service) Usage(ctx context.Context, dataset *catalog.Dataset, days day.Range) (apitypes.Usage, error) {
	usage := apitypes.Usage{Analysts: []apitypes.AnalystUsage{}}
	if days = days.Intersect(loadedDays(dataset)); days.Len() == 0 {
		return usage, nil
	}
	shards, read := ledger.ShardsOf(days, s.shards.Count()), readOf(dataset, days, pb.Freshness_FRESHNESS_SETTLED)
	read.ListAnalysts = true
	replies, err := s.shards.CallEach(ctx, shards, shardrpc.Required, readRequest(read))
	if err != nil {
		return usage, err
	}
	var analysts []uint32
	for _, reply := range replies {
		analysts = append(analysts, reply.Analysts...)
	}
	slices.Sort(analysts)
	for page := range slices.Chunk(slices.Compact(analysts), analystsPerRead) {
		read = readOf(dataset, days, pb.Freshness_FRESHNESS_LOOSE)
		read.Analysts = page
		if replies, err = s.shards.CallEach(ctx, shards, shardrpc.Required, readRequest(read)); err != nil {
			return usage, err
		}
		book := assemble(replies)
		for _, analyst := range page {
			used := apitypes.AnalystUsage{Name: s.nameOf(analyst)}
			for _, spend := range book.Spend(budget.Analyst(analyst), days) {
				if spend > 0 {
					used.Largest, used.Total, used.Blocks = max(used.Largest, spend), used.Total+spend.Float64(), used.Blocks+1
				}
			}
			if used.Blocks > 0 {
				usage.Analysts = append(usage.Analysts, used)
			}
		}
	}
	slices.SortStableFunc(usage.Analysts, func(a, b apitypes.AnalystUsage) int { return cmp.Compare(b.Total, a.Total) })
	return usage, nil
}

// Holds lists the holds whose home cannot be asked how their attempt ended.
func (s *Service) Holds(ctx context.Context) (apitypes.Holds, error) {
	holds := apitypes.Holds{Holds: []apitypes.Hold{}}
	replies, _ := s.shards.CallEach(ctx, s.shards.All(), shardrpc.Optional, readRequest(&pb.Read{}))
	for shard, reply := range replies {
		if reply == nil {
			holds.Unreachable = append(holds.Unreachable, shard)
		}
		for _, hold := range reply.GetHolds() {
			shown := apitypes.Hold{
				Shard: shard, Home: int(hold.Attempt.Home), Analyst: s.nameOf(hold.Claim.Analyst),
				From: day.Day(hold.Claim.First), To: day.Day(hold.Claim.Last), Cost: privacy.Rho(hold.Claim.Cost),
				Since: time.UnixMilli(hold.SinceMillis).UTC(),
			}
			if dataset := s.catalog.View().DatasetByID(hold.Claim.Dataset); dataset != nil {
				shown.Dataset = dataset.Schema.Name
			}
			holds.Holds = append(holds.Holds, shown)
		}
	}
	return holds, ctx.Err()
}

func (s *Service) nameOf(analyst uint32) string {
	if user := s.catalog.View().User(analyst); user != nil {
		return user.Name
	}
	return "(new user)"
}
