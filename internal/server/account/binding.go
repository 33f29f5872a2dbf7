package account

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc"
)

// The catalog decides a change, but the shards decide charges. So a change binds
// only once every shard that could charge under the old state has logged it. The
// Await methods return nil from then on. Their error says where it is not in
// force yet; those shards log it by themselves as soon as they can.

// AwaitRevocation waits for a change to a user's tokens, which this node has seen.
func (s *Service) AwaitRevocation(ctx context.Context, user *catalog.User) error {
	return s.await(ctx, "The revocation", s.shards.All(), user.RevokedAt)
}

// AwaitRotation waits for the receipt key that is in force from this version.
func (s *Service) AwaitRotation(ctx context.Context, version uint64) error {
	return s.await(ctx, "The new key", s.shards.All(), version)
}

// AwaitSettings waits for a dataset's settings.
func (s *Service) AwaitSettings(ctx context.Context, dataset *catalog.Dataset) error {
	// A shard that has none of the days yet will log the settings before its first load.
	return s.await(ctx, "The change", s.homesOf(dataset, loadedDays(dataset)), dataset.SettingsVersion)
}

// AwaitUnlock waits for the early unlock of days that has this version.
func (s *Service) AwaitUnlock(ctx context.Context, days day.Range, version uint64) error {
	return s.await(ctx, "The unlock", ledger.ShardsOf(days, s.shards.Count()), version)
}

// AwaitLoad waits for the load of days that has this version.
func (s *Service) AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error {
	shards := ledger.ShardsOf(days, s.shards.Count())
	if replaced, _ := dataset.AsOf(version - 1).Version(days); replaced > 0 {
		shards = s.homesOf(dataset, days)
	}
	return s.await(ctx, "The load", shards, version)
}

// homesOf lists the shards that can be home to a job on any of days.
func (s *Service) homesOf(dataset *catalog.Dataset, days day.Range) []int {
	if days.Len() == 0 {
		return nil
	}
	return ledger.ShardsOf(day.Range{First: days.First, Last: max(days.Last, dataset.Newest)}, s.shards.Count())
}

func (s *Service) await(ctx context.Context, change string, shards []int, version uint64) error {
	replies, _ := s.shards.CallEach(ctx, shards, shardrpc.Required, readRequest(&pb.Read{CatalogVersion: version}))
	var lacking []int
	for i, reply := range replies {
		if reply == nil {
			lacking = append(lacking, shards[i])
		}
	}
	if lacking == nil {
		return nil
	}
	return &apitypes.Error{Status: http.StatusServiceUnavailable, Code: apitypes.CodeNotInForce, Message: fmt.Sprintf(
		"%s is recorded, but is not yet in force on ledger shards %v, which may still charge jobs as before. "+
			`It takes effect there once they can reach the catalog: see "ration status", and repeat this command to be sure.`,
		change, lacking)}
}

// OldestPin returns a catalog version that no job on any of days, whose answer is
// still to be stored, was or will be charged under less than.
func (s *Service) OldestPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error) {
	read := &pb.Read{Dataset: dataset.ID, First: int32(days.First), Last: int32(days.Last), OldestPin: true}
	replies, err := s.shards.CallEach(ctx, s.homesOf(dataset, days), shardrpc.Optional, readRequest(read))
	oldest := uint64(math.MaxUint64)
	for _, reply := range replies {
		oldest = min(oldest, reply.GetCatalogVersion())
	}
	return oldest, err
}
