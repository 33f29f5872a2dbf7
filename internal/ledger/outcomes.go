package ledger

import (
	"slices"

	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
)

const (
	outcomesPerPage = 1024
	outcomeMask     = 0b11
)

// outcomes remembers how attempts ended. A home numbers its attempts densely
// within a term, so two bits each are enough: 3 MB for 11 million jobs.
type outcomes struct {
	store kv.Store
	// pages holds what was used since the last checkpoint. In its keys the
	// sequence is a page number.
	pages map[attemptID]*outcomePage
}

type outcomePage struct {
	bits    [outcomesPerPage / 4]byte
	changed bool
}

func newOutcomes(store kv.Store) outcomes { return outcomes{store, map[attemptID]*outcomePage{}} }

func outcomeKey(page attemptID) []byte {
	return numberedKey(prefixOutcomes, page.home, page.term, page.sequence)
}

func (o *outcomes) locate(id attemptID) (page *outcomePage, at, shift uint64) {
	within := id.sequence % outcomesPerPage
	id.sequence /= outcomesPerPage
	if page = o.pages[id]; page == nil {
		page = &outcomePage{}
		copy(page.bits[:], o.store.Get(outcomeKey(id)))
		o.pages[id] = page
	}
	return page, within / 4, within % 4 * 2
}

func (o *outcomes) get(id attemptID) pb.Outcome {
	page, at, shift := o.locate(id)
	return pb.Outcome(page.bits[at] >> shift & outcomeMask)
}

func (o *outcomes) set(id attemptID, outcome pb.Outcome) {
	page, at, shift := o.locate(id)
	if page.bits[at]>>shift&outcomeMask != 0 {
		panic("ledger: an attempt has ended twice")
	}
	page.bits[at] |= byte(outcome) << shift
	page.changed = true
}

// overrule makes an attempt committed, whatever it was. Only a rollback calls for that.
func (o *outcomes) overrule(id attemptID) {
	page, at, shift := o.locate(id)
	page.bits[at] &^= outcomeMask << shift
	o.set(id, pb.Outcome_OUTCOME_COMMITTED)
}

func (o *outcomes) checkpoint() {
	for id, page := range o.pages {
		if page.changed {
			o.store.Set(outcomeKey(id), slices.Clone(page.bits[:]))
		}
	}
	clear(o.pages)
}
