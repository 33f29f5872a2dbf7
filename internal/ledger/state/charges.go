package state

import (
	"crypto/sha256"
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

func (c *common) chargeOf(claim *pb.Claim, onBase bool, attempt *pb.Attempt, id string, seal []byte) ledger.Charge {
	days := ledger.Days(claim.First, claim.Last)
	return ledger.Charge{
		Millis: c.nowMillis, Analyst: claim.Analyst, Days: days, Cost: privacy.Rho(claim.Cost), Sliced: claim.Budget().Sliced, OnBase: onBase, Wide: claim.Wide(), Project: claim.Project,
		Home: uint32(ledger.Home(days, c.shards)), Term: attempt.GetTerm(), Sequence: attempt.GetSequence(), Seal: seal, ID: id,
	}
}

// chargeLog only grows, once the vault has it. Receipts quote its head, so an analyst's receipt
// commits the shard to every charge before theirs.
type chargeLog struct {
	store   kv.Store
	dataset uint32
	length  uint64
	chain   [sha256.Size]byte
	tail    []byte // the page that is not full yet
	changed bool
	// marks has, by page, those that were written to since the last savepoint.
	marks map[uint64][]byte
}

func openChargeLog(store kv.Store, dataset uint32, head *pb.Head) chargeLog {
	log := chargeLog{store: store, dataset: dataset, length: head.GetCharges(), marks: map[uint64][]byte{}}
	copy(log.chain[:], head.GetChain())
	log.tail = slices.Clone(store.Get(log.key(log.tailPage())))
	return log
}

func (c *chargeLog) key(page uint64) []byte { return numberedKey(prefixCharges, c.dataset, page) }
func (c *chargeLog) tailPage() uint64       { return c.length / ledger.ChargesPerPage }
func (c *chargeLog) head() *pb.Head {
	return &pb.Head{Charges: c.length, Chain: slices.Clone(c.chain[:])}
}

func (c *chargeLog) append(charge ledger.Charge) {
	page := c.tailPage()
	c.tail = charge.Append(c.tail)
	c.chain = charge.ChainAfter(c.chain)
	c.length++
	c.changed = c.tailPage() == page
	if !c.changed {
		c.store.Set(c.key(page), c.tail)
		c.tail = make([]byte, 0, len(c.tail))
	}
}

// backward yields the charges with their places, counted from 1, newest first. Each has its mark, if it has one.
func (c *chargeLog) backward(yield func(uint64, ledger.Charge) bool) {
	for page := (c.length + ledger.ChargesPerPage - 1) / ledger.ChargesPerPage; page > 0; {
		page--
		marks := c.marksOf(page)
		for i, charge := range slices.Backward(MustDecodeCharges(slices.Clone(c.pages(page, 1)[0]))) {
			if mark := marks[i*ledger.MarkBytes:][:ledger.MarkBytes]; [ledger.MarkBytes]byte(mark) != [ledger.MarkBytes]byte{} {
				charge.Mark = mark
			}
			if !yield(page*ledger.ChargesPerPage+uint64(i)+1, charge) {
				return
			}
		}
	}
}

// cutAfter drops the charges after a place that has this chain. None of them may have a mark.
func (c *chargeLog) cutAfter(place uint64, chain [sha256.Size]byte) {
	page := place / ledger.ChargesPerPage
	var tail []byte
	for _, charge := range MustDecodeCharges(c.pages(page, 1)[0])[:place%ledger.ChargesPerPage] {
		tail = charge.Append(tail)
	}
	for ; page <= c.tailPage(); page++ {
		c.store.Delete(c.key(page))
	}
	c.length, c.chain, c.tail, c.changed = place, chain, tail, len(tail) > 0
}

func (c *chargeLog) savepoint() {
	if c.changed {
		c.store.Set(c.key(c.tailPage()), slices.Clone(c.tail))
		c.changed = false
	}
	for page, marks := range c.marks {
		c.store.Set(numberedKey(prefixMarks, c.dataset, page), marks)
	}
	clear(c.marks)
}

// pages returns up to limit pages from the first on.
func (c *chargeLog) pages(first uint64, limit int) (pages [][]byte) {
	for page := first; page < c.tailPage() && len(pages) < limit; page++ {
		pages = append(pages, c.store.Get(c.key(page)))
	}
	if first+uint64(len(pages)) == c.tailPage() && len(c.tail) > 0 {
		pages = append(pages, slices.Clone(c.tail))
	}
	return pages
}

// marksOf returns a copy of a page's marks, which are zero for charges that have none.
func (c *chargeLog) marksOf(page uint64) []byte {
	marks, written := c.marks[page]
	if !written {
		marks = c.store.Get(numberedKey(prefixMarks, c.dataset, page))
	}
	whole := make([]byte, ledger.ChargesPerPage*ledger.MarkBytes)
	copy(whole, marks)
	return whole
}

// mark notes the answer of the charge at a place, counted from 1.
func (c *chargeLog) mark(place uint64, mark [ledger.MarkBytes]byte) {
	page, within := (place-1)/ledger.ChargesPerPage, (place-1)%ledger.ChargesPerPage
	if c.marks[page] == nil {
		c.marks[page] = c.marksOf(page)
	}
	copy(c.marks[page][within*ledger.MarkBytes:], mark[:])
}
