package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
)

// A Mark is a point in one disk's history. A disk that was rolled back counts
// through the same sequence numbers again, but under another boot, so it can
// never catch up with a mark that it lost.
type Mark struct {
	Disk, Boot, Sequence uint64
}

// MarkBytes is the length of an encoded Mark.
const MarkBytes = 24

// Append encodes the mark.
func (m Mark) Append(data []byte) []byte {
	data = binary.LittleEndian.AppendUint64(data, m.Disk)
	data = binary.LittleEndian.AppendUint64(data, m.Boot)
	return binary.LittleEndian.AppendUint64(data, m.Sequence)
}

// DecodeMark reads the first MarkBytes of data.
func DecodeMark(data []byte) Mark {
	return Mark{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:])}
}

// The mark file begins with the mark of the disk in use. In its format 2, a hash follows each mark,
// and then come the last marks of the node's other disks, newest first, and zero Marks. A replica lives on
// one disk only, so a disk that comes back with all of its own writes has forgotten nothing, whatever
// the node did meanwhile. It may only have been mounted late.
const (
	storedMarkBytes = MarkBytes + hashBytes
	maxMarks        = 512 / storedMarkBytes // one sector, which is written whole or not at all
)

// ErrBehindMark is the ErrUntrusted of a log that the mark file refuses.
var ErrBehindMark = fmt.Errorf("%w: the log does not reach the node's high-water mark", ErrUntrusted)

// readMarks returns zero Marks for an empty file. A mark that cannot be mended is taken as
// it is: it is one that the log does not cover, or an older true one.
func readMarks(file io.ReaderAt) (marks []Mark, err error) {
	var data [maxMarks * storedMarkBytes]byte
	if _, err := file.ReadAt(data[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading the high-water mark: %w", err)
	}
	for encoded := range slices.Chunk(data[:], storedMarkBytes) {
		mendMark(encoded)
		marks = append(marks, DecodeMark(encoded))
	}
	return marks, nil
}

// writeMark must follow the log's sync, or a power cut could leave an honest log
// behind its mark. It has a sync of its own, or a power cut could roll the mark
// back to where an old copy of the data passes.
func writeMark(file File, mark Mark, others ...Mark) error {
	data := appendHash(mark.Append(nil), 0)
	for _, other := range others {
		data = appendHash(other.Append(data), len(data))
	}
	_, err := file.WriteAt(data, 0)
	if err == nil {
		err = file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("writing the high-water mark: %w", err)
	}
	return nil
}

// Condemn writes a mark that no log covers, so that the node's present data is
// never opened again and its next disk is not its original one.
func Condemn(markFile File) error {
	marks, err := readMarks(markFile)
	if err != nil {
		return err
	}
	return writeMark(markFile, Mark{Disk: marks[0].Disk, Sequence: math.MaxUint64})
}

// MissingMark returns the first mark of a log whose disk a mark file does not know, and otherwise the zero Mark.
// A log needs no mark until it has taken a write. It changes nothing, and leaves damage for Open to find.
func MissingMark(folder DiskFolder, markFile io.ReaderAt) (missing Mark, err error) {
	marks, err := readMarks(markFile)
	if err != nil || marks[0] == (Mark{Sequence: math.MaxUint64}) { // earlier releases did not name a condemned disk
		return Mark{}, err
	}
	err = folder.eachLogFile(func(_ string, data []byte, sequence uint64) error {
		first, _, length := decodeFrame(data, sequence)
		second, _, _ := decodeFrame(data[length:], sequence+1)
		disk, boots := first.GetIdentity().GetDisk(), first.GetIdentity().GetBoots()
		if disk != 0 && slices.ContainsFunc(marks, func(mark Mark) bool { return mark.Disk == disk }) {
			return fs.SkipAll
		}
		if len(boots) > 0 && (second != nil || sequence > uint64(len(boots))) { // each boot writes one frame of its own
			missing = Mark{disk, boots[0].Id, boots[0].FirstSequence}
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return Mark{}, nil
	}
	return missing, err
}

// BeginMark adds any MissingMark to the file, so that Open accepts the log.
func BeginMark(folder DiskFolder, markFile File) error {
	missing, err := MissingMark(folder, markFile)
	if err != nil || missing == (Mark{}) {
		return err
	}
	marks, err := readMarks(markFile)
	if err != nil {
		return err
	}
	return writeMark(markFile, missing, marks[:maxMarks-1]...)
}

// Mark is at or after every write that has been reported done.
func (l *Log) Mark() Mark {
	return Mark{l.identity.Disk, l.identity.Boots[len(l.identity.Boots)-1].Id, l.marked.Load()}
}

// Original reports whether this is the only disk that the node ever had.
func (l *Log) Original() bool { return l.identity.Original && len(l.otherDisks) == 0 }

// OtherDisks returns the last marks of the other disks that the mark file knows. It must not be changed.
func (l *Log) OtherDisks() []Mark { return l.otherDisks }

// takeOverMarks puts this disk's mark first in the file, and keeps those of the others.
func (l *Log) takeOverMarks(marks []Mark) error {
	l.marked.Store(l.sequence)
	l.otherDisks = slices.DeleteFunc(marks, func(mark Mark) bool { return mark.Disk == 0 || mark.Disk == l.identity.Disk })
	others := make([]Mark, maxMarks-1)
	copy(others, l.otherDisks)
	return writeMark(l.config.MarkFile, l.Mark(), others...)
}

// Covers reports whether the log holds everything that it held at a mark.
func (l *Log) Covers(mark Mark) bool {
	for _, boot := range slices.Backward(l.identity.Boots) {
		if boot.FirstSequence <= mark.Sequence {
			return mark.Disk == l.identity.Disk && mark.Boot == boot.Id && mark.Sequence <= l.marked.Load()
		}
	}
	return false
}

// MayHaveForgotten reports whether a replica on this disk may lack something that it
// had at a mark. A disk that does not cover the mark left that mark's history at the
// start of one of its own boots, and a replica created since was never in that history.
// ancestry is that of the mark, or nil if it is not known.
func (l *Log) MayHaveForgotten(mark Mark, ancestry []uint64) bool {
	if l.Covers(mark) {
		return false
	}
	fork := l.latestFork(mark, ancestry)
	return fork == 0 || slices.ContainsFunc(l.Groups(), func(id uint32) bool {
		origin := l.Group(id).Origin()
		return origin.Replica != 0 && origin.Created < fork
	})
}

// ForkedAtThisBoot reports whether the disk was in the history of a mark that it does not
// cover until its present boot.
func (l *Log) ForkedAtThisBoot(mark Mark, ancestry []uint64) bool {
	return l.latestFork(mark, ancestry) == l.identity.Boots[len(l.identity.Boots)-1].FirstSequence
}

// ActedUnchecked reports whether the disk may have changed a group since it left the history of a mark that
// it does not cover. One that booted there, and has waited for its peers ever since, did so only on their word.
func (l *Log) ActedUnchecked(mark Mark, ancestry []uint64) bool {
	fork, reboot := l.latestFork(mark, ancestry), l.Standing().GetReboot()
	waited := reboot != nil && reboot.Sequence == fork && len(reboot.GaveUp) == 0
	return fork != l.marked.Load() && !waited
}

// latestFork returns a frame at or before which the disk left the history of a mark that it
// does not cover, or 0 if it knows of none. It is exact if one of the given boots is the disk's own.
func (l *Log) latestFork(mark Mark, ancestry []uint64) uint64 {
	boots := l.identity.Boots
	for _, id := range slices.Concat([]uint64{mark.Boot}, ancestry) {
		shared := slices.IndexFunc(boots, func(boot *Boot) bool { return boot.Id == id })
		if shared == len(boots)-1 {
			return 0
		}
		if shared >= 0 {
			return boots[shared+1].FirstSequence
		}
	}
	for _, boot := range slices.Backward(boots) {
		if boot.FirstSequence <= mark.Sequence {
			return boot.FirstSequence
		}
	}
	return 0
}

// PeerMark returns the mark remembered for another disk, or the zero Mark.
func (l *Log) PeerMark(disk uint64) Mark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.peers[disk]
}

// Remember records a peer's mark with the next write, and reports true, if it
// continues the one remembered. A mark from another boot does so only once the
// peer has said that it covers the remembered mark, which is passed as covered.
func (l *Log) Remember(mark, covered Mark) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known, ok := l.peers[mark.Disk]
	if ok && known.Boot != mark.Boot && known != covered {
		return false
	}
	if mark.Sequence > known.Sequence || mark.Boot != known.Boot {
		l.peers[mark.Disk] = mark
		l.markUnsaved(mark.Disk)
	}
	return true
}

// markUnsaved needs the mutex.
func (l *Log) markUnsaved(disk uint64) {
	if !slices.Contains(l.unsavedPeers, disk) {
		l.unsavedPeers = append(l.unsavedPeers, disk)
	}
}

// SavePeers asks for a write if there are peers' marks that none has carried.
func (l *Log) SavePeers() {
	l.mutex.Lock()
	unsaved := len(l.unsavedPeers) > 0
	l.mutex.Unlock()
	if unsaved {
		l.config.Wake()
	}
}

// peerMarks needs the mutex. Unless they must be whole, they leave out the ancestries that are saved.
func (l *Log) peerMarks(disks []uint64, whole bool) []*PeerMark {
	marks := make([]*PeerMark, len(disks))
	for i, disk := range disks {
		marks[i] = &PeerMark{Disk: disk, Boot: l.peers[disk].Boot, Sequence: l.peers[disk].Sequence}
		if known := l.ancestryOf(l.peers[disk]); known != nil && (whole || !known.saved) {
			marks[i].Ancestry, known.saved = known.boots, true
		}
	}
	return marks
}
