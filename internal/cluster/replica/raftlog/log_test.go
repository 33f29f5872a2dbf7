package raftlog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tryOpen(t rapid.TB, fs vfs.FS) (*Log, error) {
	folder, err := MakeFolder(fs, "/data/log")
	must(t, err)
	mark, _, err := DiskFolder{fs, "/"}.Open("mark")
	must(t, err)
	return Open(Config{Folder: folder, MarkFile: mark, Memory: MapMemory{}, LogFileBytes: 512, KeptLogFiles: 2, Random: rand.Uint64, Wake: func() {}})
}

func open(t rapid.TB, fs vfs.FS) *Log {
	l, err := tryOpen(t, fs)
	must(t, err)
	return l
}

// save syncs one entry of a group, whose store has the group's number plus one.
func save(t rapid.TB, l *Log, group uint32, index, term uint64, data string) {
	write := Write{Group: l.Group(group), HardState: &pb.HardState{Term: new(term)}, Entries: []*pb.Entry{{Index: new(index), Term: new(term), Data: []byte(data)}}}
	if write.Group.Origin() == nil {
		write.Origin = &Origin{Replica: 1, Store: uint64(group + 1)}
	}
	done := false
	write.Done = func() { done = true }
	l.Append(write)
	_, err := l.Sync()
	if must(t, err); !done {
		t.Fatal("a write was not done by Sync")
	}
}

type twin struct {
	terms   []uint64 // by index, from 0
	data    []string
	durable uint64 // in its store
}

// Through overwrites, trims and power cuts, each group's log must keep all that
// its store lacks.
func TestLogMatchesAList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		l, term := open(t, fs), uint64(1)
		twins := []*twin{{terms: []uint64{0}, data: []string{""}}, {terms: []uint64{0}, data: []string{""}}}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				group := rapid.Uint32Range(0, 1).Draw(t, "group")
				w := twins[group]
				index := max(w.durable+1, uint64(max(0, len(w.data)-rapid.SampledFrom([]int{0, 0, 0, 3}).Draw(t, "overwritten"))))
				term++
				data := fmt.Sprint(term, strings.Repeat("x", rapid.IntRange(0, 400).Draw(t, "size")))
				save(t, l, group, index, term, data)
				w.terms, w.data = append(w.terms[:index], term), append(w.data[:index], data)
				l.Group(group).Release(index)
			},
			"trim": func(t *rapid.T) {
				durable := map[uint64]uint64{}
				for group, w := range twins {
					w.durable = rapid.Uint64Range(w.durable, uint64(len(w.data)-1)).Draw(t, "durable")
					durable[uint64(group+1)] = w.durable
				}
				must(t, l.Trim(durable))
				if names, _ := fs.List("/data/log"); len(names) > 2 {
					t.Fatalf("%d files are left", len(names))
				}
			},
			"power cut": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				l = open(t, fs)
				for group, w := range twins {
					must(t, l.Group(uint32(group)).Follow(w.durable, w.terms[w.durable]))
				}
			},
			"": func(t *rapid.T) {
				for group, w := range twins {
					g := l.Group(uint32(group))
					last, _ := g.LastIndex()
					entries, err := g.Entries(w.durable+1, last+1, math.MaxUint64)
					must(t, err)
					if !slices.EqualFunc(entries, w.data[w.durable+1:], func(e *pb.Entry, want string) bool {
						return string(e.Data) == want && e.GetTerm() == w.terms[e.GetIndex()]
					}) {
						t.Fatalf("group %d has %v after entry %d, want %v", group, entries, w.durable, w.data[w.durable+1:])
					}
					if got, err := g.Term(w.durable); err != nil || got != w.terms[w.durable] {
						t.Fatalf("entry %d has the term %d, want %d: %v", w.durable, got, w.terms[w.durable], err)
					}
				}
			},
		})
	})
}

func TestFilesThatOnlyFollowersNeedAreKeptOpenAndNotReadAtAStart(t *testing.T) {
	const entries, lacking = 8, 6
	fs := vfs.NewMem()
	l := open(t, fs)
	l.config.KeptLogFiles = 2 * entries
	for index := range uint64(entries) {
		save(t, l, 0, index+1, 1, strings.Repeat("x", 600)) // which fills a file
	}
	l.Group(0).Release(entries)
	must(t, l.Trim(map[uint64]uint64{1: lacking - 1}))
	if all, err := l.Group(0).Entries(1, entries+1, math.MaxUint64); len(all) != entries {
		t.Errorf("a follower would get %d entries: %v", len(all), err)
	}
	must(t, l.Close())
	if first, _ := open(t, fs).Group(0).FirstIndex(); first != lacking {
		t.Errorf("a start reads from entry %d on, and the store lacks entry %d", first, lacking)
	}
}
