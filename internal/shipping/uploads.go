package shipping

import "time"

// A snapshot that is maxSnapshotAge old is replaced if anything has been logged since. So what a
// machine has forgotten, such as the seed of a stored answer, leaves the vault within a day.
const maxSnapshotAge = 24 * time.Hour

// A draft is the log that the leader's next record will name.
type draft struct {
	snapshot   *Snapshot // nil while the first is being uploaded
	from       uint64    // the index of the snapshot, even then
	chunkBytes uint64
	tail       run // it starts where the chunks end, and ends at the last applied entry
}

func (d *draft) isReady(sizes Sizes) bool {
	return d != nil && d.snapshot != nil && d.tail.bytes <= sizes.File
}

// uploads is a leader's work on the files beside the record. No reply waits for it, but for a first snapshot.
type uploads struct {
	draft                           *draft // nil if a snapshot must come first
	snapshotting, sealing, trimming chore
	trimmed                         uint64 // the index of the last snapshot whose older files are gone
	uploadFault                     string
	checks
}

// A chore is a kind of upload. One of each kind runs at a time, and a pause follows a failure.
type chore struct {
	running  bool
	failedAt time.Time
}

func (l *leader) isFree(c chore) bool { return !c.running && l.passed(retryPause, c.failedAt) }

func (l *leader) start(c *chore, work func(Files) error, succeeded func()) {
	c.running = true
	l.call(work, func(err error) {
		if c.running = false; err != nil {
			c.failedAt, l.uploadFault = l.now, err.Error()
			l.noteFailure()
			return
		}
		l.uploadFault = ""
		succeeded()
	})
}

// adoptFiles continues the log of a record that the leader may replace, unless its own draft is as good.
// A draft that starts before the record's snapshot is not, since its files may have been trimmed.
func (l *leader) adoptFiles(record *Record) {
	if record.GetStage() == Stage_STAGE_WANTED && l.shipped != nil {
		l.draft, l.shipped = nil, nil // the draft's files were lost with the record
	}
	if record.GetHead() == nil || l.draft != nil && l.draft.from >= record.Snapshot.At.Index {
		return
	}
	unshipped, known := l.history.after(record.Head)
	if l.draft = nil; !known {
		return
	}
	l.draft = &draft{snapshot: record.Snapshot, from: record.Snapshot.At.Index, chunkBytes: record.ChunkBytes, tail: run{start: record.Sealed}}
	at := record.Sealed
	for _, entry := range record.Tail {
		at = at.then(entry)
		l.draft.tail.add(link{entry, at})
	}
	l.draft.tail.add(unshipped...)
}

func (l *leader) extendDraft(added link) {
	if l.draft == nil {
		return
	}
	if l.draft.tail.add(added); l.draft.tail.bytes > l.Sizes.Memory {
		l.draft = nil
	}
}

// upload starts the chores that are due.
func (l *leader) upload() {
	l.checkFiles()
	if l.isFree(l.snapshotting) && l.needsSnapshot() {
		l.snapshot()
	}
	if l.isFree(l.sealing) && l.draft != nil && l.draft.tail.bytes >= l.Sizes.Tail {
		l.seal()
	}
	if snapshot := l.known.GetSnapshot(); l.isFree(l.trimming) && snapshot.GetAt().GetIndex() > l.trimmed {
		l.start(&l.trimming, func(files Files) error { return trim(files, l.Group, snapshot) }, func() { l.trimmed = snapshot.At.Index })
	}
}

// needsSnapshot lets the chunks grow as large as the state, so snapshots at most double what is uploaded.
func (l *leader) needsSnapshot() bool {
	d := l.draft
	return d == nil || d.snapshot == nil || l.spoiled != nil && d.snapshot.Id == l.spoiled.Id || d.chunkBytes > max(uint64(l.Sizes.Log), d.snapshot.Bytes) ||
		!d.snapshot.At.is(l.history.Applied) && l.passed(maxSnapshotAge, time.UnixMilli(d.snapshot.UnixMillis))
}

func (l *leader) snapshot() {
	if l.draft == nil {
		l.draft = &draft{from: l.history.Applied.Index, tail: run{start: l.history.Applied}}
	}
	l.Machine.Savepoint()
	d, replacedBytes, state := l.draft, l.draft.chunkBytes, l.Export()
	snapshot := &Snapshot{At: l.history.Applied, Id: l.Env.Random(), UnixMillis: l.now.UnixMilli()}
	l.start(&l.snapshotting, func(files Files) error { return writeSnapshot(files, l.Group, snapshot, state, l.Sizes.File) }, func() {
		d.snapshot, d.from, d.chunkBytes = snapshot, snapshot.At.Index, d.chunkBytes-replacedBytes
		d.tail.dropThrough(snapshot.At.Index)
	})
}

// seal moves the start of the tail to a chunk.
func (l *leader) seal() {
	d, count, size := l.draft, 0, 0
	for ; count < len(d.tail.links) && size < l.Sizes.File; count++ {
		size += d.tail.links[count].size()
	}
	end, chunk := d.tail.positionAfter(count), &Chunk{Entries: entriesOf(d.tail.links[:count])}
	name := l.Group.chunkName(d.tail.start, end)
	l.start(&l.sealing, func(files Files) error { return files.Put(name, encode(chunk)) }, func() {
		d.chunkBytes += uint64(size)
		d.tail.dropThrough(end.Index)
	})
}
