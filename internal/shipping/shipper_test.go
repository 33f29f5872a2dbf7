package shipping

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/kv"
)

var errInjected = errors.New("the vault failed")

// memoryFiles fails some calls. A write that fails may have landed, or may land later.
type memoryFiles struct {
	lacksKey bool
	content  map[string][]byte
	random   *rand.Rand
	failRate float64
	readOnly bool
	late     []func()
	calls    int
	// refuses, if set, is asked about each write of so many bytes.
	refuses  func(name string, sizeBytes int) bool
	putBytes int
	// beforeDelete, if set, stands for a pause of the caller.
	beforeDelete func()
}

func (f *memoryFiles) fails() bool {
	f.calls++
	return f.random.Float64() < f.failRate
}

func (f *memoryFiles) write(apply func() error) error {
	switch {
	case f.readOnly:
	case !f.fails():
		return apply()
	case f.failRate < 1 && f.random.IntN(2) == 0:
		_ = apply()
	default:
		f.late = append(f.late, func() { _ = apply() })
	}
	return errInjected
}

func (f *memoryFiles) Get(name string) ([]byte, string, error) {
	if f.lacksKey {
		return nil, "", ErrNoKey
	}
	if f.fails() {
		return nil, "", errInjected
	}
	return f.content[name], tagOf(f.content[name]), nil
}

func tagOf(data []byte) string {
	if data == nil {
		return ""
	}
	return "tag " + string(data)
}

func (f *memoryFiles) Put(name string, data []byte) error {
	if f.refuses != nil && f.refuses(name, len(data)) {
		return errInjected
	}
	f.putBytes += len(data)
	return f.write(func() error { f.content[name] = data; return nil })
}

func (f *memoryFiles) Delete(name string) error {
	if f.beforeDelete != nil {
		f.beforeDelete()
	}
	return f.write(func() error { delete(f.content, name); return nil })
}

func (f *memoryFiles) Swap(name, old string, data []byte) (string, error) {
	if f.refuses != nil && f.refuses(name, len(data)) {
		return "", errInjected
	}
	return tagOf(data), f.write(func() error {
		if tagOf(f.content[name]) != old {
			return errors.New("the file has changed")
		}
		f.content[name] = data
		return nil
	})
}

func (f *memoryFiles) List(prefix string) ([]string, error) {
	if f.fails() {
		return nil, errInjected
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.content)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

// diary is a machine that stores every entry and restore that it is given.
type diary struct {
	store    kv.Store
	detached bool
	shipped  uint64
	resumed  uint64
	noted    uint64
	outage   bool
	slow     bool // the outage may be only that
	callTook time.Duration
	spends   bool // its allowance, in that outage
}

func diaryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

func (d *diary) Apply(_, index uint64, data []byte) { d.store.Set(diaryKey(index), data) }
func (d *diary) Savepoint()                         {}
func (d *diary) Attached() bool                     { return !d.detached }
func (d *diary) Ceilings([]byte) []byte             { return []byte("ceilings") }
func (d *diary) Shipped(index uint64, _ []byte)     { d.shipped, d.outage, d.spends = index, false, false }
func (d *diary) Resume(index uint64)                { d.resumed = index }
func (d *diary) Slow()                              { d.outage, d.slow = true, true }
func (*diary) Extent() uint64                       { return 0 }
func (d *diary) CallTook(took time.Duration)        { d.callTook = took }
func (d *diary) Noted(index uint64)                 { d.noted = index }
func (d *diary) Outage(spends bool)                 { d.outage, d.slow, d.spends = true, false, spends }
func (d *diary) Restore(epoch Epoch, ceilings []byte) {
	d.store.Set(fmt.Append([]byte{'r'}, epoch), ceilings)
}

type memoryExport struct{ kv.Memory }

func (e memoryExport) Pairs() iter.Seq2[[]byte, []byte] { return e.Range(nil, []byte{0xff}) }
func (memoryExport) Close() error                       { return nil }

// world is a vault, a clock, and the calls to the vault that are under way.
type world struct {
	*testing.T
	files   *memoryFiles
	random  *rand.Rand
	now     time.Time
	pending []func()
}

func newWorld(t *testing.T, seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	return &world{T: t, files: &memoryFiles{content: map[string][]byte{}, random: random}, random: random, now: time.Unix(1e9, 0)}
}

// sound is the same vault without its faults.
func (w *world) sound() Files { return &memoryFiles{content: w.files.content, random: w.random} }

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// runOne takes any one call a step further.
func (w *world) runOne() {
	if len(w.pending) > 0 {
		i := w.random.IntN(len(w.pending))
		step := w.pending[i]
		w.pending = slices.Delete(w.pending, i, i+1)
		step()
	}
}

func (w *world) replay() (kv.Memory, Reading) {
	record, err := Read(w.sound(), 1)
	w.must(err)
	store := kv.Memory{}
	_, err = Replay(w.sound(), record, store, func(store kv.Store) *diary { return &diary{store: store} }, func() {})
	w.must(err)
	return store, record
}

func (w *world) restore() *member {
	record, err := Read(w.sound(), 1)
	w.must(err)
	record, err = Order(w.sound(), record, w.random.Uint64)
	w.must(err)
	_, err = Claim(w.sound(), record, w.random.Uint64())
	w.must(err)
	if _, err := Claim(w.sound(), record, w.random.Uint64()); err == nil {
		w.Fatal("an order was claimed twice")
	}
	store, record := w.replay()
	return w.lead(store, record.Head.Index)
}

// A member is the leader of a Raft group that commits at once.
type member struct {
	*world
	*diary
	shipper              *Shipper
	index                uint64
	status               Status
	starting, lacksVault bool
	isBesideOld          bool
}

func (w *world) lead(store kv.Memory, index uint64) *member {
	m := &member{world: w, diary: &diary{store: store}, index: index}
	m.shipper = New(Config{
		Group: 1, Machine: m.diary, Store: store, Env: m, Sizes: Sizes{Tail: 1000, File: 2000, Log: 5000, Memory: 8000},
		Export: func() Export { return memoryExport{maps.Clone(store)} },
	})
	m.shipper.Lead()
	return m
}

// copy returns a leader that starts from this one's disk.
func (m *member) copy() *member {
	m.shipper.Savepoint()
	return m.lead(maps.Clone(m.store.(kv.Memory)), m.index)
}

func (m *member) HasVault() bool       { return true }
func (m *member) Starting() bool       { return m.starting }
func (m *member) LacksVault() bool     { return m.lacksVault }
func (m *member) IsUpgraded() bool     { return !m.isBesideOld }
func (m *member) Wake()                {}
func (m *member) Random() uint64       { return m.random.Uint64() }
func (m *member) Report(status Status) { m.status = status }

func (m *member) Do(work func(Files), done func()) {
	m.pending = append(m.pending, func() {
		work(m.files)
		m.pending = append(m.pending, done)
	})
}

func (m *member) commit(data []byte) {
	m.index++
	m.shipper.Apply(1, m.index, data)
}

func (m *member) log() { m.commit(fmt.Append([]byte("entry "), m.Random())) }

func (m *member) turn() {
	m.now = m.now.Add(20 * time.Millisecond)
	if note := m.shipper.Turn(m.now); note != nil {
		m.commit(note)
	}
}

// settle runs the leader for four seconds.
func (m *member) settle() *member {
	for range 200 {
		m.turn()
		m.runOne()
	}
	return m
}

func startShipping(t *testing.T) *member {
	m := newWorld(t, 1).lead(kv.Memory{}, 0)
	m.log()
	return m.settle()
}

// Rival leaders start from copies of each other's disks and from restores, and all live on.
func TestEveryEntryThatAnyLeaderWasToldOfIsRestored(t *testing.T) {
	var told, fenced int
	for seed := range uint64(60) {
		w := newWorld(t, seed)
		members := []*member{w.lead(kv.Memory{}, 0)}
		promised := map[uint64][]byte{}
		check := func() {
			restored, _ := w.replay()
			for index, data := range promised {
				if !bytes.Equal(restored.Get(diaryKey(index)), data) {
					t.Fatalf("seed %d: a restore lacks entry %d", seed, index)
				}
			}
		}
		for range 4000 {
			i := w.random.IntN(len(members))
			m := members[i]
			switch roll := w.random.IntN(1000); {
			case roll < 1 && len(promised) > 0:
				members = append(members, w.restore())
			case roll < 2:
				members = append(members, m.copy())
			case roll < 5:
				members[i] = m.copy()
			case roll < 10:
				m.shipper.Follow()
				m.shipper.Lead()
			case roll < 15:
				w.files.failRate = []float64{0, 0, 0.2, 1}[w.random.IntN(4)]
			case roll < 25 && len(promised) > 0:
				check()
			case roll < 50 && len(w.files.late) > 0:
				w.files.late[len(w.files.late)-1]()
				w.files.late = w.files.late[:len(w.files.late)-1]
			case roll < 200:
				m.log()
			case roll < 600:
				w.runOne()
			default:
				before := m.shipped
				m.turn()
				for index := before + 1; index <= m.shipped; index++ {
					data := m.store.Get(diaryKey(index))
					if earlier, known := promised[index]; known && !bytes.Equal(earlier, data) {
						t.Fatalf("seed %d: two histories both shipped entry %d", seed, index)
					}
					promised[index] = data
				}
			}
		}
		w.files.failRate = 0
		var caughtUp int
		for _, m := range members {
			m.log()
			if last := m.index; m.settle().settle().shipped == last {
				caughtUp++
			} else if m.status.Fenced {
				fenced++
			}
		}
		if check(); caughtUp != 1 {
			t.Fatalf("seed %d: %d of %d rival leaders can ship", seed, caughtUp, len(members))
		}
		told += len(promised)
	}
	if told < 5000 || fenced < 60 {
		t.Errorf("only %d entries were shipped, and %d leaders fenced", told, fenced)
	}
}

func TestAnEntryIsShippedInOneCall(t *testing.T) {
	m := startShipping(t)
	before := m.files.calls
	m.log()
	last := m.index
	m.turn()
	m.runOne()
	m.runOne()
	if m.turn(); m.shipped != last || m.files.calls != before+1 {
		t.Errorf("entry %d of %d is shipped after %d calls", m.shipped, last, m.files.calls-before)
	}
}

func TestOldFilesAreDeleted(t *testing.T) {
	m := startShipping(t)
	for range 1000 {
		m.log()
		m.turn()
		for len(m.pending) > 0 {
			m.runOne()
		}
	}
	_, record := m.settle().replay()
	named, _, err := filesOf(m.files, record)
	m.must(err)
	if needed := 1 + len(named); len(m.files.content) != needed || record.Snapshot.At.Index < 500 {
		t.Errorf("the vault has %d files and needs %d, with a snapshot at %d", len(m.files.content), needed, record.Snapshot.At.Index)
	}
}

func TestAVaultThatCannotBeWrittenIsInAnOutage(t *testing.T) {
	m := startShipping(t)
	if m.outage {
		t.Fatal("an idle leader saw an outage")
	}
	m.files.readOnly = true
	m.log()
	last := m.index
	m.settle()
	for range 200 {
		m.turn()
		if m.runOne(); !m.outage {
			t.Fatal("a read ended the outage")
		}
	}
	m.files.readOnly = false
	if m.settle(); m.outage || m.shipped != last {
		t.Errorf("after the outage: %+v", m.status)
	}
}

func TestASlowFirstReadingIsNoOutageWhileTheNodeStarts(t *testing.T) {
	m := startShipping(t).copy()
	m.starting, m.files.failRate = true, 1
	if m.settle().outage || !m.shipper.Paused() {
		t.Error("a node that may be a backup went on without the vault")
	}
	if !m.status.Checking {
		t.Error("it passes for ready before it knows whether it needs a restore")
	}
	if m.starting = false; !m.settle().outage || m.status.Checking {
		t.Error("it waits for ever")
	}
}

func TestALostOrOlderRecordIsNotReplaced(t *testing.T) {
	for _, lost := range []bool{true, false} {
		m := startShipping(t)
		name := Group(1).recordName()
		older := m.files.content[name]
		if lost {
			older = nil
		}
		m.log()
		m = m.settle().copy()
		m.files.content[name] = older
		m.log()
		if m.settle(); !m.outage || m.status.Fault == "" || !bytes.Equal(m.files.content[name], older) {
			t.Errorf("lost %v: %+v", lost, m.status)
		}
	}
}

func TestABackupFromBeforeTheVaultIsFenced(t *testing.T) {
	backup := startShipping(t).lead(kv.Memory{}, 0)
	backup.detached = true
	for range 200 {
		backup.turn()
		if backup.runOne(); !backup.shipper.Paused() {
			t.Fatal("its machine had a turn")
		}
	}
}

func TestAnOrderIsMadeOnlyOverTheRecordThatWasRead(t *testing.T) {
	m := startShipping(t)
	_, stale := m.replay()
	m.log()
	if _, err := Order(m.settle().files, stale, m.Random); err == nil {
		t.Error("an order dropped an entry that was shipped after its reading")
	}
	restored := m.restore()
	epoch := EpochOf(restored.store)
	if got := restored.store.Get(fmt.Append([]byte{'r'}, epoch)); epoch.Restores() != 1 || string(got) != "ceilings" {
		t.Errorf("epoch %x began with the ceilings %q", epoch, got)
	}
	if !m.settle().status.Fenced {
		t.Error("the idle leader of the old epoch is not fenced")
	}
}

func TestAMissingFileFailsAReplay(t *testing.T) {
	m := startShipping(t)
	for range 12 {
		m.log()
		m.settle()
	}
	_, record := m.replay()
	if len(m.files.content) < 4 {
		t.Fatal("there are too few files")
	}
	for name, data := range maps.Clone(m.files.content) {
		delete(m.files.content, name)
		_, err := Replay(m.files, record, kv.Memory{}, func(store kv.Store) *diary { return &diary{store: store} }, func() {})
		if m.files.content[name] = data; err == nil && name != record.Group.recordName() {
			t.Errorf("the log was replayed without %s", name)
		}
	}
}

func TestAnEmptiedVaultIsFilledAgainWhenAsked(t *testing.T) {
	old := startShipping(t)
	m := old.restore().settle()
	clear(m.files.content)
	m.must(AskForRecord(m.files, 1, EpochOf(m.store), 1))
	old.settle()
	if restored, record := m.settle().replay(); Epoch(record.Epoch) != EpochOf(m.store) || restored.Get(diaryKey(1)) == nil {
		t.Errorf("the vault has epoch %x, and %d keys", record.Epoch, len(restored))
	}
}

func TestAFenceOutlastsItsLeaderAndTheVault(t *testing.T) {
	for name, loseVault := range map[string]func(*memoryFiles){
		"the vault is silent":  func(files *memoryFiles) { files.failRate = 1 },
		"the vault is emptied": func(files *memoryFiles) { clear(files.content) },
	} {
		m := startShipping(t)
		backup := m.copy()
		m.log()
		m.settle()
		backup.settle()
		loseVault(m.files)
		for _, fenced := range []*member{backup, backup.copy()} {
			if fenced.settle(); fenced.outage || !fenced.shipper.Paused() || !strings.Contains(fenced.status.Fault, "rollback") {
				t.Errorf("once %s, a fenced group has the status %+v", name, fenced.status)
			}
		}
	}
}

func TestALeaderThatWasDeposedReportsNoFence(t *testing.T) {
	deposed := startShipping(t)
	next := deposed.copy()
	next.log()
	next.settle()
	for range 200 {
		deposed.now = deposed.now.Add(20 * time.Millisecond)
		deposed.shipper.Turn(deposed.now) // what it proposes is never committed
		if deposed.runOne(); deposed.status.Fenced {
			t.Fatalf("it calls for a restore, with the status %+v", deposed.status)
		}
	}
	if !deposed.shipper.Paused() || !deposed.status.Checking {
		t.Errorf("it must still decide nothing, and has the status %+v", deposed.status)
	}
}

func TestAMachineLearnsWhereItsSavepointEnds(t *testing.T) {
	m := newWorld(t, 1).lead(kv.Memory{}, 1)
	m.log()
	m.settle().log()
	if reopened := m.copy(); reopened.resumed != m.index {
		t.Errorf("it resumes at entry %d, and the unshipped one is %d", reopened.resumed, m.index)
	}
}
