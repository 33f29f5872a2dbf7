package raftlog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Memory keeps each disk's last mark where a process's end leaves it, and no restore of a disk
// brings an old one back. It may forget, as it does when the machine boots.
type Memory interface {
	// Recall returns the zero Mark for a disk that it does not know.
	Recall(disk uint64) Mark
	Keep(Mark)
}

// MapMemory is a Memory for tests and simulations.
type MapMemory map[uint64]Mark

func (m MapMemory) Recall(disk uint64) Mark { return m[disk] }
func (m MapMemory) Keep(mark Mark)          { m[mark.Disk] = mark }

// consultMemory refuses a log that has gone back. Of one that may have, it notes a Reboot.
func (l *Log) consultMemory() error {
	kept := l.config.Memory.Recall(l.identity.Disk)
	if kept != (Mark{}) && !l.Covers(kept) {
		return fmt.Errorf("%w in the machine's memory, so the disk was restored with its mark file", ErrBehindMark)
	}
	if !l.endsIn(kept.Boot) {
		standing := proto.CloneOf(l.Standing())
		standing.Reboot = &Reboot{Sequence: l.sequence + 1}
		l.standing.Store(standing)
	}
	return nil
}

// endsIn reports whether a boot is the last, but for any that ended after their first frame.
func (l *Log) endsIn(id uint64) bool {
	last := l.sequence
	for _, boot := range slices.Backward(l.identity.Boots) {
		if boot.Id == id || boot.FirstSequence != last {
			return boot.Id == id
		}
		last--
	}
	return false
}
