package slabstore

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/store/scanning"
)

const (
	// All counts of requests are halved after so many requests, so old interests fade and few marks are remembered.
	requestsPerAge = 1 << 13
	// No more marks are kept, however small they are.
	mostKeptMarks = 1 << 12
)

// marks keeps each lanes.Mark of a set that a second job has asked for, so that later jobs read one plane in place of many. If they
// don't all fit, it keeps those that are asked for most. What it has follows from earlier requests and from shapes.
// It is safe for concurrent use. journal/marks.md has the argument.
type marks struct {
	memory *scanning.Memory

	mutex sync.Mutex
	// requests counts those for each mark, and newRequests all since the counts were last halved.
	requests    map[markKey]int
	newRequests int
	kept        map[markKey]*keptMark
	sizeBytes   int64
}

func newMarks(memory *scanning.Memory) *marks {
	return &marks{memory: memory, requests: map[markKey]int{}, kept: map[markKey]*keptMark{}}
}

type markKey struct {
	set *Set
	lanes.Mark
	// A private mark is for one user alone.
	isPrivate bool
	user      uint32
}

// A keptMark has a plane for each slab, one after another, as the table's real column has.
type keptMark struct {
	markKey
	vectors []circuit.Vector
	release func()
	users   int
	isMade  bool
}

func (k *keptMark) sizeBytes() int64 { return int64(len(k.vectors)) * circuit.VectorBytes }

// take returns a mark that is made, or else one that the caller must make, or else nil. Unless it is nil, it must be given back.
func (m *marks) take(key markKey) (_ *keptMark, isMade bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	requests := m.count(key)
	if k := m.kept[key]; k != nil {
		if !k.isMade {
			return nil, false
		}
		k.users++
		return k, true
	}
	sizeBytes := key.set.realColumn(key.Table).sizeBytes()
	if requests < 2 || !m.makeRoom(sizeBytes, requests) {
		return nil, false
	}
	bytes, release, err := m.memory.Take(int(sizeBytes))
	if err != nil {
		return nil, false
	}
	k := &keptMark{markKey: key, vectors: asVectors(bytes), release: release, users: 1}
	m.kept[key], m.sizeBytes = k, m.sizeBytes+sizeBytes
	return k, false
}

// count notes a request, and returns how many the mark has lately had. It needs the mutex.
func (m *marks) count(key markKey) int {
	if m.newRequests++; m.newRequests == requestsPerAge {
		m.newRequests = 0
		for other := range m.requests {
			if m.requests[other] /= 2; m.requests[other] == 0 {
				delete(m.requests, other)
			}
		}
	}
	m.requests[key]++
	return m.requests[key]
}

// makeRoom drops idle marks for a new one, if that is enough. Each must have had at most half as many requests, since fresh memory
// costs about as much as one use saves. It needs the mutex.
func (m *marks) makeRoom(sizeBytes int64, requests int) bool {
	lacking := m.sizeBytes + sizeBytes - eighths(m.memory, markEighths)
	if lacking <= 0 && len(m.kept) < mostKeptMarks {
		return true
	}
	idle := slices.DeleteFunc(slices.Collect(maps.Values(m.kept)), func(k *keptMark) bool { return k.users > 0 || 2*m.requests[k.markKey] > requests })
	slices.SortFunc(idle, func(a, b *keptMark) int { return cmp.Compare(m.requests[a.markKey], m.requests[b.markKey]) })
	for i, k := range idle {
		if lacking -= k.sizeBytes(); lacking <= 0 {
			m.drop(idle[:i+1]...)
			return true
		}
	}
	return false
}

// giveBack ends a job's use of a mark. It comes after the job's delay, and says whether the job has run on all slabs.
func (m *marks) giveBack(k *keptMark, hasRun bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if k.users, k.isMade = k.users-1, k.isMade || hasRun; !k.isMade {
		m.drop(k)
	}
}

// forget frees the marks of a set that no job uses.
func (m *marks) forget(set *Set) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.requests, func(key markKey, _ int) bool { return key.set == set })
	for key, k := range m.kept {
		if key.set == set {
			m.drop(k)
		}
	}
}

// drop needs the mutex.
func (m *marks) drop(idle ...*keptMark) {
	for _, k := range idle {
		k.release()
		m.sizeBytes -= k.sizeBytes()
		delete(m.kept, k.markKey)
	}
}
