package raftlog

import "slices"

// A disk that was rolled back does not know the boots that it lost. Shown a mark from one of
// them, it could not tell where its own history left that one, and would have to give up
// replicas that it made since. So peers also remember the boots that led to a mark.

// MaxEarlierBoots bounds an ancestry. A rollback over more boots is judged on the safe side.
const MaxEarlierBoots = 64

type ancestry struct {
	boot    uint64
	earlier []uint64 // newest first
	saved   bool
}

// EarlierBoots lists this disk's boots before the present one, newest first.
func (l *Log) EarlierBoots() (ids []uint64) {
	earlier := l.identity.Boots[:len(l.identity.Boots)-1]
	for _, boot := range slices.Backward(earlier[max(0, len(earlier)-MaxEarlierBoots):]) {
		ids = append(ids, boot.Id)
	}
	return ids
}

// RememberBoots records a peer's EarlierBoots with the next write, if its mark is of the remembered boot.
func (l *Log) RememberBoots(mark Mark, earlier []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(earlier) > 0 && l.peers[mark.Disk].Boot == mark.Boot && l.ancestryOf(mark) == nil {
		l.ancestries[mark.Disk] = &ancestry{boot: mark.Boot, earlier: earlier}
		l.markUnsaved(mark.Disk)
	}
}

// BootsBefore returns the boots that are remembered to have led to a peer's mark, newest first.
func (l *Log) BootsBefore(mark Mark) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.ancestryOf(mark); known != nil {
		return known.earlier
	}
	return nil
}

// ancestryOf needs the mutex.
func (l *Log) ancestryOf(mark Mark) *ancestry {
	if known := l.ancestries[mark.Disk]; known != nil && known.boot == mark.Boot {
		return known
	}
	return nil
}
