package securitylog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/apitypes"
	"ration/internal/durable"
)

// Format numbers the files, whose names hold it, and the export. A node leaves the files of other formats alone.
const Format = 1

// Reads have files of their own, so that no number of them can push out a refusal.
type streamID int

const (
	others streamID = iota
	reads
	streamCount
)

func streamOf(kind string) streamID {
	if kind == apitypes.EventRead || kind == apitypes.EventFailure {
		return reads
	}
	return others
}

const (
	// A file is named for its stream, its format, its number and the time of its first event, as in reads.1.0000000007.20270110T024601.438051Z.jsonl.
	fileName, fileTime = "%s%010d.%s.jsonl", "20060102T150405.000000Z"
	// A file ends at 1/fileParts of its stream's room, or at fileAge, so that old events can go in small steps.
	fileParts, fileAge = 32, 24 * time.Hour
	leastFileBytes     = 4 << 10 // that one counts as
	prunePause         = time.Hour
)

// A folder has the files of one stream. It is safe for concurrent use.
type folder struct {
	disk        vfs.FS
	dir, prefix string
}

type file struct {
	name   string
	number int64
	began  time.Time
}

// list returns the files, the oldest first.
func (f folder) list() (files []file, _ error) {
	names, err := f.disk.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		found := file{name: name}
		var rest string
		if _, err := fmt.Sscanf(name, f.prefix+"%d.%s", &found.number, &rest); err == nil && strings.HasSuffix(rest, ".jsonl") {
			found.began, _ = time.Parse(fileTime, strings.TrimSuffix(rest, ".jsonl")) // it then counts as old
			files = append(files, found)
		}
	}
	return files, err
}

func (f folder) path(of file) string { return f.disk.PathJoin(f.dir, of.name) }

// A stream appends to its newest file. It begins another after a restart or a failed write, so only a file's last line can be torn.
type stream struct {
	folder
	room int64
	age  time.Duration

	open     vfs.File // nil between files
	began    time.Time
	size     int64
	isDirty  bool
	prunedAt time.Time
}

func newStream(config Config, id streamID) *stream {
	name, room := "others", config.Bytes/4
	if id == reads {
		name, room = "reads", config.Bytes-room
	}
	return &stream{folder: folder{config.Disk, config.Dir, fmt.Sprintf("%s.%d.", name, Format)}, room: room, age: config.Age}
}

func (s *stream) append(lines []byte, first time.Time) error {
	if s.open != nil && (s.size >= s.room/fileParts || first.Sub(s.began) >= fileAge) {
		_ = s.close() // the next file shows whether the disk works
	}
	if s.open == nil {
		if err := s.begin(first); err != nil {
			return err
		}
	}
	written, err := s.open.Write(lines)
	if s.size, s.isDirty = s.size+int64(written), true; err != nil {
		return errors.Join(err, s.close())
	}
	return nil
}

func (s *stream) begin(first time.Time) error {
	if err := s.disk.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	last, err := s.prune(first)
	if err != nil {
		return err
	}
	name := fmt.Sprintf(fileName, s.prefix, last+1, first.UTC().Format(fileTime))
	created, err := s.disk.Create(s.path(file{name: name}), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.open, s.began, s.size = created, first, 0
	return errors.Join(durable.SyncFolder(s.disk, s.dir), durable.SyncFolder(s.disk, s.disk.PathDir(s.dir)))
}

// prune deletes the files that are too old, and the oldest until there is room for one more. It returns the last file's number.
// It also deletes empty ones, or a full disk's failed writes would push all events out.
func (s *stream) prune(now time.Time) (last int64, _ error) {
	files, err := s.list()
	left := s.room - s.room/fileParts
	for i, each := range slices.Backward(files) {
		last = max(last, each.number)
		info, statErr := s.disk.Stat(s.path(each))
		if statErr != nil || s.open != nil && i == len(files)-1 {
			continue
		}
		if info.Size() > 0 {
			left -= max(info.Size(), leastFileBytes)
		}
		if info.Size() == 0 || left < 0 || now.Sub(each.began) > s.age+fileAge {
			err = errors.Join(err, s.disk.Remove(s.path(each)))
		}
	}
	s.prunedAt = now
	return last, err
}

// tend syncs what was written, and deletes old events even if no new one comes.
func (s *stream) tend(now time.Time) (err error) {
	if s.open != nil && now.Sub(s.began) >= fileAge {
		err = s.close()
	} else if s.isDirty {
		s.isDirty, err = false, s.open.SyncData()
	}
	if now.Sub(s.prunedAt) >= prunePause {
		_, pruneErr := s.prune(now)
		err = errors.Join(err, pruneErr)
	}
	return err
}

func (s *stream) close() error {
	if s.open == nil {
		return nil
	}
	err := errors.Join(s.open.SyncData(), s.open.Close())
	s.open, s.isDirty = nil, false
	return err
}
