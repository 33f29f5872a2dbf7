package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/minio/minlz"

	"ration/internal/ledger/internal/pb"
)

// summaryPages reach back over 15,000 attempts. That is three seconds of the busiest home, in which a holder comes to doubt it.
const summaryPages = 16

// newestPages names the last pages of a home's own outcomes, in order.
type newestPages struct {
	home  uint32
	names []pb.AttemptID
	// hasReadStore says that names include those from before the shard was opened.
	hasReadStore bool
}

func comparePages(a, b pb.AttemptID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Sequence, b.Sequence))
}

func (n *newestPages) notePage(name pb.AttemptID) {
	if at, isKnown := slices.BinarySearchFunc(n.names, name, comparePages); name.Home == n.home && !isKnown {
		n.names = slices.Insert(n.names, at, name)
		n.names = n.names[max(0, len(n.names)-summaryPages):]
	}
}

// MayBeVetoed reports whether the vault's record may let other shards veto this home's attempts.
func (v *vaultTerms) MayBeVetoed() bool {
	return v.shards > 1 && v.catalogCopy.isPast060() && v.IsStrict()
}

// Summary returns the encoded summary for a record of the state as it is, with these ceilings.
// It returns nil unless nothing can leave the shard beyond that record's head.
func (s *Shard) Summary(ceilings []byte) []byte {
	if !s.MayBeVetoed() || !s.restoresLosslessly(ceilings) {
		return nil
	}
	o := &s.outcomes
	if !o.hasReadStore {
		prefix := numberedKey(prefixOutcomes, o.home)
		for key := range o.store.Range(prefix, numberedKey(prefixOutcomes, o.home+1)) {
			numbers := key[len(prefix):]
			o.notePage(pb.AttemptID{Home: o.home, Term: binary.BigEndian.Uint64(numbers), Sequence: binary.BigEndian.Uint64(numbers[8:])})
		}
		o.hasReadStore = true
	}
	summary, bits := &pb.Summary{Home: o.home, IsCut: len(o.names) == summaryPages}, make([]byte, 0, len(o.names)*outcomePageBytes)
	for _, name := range o.names {
		summary.Terms, summary.Pages, bits = append(summary.Terms, name.Term), append(summary.Pages, name.Sequence), append(bits, o.page(name).bits[:]...)
	}
	var err error
	if summary.Outcomes, err = minlz.Encode(nil, bits, minlz.LevelFastest); err != nil {
		panic("ledger: packing a summary: " + err.Error())
	}
	return pb.Encode(summary)
}

// A Summary is a decoded one.
type Summary struct {
	newestPages
	bits  []byte
	isCut bool
}

// DecodeSummary reads what a shard's Summary has returned.
func DecodeSummary(encoded []byte) Summary {
	message := pb.Decode[pb.Summary](encoded)
	bits, err := minlz.Decode(nil, message.Outcomes)
	pb.Must(err)
	summary := Summary{newestPages{home: message.Home}, bits, message.IsCut}
	for i, term := range message.Terms {
		summary.names = append(summary.names, pb.AttemptID{Home: message.Home, Term: term, Sequence: message.Pages[i]})
	}
	return summary
}

// Outcome returns what the home had logged of an attempt. It reports false if the summary does not reach back to that.
func (s Summary) Outcome(id pb.AttemptID) (_ pb.Outcome, reaches bool) {
	name, at, shift := placeOf(id)
	page, isListed := slices.BinarySearchFunc(s.names, name, comparePages)
	if id.Home != s.home || !isListed {
		return pb.Outcome_OUTCOME_UNKNOWN, id.Home == s.home && (page > 0 || !s.isCut)
	}
	return pb.Outcome(s.bits[uint64(page)*outcomePageBytes+at] >> shift & outcomeMask), true
}
