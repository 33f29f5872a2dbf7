package shipping

import (
	"maps"
	"slices"
	"testing"
	"time"

	"ration/internal/kv"
)

// damaging fails the reads of one file.
type damaging struct {
	Files
	name string
}

func (d damaging) Get(name string) ([]byte, string, error) {
	if name == d.name {
		return nil, "", ErrDamaged
	}
	return d.Files.Get(name)
}

// rotting is a member whose vault has a damaged file.
type rotting struct {
	*member
	name string
}

func (r rotting) Do(work func(Files), done func()) {
	r.member.Do(func(files Files) { work(damaging{files, r.name}) }, done)
}

func TestALeaderReplacesTheFilesThatItsRecordLacks(t *testing.T) {
	start := func() (m *member, names []string) {
		m = startShipping(t)
		for range 12 {
			m.log()
			m.settle()
		}
		_, record := m.replay()
		names, _, err := filesOf(m.files, record)
		if m.must(err); len(names) < 3 {
			t.Fatal("there are too few files")
		}
		return m, names
	}
	_, names := start()
	for _, name := range names {
		for _, isGone := range []bool{true, false} {
			m, _ := start()
			if m.shipper.Env = (rotting{m, name}); isGone {
				delete(m.files.content, name)
			}
			if restorable, err := CanRestore(damaging{m.files, name}, 1); restorable || err != nil {
				t.Fatalf("the log counts as whole without %s: %v", name, err)
			}
			wasReported := false
			for end := m.now.Add(time.Duration(len(names)+1) * leastCheckPause); m.now.Before(end); m.runOne() {
				m.turn()
				wasReported = wasReported || m.status.LacksFiles
			}
			if restorable, _ := CanRestore(damaging{m.files, name}, 1); !restorable || !wasReported || m.status.LacksFiles {
				t.Fatalf("%s was reported: %v, and replaced: %v", name, wasReported, restorable)
			}
			if restored, _ := m.replay(); !slices.Equal(diaryKeys(restored), diaryKeys(m.store.(kv.Memory))) {
				t.Errorf("after the loss of %s, a restore has other entries", name)
			}
		}
	}
}

func diaryKeys(store kv.Memory) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(store)), func(key string) bool { return key[0] != 'e' })
}

func TestAGroupThatIsRestartedFillsTheRecordThatItsOldEpochWasAskedFor(t *testing.T) {
	w, store := newWorld(t, 1), kv.Memory{}
	w.must(AskForRecord(w.files, 1, 0, 1))
	epoch, err := Epoch(0).Next(1)
	w.must(err)
	Restart(&diary{store: store}, store, epoch)
	m := w.lead(store, 0)
	if m.log(); m.settle().shipped == 0 || m.status.Fenced {
		t.Errorf("it has shipped nothing: %+v", m.status)
	}
}

func TestALeaderReplacesTheFilesThatAreReportedSpoiled(t *testing.T) {
	m := startShipping(t)
	_, before := m.replay()
	m.must(ReportSpoiled(m.files, before))
	m.now = m.now.Add(leastCheckPause)
	if _, after := m.settle().replay(); after.Snapshot.Id == before.Snapshot.Id || m.status.LacksFiles {
		t.Errorf("the snapshot is still %v", after.Snapshot)
	}
}
