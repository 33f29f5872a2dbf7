package shipping

import "time"

// A snapshot may have a thousand parts. So it is sent in steps from one export, and a part that fails is sent again.

const (
	// After so many failed steps in a row, the snapshot itself may be what has filled the vault.
	mostFailedSteps = 40
	// longestStall bounds how long a store keeps old values for an export that does not advance. It is also the rest after that.
	longestStall = 10 * time.Minute
)

// A sending is a snapshot on its way to the vault.
type sending struct {
	*snapshotWriter
	draft         *draft
	replacedBytes uint64        // of the draft's chunks
	advancedAt    time.Duration // the leader's led
}

// sendSnapshot takes the next step of a snapshot, and begins one if none is under way.
func (l *leader) sendSnapshot() {
	if l.draft == nil {
		l.draft = &draft{from: l.history.Applied.Index, tail: run{start: l.history.Applied}}
	}
	if l.sending == nil {
		l.Machine.Savepoint()
		snapshot := &Snapshot{At: l.history.Applied, Id: l.Env.Random(), UnixMillis: l.now.UnixMilli()}
		writer := &snapshotWriter{group: l.Group, snapshot: snapshot, base: l.nextBase(), partBytes: l.Sizes.File, state: l.Export()}
		l.sending = &sending{writer, l.draft, l.draft.chunkBytes, l.led}
		l.snapshotting.failures = 0
	}
	s := l.sending
	l.start(&l.snapshotting, s.step, func() {
		if s.advancedAt = l.led; s == l.sending && s.isWritten {
			s.draft.adopt(s.snapshot, s.replacedBytes)
			l.endSending()
		}
	})
}

// nextBase returns the snapshot whose parts a new one may reuse, or nil.
func (l *leader) nextBase() *Snapshot {
	base := l.known.GetSnapshot()
	node, knows := l.Env.(Upgrader)
	if !knows || !node.IsUpgraded() || base.GetParts() == 0 || l.isSpoiled(base) || base.At.Index >= l.history.Applied.Index {
		return nil
	}
	return base
}

func (d *draft) adopt(snapshot *Snapshot, replacedBytes uint64) {
	d.snapshot, d.from, d.chunkBytes = snapshot, snapshot.At.Index, d.chunkBytes-replacedBytes
	if d.tail.dropThrough(snapshot.At.Index); d.tail.start.Index < snapshot.At.Index {
		d.tail.start = snapshot.At
	}
}

// giveUpIfStuck ends a snapshot that is of no more use, or that stands in the record's way. A sweep then deletes its parts.
func (l *leader) giveUpIfStuck() {
	s := l.sending
	switch {
	case s == nil || l.snapshotting.running:
		return
	case s.draft != l.draft || s.isBroken:
	case l.led-s.advancedAt > longestStall, l.snapshotting.failures >= mostFailedSteps && l.failed && !l.lacksSnapshot():
		l.restsUntil = l.led + longestStall
	default:
		return
	}
	l.endSending()
	l.givenUp, l.isSwept, l.uploadFault = append(l.givenUp, l.Group.stemOf(s.snapshot)), false, ""
}

func (l *leader) endSending() {
	if l.sending != nil {
		l.sending.close()
		l.sending = nil
	}
}
