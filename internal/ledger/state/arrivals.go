package state

import (
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

// arrivalPageBytes is where a page ends, after about a thousand jobs.
const arrivalPageBytes = 64 << 10

// arrivals has the IDs of a home's jobs in order, until every other shard has been told of them.
// A page is an encoded Listings.
type arrivals struct {
	store kv.Store
	// untold has, by shard, the first page that it may lack some of. The home's own is the tail's number.
	untold  []uint64
	home    int
	tail    []byte
	changed bool
}

// Position is a place among a home's arrivals.
type Position struct {
	Page  uint64
	Bytes int
}

func openArrivals(store kv.Store, home, shards int, untold []uint64) arrivals {
	a := arrivals{store: store, untold: make([]uint64, shards), home: home}
	copy(a.untold, untold)
	a.tail = slices.Clone(store.Get(arrivalsKey(a.untold[home])))
	return a
}

func arrivalsKey(page uint64) []byte { return numberedKey(prefixArrivals, 0, page) }

func (a *arrivals) append(listing *pb.Listing) {
	if len(a.tail) >= arrivalPageBytes {
		a.store.Set(arrivalsKey(a.untold[a.home]), a.tail)
		a.tail = nil
		a.untold[a.home]++
	}
	a.tail, a.changed = append(a.tail, pb.Encode(&pb.Listings{Listings: []*pb.Listing{listing}})...), true
}

func (a *arrivals) checkpoint() {
	if a.changed {
		a.store.Set(arrivalsKey(a.untold[a.home]), slices.Clone(a.tail))
		a.changed = false
	}
}

// markTold notes that a shard has some pages, and drops those that all have.
func (a *arrivals) markTold(told *pb.Told) {
	oldest := slices.Min(a.untold)
	a.untold[told.Shard] = max(a.untold[told.Shard], told.Pages)
	for ; oldest < slices.Min(a.untold); oldest++ {
		a.store.Delete(arrivalsKey(oldest))
	}
}

// FirstUntold returns a position before which a shard is known to have this home's arrivals.
func (s *Shard) FirstUntold(shard int) Position { return Position{Page: s.arrivals.untold[shard]} }

// ArrivalsFrom returns the rest of a page as an encoded Listings, and the position after it.
func (s *Shard) ArrivalsFrom(from Position) (listings []byte, next Position) {
	if a := &s.arrivals; from.Page == a.untold[a.home] {
		return a.tail[from.Bytes:], Position{from.Page, len(a.tail)}
	}
	return slices.Clone(s.store.Get(arrivalsKey(from.Page))[from.Bytes:]), Position{Page: from.Page + 1}
}

// learn claims the IDs of jobs that another home has logged. Their index hears of them by itself.
func (s *Shard) learn(arrived *pb.Listings) {
	for _, listing := range arrived.GetListings() {
		if !s.isIndexOf(listing.Key()) && !slices.ContainsFunc(s.claimsOf(listing.Key()), listing.SameRequest) {
			s.addClaim(listing)
		}
	}
}
