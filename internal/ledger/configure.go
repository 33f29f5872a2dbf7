package ledger

import (
	"slices"

	"ration/internal/day"
	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
)

// configure follows the catalog. From this entry on, every charge is under the
// new revocations, limits and loads. A cap is read once, so nothing can raise it.
func (s *shard) configure(configure *pb.Configure) {
	for _, change := range configure.Datasets {
		d := s.datasets[change.Id]
		if d == nil {
			d = s.addDataset(change.Id, change.Cap, nil)
		}
		d.book.Configure(change.Settings)
		d.settingsVersion = change.SettingsVersion
		for _, days := range change.Changes {
			if days.PartsPerMillion > 0 {
				d.book.UnlockEarly(Days(days.First, days.Last), days.PartsPerMillion)
				continue
			}
			d.book.Open(Days(days.First, days.Last), days.Version, day.Day(change.Newest))
			if s.format != formatV1 {
				d.loads = append(d.loads, days)
				s.store.Set(numberedKey(prefixLoad, change.Id, days.Version), Encode(days))
			}
		}
	}
	for _, revocation := range configure.Revocations {
		s.revocations[revocation.User] = revocation
		s.store.Set(numberedKey(prefixRevocation, revocation.User), Encode(revocation))
	}
	s.catalogVersion = configure.CatalogVersion
}

func openLoads(store kv.Store, dataset uint32) (loads []*pb.DayChange) {
	for _, value := range store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		loads = append(loads, decode[pb.DayChange](value))
	}
	return loads
}

func openRevocations(store kv.Store) map[uint32]*pb.Revocation {
	revocations := map[uint32]*pb.Revocation{}
	for _, value := range store.Range([]byte{prefixRevocation}, []byte{prefixRevocation + 1}) {
		revocation := decode[pb.Revocation](value)
		revocations[revocation.User] = revocation
	}
	return revocations
}

// dataVersion returns the version of the newest load of any of a claim's days,
// which determines the version of every one of them.
func (s *shard) dataVersion(claim *pb.Claim) uint64 {
	for _, load := range slices.Backward(s.datasets[claim.Dataset].loads) {
		if load.First <= claim.Last && claim.First <= load.Last {
			return load.Version
		}
	}
	return 0
}

// isRevoked reports whether a token is revoked that was accepted when its user's
// last revocation was revokedAt.
func (s *shard) isRevoked(user uint32, revokedAt uint64) bool {
	return s.revocations[user].GetVersion() > revokedAt
}

// isBehind reports whether the shard lacks a catalog version, or a dataset other than 0.
func (s *shard) isBehind(dataset uint32, catalogVersion uint64) bool {
	return s.catalogVersion < catalogVersion || dataset != 0 && s.datasets[dataset] == nil
}
