package shipping

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"ration/internal/kv"
)

func (m *member) passADay() *member {
	m.log()
	m.now = m.now.Add(maxSnapshotAge)
	return m.runFor(5 * time.Second)
}

func (m *member) expectSameState() {
	m.Helper()
	restored, _ := m.replay()
	own := maps.Clone(m.store.(kv.Memory))
	for _, store := range []kv.Memory{restored, own} {
		maps.DeleteFunc(store, func(key string, _ []byte) bool { return key[0] == ownPrefix })
	}
	if !maps.EqualFunc(restored, own, bytes.Equal) {
		m.Fatalf("a restore has %d keys, the group has %d, and they differ", len(restored), len(own))
	}
}

func TestADailySnapshotSendsWhatHasChangedAndLeavesNothingThatIsForgotten(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	whole := m.files.sizeBytes()
	for day := range uint64(30) {
		secret := []byte("a seed")
		m.store.Set(diaryKey(5*day+1), secret)
		m.passADay().store.Delete(diaryKey(5*day + 1))
		m.files.putBytes = 0
		m.passADay().expectSameState()
		if m.files.putBytes > whole/5 || m.files.sizeBytes() > whole*6/5 {
			t.Fatalf("on day %d, %d bytes were sent, and the vault has %d for %d", day, m.files.putBytes, m.files.sizeBytes(), whole)
		}
		for name, data := range m.files.content {
			if bytes.Contains(data, secret) {
				t.Fatalf("%s still has what was deleted", name)
			}
		}
	}
	if m.runFor(time.Minute).expectSameState(); m.status.Fault != "" {
		t.Errorf("the status is %+v", m.status)
	}
}

func TestASnapshotReusesNothingBesideAnOldRelease(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	m.isBesideOld = true
	if _, record := m.passADay().replay(); record.Format != 1 || record.Snapshot.Base != 0 || record.Snapshot.At.Index <= oldParts+1 {
		t.Errorf("the record is of format %d, with the snapshot %v", record.Format, record.Snapshot)
	}
}

func TestASnapshotIsNotNamedOnceARivalHasTrimmedItsBase(t *testing.T) {
	m := startOld(t).runFor(time.Minute)
	m.log()
	rival := m.runFor(time.Second).copy()
	rival.isBesideOld = true
	m.files.refuses = func(name string, _ int) bool { return name == Group(1).recordName() }
	m.now = m.now.Add(maxSnapshotAge)
	m.runFor(5 * time.Second)
	m.files.refuses = nil
	rival.runFor(5 * time.Second)
	for range 500 {
		m.runFor(time.Millisecond).expectSameState()
	}
}

func TestADamagedPartIsNotReused(t *testing.T) {
	m := startOld(t).runFor(time.Minute).passADay()
	_, before := m.replay()
	m.must(ReportSpoiled(m.files, before))
	m.log()
	if _, after := m.runFor(2 * leastCheckPause).replay(); before.Snapshot.Base == 0 || after.Snapshot.Base != 0 {
		t.Errorf("%v has followed %v", after.Snapshot, before.Snapshot)
	}
}

// A scrub's report may land at any moment of a snapshot that reuses the damaged part.
func TestAReportOfDamageOutlastsTheNextSnapshot(t *testing.T) {
	for turns := range 25 {
		m := startOld(t).runFor(time.Minute)
		_, before := m.replay()
		m.log()
		m.runFor(time.Second)
		m.now = m.now.Add(maxSnapshotAge)
		m.shipper.leader.checkedAt = m.now
		m.runFor(time.Duration(turns) * 20 * time.Millisecond)
		m.must(ReportSpoiled(m.files, before))
		if _, after := m.runFor(3 * leastCheckPause).replay(); after.Snapshot.Base != 0 || after.Snapshot.Id == before.Snapshot.Id {
			t.Fatalf("after %d turns, %v has followed %v", turns, after.Snapshot, before.Snapshot)
		}
	}
}
