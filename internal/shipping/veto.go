package shipping

import (
	"bytes"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"
)

// A Vetoer is a Gated whose groups depend on each other's decisions. While one is silent, another can read those in its
// record, and forbid there what it has yet to ship. Summaries and vetoes are opaque here. See journal/vetoes.md.
// The methods are called only while leading.
type Vetoer interface {
	// Summary returns that of a record whose head is the last applied entry, given its ceilings. With nil, nobody may veto.
	Summary(ceilings []byte) []byte
	// HasHeeded reports whether the applied entries have heeded a record's vetoes, and any that it may have lost.
	// If not, the machine sets about that. It may read entries, which are all that are not known to be shipped, at any later turn.
	HasHeeded(vetoes []byte, trust Trust, entries iter.Seq[[]byte]) bool
	// Doubts returns the consultations of other groups' records that are to begin now.
	Doubts(own Group) []Doubt
}

// Trust says whether a record may lack vetoes that have had an effect.
type Trust int

const (
	// Fresh is for a record that its leader has lately written.
	Fresh Trust = iota
	// Stale is for one that could have been vetoed meanwhile. It has all vetoes, unless the vault has gone back.
	Stale
	// Lost is for one that an operator has asked to be written afresh.
	Lost
)

// StaleAfter is less than any group waits before it vetoes.
const StaleAfter = 10 * time.Second

// A Doubt is settled by another group's record. Its functions are given only one that has a summary, and was written by a leader.
type Doubt struct {
	Group Group
	// Veto returns the vetoes that the record is to have. It is called on any goroutine.
	Veto func(*Record) []byte
	// Settle is called once, with the record as it was found or left, or with nil.
	Settle func(*Record)
}

// vetoTries lets one of many groups that veto at once get through without a pause.
const vetoTries = 4

// hasHeeded reports whether the known record may be replaced. A restore ends all that the record has not decided, so it has heeded any vetoes.
func (l *leader) hasHeeded() bool {
	stage, vetoes, trust := l.known.GetStage(), l.known.GetVetoes(), Fresh
	switch {
	case l.Vetoer == nil || stage != Stage_STAGE_RUNNING && stage != Stage_STAGE_WANTED:
		return true
	case stage == Stage_STAGE_WANTED:
		trust = Lost
	case len(l.known.GetSummary()) > 0 && l.behind() && l.passed(StaleAfter, l.landedAt):
		trust = Stale
	}
	return len(vetoes) == 0 && trust == Fresh || l.Vetoer.HasHeeded(vetoes, trust, l.history.unnoted)
}

// consultOthers does nothing unless the group's own record is current, since the vault could otherwise be an old one.
func (l *leader) consultOthers() {
	if l.Vetoer == nil || l.known == nil || l.known.GetHead() == nil {
		return
	}
	for _, doubt := range l.Vetoer.Doubts(l.Group) {
		var nonces [vetoTries]uint64
		for i := range nonces {
			nonces[i] = l.Env.Random()
		}
		var record *Record
		l.call(func(files Files) (err error) {
			for _, nonce := range nonces {
				if record, err = doubt.consult(files, nonce); err == nil {
					break
				}
			}
			return err
		}, func(error) { doubt.Settle(record) })
	}
}

func (d Doubt) consult(files Files, nonce uint64) (*Record, error) {
	found, err := Read(files, d.Group)
	if err != nil || len(found.GetSummary()) == 0 || found.Stage != Stage_STAGE_RUNNING {
		return nil, err
	}
	vetoes := d.Veto(found.Record)
	if bytes.Equal(vetoes, found.Vetoes) {
		return found.Record, nil
	}
	next := proto.CloneOf(found.Record)
	next.Vetoes = vetoes
	landed, err := found.replace(files, next, nonce)
	return landed.Record, err
}

// unnoted yields the data of the entries after the last head that the log has noted.
func (h *history) unnoted(yield func([]byte) bool) {
	for at := h.Noted.GetHead(); at != nil && !at.is(h.Applied); {
		links := h.after(at, h.maxBytes)
		at = nil
		for _, l := range links {
			if at = l.at; len(l.entry.Data) > 0 && !yield(l.entry.Data) {
				return
			}
		}
	}
}
