package shipping

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"time"
)

// A snapshot may have a thousand parts. So it is sent in steps from one export, and a part that fails is sent again.

const (
	partsPerStep = 16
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
		l.sending = &sending{newSnapshotWriter(l.Group, snapshot, l.Export(), l.Sizes.File), l.draft, l.draft.chunkBytes, l.led}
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
	l.isSwept = false
}

func (l *leader) endSending() {
	if l.sending != nil {
		l.sending.close()
		l.sending = nil
	}
}

// A snapshotWriter uploads a state, and counts the parts in its snapshot. Only close may be called during a step.
type snapshotWriter struct {
	group    Group
	snapshot *Snapshot

	unsent []byte // the next part, once it has been read
	// isRead says that the last part has been read, and isWritten that the vault has listed all.
	isRead, isWritten bool
	// isBroken says that no further step can succeed.
	isBroken bool

	mutex sync.Mutex
	state Export // nil once it is closed
	next  func() (_ *Part, isLast, ok bool)
	stop  func()
}

func newSnapshotWriter(group Group, snapshot *Snapshot, state Export, partBytes int) *snapshotWriter {
	w := &snapshotWriter{group: group, snapshot: snapshot, state: state}
	w.next, w.stop = iter.Pull2(partsOf(state, partBytes))
	return w
}

// partsOf yields a state's parts, and whether each is the last. Only that one has under partBytes.
func partsOf(state Export, partBytes int) iter.Seq2[*Part, bool] {
	return func(yield func(*Part, bool) bool) {
		part, size := new(Part), 0
		for key, value := range state.Pairs() {
			if key[0] == ownPrefix {
				continue
			}
			part.Keys, part.Values = append(part.Keys, slices.Clone(key)), append(part.Values, slices.Clone(value))
			if size += len(key) + len(value); size >= partBytes {
				if !yield(part, false) {
					return
				}
				part, size = new(Part), 0
			}
		}
		yield(part, true)
	}
}

// step writes a few more parts. After an error, the next step carries on.
func (w *snapshotWriter) step(files Files) error {
	for range partsPerStep {
		if w.unsent == nil && w.isRead {
			return w.confirm(files)
		}
		if w.unsent == nil {
			if err := w.read(); err != nil {
				w.isBroken = true
				return err
			}
		}
		if err := files.Put(w.group.partName(w.snapshot, w.snapshot.Parts), w.unsent); err != nil {
			return err
		}
		w.snapshot.Parts, w.snapshot.Bytes, w.unsent = w.snapshot.Parts+1, w.snapshot.Bytes+uint64(len(w.unsent)), nil
	}
	return nil
}

var errGivenUp = errors.New("the snapshot was given up")

func (w *snapshotWriter) read() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	part, isLast, ok := w.next()
	if !ok {
		return errGivenUp
	}
	if w.unsent, w.isRead = append([]byte{}, encode(part)...), isLast; isLast {
		return w.closeState()
	}
	return nil
}

// confirm fails if another leader has taken the snapshot for abandoned, or the vault has lost a part.
func (w *snapshotWriter) confirm(files Files) error {
	listed, err := files.List(w.group.stemOf(w.snapshot))
	if err != nil {
		return err
	}
	_, err = partsAmong(listed, w.group, w.snapshot)
	w.isWritten, w.isBroken = err == nil, err != nil
	return err
}

func (w *snapshotWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.closeState() // nothing more is read
}

func (w *snapshotWriter) closeState() error {
	state := w.state
	if state == nil {
		return nil
	}
	w.stop()
	w.state = nil
	return state.Close()
}
