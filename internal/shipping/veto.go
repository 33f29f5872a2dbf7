package shipping

import (
	"bytes"
	"iter"

	"google.golang.org/protobuf/proto"
)

// A Vetoer is a Gated whose groups depend on each other's decisions. While one is silent, another can read those in its
// record, and forbid there what it has yet to ship. Summaries and vetoes are opaque here. See journal/vetoes.md.
// The methods are called only while leading.
type Vetoer interface {
	// Summary returns that of a record whose head is the last applied entry, given its ceilings. With nil, nobody may veto.
	Summary(ceilings []byte) []byte
	// HasHeeded reports whether the applied entries have heeded a record's vetoes, or all that a lost record may have had.
	// If not, the machine sets about that. It may read entries, which are all that are not known to be shipped, at any later turn.
	HasHeeded(vetoes []byte, isLost bool, entries iter.Seq[[]byte]) bool
	// Doubts returns the consultations of other groups' records that are to begin now.
	Doubts(own Group) []Doubt
}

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
	stage, vetoes := l.known.GetStage(), l.known.GetVetoes()
	isVetoed, isLost := stage == Stage_STAGE_RUNNING && len(vetoes) > 0, stage == Stage_STAGE_WANTED
	return l.Vetoer == nil || !isVetoed && !isLost || l.Vetoer.HasHeeded(vetoes, isLost, l.history.unnoted)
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
