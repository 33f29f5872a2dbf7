package account

import (
	"context"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
)

// settleInterval is the pause between two tries to settle an update that its own command could not.
const settleInterval = 5 * time.Second

// AwaitMeanings is that of the Client. It then settles the change if it can, so that no job need ask the homes that its request had before.
func (s *Service) AwaitMeanings(ctx context.Context, version uint64) error {
	err := s.Client.AwaitMeanings(ctx, version)
	if err == nil {
		s.settleUpdate(ctx)
	}
	return err
}

// SettleUpdates settles the other updates while this node leads the catalog, until ctx ends.
func (s *Service) SettleUpdates(ctx context.Context, leadsCatalog func() bool) {
	for admission.Sleep(ctx, settleInterval) == nil {
		if leadsCatalog() {
			s.settleUpdate(ctx)
		}
	}
}

// settleUpdate may fail, which leaves jobs to ask their earlier homes.
func (s *Service) settleUpdate(ctx context.Context) {
	if version := s.catalog.View().UnsettledUpdate(); version != 0 && s.Intents.Settle(ctx, version) == nil {
		_ = catalog.RecordSettledIDs(ctx, s.catalog, version)
	}
}
