package catalog

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/kv"
)

// newLongLog has three times recentEntries loads of 40 buckets, with a checkpoint after every eighth.
func newLongLog(t *testing.T) *feedLog {
	l := newFeedLog(t)
	l.buckets = 40
	l.loadNights(3 * recentEntries / 8)
	return l
}

func (l *feedLog) loadNights(count int) {
	for night := range count {
		for source := range 8 {
			l.load(source%2, fmt.Sprint("hospital-", source), bucket.Replace, nights(night, night))
		}
		l.checkpoint()
	}
}

// allEntries returns a copy's entries from version 2, all read from its file.
func (l *feedLog) allEntries(c *Catalog) [][]byte {
	entries, err := readHistory(filepath.Join(c.config.Dir, entriesName))
	l.equal(err, nil)
	return entries
}

// checkSameHistory replays some entries beside the whole ones, and returns how many are thin.
func (l *feedLog) checkSameHistory(entries [][]byte) (thin int) {
	l.Helper()
	l.equal(len(entries), len(l.entries)-1)
	got, want := new(View).replay(decodeEntry(l.entries[0])), new(View).replay(decodeEntry(l.entries[0]))
	for i, encoded := range entries {
		entry, whole := decodeEntry(encoded), decodeEntry(l.entries[i+1])
		got, want = got.replay(entry), want.replay(whole)
		g, w := got.Dataset("health"), want.Dataset("health")
		if !bytes.Equal(entry.Id, whole.Id) || g.rowsState() != w.rowsState() || len(g.Storage.Newest.Manifests) != len(w.Storage.Newest.Manifests) {
			l.Fatalf("version %d differs", entry.Version)
		}
		if len(encoded) < len(l.entries[i+1]) {
			thin++
		}
	}
	g, w := got.Dataset("health"), want.Dataset("health")
	l.equal([]any{*g.Storage.Oldest, *g.Storage.Newest}, []any{*w.Storage.Oldest, *w.Storage.Newest})
	for i, load := range w.LoadsAfter(w.Storage.Oldest.Version) {
		l.equal(g.LoadsAfter(g.Storage.Oldest.Version)[i].Parcels, load.Parcels)
	}
	return thin
}

func TestAThinCopyHasTheSameHistoryAndAudit(t *testing.T) {
	l := newLongLog(t)
	open := l.store()
	c := open()
	records, err := AllChanges(c)
	l.equal(err, nil)
	before := c.file.size
	l.equal(c.thin(), nil)
	if c.file.size > before/2 {
		t.Errorf("the file went from %d bytes to %d", before, c.file.size)
	}
	after, err := AllChanges(c)
	l.equal([]any{len(after), after[500], err}, []any{len(records), records[500], nil})

	l.loadNights(2)
	c.accept(l.entries[c.View().Version:])
	l.equal(c.Close(), nil)
	c = open()
	defer c.Close()
	l.equal(l.checkSameHistory(l.allEntries(c)), len(records)-2-recentEntries)
}

func TestListsThatAPinNeedsStayWhole(t *testing.T) {
	l := newLongLog(t)
	pinned, passed := l.dataset().Storage.Newest, int(l.view.Version)-3
	for range 2 * recentEntries {
		l.load(0, "", bucket.Append, nights(0, 0))
	}
	next := &Checkpoint{Number: pinned.Number + 1, Version: l.view.Version, Manifests: l.fileNames()}
	l.apply(StorageEntry(l.dataset(), Storage{Oldest: pinned, Newest: next}, l.view.Version))
	c := l.store()()
	defer c.Close()
	l.equal(c.thin(), nil)
	l.equal(l.checkSameHistory(l.allEntries(c)), passed)
}

func TestANodeThatIsEmptyOrFarBehindCatchesUpFromAThinCopy(t *testing.T) {
	l := newLongLog(t)
	peer := l.store()()
	defer peer.Close()
	l.equal(peer.thin(), nil)
	for _, has := range []int{1, 700} {
		behind := (&feedLog{TB: t, entries: l.entries[:has]}).store()()
		for behind.View().Version < l.view.Version {
			reply := new(catalogpb.Exchange)
			l.equal(peer.log().fill(reply, behind.View().Version, replyBytes), nil)
			isShared, err := behind.sharesHistory(reply)
			l.equal([]any{isShared, err, behind.accept(reply.Entries)}, []any{true, nil, false})
		}
		if l.checkSameHistory(l.allEntries(behind)) == 0 {
			t.Error("it was sent no thin entry")
		}
		l.equal(behind.Close(), nil)
	}
}

func TestAThinLoadNamesAnAbsentFileWhereverItHadOne(t *testing.T) {
	l := newFeedLog(t)
	l.load(0, "", bucket.Append, nights(3, 9))
	whole := l.dataset().Loads[0].Parcels
	thin := decodeDelivery(decodeEntry(thinned(l.entries[2])).GetCommitLoad().Delivery).Parcels
	l.equal([]any{len(thin), thin[0].FirstHash, thin[0].LastHash, thin[0].Days}, []any{1, whole[0].FirstHash, whole[len(whole)-1].LastHash, nights(3, 9)})
	l.equal(slices.ContainsFunc(whole, func(parcel Parcel) bool { return parcel.Name == thin[0].Name }), false)
}

func TestARewriteKeepsWhatArrivesMeanwhileAndSurvivesACrash(t *testing.T) {
	l := newLongLog(t)
	c := l.store()()
	defer c.Close()
	crashed, stored := c.config, len(l.entries)
	crashed.Dir, crashed.MarkFile = t.TempDir(), filepath.Join(t.TempDir(), "mark")
	l.loadNights(1)
	isReplaced, err := c.file.rewrite(t.Context(), func(version uint64, entry []byte) []byte {
		switch version {
		case 3:
			return thinned(entry)
		case 2000:
			c.accept(l.entries[stored:])
			l.equal(os.CopyFS(crashed.Dir, os.DirFS(c.config.Dir)), nil)
		}
		return entry
	})
	l.equal([]any{isReplaced, err}, []any{true, nil})
	l.equal(l.checkSameHistory(l.allEntries(c)), 1)
	indexed, err := c.file.read(l.view.Version-indexStep, l.view.Version+1, math.MaxInt)
	l.equal([]any{slices.EqualFunc(indexed, l.entries[len(l.entries)-1-indexStep:], bytes.Equal), err}, []any{true, nil})

	l.equal(len((&file{dir: crashed.Dir}).pathsWith(draftName)), 1)
	restarted, err := Open(crashed)
	l.equal(err, nil)
	defer restarted.Close()
	l.equal([]int{l.checkSameHistory(l.allEntries(restarted)), len(restarted.file.pathsWith(draftName))}, []int{0, 0})
}

func TestARewriteReplacesNoCopyThatIsDamagedOrSetAside(t *testing.T) {
	for name, harm := range map[string]func(*file) error{
		"set aside": (*file).setAside,
		"damaged": func(f *file) error {
			_, err := f.entries.WriteAt([]byte("damage"), f.size-10)
			return err
		},
	} {
		l := newFeedLog(t)
		l.loadNights(2)
		c := l.store()()
		l.equal(harm(c.file), nil)
		if isReplaced, _ := c.file.rewrite(context.Background(), func(_ uint64, entry []byte) []byte { return entry }); isReplaced {
			t.Errorf("a copy that was %s was replaced", name)
		}
		l.equal([]any{len(c.file.pathsWith(draftName)), c.Close()}, []any{0, nil})
	}
}

// propose has a replica decide entries, each as its own entry of the Raft log.
func propose(m *machine, entries ...[]byte) {
	for _, entry := range decodeEntries(entries) {
		entry.Version = 0
		m.Apply(1, 1, encode(&catalogpb.Batch{Proposals: []*catalogpb.Entry{entry}}))
	}
}

func TestAReplicaThinsOnlyWhatIsShippedAndARestoreReplaysIt(t *testing.T) {
	l := newLongLog(t)
	founding, store := decodeEntry(l.entries[0]), kv.Memory{}
	m := NewReplayer(founding, store).machine
	propose(m, l.entries[1:]...)
	thin := l.checkSameHistory(storedEntries(store))
	l.equal(thin, len(l.entries)-2-recentEntries)

	decided := len(l.entries)
	l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_AttachVault{AttachVault: Attachment("file:///vault", "vault", Allowance{})}})
	l.loadNights(10)
	propose(m, l.entries[decided:]...)
	l.equal(l.checkSameHistory(storedEntries(store)), thin+1)
	propose(m, encode(&catalogpb.Entry{Change: &catalogpb.Entry_Barrier{Barrier: &catalogpb.Barrier{Publishes: l.view.Version}}}))
	l.equal(l.checkSameHistory(storedEntries(store)), len(l.entries)-2-recentEntries)

	emptied := (&feedLog{TB: t, entries: l.entries[:1]}).store()()
	defer emptied.Close()
	emptied.Learn(NewReplayer(founding, store))
	l.checkSameHistory(l.allEntries(emptied))
}

func TestThinEntriesOfALostHistoryAreRegained(t *testing.T) {
	lost := newLongLog(t)
	c := lost.store()()
	defer c.Close()
	lost.equal(c.thin(), nil)
	kept := &feedLog{TB: t, view: new(View)}
	for _, entry := range lost.entries[:11] {
		kept.apply(decodeEntry(entry))
	}
	kept.apply(&catalogpb.Entry{Change: &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Loss: "so that the versions differ"}}})
	path := lostPaths(c.FirstView(), lost.allEntries(c), 11)[0]
	for step := path.steps[kept.dataset().rowsState()]; step != nil; step = path.steps[kept.dataset().rowsState()] {
		kept.apply(repetition(step, kept.dataset(), kept.view.Version))
	}
	kept.equal(kept.dataset().rowsState(), lost.dataset().rowsState())
	kept.equal(kept.dataset().Storage.Newest.Manifests, lost.dataset().Storage.Newest.Manifests)
}
