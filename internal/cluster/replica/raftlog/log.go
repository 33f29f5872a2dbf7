// Package raftlog keeps the Raft logs of all of a node's groups in one sequence
// of files, so that one sync serves them all and each entry is written once. It
// also keeps the disk's identity, and refuses a disk that is missing writes.
//
// It has no goroutine or clock: its owner calls Sync and Trim.
package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ErrUntrusted means that the node's data may lack something that the node has
// acknowledged. Its replicas must never vote or answer again.
var ErrUntrusted = errors.New("the replicas' data is damaged or out of date")

// ErrStateLost is the ErrUntrusted of a disk whose log is sound. With their states back, its replicas may go on.
var ErrStateLost = fmt.Errorf("%w: a group's state is lost", ErrUntrusted)

// Config is what a Log needs.
type Config struct {
	Folder   Folder
	MarkFile File // kept apart from Folder, so that they are not lost or restored together
	Memory   Memory
	// LogFileBytes is the size at which the next file is begun. KeptLogFiles of them stay
	// after they are applied, for followers that fall behind, until the log is closed.
	LogFileBytes int64
	KeptLogFiles int
	Random       func() uint64
	Wake         func() // asks for a call of Sync; must not block
}

// Write is one step of one group's log, or a change to the disk's Standing.
type Write struct {
	Group *Group
	// Origin, if set, starts the log afresh after its index.
	Origin *Origin
	// HardState is nil only in a Write that just waits for the earlier ones.
	HardState *pb.HardState
	// Entries replace those at their indexes and after.
	Entries []*pb.Entry
	// Amend, in a Write without a Group, alters a copy of the Standing.
	Amend func(*Standing)
	// Done is called by Sync, once the write and the mark after it are stored.
	Done func()
}

// Log is safe for concurrent use.
type Log struct {
	config       Config
	identity     *Identity     // fixed once open
	otherDisks   []Mark        // likewise
	mendedFrames int           // likewise
	marked       atomic.Uint64 // the last frame that changed a group or began a boot
	standing     atomic.Pointer[Standing]
	// Of all the writes since the log was opened:
	appended, finished atomic.Uint64

	mutex        sync.Mutex
	groups       map[uint32]*Group
	queue        []Write
	peers        map[uint64]Mark          // by disk
	ancestries   map[uint64]*peerAncestry // by disk
	unsavedPeers []uint64

	writing  sync.Mutex // held to write to the files, and guards the rest
	logFiles []*logFile // oldest first; frames go to the last
	sequence uint64     // of the last frame
	buffer   []byte
	failure  error // after a failed write or sync the file's content is unknown
}

const (
	// maxLogFileEntries bounds the memory that the entries' positions take.
	maxLogFileEntries = 32 << 10
	// maxFrameBytes ends a frame at the next Write.
	maxFrameBytes = 16 << 20
	// A sync is about twice as fast if the file does not grow, so small frames are
	// written over zeros that were put there ahead of them.
	paddingShare = 256 // of a log file at a time
)

// Group returns a group's log, which may be empty.
func (l *Log) Group(id uint32) *Group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{id: id}
	}
	return l.groups[id]
}

// Groups lists, in order, the groups of which the disk ever had a replica.
func (l *Log) Groups() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.groups)), func(id uint32) bool { return l.groups[id].Origin() == nil })
}

// Append queues a write for Sync. Writes take effect in order.
func (l *Log) Append(write Write) {
	l.mutex.Lock()
	l.queue = append(l.queue, write)
	l.appended.Add(1)
	l.mutex.Unlock()
	l.config.Wake()
}

// Awaited returns the number, from 1, of the oldest write that is not done, or 0.
func (l *Log) Awaited() uint64 {
	if finished := l.finished.Load(); finished < l.appended.Load() {
		return finished + 1
	}
	return 0
}

// Sync makes the queued writes durable, and reports whether it began a new
// log file, which is the time to Trim. After an error no write is ever done.
func (l *Log) Sync() (rotated bool, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mutex.Lock()
	writes, peers := l.takeWrites(), l.peerMarks(l.unsavedPeers, false)
	l.unsavedPeers = l.unsavedPeers[:0]
	more := len(l.queue) > 0
	l.mutex.Unlock()
	if more {
		l.config.Wake()
	}

	frame := &Frame{Peers: peers, Standing: l.amended(writes)}
	var entries []*pb.Entry
	ends := map[*Group]uint64{}
	for _, write := range writes {
		if write.HardState != nil {
			frame.Records = append(frame.Records, write.record(ends))
			entries = append(entries, write.Entries...)
		}
	}
	changed := len(frame.Records) > 0 || frame.Standing != nil
	if l.failure == nil && (changed || len(peers) > 0) {
		l.failure = l.write(frame, entries, true)
	}
	if l.failure == nil && changed {
		l.failure = l.advanceMark()
	}
	if l.failure != nil {
		return false, l.failure
	}
	l.finished.Add(uint64(len(writes)))
	for _, write := range writes {
		write.Done()
	}
	if s := l.logFiles[len(l.logFiles)-1]; s.size < l.config.LogFileBytes && s.entries < maxLogFileEntries {
		return false, nil
	}
	l.failure = l.beginLogFile()
	return true, l.failure
}

func (l *Log) takeWrites() []Write {
	count := 0
	for size := 0; count < len(l.queue) && size < maxFrameBytes; count++ {
		for _, entry := range l.queue[count].Entries {
			size += len(entry.Data)
		}
	}
	writes := l.queue[:count]
	l.queue = append([]Write(nil), l.queue[count:]...)
	return writes
}

// record describes the write. ends has the last index of each group that the
// frame has changed so far.
func (w Write) record(ends map[*Group]uint64) *Record {
	record := &Record{
		Group: w.Group.id, Origin: w.Origin, Entries: heads(w.Entries),
		Term: w.HardState.GetTerm(), Vote: w.HardState.GetVote(), Commit: w.HardState.GetCommit(),
	}
	if len(w.Entries) > 0 {
		record.After = w.Entries[0].GetIndex() - 1
	} else if w.Origin != nil {
		record.After = w.Origin.Index
	} else if end, changed := ends[w.Group]; changed {
		record.After = end
	} else {
		record.After, _ = w.Group.LastIndex()
	}
	ends[w.Group] = record.After + uint64(len(w.Entries))
	return record
}

func heads(entries []*pb.Entry) []*EntryHead {
	heads := make([]*EntryHead, len(entries))
	for i, entry := range entries {
		heads[i] = &EntryHead{Term: entry.GetTerm(), Type: int32(entry.GetType()), Size: uint32(len(entry.Data))}
	}
	return heads
}

// write syncs one frame, and then shows it to the groups.
func (l *Log) write(frame *Frame, entries []*pb.Entry, cache bool) error {
	s := l.logFiles[len(l.logFiles)-1]
	encoded, dataOffset, err := encodeFrame(l.buffer, l.sequence+1, frame, entries)
	if err != nil {
		return err
	}
	length := int64(len(encoded))
	if padding := l.config.LogFileBytes / paddingShare; s.size > 0 && s.size+length > s.padded && length < padding/16 {
		encoded = append(encoded, make([]byte, padding)...)
	}
	if _, err := s.file.WriteAt(encoded, s.size); err != nil {
		return fmt.Errorf("writing %s: %w", s.name(), err)
	}
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("syncing %s: %w", s.name(), err)
	}
	if !cache {
		entries = nil
	}
	s.padded = max(s.padded, s.size+int64(len(encoded)))
	l.absorb(frame, entries, s, encoded[:length], dataOffset)
	if cap(encoded) <= maxFrameBytes/4 {
		l.buffer = encoded
	}
	return nil
}

// absorb takes in the next frame of a log file.
func (l *Log) absorb(frame *Frame, entries []*pb.Entry, s *logFile, encoded []byte, offset int) {
	if frame.Standing != nil {
		l.standing.Store(frame.Standing)
	}
	for _, record := range frame.Records {
		offset += l.Group(record.Group).absorb(record, entries, s, s.size+int64(offset), encoded[offset:])
		if entries != nil {
			entries = entries[len(record.Entries):]
		}
	}
	s.lastFrame = s.size
	s.size += int64(len(encoded))
	l.sequence++
}

func (l *Log) advanceMark() error {
	l.marked.Store(l.sequence)
	l.config.Memory.Keep(l.Mark())
	return writeMark(l.config.MarkFile, l.Mark())
}

func (l *Log) beginLogFile() error {
	s := &logFile{first: l.sequence + 1}
	var err error
	if s.file, _, err = l.config.Folder.Open(s.name()); err != nil {
		return fmt.Errorf("creating %s: %w", s.name(), err)
	}
	l.logFiles = append(l.logFiles, s)
	l.mutex.Lock()
	peers := l.peerMarks(slices.Sorted(maps.Keys(l.peers)), true)
	frame := &Frame{Identity: l.identity, Standing: l.Standing(), Peers: peers}
	l.mutex.Unlock()
	for _, id := range l.Groups() {
		g := l.Group(id)
		g.mutex.Lock()
		frame.Records = append(frame.Records, g.record())
		g.mutex.Unlock()
	}
	return l.write(frame, nil, false)
}

// Close closes the log files. Queued writes are not done.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var errs []error
	for _, s := range l.logFiles {
		errs = append(errs, s.file.Close())
	}
	l.logFiles, l.failure = nil, errors.New("the log is closed")
	return errors.Join(errs...)
}
