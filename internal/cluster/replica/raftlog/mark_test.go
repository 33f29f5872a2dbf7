package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRolledBackDiskNeverCatchesUpWithALostMark(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	save(t, l, 0, 1, 1, "kept")
	kept, backup := l.Mark(), fs.CrashClone(vfs.CrashCloneCfg{})
	save(t, l, 0, 2, 1, "lost")
	lost := l.Mark()

	if honest := open(t, fs.CrashClone(vfs.CrashCloneCfg{})); !honest.Covers(kept) || !honest.Covers(lost) {
		t.Error("an honest restart does not cover its marks")
	}
	restored := open(t, backup)
	for index := range uint64(5) {
		save(t, restored, 0, index+2, 2, "other")
		if !restored.Covers(kept) || restored.Covers(lost) {
			t.Fatalf("at %+v, covers the kept mark: %v, and the lost one: %v", restored.Mark(), restored.Covers(kept), restored.Covers(lost))
		}
	}
}

func TestPeerMustVouchAfterARestart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	before, after := Mark{Disk: 5, Boot: 1, Sequence: 10}, Mark{Disk: 5, Boot: 2, Sequence: 20}
	l.Remember(before, Mark{})
	save(t, l, 0, 1, 1, "carries the mark")
	l = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if l.Remember(after, Mark{}) || l.Remember(after, Mark{5, 1, 9}) || l.PeerMark(5) != before {
		t.Error("a new boot was believed without covering the remembered mark")
	}
	if !l.Remember(after, before) || l.PeerMark(5) != after {
		t.Error("a new boot was not believed after it vouched")
	}
}

func TestCondemnedDiskStaysRefusedAndItsSuccessorIsNotOriginal(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs)
	if !l.Original() {
		t.Error("a first disk is not original")
	}
	must(t, Condemn(l.config.MarkFile))
	if _, err := tryOpen(t, fs); !errors.Is(err, ErrUntrusted) {
		t.Errorf("opening a condemned disk gave %v", err)
	}
	must(t, fs.RemoveAll("/data"))
	if next := open(t, fs); next.Original() || next.Mark().Disk == l.Mark().Disk {
		t.Error("a second disk passes for the first")
	}
	must(t, fs.Remove("/mark"))
	if open(t, fs).Original() {
		t.Error("a second disk passes for the first once the mark file is lost")
	}
}

func TestLatestFork(t *testing.T) {
	l := &Log{identity: &Identity{Boots: []*Boot{
		{Id: 1, FirstSequence: 1}, {Id: 2, FirstSequence: 10}, {Id: 3, FirstSequence: 20},
	}}}
	for mark, want := range map[Mark]uint64{
		{Boot: 1, Sequence: 25}: 10, // boot 1 went on where this disk began boot 2
		{Boot: 9, Sequence: 15}: 10,
		{Boot: 9, Sequence: 25}: 20,
		{Boot: 3, Sequence: 99}: 0, // even the running process has been rolled back
	} {
		if got := l.latestFork(mark, nil); got != want {
			t.Errorf("%+v: got %d, want %d", mark, got, want)
		}
	}
}

func TestADiskThatWasAwayIsHeldToItsOwnLastMark(t *testing.T) {
	fs := vfs.NewMem()
	mount := func(out, in string) {
		must(t, fs.Rename("/data", out))
		if in != "" {
			must(t, fs.Rename(in, "/data"))
		}
	}
	copyTo := func(path string) {
		_, err := vfs.Clone(fs, fs, "/data", path)
		must(t, err)
	}
	wantRefused := func(what string) {
		t.Helper()
		if _, err := tryOpen(t, fs); !errors.Is(err, ErrUntrusted) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	l := open(t, fs)
	save(t, l, 0, 1, 1, "first")
	copyTo("/old")
	save(t, l, 0, 2, 1, "second")
	copyTo("/recent")

	mount("/true", "")
	save(t, open(t, fs), 1, 1, 1, "on the empty disk")
	mount("/empty", "/old")
	wantRefused("an old copy")
	mount("/old", "/true")
	if l = open(t, fs); l.Original() {
		t.Error("a node that has had two disks could found the cluster")
	}
	save(t, l, 0, 3, 1, "third")
	mount("/true", "/recent")
	wantRefused("a copy that was whole before the disk came back")
	must(t, Condemn(l.config.MarkFile))
	wantRefused("that copy, once the disk is condemned")
	mount("/recent", "/true")
	wantRefused("the condemned disk")
	mount("/true", "/empty")
	open(t, fs)
}

func TestAMarkIsBegunOnlyForADiskThatTheFileNeverKnew(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs)
	folder, marks := l.config.Folder.(DiskFolder), l.config.MarkFile
	save(t, l, 0, 1, 1, "first")
	must(t, writeMark(marks, Mark{Disk: l.Mark().Disk + 1, Boot: 1, Sequence: 1}))
	if _, err := tryOpen(t, fs); !errors.Is(err, ErrBehindMark) {
		t.Errorf("another disk's mark gave %v", err)
	}
	must(t, BeginMark(folder, marks))
	open(t, fs)

	must(t, Condemn(marks))
	must(t, fs.Rename("/data", "/condemned"))
	open(t, fs)
	must(t, errors.Join(fs.RemoveAll("/data"), fs.Rename("/condemned", "/data"), BeginMark(folder, marks)))
	if _, err := tryOpen(t, fs); !errors.Is(err, ErrBehindMark) {
		t.Errorf("a condemned disk that came back gave %v", err)
	}
}
