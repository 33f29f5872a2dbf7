package state

import (
	"cmp"
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// arrivalPageBytes is where a page ends, after about a thousand jobs.
const arrivalPageBytes = 64 << 10

// arrivals has the IDs of a home's jobs in order, until every other shard has been told of them.
// A page is an encoded Listings.
type arrivals struct {
	store kv.Store
	// untold has, by shard, the first page that it may lack some of. The home's own is the tail's number.
	untold []uint64
	// toldBytes has how much of that page it has.
	toldBytes []uint32
	home      int
	tail      []byte
	changed   bool
	// unlocked has, by home, the number of the last arrival there that has unlocked days here.
	unlocked []uint64
}

// Position is a place among a home's arrivals.
type Position struct {
	Page  uint64
	Bytes int
}

// IsBefore orders positions.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Page, other.Page), cmp.Compare(p.Bytes, other.Bytes)) < 0
}

func openArrivals(store kv.Store, home, shards int, header *pb.Header) arrivals {
	a := arrivals{store: store, untold: make([]uint64, shards), toldBytes: make([]uint32, shards), home: home, unlocked: make([]uint64, shards)}
	copy(a.untold, header.GetUntold())
	copy(a.toldBytes, header.GetToldBytes())
	copy(a.unlocked, header.GetArrivals())
	a.tail = slices.Clone(store.Get(arrivalsKey(a.untold[home])))
	return a
}

func arrivalsKey(page uint64) []byte { return numberedKey(prefixArrivals, 0, page) }

func (a *arrivals) append(more *pb.Listings) {
	if len(a.tail) >= arrivalPageBytes {
		a.store.Set(arrivalsKey(a.untold[a.home]), a.tail)
		a.tail = nil
		a.untold[a.home]++
	}
	a.tail, a.changed = append(a.tail, pb.Encode(more)...), true
}

func (a *arrivals) savepoint() {
	if a.changed {
		a.store.Set(arrivalsKey(a.untold[a.home]), slices.Clone(a.tail))
		a.changed = false
	}
}

// markTold notes that a shard has got further, and drops the pages that all have.
func (a *arrivals) markTold(told *pb.Told) {
	oldest := slices.Min(a.untold)
	if cmp.Or(cmp.Compare(told.Pages, a.untold[told.Shard]), cmp.Compare(told.Bytes, a.toldBytes[told.Shard])) > 0 {
		a.untold[told.Shard], a.toldBytes[told.Shard] = told.Pages, told.Bytes
	}
	for ; oldest < slices.Min(a.untold); oldest++ {
		a.store.Delete(arrivalsKey(oldest))
	}
}

// FirstUntold returns a position before which a shard is known to have this home's arrivals.
func (x *idIndex) FirstUntold(shard int) Position {
	return Position{x.arrivals.untold[shard], int(x.arrivals.toldBytes[shard])}
}

// ArrivalsEnd returns the position after the last arrival.
func (x *idIndex) ArrivalsEnd() Position {
	return Position{x.arrivals.untold[x.arrivals.home], len(x.arrivals.tail)}
}

// ArrivalsFrom returns the rest of a page as an encoded Listings, and the position after it.
func (x *idIndex) ArrivalsFrom(from Position) (listings []byte, next Position) {
	if a := &x.arrivals; from.Page == a.untold[a.home] {
		return a.tail[from.Bytes:], Position{from.Page, len(a.tail)}
	}
	return slices.Clone(x.store.Get(arrivalsKey(from.Page))[from.Bytes:]), Position{Page: from.Page + 1}
}

// noteArrival counts a new job towards unlocking.
func (x *idIndex) noteArrival(claim *pb.Claim) {
	d := x.catalogCopy.datasets[claim.Dataset]
	if !d.book.UnlocksByArrival() || x.format < FormatV3 || claim.Project != 0 {
		d.demand.Observe(claim.Budget())
		return
	}
	d.book.UnlockForArrival(claim.Charged())
	if ledger.SpansShards(claim.Charged(), x.shards) {
		x.arrivals.unlocked[x.index]++
		x.arrivals.append(&pb.Listings{Arrivals: []*pb.Arrival{{
			Number: x.arrivals.unlocked[x.index], Claim: claim, CatalogVersion: max(d.settingsVersion, x.catalogCopy.DataVersion(claim)),
			Parts: int64(d.book.Settings().PolicyParameter()),
		}}})
	}
}

// learn takes some of another home's arrivals, and may be given them again. It claims their IDs.
// An index has usually heard of its own, but may have been rolled back since. Release 0.6.0 passes over those.
func (x *idIndex) learn(arrived *pb.Listings) pb.Status {
	for _, listing := range arrived.GetListings() {
		key := listing.Key()
		if x.isIndexOf(key) && (!x.catalogCopy.isPast060() || key.Analyst == pb.Buyer) {
			continue
		}
		if claims := x.claimsOf(key); !slices.ContainsFunc(claims, listing.SameRequest) {
			x.listOnce(key, listing.Home, claims)
			x.addClaim(listing)
		}
	}
	for _, arrival := range arrived.GetArrivals() {
		claim := arrival.Claim
		if x.catalogCopy.IsBehind(claim.Dataset, arrival.CatalogVersion) {
			return pb.Status_STATUS_BEHIND
		}
		if last := &x.arrivals.unlocked[ledger.Home(claim.Days(), x.shards)]; arrival.Number > *last {
			*last = arrival.Number
			if book := x.catalogCopy.datasets[claim.Dataset].book; arrival.Parts > 0 {
				book.UnlockPart(claim.Charged(), arrival.Parts)
			} else {
				book.UnlockForArrival(claim.Charged())
			}
		}
	}
	return pb.Status_STATUS_OK
}
