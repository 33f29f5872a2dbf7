package state

import (
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

const (
	outcomesPerPage = 1024
	outcomeMask     = 0b11
	// Each outcome takes two bits.
	outcomePageBytes = outcomesPerPage / 4
)

// outcomes remembers how attempts ended. A home numbers its attempts densely
// within a term, so two bits each are enough: 3 MB for 11 million jobs.
type outcomes struct {
	store kv.Store
	// pages holds what was used since the last savepoint. In its keys the
	// sequence is a page number.
	pages map[pb.AttemptID]*outcomePage
	newestPages
}

type outcomePage struct {
	bits    [outcomePageBytes]byte
	changed bool
}

func newOutcomes(store kv.Store, home uint32) outcomes {
	return outcomes{store, map[pb.AttemptID]*outcomePage{}, newestPages{home: home}}
}

func outcomeKey(page pb.AttemptID) []byte {
	return numberedKey(prefixOutcomes, page.Home, page.Term, page.Sequence)
}

// placeOf returns the name of an attempt's page, and where its bits are in that.
func placeOf(id pb.AttemptID) (page pb.AttemptID, at, shift uint64) {
	within := id.Sequence % outcomesPerPage
	id.Sequence /= outcomesPerPage
	return id, within / 4, within % 4 * 2
}

func (o *outcomes) page(name pb.AttemptID) *outcomePage {
	page := o.pages[name]
	if page == nil {
		page = &outcomePage{}
		copy(page.bits[:], o.store.Get(outcomeKey(name)))
		o.pages[name] = page
	}
	return page
}

func (o *outcomes) get(id pb.AttemptID) pb.Outcome {
	name, at, shift := placeOf(id)
	return pb.Outcome(o.page(name).bits[at] >> shift & outcomeMask)
}

func (o *outcomes) set(id pb.AttemptID, outcome pb.Outcome) {
	name, at, shift := placeOf(id)
	page := o.page(name)
	if page.bits[at]>>shift&outcomeMask != 0 {
		panic("ledger: an attempt has ended twice")
	}
	page.bits[at] |= byte(outcome) << shift
	if !page.changed {
		page.changed = true
		o.notePage(name)
	}
}

// overrule gives an attempt an outcome, whatever it had. Only a rollback or a veto calls for that.
func (o *outcomes) overrule(id pb.AttemptID, outcome pb.Outcome) {
	name, at, shift := placeOf(id)
	o.page(name).bits[at] &^= outcomeMask << shift
	o.set(id, outcome)
}

func (o *outcomes) savepoint() {
	for id, page := range o.pages {
		if page.changed {
			o.store.Set(outcomeKey(id), slices.Clone(page.bits[:]))
		}
	}
	clear(o.pages)
}
