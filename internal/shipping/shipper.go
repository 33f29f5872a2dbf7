package shipping

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"time"

	"ration/internal/kv"
)

const (
	// retryPause follows a failed call.
	retryPause = 250 * time.Millisecond
	// An idle leader reads its record every idleInterval, to learn of an outage or a restore.
	idleInterval = 2 * time.Second
	// It also writes the record anew every refreshInterval. Otherwise a copy of the vault would be current for an idle
	// group however old it was, and the group would go on in that copy if it were mounted.
	refreshInterval = time.Minute
	// noteInterval is the least time between two notes.
	noteInterval = 500 * time.Millisecond
)

// Env is the world as a Shipper sees it. No method blocks.
type Env interface {
	// HasVault reports whether the node knows of a vault.
	HasVault() bool
	// Do runs work and then done, now or later, on any goroutine.
	Do(work func(Files), done func())
	// Wake asks for a Turn. It may be called from done.
	Wake()
	Random() uint64
	// Report tells operators how shipping goes.
	Report(Status)
}

// A Starter is an Env that knows when its node has only just started. Its disks may then be a backup, and its
// first call may be slow. So until a leader there has read its record, it tells nobody anything.
type Starter interface {
	Starting() bool
}

// A Booter is an Env that knows when its replica votes only because the vault has answered after a boot. That does not
// show that the group has all that the vault has. So until a leader there is verified, or has read its record, it tells nobody anything.
type Booter interface {
	Booted() bool
}

// A Watcher is an Env whose node checks the vault by calls of its own. If those fail, a leader need not wait for its first call to, or for one that is overdue.
type Watcher interface {
	LacksVault() bool
}

// An Upgrader is an Env that knows when every node can read a record of format 2.
type Upgrader interface {
	IsUpgraded() bool
}

// Sizes are in bytes. Tests make them small, so that short runs use every kind of file.
type Sizes struct {
	Tail   int // of entries in the record, before they are moved to a chunk
	File   int // of a chunk, a record or a snapshot's part; its last item may pass this
	Log    int // of chunks, at least, before a snapshot replaces them
	Memory int // of unshipped entries that a replica keeps in memory
}

var defaultSizes = Sizes{Tail: 32 << 10, File: 4 << 20, Log: 32 << 20, Memory: 32 << 20}

// Config is what a Shipper needs.
type Config struct {
	Group   Group
	Machine Machine
	Vetoer  Vetoer        // the machine, if it is one
	Store   kv.Store      // the machine's
	Export  func() Export // of Store
	Env     Env
	Sizes   Sizes // zero for the defaults
}

// Status is what one replica knows of its group's shipping.
type Status struct {
	Group Group
	// Serial is that of the latest record that the replica has heard of.
	Serial uint64
	// FenceLogged is true if a leader has logged that it is Fenced, which its followers can see too.
	FenceLogged bool

	// The rest is set only by a leader.
	Leading    bool
	LagEntries uint64        // by how many Raft entries the vault's head is behind
	Waiting    time.Duration // for the vault, without any progress
	Outage     bool
	CatchingUp bool   // the vault may lack entries that were acted on in an outage
	Checking   bool   // it will soon know whether it is fenced
	Verified   bool   // its log has all that the vault had at some time since the replica opened, so it is no backup
	Fenced     bool   // the vault has a history that this group lacks, so the group decides nothing
	SeesOrder  bool   // for a restore, which has not fenced it
	LacksFiles bool   // that its record names, so the group could not be restored until its next snapshot
	Fault      string // why the group is fenced, or the last call failed
}

// A Shipper stands between one replica and its machine. While the replica leads, it ships every
// applied entry, and tells the machine. Its methods are called serially.
type Shipper struct {
	Config
	history *history
	leader  *leader // nil unless the replica leads
	verification
}

// New opens a Shipper on what its last savepoint left in the store.
func New(config Config) *Shipper {
	config.Sizes = cmp.Or(config.Sizes, defaultSizes)
	s := &Shipper{Config: config, history: openHistory(config.Store, config.Sizes.Memory)}
	if s.history.Applied != nil {
		s.Machine.Resume(s.history.Applied.Index)
	}
	s.Machine.Noted(s.history.Noted.GetHead().GetIndex())
	s.Follow()
	return s
}

// Apply takes a committed entry, and passes it to the machine unless it is a note.
func (s *Shipper) Apply(term, index uint64, data []byte) {
	if IsNote(data) {
		s.history.note(decode(data[1:], new(Note)))
		if s.Machine.Noted(s.history.Noted.GetHead().GetIndex()); s.leader == nil {
			s.reportAsFollower()
		}
		return
	}
	s.Machine.Apply(term, index, data)
	if s.history.Applied == nil && !s.Machine.Attached() {
		return
	}
	s.history.add(&Entry{Index: index, Term: term, Data: data})
	if s.leader != nil {
		s.leader.extendDraft()
	}
}

// Savepoint writes to the store what the machine and the Shipper have only in memory.
func (s *Shipper) Savepoint() {
	s.Machine.Savepoint()
	s.history.savepoint()
}

// Lead starts a term as leader. It inherits a logged fence, or an outage would let the group spend again.
func (s *Shipper) Lead() {
	s.leader = &leader{Shipper: s, unchecked: s.Env.HasVault(), fence: s.history.Fence, notedFence: s.history.Fence}
	s.leader.unguarded, s.leader.inherited = s.history.Applied.GetIndex(), s.history.Applied.GetIndex()
}

// Follow ends it. Calls that are under way may still land.
func (s *Shipper) Follow() {
	if s.leader != nil {
		s.leader.endSending()
	}
	s.leader = nil
	s.reportAsFollower()
}

func (s *Shipper) reportAsFollower() {
	s.Env.Report(Status{Group: s.Group, Serial: s.history.Noted.GetSerial(), FenceLogged: s.history.Fence != ""})
}

// Fenced reports whether the leader has found that the vault belongs to another history.
// Its machine must then be given no message.
func (s *Shipper) Fenced() bool { return s.leader != nil && s.leader.fence != "" }

// Paused reports whether the machine must be given no turn. That is also so before the first reading of the record, in two cases.
// A machine that knows of no vault may be a backup from before the node's was attached. And on a node that is
// starting no reply could leave, so each retry of a request would only pile up more work.
func (s *Shipper) Paused() bool {
	l := s.leader
	return l != nil && (s.Fenced() || l.unchecked && s.history.Applied == nil || l.awaitsFirstReading())
}

// Turn lets a leader act. It may return a note, which must be proposed before anything of the machine's.
func (s *Shipper) Turn(now time.Time) (proposal []byte) {
	if s.leader == nil || s.history.Applied == nil && !s.Env.HasVault() {
		return nil
	}
	return s.leader.turn(now)
}

// leader is a Shipper's state for one term. Losing it costs only time.
type leader struct {
	*Shipper
	now time.Time

	mutex    sync.Mutex
	finished []func() // what follows the calls that have returned

	// known is the record as this leader last read or wrote it, and may replace. It is nil if the record must be read.
	known     *Reading
	justRead  bool // the machine has not been asked for its ceilings since
	calling   bool // the record is being read or swapped
	calledAt  time.Time
	swappedAt time.Time     // when the last swap began
	landedAt  time.Time     // when the last one began that succeeded
	lastCall  time.Duration // how long the last call on the record took that succeeded
	slowCall  SlowCall
	unchecked bool   // the first reading has neither ended nor taken too long
	fence     string // why the group is fenced; only a record that the leader may replace ends that
	fault     string

	shipped *Note // the last record that the machine was told of
	// unguarded is the last index that an allowance may have let out unshipped, under this leader or an earlier one.
	unguarded   uint64
	notedSerial uint64
	notedAt     time.Time
	notedFence  string

	wait
	uploads
}

// call runs work off the replica's loop, and then is called at a later turn of this term.
func (l *leader) call(work func(Files) error, then func(error)) {
	var err error
	l.Env.Do(func(files Files) { err = work(files) }, func() {
		l.mutex.Lock()
		l.finished = append(l.finished, func() { then(err) })
		l.mutex.Unlock()
		l.Env.Wake()
	})
}

// passed reports whether a duration has passed since a moment, or the clock has gone back by as much.
func (l *leader) passed(duration time.Duration, since time.Time) bool {
	return l.now.Sub(since).Abs() >= duration
}

func (l *leader) turn(now time.Time) []byte {
	sinceLastTurn := now.Sub(l.now)
	l.now = now
	l.mutex.Lock()
	finished := l.finished
	l.finished = nil
	l.mutex.Unlock()
	for _, then := range finished {
		then()
	}
	l.upload(sinceLastTurn)
	if !l.calling {
		l.callRecord()
	}
	l.consultOthers()
	l.watchForOutage(sinceLastTurn)
	l.Env.Report(l.status())
	return l.nextNote()
}

// behind reports whether some applied entry is not known to be shipped.
func (l *leader) behind() bool {
	return l.history.Applied != nil && !l.history.Applied.is(l.shipped.GetHead())
}

// callRecord starts to read or to swap the record, if either is due.
func (l *leader) callRecord() {
	switch {
	case l.known == nil && !l.Fenced():
		if l.passed(retryPause, l.calledAt) {
			l.read()
		}
	case l.known != nil && l.hasHeeded() && l.isDraftReady() && l.swapIfChanged():
	case l.passed(idleInterval, l.calledAt):
		l.read()
	}
}

func (l *leader) read() {
	var found Reading
	if l.known == nil { // after a failure, as while a store is emptied
		l.checkedAt = time.Time{}
	}
	l.calling, l.calledAt = true, l.now
	l.call(func(files Files) (err error) {
		found, err = Read(files, l.Group)
		return err
	}, func(err error) {
		if l.calling, l.known = false, nil; err != nil {
			l.fault = err.Error()
			if errors.Is(err, ErrNoKey) {
				l.distrustLog()
			}
			l.noteFailure()
			return
		}
		l.unchecked = false
		l.noteSuccess()
		var fenced bool
		if fenced, l.fault = l.judge(found.Record); fenced {
			l.fence = l.fault
		}
		if l.fault != "" {
			l.noteFailure()
			return
		}
		l.known, l.justRead, l.fence, l.verified = &found, true, "", true
		l.adoptFiles(found.Record)
		// A vault that can be read and not written is still in an outage.
		if found.GetHead() != nil && (!found.Head.is(l.shipped.GetHead()) || !l.behind()) {
			l.tellShipped(found.Record, l.extentAt(found.Head))
		}
	})
}

const orderedInOldVault = "the vault has gone back to an older record, and a restore from that is ordered"

// judge says why this leader may not replace a record, if it may not. A record that proves another
// history fences the group. A vault that has merely lost records counts as silent.
func (l *leader) judge(record *Record) (fenced bool, fault string) {
	noted := max(l.history.Noted.GetSerial(), l.shipped.GetSerial())
	switch {
	case record == nil && noted == 0, record.GetStage() == Stage_STAGE_WANTED && record.Epoch <= l.history.Epoch: // a restart may have followed
		return false, ""
	case record == nil:
		return false, "its record is missing from the vault"
	case record.Serial < noted && record.canUndo() && record.Undo.Epoch <= l.history.Epoch: // a fence would outlast the refusal
		return false, orderedInOldVault
	case record.Epoch > l.history.Epoch:
		return true, "a restore has replaced it"
	case record.Serial < noted:
		return false, "the vault has gone back to an older record"
	case record.Epoch != l.history.Epoch || !l.history.contains(record.Head):
		return true, "the vault has entries that its disks lack, as they do after a rollback"
	}
	return false, ""
}

// swapIfChanged starts a swap, unless the new record would say nothing new and the old one is recent.
func (l *leader) swapIfChanged() bool {
	old := *l.known
	changed := !l.history.Applied.is(old.GetHead()) || l.draft.snapshot.Id != old.GetSnapshot().GetId()
	if !changed && !l.justRead {
		return false
	}
	l.justRead = false
	ceilings := l.Machine.Ceilings(old.GetCeilings())
	if !changed && old.Stage == Stage_STAGE_RUNNING && bytes.Equal(ceilings, old.Ceilings) && !l.needsRefresh() {
		return false
	}
	l.swappedAt = l.now
	next := &Record{
		Epoch: l.history.Epoch, Serial: max(old.GetSerial(), l.history.Noted.GetSerial(), l.shipped.GetSerial()) + 1,
		Head: l.history.Applied, Ceilings: ceilings, UnixMillis: l.now.UnixMilli(),
		Snapshot: l.draft.snapshot, ChunkBytes: l.draft.chunkBytes, Sealed: l.draft.tail.start, Tail: entriesOf(l.draft.tail.links),
	}
	if l.Vetoer != nil {
		next.Summary = l.Vetoer.Summary(ceilings)
	}
	var landed Reading
	nonce, extent := l.Env.Random(), l.Machine.Extent()
	l.calling, l.calledAt = true, l.now
	l.call(func(files Files) (err error) {
		landed, err = old.replace(files, next, nonce)
		return err
	}, func(err error) {
		if l.calling = false; err != nil {
			l.known, l.fault = nil, err.Error()
			l.noteFailure()
			return
		}
		l.known, l.fault, l.landedAt = &landed, "", l.swappedAt
		l.noteSuccess()
		l.tellShipped(landed.Record, extent)
	})
	return true
}

// needsRefresh goes by this leader's last try too, so that it does not keep writing to a vault that refuses.
func (l *leader) needsRefresh() bool {
	return l.passed(refreshInterval, time.UnixMilli(l.known.UnixMillis)) && l.passed(refreshInterval, l.swappedAt)
}

// extentAt returns a lower bound, unless the head is the last applied entry.
func (l *leader) extentAt(head *Position) uint64 {
	if head.is(l.history.Applied) {
		return l.Machine.Extent()
	}
	return max(l.shipped.GetExtent(), l.history.Noted.GetExtent())
}

func (l *leader) tellShipped(record *Record, extent uint64) {
	if l.mayUseAllowance {
		l.unguarded = l.history.Applied.GetIndex()
	}
	l.shipped, l.wait = &Note{Serial: record.Serial, Head: record.Head, Extent: extent}, wait{}
	l.Machine.Shipped(record.Head.Index, record.Ceilings)
}

func (l *leader) nextNote() []byte {
	if l.Fenced() && l.notedFence == "" { // a leader that was merely deposed cannot commit this
		l.notedFence = l.fence
		return append([]byte{ownPrefix}, encode(&Note{Fence: l.fence})...)
	}
	noted := max(l.notedSerial, l.history.Noted.GetSerial())
	endsFence := l.notedFence != "" && l.shipped != nil && l.shipped.Serial == noted // as when an order was taken back
	if l.Fenced() || l.shipped.GetSerial() <= noted && !endsFence || !l.passed(noteInterval, l.notedAt) {
		return nil
	}
	l.notedSerial, l.notedAt, l.notedFence = l.shipped.Serial, l.now, ""
	l.Env.Wake() // the note takes the machine's turn
	return append([]byte{ownPrefix}, encode(l.shipped)...)
}

func (l *leader) status() Status {
	last := cmp.Or(l.shipped, l.history.Noted)
	status := Status{
		Group: l.Group, Serial: last.GetSerial(), Leading: true, Waiting: l.waited, Outage: l.outage, Fault: cmp.Or(l.fence, l.fault, l.uploadFault),
		LagEntries: l.history.Applied.GetIndex() - last.GetHead().GetIndex(), FenceLogged: l.history.Fence != "",
	}
	// A leader that was deposed also finds entries that it lacks, but it cannot log that.
	status.Fenced = l.Fenced() && status.FenceLogged
	status.LacksFiles, status.CatchingUp = l.lacksFiles(), last.GetHead().GetIndex() < l.unguarded
	status.SeesOrder, status.Verified = l.fault == orderedInOldVault, l.verified && !l.Fenced()
	status.Checking = l.unchecked || l.Fenced() && !status.Fenced
	return status
}
