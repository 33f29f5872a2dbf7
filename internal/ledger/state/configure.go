package state

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/schema"
	"ration/internal/slicing"
)

// A catalogCopy is what a shard has logged of the catalog, as of catalogVersion, with each dataset's book.
type catalogCopy struct {
	*common

	catalogVersion uint64
	meanings       uint64                    // see meaning.go
	release        uint32                    // the highest in any Configure
	fork           *pb.Fork                  // nil unless the catalog has lost a history
	revocations    map[uint32]*pb.Revocation // by user
	datasets       map[uint32]*Dataset
	crowding       budget.Crowding
	epochs         []uint64 // as in the last Configure
}

const releaseOf070 = 7

// isPast060 reports whether no node has release 0.6.0, or can go back to it.
func (c *catalogCopy) isPast060() bool { return c.release >= releaseOf070 }

// configure follows the catalog. From this entry on, every charge is under the
// new revocations, limits and loads. A cap is read once, so nothing can raise it.
func (s *Shard) configure(configure *pb.Configure) {
	if configure.Fork != nil {
		s.fork = configure.Fork
		s.forgetCatalog(configure.Fork)
	}
	if configure.Allowance != nil && s.unvaulted == nil {
		s.setUnvaulted(&pb.Unvaulted{First: 1, End: 1})
	}
	for _, change := range configure.Datasets {
		d := s.datasets[change.Id]
		if d == nil {
			d = s.addDataset(change.Id, change.Cap, nil)
		}
		hadShare := d.book.Settings().GetPatientPercent() > 0
		d.book.Configure(settingsIn(change))
		d.settingsVersion, d.isClosed, d.forfeits, d.erasures = change.SettingsVersion, change.Closed, change.Forfeits, change.Erasures
		for _, days := range change.Changes {
			if days.Version > change.ShapesPayment.GetVersion() { // a later retirement spares no day its fee
				d.payForShapes(change.ShapesPayment)
			}
			if days.PartsPerMillion > 0 {
				d.book.UnlockEarly(ledger.Days(days.First, days.Last), days.PartsPerMillion)
				continue
			}
			if !days.Withdraws {
				d.book.Open(ledger.Days(days.First, days.Last), days.Version, day.Day(change.Newest))
			}
			if !days.Appends && configure.Fork == nil {
				d.book.Fold(ledger.Days(days.First, days.Last), days.Version, days.Spared...)
			}
			if s.format != FormatV1 {
				s.addLoad(change.Id, days)
			}
		}
		if d.book.Settings().GetPatientPercent() > 0 && (!hadShare || len(change.Changes) > 0) {
			d.prepareNeighbours()
		}
		if d.payForShapes(change.ShapesPayment); configure.Release >= releaseOf070 {
			d.shapesFee = change.ShapesPayment.GetPartsPerMillion()
		}
		d.book.Projects().Follow(change.Projects, s.catalogVersion)
	}
	for _, revocation := range configure.Revocations {
		s.revocations[revocation.User] = revocation
		s.store.Set(numberedKey(prefixRevocation, revocation.User), pb.Encode(revocation))
	}
	s.changeAllowance(configure.Allowance)
	s.epochs, s.meanings, s.release = configure.Epochs, configure.Meanings, max(s.release, configure.Release)
	s.setCrowding(s.crowding)
	s.catalogVersion, s.readableFormat = configure.CatalogVersion, max(s.readableFormat, configure.ReadableFormat)
}

// prepareNeighbours gives a balance to each of the shard's days that a wide claim on any shard's loaded days can charge.
func (d *Dataset) prepareNeighbours() {
	prepared := slicing.AllDays.First
	for _, number := range slices.Sorted(maps.Keys(d.loads.lasts)) {
		days := chargeableBy(number.Days())
		days.First, prepared = max(days.First, prepared), days.Last
		d.book.Prepare(days)
	}
}

// chargeableBy returns the most days that a claim on some days can charge.
func chargeableBy(read day.Range) day.Range { return schema.WideDays(read, true) }

// forgetCatalog leaves every day its spend, and folds it, since the other history may have other rows.
func (c *catalogCopy) forgetCatalog(fork *pb.Fork) {
	for _, id := range c.DatasetIDs() {
		c.datasets[id].book.Fold(slicing.AllDays, fork.Through)
		c.forgetLoads(id)
	}
	for _, user := range slices.Sorted(maps.Keys(c.revocations)) {
		c.store.Delete(numberedKey(prefixRevocation, user))
	}
	clear(c.revocations)
}

func openRevocations(store kv.Store) map[uint32]*pb.Revocation {
	revocations := map[uint32]*pb.Revocation{}
	for _, value := range store.Range([]byte{prefixRevocation}, []byte{prefixRevocation + 1}) {
		revocation := pb.Decode[pb.Revocation](value)
		revocations[revocation.User] = revocation
	}
	return revocations
}

// ToHold returns a job's claim as its other shards are to hold it. A sliced one names the rows that
// this home would pin now. The shards refuse it, and so does the home's own entry, if a fold comes between.
func (c *catalogCopy) ToHold(claim *pb.Claim) *pb.Claim {
	if len(claim.Slice) == 0 {
		return claim
	}
	return claim.At(max(c.DataVersion(claim), c.fork.GetThrough()))
}

// isOutdated reports whether a claim has a slice, and one of its days may have been folded since its version.
func (c *catalogCopy) isOutdated(claim *pb.Claim) bool {
	if len(claim.Slice) == 0 {
		return false
	}
	fold := c.datasets[claim.Dataset].loads.folds.newest(claim.Days())
	return fold > claim.Version || claim.Version > c.catalogVersion || claim.Version < c.fork.GetThrough()
}

// IsRevoked reports whether a token is revoked that was accepted when its user had a standing.
func (c *catalogCopy) IsRevoked(user uint32, standing uint64) bool {
	return c.revocations[user].GetVersion() > standing
}

// RefusalOf returns the reply to a caller whose standing is out of date, or nil.
func (c *catalogCopy) RefusalOf(user uint32, standing uint64) *pb.Reply {
	switch revocation := c.revocations[user]; {
	case revocation.GetVersion() > standing:
		return &pb.Reply{Status: pb.Status_STATUS_REVOKED}
	case revocation.GetAccessChangedAt() > standing:
		return &pb.Reply{Status: pb.Status_STATUS_ACCESS_CHANGED}
	}
	return nil
}

// HasLostAccess reports whether a claim's analyst has lost their token, or any part of the claim's dataset, since they had a standing.
func (c *catalogCopy) HasLostAccess(claim *pb.Claim, standing uint64) bool {
	revocation := c.revocations[claim.Analyst]
	withdrawnAt := revocation.GetWithdrawnAt()
	return revocation.GetVersion() > standing || int(claim.Dataset) < len(withdrawnAt) && withdrawnAt[claim.Dataset] > standing
}

// IsBehind reports whether the shard lacks a catalog version, or a dataset other than 0.
func (c *catalogCopy) IsBehind(dataset uint32, catalogVersion uint64) bool {
	return c.catalogVersion < catalogVersion || dataset != 0 && c.datasets[dataset] == nil
}

func settingsIn(change *pb.DatasetChange) *budget.Settings {
	settings := &budget.Settings{}
	if err := proto.Unmarshal(change.Settings, settings); err != nil {
		panic("ledger: decoding a dataset's settings: " + err.Error())
	}
	return settings
}
