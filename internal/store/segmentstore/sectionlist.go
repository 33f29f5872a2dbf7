package segmentstore

import (
	"slices"
	"sync"
	"sync/atomic"
)

// sectionList has a file's sections that are in memory. A file has a few dozen at most, and
// every scan looks some up, so readers search a list that is never changed and take no lock.
type sectionList struct {
	changing sync.Mutex
	list     atomic.Pointer[[]listedSection]
}

type listedSection struct {
	offset, length int
	*section
}

func (l *sectionList) all() []listedSection {
	if list := l.list.Load(); list != nil {
		return *list
	}
	return nil
}

// find returns nil unless the section is in memory.
func (l *sectionList) find(wanted span) *section {
	for _, listed := range l.all() {
		if listed.offset == wanted.offset && listed.length == wanted.length {
			return listed.section
		}
	}
	return nil
}

// set keeps a section, or forgets its span if it is nil.
func (l *sectionList) set(at span, kept *section) {
	l.changing.Lock()
	defer l.changing.Unlock()
	list := slices.DeleteFunc(slices.Clone(l.all()), func(listed listedSection) bool { return listed.offset == at.offset && listed.length == at.length })
	if kept != nil {
		list = append(list, listedSection{at.offset, at.length, kept})
	}
	l.list.Store(&list)
}
