package state

import (
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

const (
	outcomesPerPage = 1024
	outcomeMask     = 0b11
)

// outcomes remembers how attempts ended. A home numbers its attempts densely
// within a term, so two bits each are enough: 3 MB for 11 million jobs.
type outcomes struct {
	store kv.Store
	// pages holds what was used since the last savepoint. In its keys the
	// sequence is a page number.
	pages map[pb.AttemptID]*outcomePage
}

type outcomePage struct {
	bits    [outcomesPerPage / 4]byte
	changed bool
}

func newOutcomes(store kv.Store) outcomes { return outcomes{store, map[pb.AttemptID]*outcomePage{}} }

func outcomeKey(page pb.AttemptID) []byte {
	return numberedKey(prefixOutcomes, page.Home, page.Term, page.Sequence)
}

func (o *outcomes) locate(id pb.AttemptID) (page *outcomePage, at, shift uint64) {
	within := id.Sequence % outcomesPerPage
	id.Sequence /= outcomesPerPage
	if page = o.pages[id]; page == nil {
		page = &outcomePage{}
		copy(page.bits[:], o.store.Get(outcomeKey(id)))
		o.pages[id] = page
	}
	return page, within / 4, within % 4 * 2
}

func (o *outcomes) get(id pb.AttemptID) pb.Outcome {
	page, at, shift := o.locate(id)
	return pb.Outcome(page.bits[at] >> shift & outcomeMask)
}

func (o *outcomes) set(id pb.AttemptID, outcome pb.Outcome) {
	page, at, shift := o.locate(id)
	if page.bits[at]>>shift&outcomeMask != 0 {
		panic("ledger: an attempt has ended twice")
	}
	page.bits[at] |= byte(outcome) << shift
	page.changed = true
}

// overrule makes an attempt committed, whatever it was. Only a rollback calls for that.
func (o *outcomes) overrule(id pb.AttemptID) {
	page, at, shift := o.locate(id)
	page.bits[at] &^= outcomeMask << shift
	o.set(id, pb.Outcome_OUTCOME_COMMITTED)
}

func (o *outcomes) savepoint() {
	for id, page := range o.pages {
		if page.changed {
			o.store.Set(outcomeKey(id), slices.Clone(page.bits[:]))
		}
	}
	clear(o.pages)
}
