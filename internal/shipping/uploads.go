package shipping

import (
	"cmp"
	"time"
)

// A snapshot that is maxSnapshotAge old is replaced if anything has been logged since. So what a
// machine has forgotten, such as the seed of a stored answer, leaves the vault within a day.
const maxSnapshotAge = 24 * time.Hour

// A draft is the log that the leader's next record will name.
type draft struct {
	snapshot   *Snapshot // nil while the first is being uploaded
	from       uint64    // the index of the snapshot, even then
	chunkBytes uint64
	sealingTo  uint64 // the index at which the last chunk that was tried ends
	tail       run    // it starts where the chunks end, and ends at the last applied entry unless that takes too much memory
}

func (l *leader) isDraftReady() bool {
	d := l.draft
	return d != nil && d.snapshot != nil && d.tail.bytes <= l.Sizes.File && d.tail.end().is(l.history.Applied) && d.mayReplace(l.known.Record)
}

// mayReplace is false if the draft reuses parts that a leader may have trimmed once it had seen a record.
func (d *draft) mayReplace(record *Record) bool {
	named := record.GetSnapshot().GetId()
	return d.snapshot.GetBase() == 0 || named == d.snapshot.Base || named == d.snapshot.Id
}

// uploads is a leader's work on the files beside the record. No reply waits for it, but for a first snapshot.
type uploads struct {
	draft                           *draft   // nil if a snapshot must come first
	sending                         *sending // nil unless a snapshot is under way
	snapshotting, sealing, trimming chore
	trimmed                         uint64 // the index of the last snapshot whose older files are gone
	uploadFault                     string
	// led is for how long the leader has had turns, which leaves its pauses out.
	led time.Duration
	// restsUntil is the led before which only a snapshot that the group cannot do without begins.
	restsUntil time.Duration
	checks
	sweeps
}

// A chore is a kind of upload. One of each kind runs at a time, and a pause follows a failure.
type chore struct {
	running  bool
	failures int // in a row
	failedAt time.Time
}

func (l *leader) isFree(c chore) bool { return !c.running && l.passed(retryPause, c.failedAt) }

func (l *leader) start(c *chore, work func(Files) error, succeeded func()) {
	c.running = true
	l.call(work, func(err error) {
		if c.running = false; err != nil {
			c.failures, c.failedAt, l.uploadFault = c.failures+1, l.now, err.Error()
			l.noteFailure()
			return
		}
		c.failures, l.uploadFault = 0, ""
		succeeded()
	})
}

// adoptFiles continues the log of a record that the leader may replace, unless its own draft is as good.
// A draft that starts before the record's snapshot is not, since its files may have been trimmed.
func (l *leader) adoptFiles(record *Record) {
	if record.GetStage() == Stage_STAGE_WANTED && l.shipped != nil {
		l.draft, l.shipped = nil, nil // the draft's files were lost with the record
	}
	if l.draft != nil && !l.draft.mayReplace(record) {
		l.draft = nil
	}
	if record.GetHead() == nil || l.draft != nil && l.draft.from >= record.Snapshot.At.Index {
		return
	}
	l.draft = &draft{snapshot: record.Snapshot, from: record.Snapshot.At.Index, chunkBytes: record.ChunkBytes, tail: run{start: record.Sealed}}
	for _, entry := range record.Tail {
		l.draft.tail.add(link{entry, l.draft.tail.end().then(entry)})
	}
	l.extendDraft()
}

// extendDraft adds to the tail what has been applied since its end, as far as there is room.
func (l *leader) extendDraft() {
	for d := l.draft; d != nil && d.tail.bytes <= l.Sizes.Memory && !d.tail.end().is(l.history.Applied); d = l.draft {
		if next := l.history.after(d.tail.end(), l.Sizes.File); len(next) > 0 {
			d.tail.add(next...)
		} else {
			l.draft = nil
		}
	}
}

// upload starts the chores that are due.
func (l *leader) upload(sinceLastTurn time.Duration) {
	l.led += min(sinceLastTurn.Abs(), longestTurnGap)
	l.extendDraft()
	l.giveUpIfStuck()
	if l.known == nil || l.history.Applied == nil {
		return
	}
	l.checkFiles()
	l.sweep()
	if l.isFree(l.snapshotting) && (l.sending != nil || l.needsSnapshot()) {
		l.sendSnapshot()
	}
	if l.isFree(l.sealing) && l.draft != nil && l.draft.tail.bytes >= l.Sizes.Tail {
		l.seal()
	}
	if snapshot := l.known.GetSnapshot(); l.isFree(l.trimming) && snapshot.GetAt().GetIndex() > l.trimmed {
		l.start(&l.trimming, func(files Files) error { return trim(files, l.Group, snapshot) }, func() { l.trimmed = snapshot.At.Index })
	}
}

// lacksSnapshot reports whether the draft has none that a restore could use.
func (l *leader) lacksSnapshot() bool {
	return l.draft == nil || l.draft.snapshot == nil || l.isSpoiled(l.draft.snapshot)
}

// needsSnapshot lets the chunks grow as large as the state, so snapshots at most double what is uploaded.
func (l *leader) needsSnapshot() bool {
	d := l.draft
	switch {
	case l.lacksSnapshot():
		return true
	case l.led < l.restsUntil || d.snapshot.Id != l.known.GetSnapshot().GetId():
		return false
	}
	return d.chunkBytes > max(uint64(l.Sizes.Log), d.snapshot.Bytes) ||
		!d.snapshot.At.is(l.history.Applied) && l.passed(maxSnapshotAge, time.UnixMilli(d.snapshot.UnixMillis))
}

// seal moves the start of the tail to a chunk. It repeats the very chunk that has failed, since each try may leave a file.
func (l *leader) seal() {
	d, count, size := l.draft, 0, 0
	most := cmp.Or(d.tail.countThrough(d.sealingTo), len(d.tail.links))
	for ; count < most && size < l.Sizes.File; count++ {
		size += d.tail.links[count].size()
	}
	end, chunk := d.tail.positionAfter(count), &Chunk{Entries: entriesOf(d.tail.links[:count])}
	name := l.Group.chunkName(d.tail.start, end)
	d.sealingTo = end.Index
	l.start(&l.sealing, func(files Files) error { return files.Put(name, encode(chunk)) }, func() {
		d.chunkBytes += uint64(size)
		d.tail.dropThrough(end.Index)
	})
}
