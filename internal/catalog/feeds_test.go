package catalog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A feedLog is a catalog's history with one dataset, of two tables.
type feedLog struct {
	testing.TB
	view    *View
	entries [][]byte
	now     time.Time // of the next entry, unless it is zero
	buckets int       // FirstBuckets if 0
}

var firstNight = day.Date(2020, 1, 1)

func nights(first, last int) day.Range {
	return day.Range{First: firstNight + day.Day(first), Last: firstNight + day.Day(last)}
}

func newFeedLog(t testing.TB) *feedLog {
	l := &feedLog{TB: t, view: new(View)}
	founding, _, err := Found([]Node{{ID: 1, URL: "http://node", PeerAddress: "node:1"}}, 1, 1)
	l.equal(err, nil)
	l.apply(founding)
	const table = "{day: {column: date}, rows_per_day: 1, columns: {n: {type: integer, min: 0, max: 9}}}"
	declared, err := schema.ParseDataset([]byte("{name: health, cap: {rho: 1}, unit: {column: id, protect: day}, tables: {visits: " + table + ", labs: " + table + "}}"))
	l.equal(err, nil)
	packed, _ := json.Marshal(declared.Pack())
	created := &catalogpb.CreateDataset{SchemaJson: packed, Settings: encode(budget.DefaultSettings()), OnSegments: true}
	l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: created}})
	return l
}

func (l *feedLog) equal(got, want any) {
	l.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		l.Fatalf("got %v, want %v", got, want)
	}
}

func (l *feedLog) dataset() *Dataset { return l.view.Dataset("health") }

func (l *feedLog) apply(entry *catalogpb.Entry) {
	entry.Version, entry.Actor, entry.UnixMillis = l.view.Version+1, "admin", cmp.Or(l.now, time.Now()).UnixMilli()
	if entry.Id == nil {
		entry.Id = []byte(rand.Text())
	}
	l.view, l.entries = l.view.replay(entry), append(l.entries, encode(entry))
}

func (l *feedLog) load(table int, source string, kind bucket.Kind, days day.Range) {
	d, version := l.dataset(), l.view.Version
	var parcels []Parcel
	for i, name := range l.fileNames() {
		parcels = append(parcels, Parcel{FirstHash: uint64(2*i + 1), LastHash: uint64(2*i + 2), Days: days, Name: name, SizeBytes: 30_000})
	}
	delivery := encodeDelivery(Delivery{Table: table, Source: d.SourceNumber(source), Kind: kind, Parcels: parcels})
	delivery.SourceName = source
	tallies := slices.Repeat([]trim.Tally{{Stored: 7000, Dropped: 20, Sums: []float32{1, 2, 3}, RowsHash: version}}, days.Len())
	l.apply(loadEntry("health", Load{ID: version, Days: days}, &catalogpb.CommitLoad{
		Delivery: delivery, Appends: !kind.Folds(), Begun: version, History: d.History(version), Counted: version, Tallies: encodeTallies(tallies),
	}))
}

// fileNames returns a new name for each bucket.
func (l *feedLog) fileNames() [][32]byte {
	names := make([][32]byte, cmp.Or(l.buckets, FirstBuckets))
	for i := range names {
		rand.Read(names[i][:])
	}
	return names
}

func (l *feedLog) expect(days day.Range, sources ...string) {
	change := &catalogpb.ExpectSources{Dataset: "health", Sources: sources, FirstDay: int32(days.First), LastDay: int32(days.Last), LateAfterSeconds: 6 * 3600}
	l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_ExpectSources{ExpectSources: change}})
}

// checkpoint says that no pin needs the rows as they were before the last load.
func (l *feedLog) checkpoint() {
	d := l.dataset()
	next := *d.Storage.Newest
	next.Number, next.Version, next.Manifests = next.Number+1, d.Loads[len(d.Loads)-1].Version, l.fileNames()
	l.apply(StorageEntry(d, Storage{Oldest: &next, Newest: &next}, l.view.Version))
}

func TestATrialIsOvertakenByAnyLoadAndByAnotherNumberForItsSource(t *testing.T) {
	for name, between := range map[string]func(*feedLog){
		"a load":       func(l *feedLog) { l.load(1, "", bucket.Append, nights(9, 9)) },
		"a new source": func(l *feedLog) { l.expect(nights(0, 0), "south") },
	} {
		tried, l := newFeedLog(t), newFeedLog(t)
		tried.load(0, "north", bucket.Append, nights(0, 0))
		between(l)
		if _, err := l.view.Apply(decodeEntry(tried.entries[2])); !hasCode(err, CodeOvertaken) {
			t.Errorf("after %s: got %v", name, err)
		}
	}
}

func TestDaysThatWereNotMeasuredClaimNoBound(t *testing.T) {
	l := newFeedLog(t)
	bound := func(days day.Range) string { return fmt.Sprint(l.dataset().LossBound(days)) }
	unmeasured := &catalogpb.CommitLoad{Delivery: &catalogpb.Delivery{}, Begun: l.view.Version, Counted: l.view.Version}
	l.apply(loadEntry("health", Load{ID: 1, Days: nights(0, 0)}, unmeasured))
	l.equal(bound(nights(0, 0)), fmt.Sprint(trim.Unknown, false))
	l.load(0, "", bucket.Append, nights(0, 1))
	l.load(0, "north", bucket.Replace, nights(0, 1))
	l.load(1, "", bucket.ReplaceAll, nights(0, 1))
	l.equal(bound(nights(0, 1)), fmt.Sprint(trim.Unknown, true))
	l.equal(bound(nights(1, 1)), fmt.Sprint(trim.Default, true))
	l.load(0, "", bucket.ReplaceAll, nights(0, 0))
	l.equal(bound(nights(0, 1)), fmt.Sprint(trim.Default, true))
}

func TestAPinFixesWhichSourcesItsDaysLack(t *testing.T) {
	l := newFeedLog(t)
	l.expect(nights(1, 999), "north", "south")
	l.load(0, "NORTH", bucket.Replace, nights(0, 3))
	l.load(1, "south", bucket.Replace, nights(1, 3))
	l.load(0, "south", bucket.Append, nights(2, 2))
	l.load(0, "south", bucket.Delete, nights(0, 3))
	pin, want := l.view.Version, "[south has not loaded visits for 2 days between 2020-01-02 and 2020-01-04]"
	l.equal(l.dataset().Gaps(nights(0, 3)), want)
	l.equal([]bool{l.dataset().HasExpectedSources(0, firstNight+2), l.dataset().HasExpectedSources(0, firstNight+3), l.dataset().HasExpectedSources(1, firstNight)}, "[true false false]")
	l.equal(l.dataset().MissingDay(1, nights(0, 3)), "2020-01-01")

	l.expect(nights(1, 0), "south")
	l.equal(l.dataset().Gaps(nights(0, 3)), want)
	for _, kind := range []bucket.Kind{bucket.Erase, bucket.Reclaim} {
		l.view.Vault = new(Vault) // which a reclaim needs
		l.load(0, "", kind, nights(0, 3))
		l.equal(l.dataset().Gaps(nights(0, 3)), want)
	}
	l.load(1, "", bucket.Append, day.UndatedRange)
	l.equal(l.dataset().Gaps(nights(0, 3)), want)
	l.load(0, "south", bucket.Append, nights(3, 3))
	l.equal(l.dataset().Gaps(nights(0, 3)), "[]")
	l.equal(l.dataset().AsOf(pin).Gaps(nights(0, 3)), want)

	due := (firstNight + 5).Time().Add(6 * time.Hour)
	l.equal(l.dataset().Late(l.dataset().Expectations()[0], due.Add(-time.Second)).Days, 0)
	l.equal(l.dataset().Late(l.dataset().Expectations()[0], due), "north has not loaded visits for 2020-01-05")
}

func TestForgottenLoadsStillServePinsAndLaggingShards(t *testing.T) {
	l := newFeedLog(t)
	l.load(0, "", bucket.Append, nights(0, 40))     // version 3 opens the days
	l.load(0, "", bucket.ReplaceAll, nights(0, 9))  // 4 is folded over
	l.load(0, "", bucket.ReplaceAll, nights(0, 20)) // 5
	l.load(1, "", bucket.ReplaceAll, nights(0, 20)) // 6
	l.load(0, "", bucket.Append, nights(0, 20))     // 7 leaves no trace
	l.load(0, "", bucket.Append, nights(0, 40))     // 8
	history := l.dataset().History(8)
	for range 2 * recentLoads {
		l.load(0, "north", bucket.Append, nights(50, 50))
	}
	l.checkpoint()
	l.load(0, "", bucket.ReplaceAll, nights(0, 50))
	l.equal(len(l.dataset().Loads), recentLoads+1)
	l.equal(len(slices.Collect(l.dataset().CommittedIDs)) > 2*recentLoads, true)

	pinned := l.dataset().AsOf(8)
	version, _ := pinned.Version(nights(0, 40))
	l.equal([]uint64{version, pinned.History(8)}, []uint64{8, history})
	var versions []uint64
	for _, load := range l.dataset().LoadsAfter(2)[:6] {
		versions = append(versions, load.Version)
	}
	l.equal(versions, []uint64{3, 5, 6, 8, 9, l.dataset().Loads[0].Version})
}

type silentNetwork struct{ Network }

func (silentNetwork) Handle(transport.Kind, func(transport.NodeID, []byte)) {}

func (silentNetwork) Serve(transport.Kind, func(context.Context, transport.NodeID, []byte) ([]byte, error)) {
}

// store writes the history as a node's copy, and returns a function that opens it.
func (l *feedLog) store() (open func() *Catalog) {
	config := Config{
		Dir: l.TempDir(), MarkFile: filepath.Join(l.TempDir(), "mark"), Founding: decodeEntry(l.entries[0]),
		Network: silentNetwork{}, Release: ThisRelease, Logger: slog.New(slog.DiscardHandler),
	}
	open = func() *Catalog {
		c, err := Open(config)
		l.equal(err, nil)
		return c
	}
	c := open()
	for entries := range slices.Chunk(l.entries, 1000) {
		c.accept(entries)
	}
	l.equal(c.Close(), nil)
	return open
}

func TestOldEntriesAreReadFromTheDisk(t *testing.T) {
	l := newFeedLog(t)
	for range 3 * recentEntries {
		l.load(0, "", bucket.Append, nights(0, 0))
	}
	c := l.store()()
	defer c.Close()
	stored := len(l.entries)
	for range 3 * recentEntries {
		l.load(0, "", bucket.Append, nights(0, 0))
	}
	c.accept(l.entries[stored:])
	l.equal(len(c.log().recent), recentEntries)
	for _, version := range []int{0, 1, indexStep, indexStep + 1, stored + indexStep, len(l.entries)} {
		entries, err := c.log().after(uint64(version), math.MaxInt)
		if err != nil || !slices.EqualFunc(entries, l.entries[version:], bytes.Equal) {
			t.Errorf("after version %d: got %d entries and %v", version, len(entries), err)
		}
	}
	l.equal([]bool{c.accept(l.entries[:2]), c.accept(newFeedLog(t).entries[1:])}, "[false true]")

	_, err := c.file.entries.WriteAt([]byte("damage"), c.file.index[1]+headerBytes)
	l.equal(err, nil)
	if _, err := AllChanges(c); err == nil {
		t.Error("a damaged copy gave a history")
	}
}

func TestKnownAStartReplaysEveryEntry(t *testing.T) {
	const entries = 500
	workAfter := func(changes int) float64 {
		l := newFeedLog(t)
		for range changes {
			l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_Configure{Configure: &catalogpb.Configure{
				Dataset: "health", Settings: encode(l.dataset().Settings), BaseVersion: l.dataset().SettingsVersion,
			}}})
		}
		open := l.store()
		return testing.AllocsPerRun(1, func() { l.equal(open().Close(), nil) })
	}
	if workAfter(entries)-workAfter(0) < entries {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: a start takes longer for each change that was ever made, even if that left nothing behind")
}

// Every node keeps the days as they were after each load that a pin may need.
func TestAPartOfAHistoryTakesFewPagesOfDays(t *testing.T) {
	const parts = 10
	l := newFeedLog(t)
	for part := range parts {
		l.load(0, fmt.Sprint("part-", part), bucket.Replace, nights(0, 3651))
	}
	l.equal(l.dataset().countPages(), 3*parts) // the first month, the last, and all between
}

func TestHeldLoadsAreSettledInOrderAfterTheDatasetHasForgottenLoads(t *testing.T) {
	for _, hasRival := range []bool{false, true} {
		l := newFeedLog(t)
		l.load(0, "north", bucket.Replace, nights(0, 0))
		propose := func(id uint64, kind bucket.Kind, accepts bool) *catalogpb.Entry {
			delivery, version := encodeDelivery(Delivery{Source: 1, Kind: kind}), l.view.Version
			delivery.SourceName = "north"
			return loadEntry("health", Load{ID: id, Days: nights(0, 0)}, &catalogpb.CommitLoad{
				Delivery: delivery, Appends: !kind.Folds(), Begun: version, History: l.dataset().History(version), Counted: version, Accepts: accepts,
			})
		}
		for i, kind := range []bucket.Kind{bucket.Append, bucket.Correct} {
			hold := &catalogpb.HoldLoad{Load: propose(uint64(1e6+i), kind, false).GetCommitLoad(), Begun: l.view.Version}
			l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_HoldLoad{HoldLoad: hold}})
		}
		if hasRival {
			l.load(0, "north", bucket.Append, nights(0, 0))
		}
		for range 2 * recentLoads {
			l.load(0, "south", bucket.Append, nights(1, 1))
		}
		l.checkpoint()
		l.apply(propose(1e6, bucket.Append, true))
		open := l.dataset().Held.Open()
		l.equal([]any{len(open), l.dataset().hasForgotten, open[0].CheckAcceptable(l.dataset()) != nil}, []any{1, true, hasRival})
	}
}
