package shipping

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/internal/kv"
)

// oldParts is about how many parts the state of startOld has.
const oldParts = 200

// startOld returns the first leader of a group with a long history, which has shipped nothing yet.
func startOld(t *testing.T) *member {
	m := newWorld(t, 1).lead(kv.Memory{}, 0)
	m.detached = true
	m.grow(oldParts)
	m.detached = false
	m.log()
	return m
}

// grow logs entries that are each as large as a file.
func (m *member) grow(entries int) {
	for range entries {
		m.commit(bytes.Repeat([]byte{'a' + byte(m.index%26)}, m.shipper.Sizes.File))
	}
}

func (m *member) runFor(duration time.Duration) *member {
	for end := m.now.Add(duration); m.now.Before(end); {
		for m.turn(); len(m.pending) > 0; {
			m.runOne()
		}
	}
	return m
}

func (m *member) expectAllShipped() {
	m.Helper()
	restored, _ := m.replay()
	if m.status.LagEntries > 0 || !slices.Equal(diaryKeys(restored), diaryKeys(m.store.(kv.Memory))) {
		m.Fatalf("the vault lacks entries: %+v", m.status)
	}
}

func (f *memoryFiles) sizeBytes() (sum int) {
	for _, data := range f.content {
		sum += len(data)
	}
	return sum
}

// limitTo has a vault refuse every write once it holds so many bytes.
func (f *memoryFiles) limitTo(roomBytes int) {
	f.refuses = func(string, int) bool { return f.sizeBytes() >= roomBytes }
}

func (f *memoryFiles) snapshotCount() int { return len(partsByStem(f.namesIn("state/"))) }

func (f *memoryFiles) namesIn(folder string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.content)), func(name string) bool { return !strings.Contains(name, folder) })
}

func TestEachPartIsSentOnceThoughManyWritesFail(t *testing.T) {
	m, writes := startOld(t), 0
	m.files.refuses = func(string, int) bool { writes++; return writes%12 == 0 }
	m.runFor(time.Minute).expectAllShipped()
	if m.files.snapshotCount() != 1 || m.files.putBytes > m.files.sizeBytes() {
		t.Errorf("%d bytes were sent for %d, in %d snapshots", m.files.putBytes, m.files.sizeBytes(), m.files.snapshotCount())
	}
}

func TestASnapshotGoesOnAfterAnOutage(t *testing.T) {
	m := startOld(t)
	m.files.limitTo(oldParts / 2 * m.shipper.Sizes.File)
	m.runFor(time.Minute)
	m.files.refuses, m.files.failRate = nil, 1
	m.runFor(time.Minute)
	m.files.failRate, m.files.putBytes = 0, 0
	if m.runFor(time.Minute).expectAllShipped(); m.files.putBytes > m.files.sizeBytes()*2/3 {
		t.Errorf("%d of %d bytes were sent afterwards", m.files.putBytes, m.files.sizeBytes())
	}
}

func TestAVaultThatAbandonedSnapshotsHaveFilledServesAgain(t *testing.T) {
	m := startOld(t)
	state := oldParts * m.shipper.Sizes.File
	for tries := 1; tries <= 4; tries++ { // each leader dies a third of the way
		m.files.limitTo(tries * state / 3)
		m = m.runFor(time.Second).copy()
	}
	if count := m.files.snapshotCount(); count != 4 {
		t.Fatalf("there are %d snapshots", count)
	}
	m.shipper.Unrivalled()
	if m.runFor(time.Minute).expectAllShipped(); m.files.snapshotCount() != 1 {
		t.Errorf("%d snapshots are left", m.files.snapshotCount())
	}
}

func TestALeaderSweepsWhatItHasGivenUpThoughItMayHaveRivals(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	m.log()
	m.runFor(time.Second)
	m = m.copy()
	m.files.limitTo(m.files.sizeBytes() * 3 / 2)
	m.isBesideOld, m.now = true, m.now.Add(maxSnapshotAge)
	m.runFor(5 * time.Second).log()
	if m.runFor(time.Second); m.status.LagEntries == 0 {
		t.Fatal("the vault is not full")
	}
	m.runFor(time.Minute).expectAllShipped()
}

func TestASnapshotThatDoesNotFitMakesWayForTheRecord(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	m.files.limitTo(m.files.sizeBytes() * 5 / 2)
	m.grow(oldParts * 6 / 5)
	m.runFor(5 * time.Second).log()
	if m.runFor(time.Second); m.status.LagEntries == 0 {
		t.Fatal("the vault is not full")
	}
	m.runFor(time.Minute).expectAllShipped()
}

// Only a copy of the whole group can mistake a leader that still runs for deposed.
func TestALeaderThatWakesNeverNamesASnapshotThatWasSwept(t *testing.T) {
	paused := pauseInSnapshot(t)
	paused.successor().runFor(time.Minute)
	if left := paused.files.namesIn("state/"); len(left) > 0 {
		t.Fatalf("%d parts are left", len(left))
	}
	paused.files.refuses = nil
	paused.runFor(time.Minute).expectAllShipped()
}

// successor is a copy that every voter has followed.
func (m *member) successor() *member {
	next := m.copy()
	next.shipper.Unrivalled()
	return next
}

func TestAFinishedSnapshotIsNeverSwept(t *testing.T) {
	paused := startOld(t)
	paused.files.refuses = func(name string, _ int) bool { return strings.HasSuffix(name, "record") }
	finished := paused.runFor(5 * time.Second).files.namesIn("state/")
	paused.files.refuses = func(string, int) bool { return true }
	if paused.successor().runFor(time.Minute); !slices.Equal(finished, paused.files.namesIn("state/")) {
		t.Error("a snapshot whose record may be on its way has lost parts")
	}
}

func TestARestartShipsOnlyTheEntriesThatTheVaultLacks(t *testing.T) {
	for _, unshipped := range []int{1, 40} { // the second is ten times what fits in memory
		m := startOld(t).runFor(time.Minute)
		_, before := m.replay()
		m.files.refuses = func(string, int) bool { return true }
		m.grow(unshipped)
		m = m.runFor(5 * time.Second).copy()
		m.files.refuses, m.files.putBytes = nil, 0
		m.runFor(time.Minute).expectAllShipped()
		if _, after := m.replay(); after.Snapshot.Id != before.Snapshot.Id || m.files.putBytes > 2*unshipped*m.shipper.Sizes.File {
			t.Errorf("%d bytes were sent for %d entries", m.files.putBytes, unshipped)
		}
		for key := range m.store.Range(keyOf(entryTag, 0), keyOf(entryTag+1, 0)) {
			t.Errorf("the store keeps the shipped entry %x", key)
		}
	}
}

func TestAStoreThatLacksAnUnshippedEntryShipsASnapshot(t *testing.T) {
	for lacking := range uint64(3) {
		m := startShipping(t)
		m.files.failRate = 1
		m.grow(3)
		m = m.copy()
		m.store.Delete(keyOf(entryTag, m.index-lacking))
		m.files.failRate = 0
		m.runFor(time.Minute).expectAllShipped()
	}
}

func TestAChunkWhoseRepliesAreLostLeavesOneFile(t *testing.T) {
	m := startShipping(t)
	m.files.refuses = func(name string, _ int) bool {
		if strings.Contains(name, "log/") {
			m.files.content[name] = []byte("landed")
		}
		return strings.Contains(name, "log/")
	}
	for range 20 {
		m.log()
		m.runFor(time.Second)
	}
	if chunks := m.files.namesIn("log/"); len(chunks) != 1 {
		t.Errorf("the vault has %d chunks", len(chunks))
	}
}

func TestALeaderThatCanShipSweepsOnlyOnceItHasFencedTheOthers(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	m.log()
	m.isBesideOld, m.now = true, m.runFor(time.Second).now.Add(maxSnapshotAge)
	m.runFor(40 * time.Millisecond)
	if m = m.copy(); m.files.snapshotCount() != 2 {
		t.Fatal("no snapshot was under way")
	}
	m.shipper.leader.restsUntil = time.Hour
	if m.runFor(time.Minute); m.files.snapshotCount() != 2 {
		t.Error("the earlier leader could still have named its snapshot")
	}
	if m.log(); m.runFor(time.Minute).files.snapshotCount() != 1 {
		t.Error("its parts are still there")
	}
}

// pauseInSnapshot returns a first leader that has sent some parts to a vault which now takes no write.
func pauseInSnapshot(t *testing.T) *member {
	m := startOld(t)
	for range 3 {
		for m.turn(); len(m.pending) > 0; {
			m.runOne()
		}
	}
	if m.files.limitTo(0); m.files.snapshotCount() != 1 {
		t.Fatal("no snapshot is under way")
	}
	return m
}

// sweepAndPause lets a successor run until it deletes something. Just before that, or at the end, a paused leader finishes its snapshot.
func sweepAndPause(paused, next *member) {
	wake := sync.OnceFunc(func() {
		paused.files.refuses, paused.files.beforeDelete = nil, nil
		paused.runFor(time.Second)
	})
	paused.files.beforeDelete = wake
	for end := next.now.Add(time.Minute); paused.shipped == 0 && next.now.Before(end); {
		next.runFor(time.Millisecond)
	}
	wake()
}

func TestASweepThatIsPausedSpoilsNoRecord(t *testing.T) {
	for _, wasRemoved := range []bool{false, true} {
		paused := pauseInSnapshot(t)
		next := paused.copy()
		if wasRemoved {
			next.index++
			next.shipper.Regroup(next.index)
			next = next.successor()
		}
		sweepAndPause(paused, next)
		paused.expectAllShipped()
	}
}

func TestKnownACopyOfAWholeGroupCanSweepTheOriginalsSnapshot(t *testing.T) {
	original := pauseInSnapshot(t)
	sweepAndPause(original, original.successor())
	if isWhole, _ := CanRestore(original.sound(), 1); isWhole {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: all of its own voters follow the copy's leader, which so takes the original's for deposed")
}
