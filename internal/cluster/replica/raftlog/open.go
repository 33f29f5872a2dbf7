package raftlog

import (
	"errors"
	"fmt"
	"slices"
)

// Open reads the log, or starts one with a new identity in an empty folder. It
// fails with ErrUntrusted if the log is damaged or behind the mark file.
func Open(config Config) (*Log, error) {
	l := &Log{config: config, groups: map[uint32]*Group{}, peers: map[uint64]Mark{}, ancestries: map[uint64]*peerAncestry{}}
	l.standing.Store(new(Standing))
	if err := l.open(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) open() error {
	marks, err := readMarks(l.config.MarkFile)
	if err != nil {
		return err
	}
	if err := l.readLogFiles(); err != nil {
		return err
	}
	l.marked.Store(l.sequence)
	if mark := marks[0]; l.identity == nil {
		l.identity = &Identity{Disk: l.config.Random(), Original: mark == Mark{}}
	} else if mark != (Mark{}) && !slices.ContainsFunc(marks, l.Covers) {
		return ErrBehindMark
	}
	if l.identity.Format == formatGroups && len(l.Groups()) > 0 {
		l.standing.Store(&Standing{Charter: &Charter{Lineage: UncharteredLineage}})
	}
	l.identity.Format = formatStanding
	if len(l.identity.Boots) > 0 {
		if err := l.consultMemory(); err != nil {
			return err
		}
	}
	// Each boot has its own log file, so nothing is ever written after a torn frame.
	l.identity.Boots = append(l.identity.Boots, &Boot{Id: l.config.Random(), FirstSequence: l.sequence + 1})
	if err := l.beginLogFile(); err != nil {
		return err
	}
	l.marked.Store(l.sequence)
	l.config.Memory.Keep(l.Mark())
	return l.takeOverMarks(marks)
}

func (l *Log) readLogFiles() error {
	names, err := l.config.Folder.List()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		s := new(logFile)
		if _, err := fmt.Sscanf(name, logFileNameFormat, &s.first); err != nil || s.name() != name {
			continue
		}
		if len(l.logFiles) > 0 && s.first != l.sequence+1 {
			return fmt.Errorf("%w: the frames before %s are missing", ErrUntrusted, name)
		}
		var size int64
		if s.file, size, err = l.config.Folder.Open(name); err != nil {
			return err
		}
		l.logFiles, l.sequence = append(l.logFiles, s), s.first-1
		l.buffer = slices.Grow(l.buffer[:0], int(size))[:size]
		if count, err := s.file.ReadAt(l.buffer, 0); count < len(l.buffer) {
			return fmt.Errorf("reading %s: %w", name, err)
		}
		if err := l.readFrames(s, l.buffer); err != nil {
			return err
		}
	}
	defer func() { l.buffer = nil }()
	return l.settleTail()
}

func (l *Log) readFrames(s *logFile, data []byte) error {
	for {
		frame, dataOffset, length := decodeFrame(data, l.sequence+1)
		if frame == nil {
			if offset, mended := mendFrame(data, l.sequence+1); mended {
				if err := s.rewrite(data[offset:][:1], s.size+int64(offset)); err != nil {
					return err
				}
				l.mendedFrames++
				continue
			}
			// Only the last frame can be torn, as each is synced before the next is written.
			if next, _, _ := decodeFrame(data[length:], l.sequence+2); next != nil {
				return fmt.Errorf("%w: a frame in %s fails its checksum", ErrUntrusted, s.name())
			}
			return nil
		}
		if frame.Identity != nil {
			if err := frame.Identity.checkFormat(s.name()); err != nil {
				return err
			}
			if l.identity != nil && l.identity.Disk != frame.Identity.Disk {
				return fmt.Errorf("%w: %s is from another disk", ErrUntrusted, s.name())
			}
			l.identity = frame.Identity
		}
		for _, peer := range frame.Peers {
			if peer.Ancestry != nil {
				l.ancestries[peer.Disk] = &peerAncestry{boots: peer.Ancestry, saved: true}
			}
			l.peers[peer.Disk] = Mark{peer.Disk, peer.Boot, peer.Sequence}
		}
		l.absorb(frame, nil, s, data[:length], dataOffset)
		data = data[length:]
	}
}

// settleTail makes the end of the last log file certain.
func (l *Log) settleTail() error {
	if len(l.logFiles) == 0 {
		return nil
	}
	s := l.logFiles[len(l.logFiles)-1]
	if s.size == 0 {
		l.logFiles = l.logFiles[:len(l.logFiles)-1]
		return errors.Join(s.file.Close(), l.config.Folder.Remove(s.name()))
	}
	// The last frame may be readable and yet not on the disk. After a failed sync
	// Linux even counts its pages as clean, so it is written again.
	return s.rewrite(l.buffer[s.lastFrame:s.size], s.lastFrame)
}

// MendedFrames counts the frames in which Open put a flipped bit right.
func (l *Log) MendedFrames() int { return l.mendedFrames }

func (s *logFile) rewrite(data []byte, offset int64) error {
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return fmt.Errorf("writing %s: %w", s.name(), err)
	}
	return s.file.SyncData()
}
