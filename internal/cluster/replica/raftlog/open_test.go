package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

const writes = 12

var written = strings.Repeat("x", 40)

// eachDamage changes each byte of a log and its mark in turn, and opens what is left.
func eachDamage(t *testing.T, change func(content []byte, offset int), judge func(l *Log, err error) error) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	for index := range uint64(writes) {
		save(t, l, 0, index+1, 1, written)
	}
	names, err := fs.List("/data/log")
	must(t, err)
	for _, name := range append(names, "../../mark") {
		path := fs.PathJoin("/data/log", name)
		file, err := fs.Open(path)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, err)
		for offset := range content {
			damaged, changed := fs.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(content)
			change(changed, offset)
			file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt(changed, 0)
			must(t, err)
			reopened, err := tryOpen(t, damaged)
			if err := judge(reopened, err); err != nil {
				t.Fatalf("with byte %d of %s changed: %v", offset, path, err)
			}
		}
	}
}

func hasEveryWrite(l *Log, err error) error {
	if err != nil {
		return err
	}
	entries, err := l.Group(0).Entries(1, writes+1, math.MaxUint64)
	if err == nil && slices.ContainsFunc(entries, func(e *pb.Entry) bool { return string(e.Data) != written || e.GetTerm() != 1 }) {
		return fmt.Errorf("the log opens, and has %v", entries)
	}
	return err
}

func TestOneFlippedBitIsPutRight(t *testing.T) {
	for bit := range 8 {
		eachDamage(t, func(content []byte, offset int) { content[offset] ^= 1 << bit }, hasEveryWrite)
	}
}

func TestNoDamageLosesAWriteSilently(t *testing.T) {
	eachDamage(t, func(content []byte, offset int) { content[offset] ^= 3 << (offset % 7) }, func(l *Log, err error) error {
		if errors.Is(err, ErrUntrusted) {
			return nil
		}
		return hasEveryWrite(l, err)
	})
}

// The CRC's own polynomial can be added to a frame anywhere, and then one more flip looks like the only one.
func TestDamageThatOnlyLooksLikeOneBitIsNotMended(t *testing.T) {
	frame, at, err := encodeFrame(nil, 1, new(Frame), []*pb.Entry{{Data: []byte(written)}})
	must(t, err)
	binary.LittleEndian.PutUint64(frame[at:], binary.LittleEndian.Uint64(frame[at:])^(crc32.Castagnoli<<1|1))
	frame[at+20] ^= 1
	if bit, _ := suspectBit(frame); bit != 8*(at+20) {
		t.Fatalf("the checksum points to bit %d", bit)
	}
	if _, mended := mendFrame(frame, 1); mended {
		t.Error("the frame was taken for whole")
	}
}

// The mark of the second copy differs from the first's in one bit.
func TestAnOldCopyIsNotTakenForAFlippedMark(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	save(t, l, 0, 1, 1, written)
	old := fs.CrashClone(vfs.CrashCloneCfg{})
	save(t, l, 0, 2, 1, written)
	must(t, vfs.CopyAcrossFS(fs, "/mark", old, "/mark"))
	if _, err := tryOpen(t, old); !errors.Is(err, ErrBehindMark) || l.Mark().Sequence != 3 {
		t.Errorf("at %+v, got %v", l.Mark(), err)
	}
}
