package raftlog

import "slices"

// A disk that was rolled back does not know the boots that it lost. Shown a mark from one of
// them, it could not tell where its own history left that one, and would have to give up
// replicas that it made since. So peers also remember the boots that led to a mark.

// maxAncestry bounds an ancestry. A rollback over more boots is judged on the safe side.
const maxAncestry = 64

type peerAncestry struct {
	boots []uint64
	saved bool
}

// Ancestry lists this disk's present boot and those that led to it, newest first.
func (l *Log) Ancestry() (ids []uint64) {
	boots := l.identity.Boots
	for _, boot := range slices.Backward(boots[max(0, len(boots)-maxAncestry):]) {
		ids = append(ids, boot.Id)
	}
	return ids
}

// RememberAncestry records a peer's Ancestry with the next write, if it is of the remembered boot.
func (l *Log) RememberAncestry(disk uint64, boots []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if mark := l.peers[disk]; len(boots) > 0 && boots[0] == mark.Boot && l.ancestryOf(mark) == nil {
		l.ancestries[disk] = &peerAncestry{boots: boots}
		l.markUnsaved(disk)
	}
}

// PeerAncestry returns the Ancestry that is remembered for a peer's mark, or nil.
func (l *Log) PeerAncestry(mark Mark) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.ancestryOf(mark); known != nil {
		return known.boots
	}
	return nil
}

// ancestryOf needs the mutex.
func (l *Log) ancestryOf(mark Mark) *peerAncestry {
	if known := l.ancestries[mark.Disk]; known != nil && known.boots[0] == mark.Boot {
		return known
	}
	return nil
}
