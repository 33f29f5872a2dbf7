package state

import (
	"encoding/binary"
	"iter"
	"slices"

	"ration/internal/ledger/internal/pb"
)

const (
	listingsPerPage = 32
	// inPages marks a cursor that counts an analyst's listings in pages. One without it
	// is the number of a listing from before format 3, and zero is the newest of all.
	inPages = 1 << 63
)

// listings has each analyst's jobs in the order that they came. They are kept in pages, so
// that listing a job seldom writes a key, and reading a page takes one.
type listings struct {
	*records
	// old is how many have keys of their own, from before format 3.
	old uint64
	// tails has, by analyst, the pages that are not full, once they are used.
	tails   map[uint32]*listingTail
	changed []uint32
}

// A page has each listing's home and the length of its ID as varints, and then the ID.
// A stored tail starts with its count, as a varint too.
type listingTail struct {
	count   uint64 // of all the analyst's listings in pages
	page    []byte
	changed bool
}

func newListings(records *records) listings {
	return listings{records: records, tails: map[uint32]*listingTail{}}
}

func (l *listings) tailOf(analyst uint32) *listingTail {
	tail := l.tails[analyst]
	if tail == nil {
		stored := l.store.Get(numberedKey(prefixListings, analyst))
		count, length := binary.Uvarint(stored)
		tail = &listingTail{count: count, page: slices.Clone(stored[length:])}
		l.tails[analyst] = tail
	}
	return tail
}

func (l *listings) append(job pb.Key, home int) {
	tail := l.tailOf(job.Analyst)
	tail.page = binary.AppendUvarint(tail.page, uint64(home))
	tail.page = append(binary.AppendUvarint(tail.page, uint64(len(job.ID))), job.ID...)
	tail.count++
	if tail.count%listingsPerPage == 0 {
		l.archive.Add(numberedKey(prefixListings, job.Analyst, tail.count/listingsPerPage-1), tail.page)
		tail.page = tail.page[:0]
	}
	if !tail.changed {
		tail.changed, l.changed = true, append(l.changed, job.Analyst)
	}
}

func (l *listings) savepoint() {
	for _, analyst := range l.changed {
		tail := l.tails[analyst]
		l.store.Set(numberedKey(prefixListings, analyst), append(binary.AppendUvarint(nil, tail.count), tail.page...))
		tail.changed = false
	}
	l.changed = l.changed[:0]
}

func (l *listings) read(analyst uint32, number uint64) (listed []*pb.Listing) {
	tail := l.tailOf(analyst)
	page := tail.page
	if number < tail.count/listingsPerPage {
		page = l.archive.Get(numberedKey(prefixListings, analyst, number))
	}
	for len(page) > 0 {
		home, homeBytes := binary.Uvarint(page)
		length, lengthBytes := binary.Uvarint(page[homeBytes:])
		page = page[homeBytes+lengthBytes:]
		listed, page = append(listed, &pb.Listing{Id: string(page[:length]), Home: uint32(home)}), page[length:]
	}
	return listed
}

// newestFirst yields an analyst's listings from before a cursor, each with its own cursor.
func (l *listings) newestFirst(analyst uint32, before uint64) iter.Seq2[uint64, *pb.Listing] {
	return func(yield func(uint64, *pb.Listing) bool) {
		if before == 0 || before >= inPages {
			left := min(before-inPages, l.tailOf(analyst).count)
			for left > 0 {
				page := l.read(analyst, (left-1)/listingsPerPage)
				for _, listing := range slices.Backward(page[:(left-1)%listingsPerPage+1]) {
					left--
					if !yield(inPages+left, listing) {
						return
					}
				}
			}
			before = 0
		}
		if l.old == 0 {
			return
		}
		for key, value := range l.store.Range(numberedKey(prefixListing, analyst, -before), numberedKey(prefixListing, analyst+1)) {
			if !yield(^binary.BigEndian.Uint64(key[len(key)-8:]), pb.Decode[pb.Listing](slices.Clone(value))) {
				return
			}
		}
	}
}

// Page returns an analyst's listings, newest first, and where the rest start.
func (x *idIndex) Page(page *pb.Page) (listed []*pb.Listing, next uint64) {
	listings := x.listings.newestFirst(page.Analyst, page.Before)
	if page.Waiting != nil {
		listings = x.jobTable.waitingFor(page)
	}
	for cursor, listing := range listings {
		if len(listed) == int(page.Limit) {
			return listed, next
		}
		listed, next = append(listed, listing), cursor
	}
	return listed, 0
}

// waitingFor yields the jobs that a page's Waiting asks for, by their tickets.
func (t *jobTable) waitingFor(page *pb.Page) iter.Seq2[uint64, *pb.Listing] {
	return func(yield func(uint64, *pb.Listing) bool) {
		tickets := t.waiting.lines[line{page.Analyst, page.Waiting.Days()}]
		first, _ := slices.BinarySearch(tickets, page.Before+1)
		for _, ticket := range tickets[first:] {
			if !yield(ticket, &pb.Listing{Analyst: page.Analyst, Id: t.waiting.withTicket(ticket).Id, Home: uint32(t.index)}) {
				return
			}
		}
	}
}
