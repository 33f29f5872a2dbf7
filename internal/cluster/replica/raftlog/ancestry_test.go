package raftlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnAncestryPlacesTheForkFromALostBoot(t *testing.T) {
	l := &Log{identity: &Identity{Boots: []*Boot{
		{Id: 1, FirstSequence: 1}, {Id: 2, FirstSequence: 10}, {Id: 3, FirstSequence: 20},
	}}}
	lost := Mark{Boot: 9, Sequence: 25}
	for want, ancestry := range map[uint64][]uint64{10: {9, 8, 1}, 20: {9, 2, 1}, 0: {9, 3, 2, 1}} {
		if got := l.latestFork(lost, ancestry); got != want {
			t.Errorf("after the boots %v: got %d, want %d", ancestry, got, want)
		}
	}
	if got := l.Ancestry(); !slices.Equal(got, []uint64{3, 2, 1}) {
		t.Errorf("the disk's own boots are %v", got)
	}
}

func TestAPeersBootsOutliveRestartsAndEndWithItsBoot(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	mark, ancestry := Mark{Disk: 5, Boot: 3, Sequence: 10}, []uint64{3, 2, 1}
	l.Remember(mark, Mark{})
	l.RememberAncestry(mark.Disk, ancestry)
	for index := range uint64(3) {
		mark.Sequence++
		l.Remember(mark, Mark{})
		save(t, l, 0, index+1, 1, "carries the mark")
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		l = open(t, fs)
		if got := l.PeerAncestry(l.PeerMark(mark.Disk)); !slices.Equal(got, ancestry) {
			t.Fatalf("after %d restarts the boots are %v", index+1, got)
		}
	}
	next := Mark{Disk: 5, Boot: 4, Sequence: 20}
	l.Remember(next, mark)
	if got := l.PeerAncestry(next); got != nil {
		t.Errorf("another boot inherits %v", got)
	}
}
