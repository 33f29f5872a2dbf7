package catalog

import (
	"context"
	"encoding/json"
	"errors"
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
}

func (l *line) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *line) dataset() *Dataset { return l.view.DatasetByID(1) }

func (l *line) commit(entry *catalogpb.Entry) {
	l.t.Helper()
	entry.Release, entry.Version = uint32(ThisRelease), l.view.Version+1
	next, err := l.view.Apply(entry)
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

// load also commits a checkpoint.
func (l *line) load(id uint64, kind bucket.Kind) {
	version := l.view.Version
	l.commit(loadEntry("visits", Load{ID: id}, &catalogpb.CommitLoad{
		Delivery: encodeDelivery(Delivery{Kind: kind}), Begun: version, History: l.dataset().History(version), Counted: version,
	}))
	next := &Checkpoint{Number: l.dataset().Storage.Newest.Number + 1, Version: l.view.Version, Manifests: [][32]byte{{byte(id)}}}
	l.commit(StorageEntry(l.dataset(), Storage{Oldest: next, Newest: next}, version))
}

func TestALostPathIsFollowedOnlyFromItsOwnStates(t *testing.T) {
	for name, test := range map[string]struct {
		lostKind              bucket.Kind
		hasLoaded, isRegained bool
	}{
		"an erasure":          {lostKind: bucket.Erase, isRegained: true},
		"a reclaim":           {lostKind: bucket.Reclaim, isRegained: true},
		"a load on each side": {lostKind: bucket.Append, hasLoaded: true},
	} {
		lost, kept := newLine(t), newLine(t)
		common := kept.view.Version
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

func TestALostReclaimIsRepeatedUnlessAJobReadTheRowsThatItForgets(t *testing.T) {
	lost, kept := newLine(t), newLine(t)
	for i, kind := range []bucket.Kind{bucket.Append, bucket.Delete, bucket.Append, bucket.Reclaim, bucket.Replace} {
		lost.load(uint64(i+2), kind)
	}
	loads := lostPaths(new(View), lost.entries, kept.view.Version)[0].loads
	after := func(id int) uint64 { return lost.dataset().Loads[id-1].History }
	isRefused := func(view *View, readings ...Reading) bool {
		list := func(context.Context, *Dataset, day.Range, uint64) ([]Reading, error) { return readings, nil }
		return errors.Is(loads.checkReclaims(t.Context(), view, view.DatasetByID(1), Evidence{Readings: list}), errReclaimedDayRead)
	}
	for name, test := range map[string]struct {
		read      Reading
		isRefused bool
	}{
		"the rows of the snapshot":     {Reading{History: after(1)}, true},
		"the rows before the deletion": {Reading{History: after(2)}, true},
		"unknown rows":                 {Reading{}, true},
		"the rows after the deletion":  {Reading{History: after(3)}, false},
		"the rows after the reclaim":   {Reading{History: after(5)}, false},
		"unknown rows of another day":  {Reading{Days: day.Range{First: 1, Last: 1}}, false},
	} {
		if got := isRefused(kept.view, test.read); got != test.isRefused {
			t.Errorf("after a job on %s, the reclaim is refused: %t", name, got)
		}
	}
	restarted := *kept.view
	restarted.Restored = restarted.Version + 1
	if !isRefused(&restarted) || isRefused(lost.view, Reading{}) {
		t.Error("a shard's restart must stop a reclaim, and nothing can stop one that is repeated already")
	}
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
