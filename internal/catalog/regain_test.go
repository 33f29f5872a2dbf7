package catalog

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
)

// A line is one history of a catalog with one dataset.
type line struct {
	t       *testing.T
	view    *View
	entries [][]byte
	day     day.Day // of the next loads
}

func (l *line) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *line) dataset() *Dataset { return l.view.DatasetByID(1) }

func (l *line) numbered(entry *catalogpb.Entry) *catalogpb.Entry {
	entry.Release, entry.Version = uint32(ThisRelease), l.view.Version+1
	return entry
}

func (l *line) commit(entry *catalogpb.Entry) {
	l.t.Helper()
	next, err := l.view.Apply(l.numbered(entry))
	l.must(err)
	l.view, l.entries = next, append(l.entries, encode(entry))
}

func newLine(t *testing.T) *line {
	l := &line{t: t, view: new(View)}
	founding, _, err := Found([]Node{{ID: 1, PeerAddress: "a"}}, 1, 1)
	l.must(err)
	l.commit(founding)
	declared, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1},
  day: {column: date, zone: UTC}, columns: {value: {type: integer, min: 0, max: 6}}}`))
	l.must(err)
	encoded, err := json.Marshal(schema.Of(declared).Pack())
	l.must(err)
	l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: &catalogpb.CreateDataset{SchemaJson: encoded, OnSegments: true}}})
	l.load(1, bucket.ReplaceAll)
	return l
}

func (l *line) delivery(id uint64, kind bucket.Kind) *catalogpb.Entry {
	version := l.view.Version
	return loadEntry("visits", Load{ID: id, Days: day.Range{First: l.day, Last: l.day}}, &catalogpb.CommitLoad{
		Delivery: encodeDelivery(Delivery{Kind: kind}), Begun: version, History: l.dataset().History(version), Counted: version,
	})
}

// stepsToAVault attach one, and then end its backfill.
func stepsToAVault(from *View) []*catalogpb.Entry {
	return []*catalogpb.Entry{
		{Change: &catalogpb.Entry_AttachVault{AttachVault: Attachment("file:///vault", "id", Allowance{})}},
		{Change: &catalogpb.Entry_Backfill{Backfill: &catalogpb.Backfill{Ended: from.Version + 1}}},
	}
}

// load also commits a checkpoint.
func (l *line) load(id uint64, kind bucket.Kind) {
	version := l.view.Version
	l.commit(l.delivery(id, kind))
	next := &Checkpoint{Number: l.dataset().Storage.Newest.Number + 1, Version: l.view.Version, Manifests: [][32]byte{{byte(id)}}}
	l.commit(StorageEntry(l.dataset(), Storage{Oldest: next, Newest: next}, version))
}

func TestALostPathIsFollowedOnlyFromItsOwnStates(t *testing.T) {
	for name, test := range map[string]struct {
		lostKind              bucket.Kind
		hasLoaded, isRegained bool
	}{
		"an erasure":          {lostKind: bucket.Erase, isRegained: true},
		"a reclaim":           {lostKind: bucket.Reclaim},
		"a load on each side": {lostKind: bucket.Append, hasLoaded: true},
	} {
		lost, kept := newLine(t), newLine(t)
		common := kept.view.Version
		if test.lostKind == bucket.Reclaim {
			for _, step := range stepsToAVault(lost.view) {
				lost.commit(step)
			}
		}
		lost.load(2, bucket.Append)
		lost.load(3, test.lostKind)
		kept.commit(&catalogpb.Entry{Change: &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Loss: "so that the versions differ"}}})
		if test.hasLoaded {
			kept.load(4, bucket.Append)
		}
		before, path := kept.dataset().rowsState(), lostPaths(new(View), lost.entries, common)[0]
		for step := path.steps[before]; step != nil; step = path.steps[kept.dataset().rowsState()] {
			kept.commit(repetition(step, kept.dataset(), kept.view.Version))
		}
		want, dataset := before, kept.dataset()
		if test.isRegained {
			want = lost.dataset().rowsState()
		}
		if dataset.rowsState() != want || dataset.LoadedSince(dataset.Storage.Newest.Version) {
			t.Errorf("%s: the dataset has %d loads, and the checkpoint %+v", name, len(dataset.Loads), dataset.Storage.Newest)
		}
	}
}

// regainAtOnce has a history lose some loads of a day, and perhaps a cut. Day 0 was loaded before them.
func regainAtOnce(t *testing.T, of day.Day, cutsBuckets bool) (keepsOldest bool, _ error) {
	lost, kept := newLine(t), newLine(t)
	lost.day = of
	lost.load(2, bucket.ReplaceAll)
	lost.load(3, bucket.Append)
	if newest := lost.dataset().Storage.Newest; cutsBuckets {
		next := &Checkpoint{Number: newest.Number + 1, Version: newest.Version, Manifests: make([][32]byte, FirstBuckets)}
		lost.commit(StorageEntry(lost.dataset(), Storage{Oldest: next, Newest: next}, lost.view.Version))
	}
	steps, err := lostPaths(new(View), lost.entries, kept.view.Version)[0].stepsAtOnce(t.Context(), newLine(t).view)
	oldest := kept.dataset().Storage.Oldest
	for _, step := range steps {
		kept.commit(step)
	}
	if dataset := kept.dataset(); (dataset.rowsState() == lost.dataset().rowsState()) != (err == nil) {
		t.Errorf("the dataset has %d loads, and the checkpoints %+v, after %v", len(dataset.Loads), dataset.Storage, err)
	}
	return kept.dataset().Storage.Oldest == oldest, err
}

func TestAPathBesideWholeFilesKeepsTheOldestCheckpoint(t *testing.T) {
	if keepsOldest, err := regainAtOnce(t, 0, false); !keepsOldest || err != nil {
		t.Errorf("the checkpoint is kept: %v, %v", keepsOldest, err)
	}
}

func TestAPathThatCutsBucketsIsTakenIfItChangesNoEarlierDay(t *testing.T) {
	if keepsOldest, err := regainAtOnce(t, 1, true); keepsOldest || err != nil {
		t.Errorf("a checkpoint of other buckets is kept: %v, %v", keepsOldest, err)
	}
}

func TestKnownAPathThatCutsBucketsAndChangesAnEarlierDayIsNotTaken(t *testing.T) {
	if _, err := regainAtOnce(t, 0, true); err == nil {
		t.Fatal("the path is taken: if no paid job can lose its rows, take the bug out of the manual")
	}
	t.Skip("KNOWN BUG: such loads must be made again, though a node has their files")
}

func TestAReclaimNeedsAVaultThatHasAllRows(t *testing.T) {
	l := newLine(t)
	for _, step := range stepsToAVault(l.view) {
		if _, err := l.view.Apply(l.numbered(l.delivery(2, bucket.Reclaim))); !hasCode(err, CodeNoVault) {
			t.Errorf("with the vault %+v, a reclaim got %v", l.view.Vault, err)
		}
		l.commit(step)
	}
	l.load(2, bucket.Reclaim)
}

// A node serves its peers' questions, and may go on with a regaining, before its catalog has started.
func TestANodeRulesOutNoRegainingUntilTheGroupHasConfirmedItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLine(t)
		c, err := Open(Config{
			Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Self: 1, Founding: decodeEntry(l.entries[0]),
			Network: lonelyNetwork{}, Release: ThisRelease, Logger: slog.New(slog.DiscardHandler),
		})
		l.must(err)
		if !c.MayRegain(t.Context(), 1, nil) {
			t.Error("a catalog that has not started ruled it out")
		}
		c.Start(func([]byte) {})
		time.Sleep(2 * time.Minute)
		if !c.MayRegain(t.Context(), 1, nil) {
			t.Error("a catalog whose group has long been away ruled it out")
		}
		l.must(c.Close())
	})
}

type lonelyNetwork struct{ silentNetwork }

func (lonelyNetwork) Up(transport.NodeID) bool          { return false }
func (lonelyNetwork) Acquaintances() []transport.NodeID { return nil }
