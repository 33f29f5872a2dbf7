package shipping

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
)

// A record is of use only with the files that it names. A store may lose or damage those, and even take a
// swap of a record that it has lost. So a leader keeps checking them, and replaces them all with a new snapshot.

const (
	// A check lists the files, and reads the next of them. The pause after it grows with what it has read.
	leastCheckPause       = 30 * time.Second
	checkedBytesPerSecond = 16 << 10
)

// ErrLacksFiles means that the vault has answered, and has no sound copy of some file that a record names.
var ErrLacksFiles = errors.New("the vault lacks part of the log")

// checks is what a leader knows of its record's files.
type checks struct {
	checking    bool
	checkedAt   time.Time // zero if a check is due
	checkPause  time.Duration
	checksBegun int
	spoiled     *Snapshot // that of the last record which lacked a file
}

// lacksFiles reports whether the record that the vault has is of no use.
func (l *leader) lacksFiles() bool {
	return l.known != nil && l.isSpoiled(l.known.GetSnapshot())
}

func (c *checks) isSpoiled(snapshot *Snapshot) bool {
	return c.spoiled != nil && snapshot != nil && (snapshot.Id == c.spoiled.Id || snapshot.Base == c.spoiled.Id)
}

// checkFiles starts a check if one is due.
func (l *leader) checkFiles() {
	record, turn, readBytes := *l.known, l.checksBegun, 0
	if record.GetHead() == nil || l.checking || l.lacksFiles() || !l.passed(l.checkPause, l.checkedAt) {
		return
	}
	l.checking, l.checkedAt, l.checksBegun = true, l.now, turn+1
	l.call(func(files Files) error {
		names, isReported, err := filesOf(files, record)
		if isReported {
			return ErrLacksFiles
		}
		if err != nil {
			return err
		}
		data, _, err := files.Get(names[turn%len(names)])
		readBytes = len(data)
		return err
	}, func(err error) {
		l.checking, l.checkPause = false, max(leastCheckPause, time.Duration(readBytes/checkedBytesPerSecond)*time.Second)
		// The files of a record that has been replaced since may rightly be gone.
		isCurrent := l.draft == nil || l.draft.snapshot.GetId() == record.Snapshot.Id
		if isCurrent && (errors.Is(err, ErrLacksFiles) || errors.Is(err, ErrDamaged)) {
			l.spoiled = record.Snapshot
		}
	})
}

// reportName is that of an empty file, by which anybody can ask the leader to replace a snapshot and its chunks. It stays while a record's snapshot may reuse their parts.
func (g Group) reportName(snapshot *Snapshot) string { return g.partName(snapshot, 0) + "-spoiled" }

// isReportedBy reports whether a file is the report of a snapshot, or of its base.
func (s *Snapshot) isReportedBy(name string) bool {
	isOf := func(id uint64) bool { return strings.HasSuffix(name, fmt.Sprintf("-%016x-0-spoiled", id)) }
	return strings.HasSuffix(name, "-spoiled") && (isOf(s.Id) || s.Base != 0 && isOf(s.Base))
}

// filesOf returns the names of the files that a record with a head needs, if a listing has them all.
func filesOf(files Files, r Reading) (names []string, isReported bool, _ error) {
	listed, err := files.List(r.Group.snapshotFolder())
	if err != nil {
		return nil, false, err
	}
	if names, err = partsAmong(files, listed, r.Group, r.Snapshot); err != nil {
		return nil, false, err
	}
	chunks, err := chunksOf(files, r)
	return append(names, chunks...), slices.ContainsFunc(listed, r.Snapshot.isReportedBy), err
}

// partsAmong returns the names of a snapshot's parts, if a listing has them all.
func partsAmong(files Files, listed []string, group Group, snapshot *Snapshot) ([]string, error) {
	names, err := partsOf(files, group, snapshot)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if _, isListed := slices.BinarySearch(listed, name); !isListed {
			return nil, fmt.Errorf("%w: %s", ErrLacksFiles, name)
		}
	}
	return names, nil
}

// IsWhole reads all of a record's files, and reports whether the vault has a sound copy of each.
func IsWhole(files Files, r Reading) (bool, error) {
	if r.GetHead() == nil {
		return false, nil
	}
	for _, err := range ReadFiles(files, r, 0) {
		if errors.Is(err, ErrLacksFiles) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// ReadFiles reads the files of a record with a head, but for so many at the start, and yields the length of each.
// An error ends it, and is ErrLacksFiles if one is missing or damaged.
func ReadFiles(files Files, r Reading, skipped int) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		names, _, err := filesOf(files, r)
		for i := skipped; i < len(names) && err == nil; i++ {
			data, tag, failure := files.Get(names[i])
			if err = failure; err == nil && tag == "" {
				err = ErrLacksFiles
			}
			if err == nil && !yield(len(data), nil) {
				return
			}
		}
		if errors.Is(err, ErrDamaged) {
			err = ErrLacksFiles
		}
		if err != nil {
			yield(0, err)
		}
	}
}

// ReportSpoiled has the group's leader replace the files of a record with a head.
func ReportSpoiled(files Files, r Reading) error {
	return files.Put(r.Group.reportName(r.Snapshot), nil)
}

// CanRestore reports whether a group has a sound record that IsWhole.
func CanRestore(files Files, group Group) (bool, error) {
	record, err := Read(files, group)
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return IsWhole(files, record)
}
