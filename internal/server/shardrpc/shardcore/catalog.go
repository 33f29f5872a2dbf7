package shardcore

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// PinnedData returns the data that a charge pins, from a view that has its version.
// One draw of noise on two versions of the data would reveal their exact difference.
func PinnedData(view *catalog.View, charged *pb.Record) (*catalog.Dataset, error) {
	claim, pinned := charged.Job.Claim, charged.Release.DataVersion
	dataset := view.DatasetByID(claim.Dataset).AsOf(pinned)
	version, missing := dataset.Version(ledger.Days(claim.First, claim.Last))
	if version != pinned || missing != nil {
		return nil, fmt.Errorf("the charge pins version %d of the data, and the catalog gives %d", pinned, version)
	}
	return dataset, nil
}

// changesAfter returns what a shard must log to get from a catalog version to a view, or nil.
func changesAfter(view *catalog.View, after uint64) *pb.Configure {
	if view.Version <= after {
		return nil
	}
	configure := &pb.Configure{CatalogVersion: view.Version}
	for _, dataset := range view.Datasets() {
		settings := proto.CloneOf(cmp.Or(dataset.Settings, &budget.Settings{}))
		settings.Analysts = uint32(view.Analysts)
		configure.Datasets = append(configure.Datasets, &pb.DatasetChange{
			Id: dataset.ID, Cap: int64(dataset.Schema.Cap.Rho), Newest: int32(dataset.Newest),
			Settings: settings, SettingsVersion: dataset.SettingsVersion, Changes: dayChanges(dataset, after),
		})
	}
	for _, user := range view.Users() {
		if user.RevokedAt > after {
			configure.Revocations = append(configure.Revocations, &pb.Revocation{
				User: user.ID, Version: user.RevokedAt, Reissued: len(user.Tokens) > 0,
			})
		}
	}
	return configure
}

func dayChanges(dataset *catalog.Dataset, after uint64) (changes []*pb.DayChange) {
	for _, load := range dataset.Loads {
		if load.Version > after {
			changes = append(changes, &pb.DayChange{
				First: int32(load.Days.First), Last: int32(load.Days.Last), Version: load.Version,
			})
		}
	}
	for _, unlock := range dataset.EarlyUnlocks {
		if unlock.Version > after && unlock.PartsPerMillion > 0 {
			changes = append(changes, &pb.DayChange{
				First: int32(unlock.Days.First), Last: int32(unlock.Days.Last),
				Version: unlock.Version, PartsPerMillion: unlock.PartsPerMillion,
			})
		}
	}
	slices.SortStableFunc(changes, func(a, b *pb.DayChange) int { return cmp.Compare(a.Version, b.Version) })
	return changes
}
