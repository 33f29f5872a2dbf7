package upload

import (
	"fmt"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// mostIDsAtOnce bounds the IDs that one request merges into one. An export that writes 0 for no match would make one patient of them all, for good.
const mostIDsAtOnce = 20

// A pairing is a request's pairs, resolved through earlier merges and through each other. journal/merges.md has the rules.
type pairing struct {
	earlier *catalog.Aliases
	// next leads from an ID that is merged now towards the one that is kept. It has only IDs that earlier merges kept.
	next map[uint64]uint64
	// fresh has each of those, in the request's order, with the ID that is kept in the end.
	fresh []catalog.Pair
	// stated has the same pairs as the request gave them, since that decides how the old IDs rank.
	stated []catalog.Pair
	// unfinished has the request's old IDs that release 0.6.0 merged. Their days have stayed behind, unless the pair was repeated since.
	unfinished []uint64
}

// resolvePairs refuses pairs that keep no ID of a person, or that give one ID to two people.
func resolvePairs(earlier *catalog.Aliases, pairs []catalog.Pair) (*pairing, error) {
	p := &pairing{earlier: earlier, next: map[uint64]uint64{}}
	for i, pair := range pairs {
		if earlier.OriginOf(pair.From).IsBorrowed {
			p.unfinished = append(p.unfinished, pair.From)
		}
		_, isRepeated := p.next[pair.From]
		if isRepeated || earlier.Kept(pair.From) != pair.From || earlier.Kept(pair.Into) == pair.From {
			continue
		}
		into := p.kept(pair.Into)
		if into == pair.From {
			return nil, badPair(i, "closes a circle of pairs, so nothing says which ID to keep; remove one of them")
		}
		p.next[pair.From], p.fresh = into, append(p.fresh, pair)
	}
	for i, pair := range pairs {
		if p.kept(pair.From) != p.kept(pair.Into) {
			return nil, badPair(i, "merges an ID that an earlier pair has given to another patient, and a merge can't be undone; "+
				"if all three are one person, merge the two IDs that were to be kept")
		}
	}
	p.stated = slices.Clone(p.fresh)
	gained := map[uint64]int{}
	for i := range p.fresh {
		from, into := p.fresh[i].From, p.kept(p.fresh[i].From)
		if p.fresh[i].Into, gained[into] = into, gained[into]+1; gained[into] > mostIDsAtOnce {
			return nil, badPair(slices.IndexFunc(pairs, func(pair catalog.Pair) bool { return pair.From == from }), fmt.Sprintf(
				"gives one patient over %d further IDs, so some ID may stand for an unknown patient; if they are one person's, merge fewer at a time", mostIDsAtOnce))
		}
	}
	return p, nil
}

// movesAny reports whether some ID's rows or days are to move.
func (p *pairing) movesAny() bool { return len(p.fresh)+len(p.unfinished) > 0 }

// kept returns the ID that a patient has after the pairs so far. It shortens the chain that it follows.
func (p *pairing) kept(patient uint64) uint64 {
	first := p.earlier.Kept(patient)
	last := first
	for next, isMerged := p.next[last]; isMerged; next, isMerged = p.next[last] {
		last = next
	}
	for first != last {
		first, p.next[first] = p.next[first], last
	}
	return last
}

func badPair(index int, fault string) error {
	message := fmt.Sprintf("nobody was merged, since pair %d %s", index+1, fault)
	return &apitypes.Error{Status: http.StatusBadRequest, Code: apitypes.CodeBadPair, Message: message, Position: index + 1}
}
