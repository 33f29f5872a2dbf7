package answerstore

import (
	"errors"
	"maps"
	"os"
	"slices"
)

// reclaim deletes the segments that are at least a quarter dead,
// after writing their live records anew. The emptiest go first, since they need the least room.
func (s *shelf) reclaim() error {
	usages := s.index.segmentUsages()
	maps.DeleteFunc(usages, func(_ uint32, u usage) bool { return u.indexed == u.live || u.indexed-u.live < u.indexed/4 })
	byLive := func(a, b uint32) int { return int(usages[a].live) - int(usages[b].live) }
	var emptied []uint32
	for _, segment := range slices.SortedFunc(maps.Keys(usages), byLive) {
		isEmpty, err := s.empty(segment)
		if isEmpty {
			emptied = append(emptied, segment)
		}
		if err != nil || usages[segment].live > 0 {
			if err := errors.Join(err, s.delete(emptied)); err != nil {
				return err
			}
			emptied = nil
		}
	}
	return s.delete(emptied)
}

// empty moves a segment's live records to the newest. Damaged ones stay behind.
func (s *shelf) empty(segment uint32) (isEmpty bool, err error) {
	s.writing.Lock()
	if segment == s.segments.newest {
		err = s.segments.close()
	}
	s.writing.Unlock()
	if err != nil || s.index.usage(segment).live == 0 {
		return err == nil, err
	}
	data, err := s.segments.readAll(segment)
	if errors.Is(err, os.ErrNotExist) { // so all of its records are damaged
		return false, s.checkFolder()
	} else if err != nil {
		return false, err
	}
	v := s.visit()
	defer v.close()
	// Only maintenance removes keys, so a record that is live now is still wanted below.
	var live []record
	for offset, r := range intactRecords(data) {
		at, err := v.cursor.find(r.key())
		if err != nil {
			return false, s.checked(err)
		}
		if at.segment == segment && at.offset == uint32(offset) {
			live = append(live, r)
		}
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.append(v, live); err != nil {
		return false, err
	}
	return s.index.usage(segment).live == 0, nil
}

// delete removes empty segments, once the index on disk no longer points to them.
func (s *shelf) delete(segments []uint32) error {
	if len(segments) == 0 {
		return nil
	}
	if err := s.checkFolder(); err != nil {
		return err
	}
	usages := s.index.segmentUsages()
	for _, segment := range segments {
		s.index.forget(segment)
	}
	if err := s.index.commit(); err != nil {
		return s.checked(err)
	}
	if err := s.db.Flush(s.ctx.Done()); err != nil {
		return s.checked(err)
	}
	s.writing.Lock()
	displaced := s.segments.displaced
	s.writing.Unlock()
	for _, segment := range segments {
		info, err := s.segments.fs.Stat(s.segments.path(segment))
		if slices.Contains(displaced, segment) || err == nil && info.Size() != int64(usages[segment].indexed) {
			continue // the file with that name may have other records, which the next start indexes
		}
		if err := s.checkFolder(); err != nil { // the flush took time
			return err
		}
		if err := s.segments.fs.Remove(s.segments.path(segment)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
