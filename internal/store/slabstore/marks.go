package slabstore

import (
	"slices"
	"sync"

	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/store/scanning"
)

const (
	// Marks may take one of so many parts of the memory for columns.
	markParts = 16
	// So many marks are remembered to have been asked for once.
	mostAskedMarks = 512
)

// marks keeps each lanes.Mark of a set that a second job has asked for, so that later jobs read no days. What it has follows from
// earlier requests and from shapes. It is safe for concurrent use. journal/marks.md has the argument.
type marks struct {
	memory *scanning.Memory

	mutex     sync.Mutex
	asked     []markKey
	kept      []*keptMark // the least recently used first
	sizeBytes int64
}

type markKey struct {
	set *Set
	lanes.Mark
}

// A keptMark has a plane for each slab, one after another, as the table's real column has.
type keptMark struct {
	markKey
	vectors []circuit.Vector
	release func()
	users   int
	isMade  bool
}

// take returns a mark that is made, or else one that the caller must make, or else nil. Unless it is nil, it must be given back.
func (m *marks) take(set *Set, mark lanes.Mark) (_ *keptMark, isMade bool) {
	key := markKey{set, mark}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if at := slices.IndexFunc(m.kept, func(k *keptMark) bool { return k.markKey == key }); at >= 0 {
		k := m.kept[at]
		if !k.isMade {
			return nil, false
		}
		k.users, m.kept = k.users+1, append(slices.Delete(m.kept, at, at+1), k)
		return k, true
	}
	if !slices.Contains(m.asked, key) {
		m.asked = append(slices.Delete(m.asked, 0, len(m.asked)/mostAskedMarks), key)
		return nil, false
	}
	sizeBytes := set.realColumn(mark.Table).sizeBytes()
	if !m.makeRoom(sizeBytes) {
		return nil, false
	}
	bytes, release, err := m.memory.Take(int(sizeBytes))
	if err != nil {
		return nil, false
	}
	k := &keptMark{markKey: key, vectors: asVectors(bytes), release: release, users: 1}
	m.kept, m.sizeBytes = append(m.kept, k), m.sizeBytes+sizeBytes
	return k, false
}

// makeRoom needs the mutex.
func (m *marks) makeRoom(sizeBytes int64) bool {
	limit := m.memory.Limit()/markParts - sizeBytes
	m.drop(func(k *keptMark) bool { return limit >= 0 && m.sizeBytes > limit && k.users == 0 })
	return m.sizeBytes <= limit
}

// giveBack ends a job's use of a mark. It comes after the job's delay, and says whether the job has run on all slabs.
func (m *marks) giveBack(k *keptMark, hasRun bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if k.users, k.isMade = k.users-1, k.isMade || hasRun; !k.isMade {
		m.drop(func(other *keptMark) bool { return other == k })
	}
}

// forget frees the marks of a set that no job uses.
func (m *marks) forget(set *Set) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.asked = slices.DeleteFunc(m.asked, func(key markKey) bool { return key.set == set })
	m.drop(func(k *keptMark) bool { return k.set == set })
}

// drop needs the mutex.
func (m *marks) drop(goes func(*keptMark) bool) {
	m.kept = slices.DeleteFunc(m.kept, func(k *keptMark) bool {
		if !goes(k) {
			return false
		}
		k.release()
		m.sizeBytes -= int64(len(k.vectors)) * circuit.VectorBytes
		return true
	})
}
