package state

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/internal/pb"
)

// configure follows the catalog. From this entry on, every charge is under the
// new revocations, limits and loads. A cap is read once, so nothing can raise it.
func (s *Shard) configure(configure *pb.Configure) {
	if configure.Fork != nil {
		s.fork = configure.Fork
		s.forgetCatalog()
	}
	for _, change := range configure.Datasets {
		d := s.datasets[change.Id]
		if d == nil {
			d = s.addDataset(change.Id, change.Cap, nil)
		}
		d.book.Configure(settingsIn(change))
		d.settingsVersion = change.SettingsVersion
		for _, days := range change.Changes {
			if days.PartsPerMillion > 0 {
				d.book.UnlockEarly(ledger.Days(days.First, days.Last), days.PartsPerMillion)
				continue
			}
			d.book.Open(ledger.Days(days.First, days.Last), days.Version, day.Day(change.Newest))
			if s.format != FormatV1 {
				d.loads = append(d.loads, loadOf(days))
				s.store.Set(numberedKey(prefixLoad, change.Id, days.Version), pb.Encode(days))
			}
		}
	}
	for _, revocation := range configure.Revocations {
		s.revocations[revocation.User] = revocation
		s.store.Set(numberedKey(prefixRevocation, revocation.User), pb.Encode(revocation))
	}
	s.catalogVersion, s.readableFormat = configure.CatalogVersion, max(s.readableFormat, configure.ReadableFormat)
}

// forgetCatalog leaves every day its spend.
func (s *Shard) forgetCatalog() {
	for _, id := range s.DatasetIDs() {
		for _, load := range s.datasets[id].loads {
			s.store.Delete(numberedKey(prefixLoad, id, load.version))
		}
		s.datasets[id].loads = nil
	}
	for _, user := range slices.Sorted(maps.Keys(s.revocations)) {
		s.store.Delete(numberedKey(prefixRevocation, user))
	}
	clear(s.revocations)
}

// load is small and flat, since a job on old days walks past a load for every night since.
type load struct {
	first, last int32
	version     uint64
}

func loadOf(change *pb.DayChange) load { return load{change.First, change.Last, change.Version} }

func openLoads(store kv.Store, dataset uint32) (loads []load) {
	for _, value := range store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		loads = append(loads, loadOf(pb.Decode[pb.DayChange](value)))
	}
	return loads
}

func openRevocations(store kv.Store) map[uint32]*pb.Revocation {
	revocations := map[uint32]*pb.Revocation{}
	for _, value := range store.Range([]byte{prefixRevocation}, []byte{prefixRevocation + 1}) {
		revocation := pb.Decode[pb.Revocation](value)
		revocations[revocation.User] = revocation
	}
	return revocations
}

// DataVersion returns the version of the newest load of any of a claim's days,
// which determines the version of every one of them.
func (s *Shard) DataVersion(claim *pb.Claim) uint64 {
	for _, load := range slices.Backward(s.datasets[claim.Dataset].loads) {
		if load.first <= claim.Last && claim.First <= load.last {
			return load.version
		}
	}
	return 0
}

// IsRevoked reports whether a token is revoked that was accepted when its user's
// last revocation was revokedAt.
func (s *Shard) IsRevoked(user uint32, revokedAt uint64) bool {
	return s.revocations[user].GetVersion() > revokedAt
}

// IsBehind reports whether the shard lacks a catalog version, or a dataset other than 0.
func (s *Shard) IsBehind(dataset uint32, catalogVersion uint64) bool {
	return s.catalogVersion < catalogVersion || dataset != 0 && s.datasets[dataset] == nil
}

func settingsIn(change *pb.DatasetChange) *budget.Settings {
	settings := &budget.Settings{}
	if err := proto.Unmarshal(change.Settings, settings); err != nil {
		panic("ledger: decoding a dataset's settings: " + err.Error())
	}
	return settings
}
