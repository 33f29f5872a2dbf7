package client

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/privacy"
)

// ErrOtherData means that this node's catalog does not have the loads that a charge pins, though
// it has their version. Only a rollback of the catalog does that.
var ErrOtherData = errors.New("the catalog no longer has the loads that the charge pins")

// PinnedData returns the data that a pin names, from a view that has its version.
// One draw of noise on two contents of the data would reveal their exact difference.
func PinnedData(view *catalog.View, datasetID uint32, days day.Range, pin Pin) (*catalog.Dataset, error) {
	dataset := view.DatasetByID(datasetID)
	if dataset == nil {
		return nil, ErrOtherData
	}
	pin = pin.regainedIn(view, dataset)
	version, missing := dataset.Version(days)
	if version > pin.Version { // these very days were loaded again
		dataset = dataset.AsOf(pin.Version)
		version, missing = dataset.Version(days)
	}
	if version != pin.Version || missing != nil || pin.History != 0 && pin.History != dataset.History(version) {
		return nil, ErrOtherData
	}
	return dataset, nil
}

// regainedIn follows a pin to a load that was lost and regained, which has its history again under a new version.
func (pin Pin) regainedIn(view *catalog.View, dataset *catalog.Dataset) Pin {
	if pin.Version <= view.Forks.Healed {
		regained := dataset.LoadsAfter(pin.Version)
		if i := slices.IndexFunc(regained, func(load catalog.Load) bool { return load.History == pin.History }); i >= 0 {
			pin.Version = regained[i].Version
		}
	}
	return pin
}

// hasLoadsOf reports whether a view's history includes the loads that a pin names. A shard that has yet to hear of a rollback offers
// answers about lost ones. A view can't judge a pin from before its oldest load, or one with no history.
func hasLoadsOf(view *catalog.View, datasetID uint32, pin Pin) bool {
	dataset := view.DatasetByID(datasetID)
	if dataset == nil {
		return false
	}
	isKnown := func(pin Pin) bool { return dataset.History(pin.Version) == pin.History }
	return pin.History == 0 || pin.Version < dataset.ForgottenUpTo() || isKnown(pin) || isKnown(pin.regainedIn(view, dataset))
}

// settingsOf returns a dataset's settings as the shards are given them: with the analysts who share its budget, and its patient share.
func settingsOf(view *catalog.View, dataset *catalog.Dataset) *budget.Settings {
	settings := proto.CloneOf(cmp.Or(dataset.Settings, &budget.Settings{}))
	settings.Analysts, settings.PatientPercent = uint32(view.Analysts), uint32(dataset.Schema.Unit.SharePercent())
	maps.DeleteFunc(settings.Weights, func(id, _ uint32) bool { return !view.IsActiveAnalyst(id) })
	return settings
}

// EqualShare returns a claim's analyst's equal share of its last day, without asking a shard.
func EqualShare(view *catalog.View, dataset *catalog.Dataset, claim budget.Claim) privacy.Rho {
	book := budget.Assemble(&budget.Snapshot{Cap: int64(dataset.Schema.DayCap()), Settings: settingsOf(view, dataset)})
	common := book.Cap()
	for _, project := range view.LiveProjects(dataset.ID) {
		common = max(0, common-project.Reserve.CostOn(claim.Days.Last))
	}
	return book.Beside(book.Cap()-common+dataset.Settings.SharedDue(common, claim.Days.Last, dataset.Newest), book.Share(claim.Analyst))
}

// MeaningsOf returns a view's Meanings, or 0 while some node could not read that in a shard's log.
func MeaningsOf(view *catalog.View) uint64 {
	if !view.Allows(catalog.Release050) {
		return 0
	}
	return view.Meanings()
}

// RestoresOf counts the restores of all shards in a view. It returns nil while some node would ignore that in a shard's log.
func RestoresOf(view *catalog.View) *uint32 {
	if !view.Allows(catalog.Release050) {
		return nil
	}
	var restores uint32
	for shard := range view.Shards {
		restores += uint32(view.Epoch(shard).Restores())
	}
	return &restores
}

// changesAfter returns what a shard must log to get from a catalog version to a view, or nil.
func changesAfter(view *catalog.View, after uint64) *pb.Configure {
	if view.Version <= after {
		return nil
	}
	configure := &pb.Configure{CatalogVersion: view.Version, Meanings: MeaningsOf(view)}
	if vault := view.Vault; vault != nil {
		configure.Allowance = &pb.Allowance{Limited: vault.Allowance.Limited, PartsPerMillion: vault.Allowance.PartsPerMillion, Exact: view.Allows(catalog.Release050)}
		configure.Allowance.Lossless = view.Allows(catalog.Release060)
	}
	for shard := 0; view.Restored != 0 && shard < view.Shards; shard++ {
		configure.Epochs = append(configure.Epochs, uint64(view.Epoch(shard)))
	}
	if view.Allows(catalog.Release070) {
		configure.Release = uint32(view.Release)
	}
	if view.Allows(catalog.Release060) {
		configure.ReadableFormat = state.FormatV5
	} else if view.Allows(catalog.Release040) {
		configure.ReadableFormat = state.FormatV4
	}
	if after < view.Forks.Healed {
		configure.Fork, after = &pb.Fork{After: view.Forks.Common, Through: view.Forks.Healed}, 0
	}
	for _, dataset := range view.AllDatasets() {
		change := &pb.DatasetChange{
			Id: dataset.ID, Cap: int64(dataset.Schema.DayCap()), Newest: int32(dataset.Newest),
			Settings: pb.EncodeOrdered(settingsOf(view, dataset)), SettingsVersion: dataset.SettingsVersion, Closed: dataset.Closed != 0,
		}
		if !slices.Contains(view.Forks.ClosedDatasets, dataset.ID) { // without a load, nothing is charged
			change.Changes = dayChanges(view, dataset, after)
		}
		if erasures := dataset.Erasures; erasures.Last != 0 && view.Allows(catalog.Release060) {
			change.Erasures = &pb.Erasures{Last: erasures.Last, Horizon: dataset.OldestTotals()}
		}
		if dataset.HasPaidForShapes() {
			change.ShapesPayment = &pb.ShapesPayment{Version: dataset.ShapesFrom, PartsPerMillion: dataset.ShapesFee()}
		}
		for _, project := range view.LiveProjects(dataset.ID) {
			change.Projects = append(change.Projects, project.ForShards())
		}
		for _, forfeit := range dataset.Forfeits {
			if view.Allows(catalog.Release050) {
				change.Forfeits = append(change.Forfeits, &pb.Forfeit{Shard: uint32(forfeit.Shard), First: int32(forfeit.Days.First), Last: int32(forfeit.Days.Last)})
			}
		}
		configure.Datasets = append(configure.Datasets, change)
	}
	for _, user := range view.Users() {
		if user.Standing() > after {
			configure.Revocations = append(configure.Revocations, &pb.Revocation{
				User: user.ID, Version: user.RevokedAt, Reissued: len(user.Tokens) > 0,
				AccessChangedAt: user.AccessChangedAt, WithdrawnAt: user.WithdrawnAt,
			})
		}
	}
	return configure
}

// tokensEnd is leader.Env's TokensEnd.
func tokensEnd(view *catalog.View, id uint32, version uint64) (millis int64) {
	user := view.User(id)
	if user == nil || view.Version < version {
		return 0
	}
	for _, token := range user.Tokens {
		if token.Expires.IsZero() {
			return 0
		}
		millis = max(millis, token.Expires.UnixMilli())
	}
	return millis
}

// tablesChangedBy returns a load's DayChange.Changes. A shard that is far behind doesn't hear of every old load, so each of those counts for all tables.
func tablesChangedBy(load catalog.Load, view *catalog.View, dataset *catalog.Dataset) *pb.Tables {
	switch {
	case !view.Allows(catalog.Release060) || load.Version <= dataset.ForgottenUpTo():
		return nil
	case load.Kind.Withdraws(): // DatasetChange.Erasures says which answers an erasure ends
		return &pb.Tables{}
	}
	return &pb.Tables{Positions: []uint32{uint32(load.Table)}}
}

func dayChanges(view *catalog.View, dataset *catalog.Dataset, after uint64) (changes []*pb.DayChange) {
	for _, load := range dataset.LoadsAfter(after) {
		changes = append(changes, &pb.DayChange{
			First: int32(load.Changed().First), Last: int32(load.Changed().Last), Version: load.Version, Appends: load.Appends || load.IsUndated(),
			Withdraws: load.CreatesNoDay(), Retires: load.Retires(),
			Spared: dataset.ColumnsSparedBy(load.Table, load.Version), Changes: tablesChangedBy(load, view, dataset),
		})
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
