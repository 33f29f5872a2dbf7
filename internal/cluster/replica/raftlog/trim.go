package raftlog

import (
	"errors"
	"math"
	"slices"
)

// catchUpFactor is how many times the usual number of log files are kept while a
// follower is catching up, so that a long snapshot is not outrun by the log.
const catchUpFactor = 16

// A restart finds at least one restartShare of a log file, for the followers that were a little behind at a power cut.
const restartShare = 4

// Trim deletes the oldest log files. durable has, for each store, the last entry
// that it holds durably. Only one Trim may run at a time.
func (l *Log) Trim(durable map[uint64]uint64) error {
	for {
		s, err := l.detachOldest(durable)
		if err != nil {
			return err
		}
		if s == nil {
			break
		}
		// Deleting a large file is slow, and must not hold up a sync.
		if err := errors.Join(s.file.Close(), l.unlink(s)); err != nil {
			return err
		}
	}
	for _, s := range l.onlyForFollowers(durable) {
		if err := l.unlink(s); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) unlink(s *logFile) error {
	if s.isUnlinked {
		return nil
	}
	s.isUnlinked = true
	return l.config.Folder.Remove(s.name())
}

// onlyForFollowers returns the oldest log files, as far as the stores have all of their entries. Those stay
// open but lose their names, so a start has only the newest to read, however long the node has run.
func (l *Log) onlyForFollowers(durable map[uint64]uint64) []*logFile {
	l.writing.Lock()
	defer l.writing.Unlock()
	count := len(l.logFiles)
	for size, entries := int64(0), 0; count > 0 && size < l.config.LogFileBytes/restartShare && entries < maxLogFileEntries/restartShare; {
		count--
		size, entries = size+l.logFiles[count].size, entries+l.logFiles[count].entries
	}
	for _, id := range l.Groups() {
		if needed := l.Group(id).firstNeeded(durable); needed != nil && count > 0 {
			count = min(count, slices.Index(l.logFiles, needed))
		}
	}
	return slices.Clone(l.logFiles[:count])
}

// firstNeeded returns the log file of the first entry that the group's store lacks, or nil.
func (g *Group) firstNeeded(durable map[uint64]uint64) *logFile {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := max(g.base, durable[g.origin.Store]) + 1; index <= g.last() {
		return g.at(index).logFile
	}
	return nil
}

// A cut is how a group gets out of a log file.
type cut struct {
	group *Group
	// The entries up to through are forgotten. If that does not clear the log file,
	// as in a group that has lost its majority, the rest are written again.
	through uint64
	rewrite bool
}

// detachOldest returns nil if the oldest log file has to stay.
func (l *Log) detachOldest(durable map[uint64]uint64) (*logFile, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failure != nil || len(l.logFiles) <= l.config.KeptLogFiles {
		return nil, l.failure
	}
	oldest := l.logFiles[0]
	var cuts []cut
	for _, id := range l.Groups() {
		c, possible := l.planCut(l.Group(id), oldest, durable)
		if !possible {
			return nil, nil
		}
		cuts = append(cuts, c)
	}
	for _, c := range cuts {
		if l.failure = l.makeCut(c); l.failure != nil {
			return nil, l.failure
		}
	}
	l.logFiles = l.logFiles[1:]
	return oldest, nil
}

func (l *Log) planCut(g *Group, s *logFile, durable map[uint64]uint64) (c cut, possible bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	end := g.base
	for end < g.last() && g.at(end+1).logFile == s {
		end++
	}
	if wanted := g.wanted.Load(); wanted > g.base && wanted <= end && len(l.logFiles) <= catchUpFactor*l.config.KeptLogFiles {
		return cut{}, false
	}
	c = cut{group: g, through: max(g.base, min(end, durable[g.origin.Store]))}
	if c.rewrite = c.through < end; !c.rewrite {
		return c, true
	}
	var rewriteBytes int64
	for index := c.through + 1; index <= g.last(); index++ {
		rewriteBytes += int64(g.at(index).size)
	}
	// A long rest that is committed will soon be in the store.
	return c, g.commit <= c.through || rewriteBytes < l.config.LogFileBytes/2
}

func (l *Log) makeCut(c cut) error {
	g := c.group
	g.mutex.Lock()
	if c.through > g.base {
		g.compact(c.through)
	}
	record, last := g.record(), g.last()
	g.mutex.Unlock()
	if !c.rewrite {
		return nil
	}
	entries, err := g.Entries(c.through+1, last+1, math.MaxUint64)
	if err != nil {
		return err
	}
	record.After, record.Entries = c.through, heads(entries)
	if err := l.write(&Frame{Records: []*Record{record}}, entries, false); err != nil {
		return err
	}
	return l.advanceMark()
}
