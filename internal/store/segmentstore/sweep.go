package segmentstore

import (
	"errors"
	"os"
)

// beginTask keeps every file from being deleted that is useful now, or that the caller writes or claims, until it calls end.
func (s *localFiles) beginTask() (end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastTask++
	task := s.lastTask
	s.tasks[task] = true
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.tasks, task)
	}
}

func (s *localFiles) begunTasks() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.lastTask
}

// endedTasks returns a number up to which all tasks have ended.
func (s *localFiles) endedTasks() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ended := s.lastTask
	for task := range s.tasks {
		ended = min(ended, task-1)
	}
	return ended
}

// sweep deletes useless files in two steps, because a task may still read such a file, or be about to list it in a manifest.
// The first sweep condemns a file. A later one deletes it, if the tasks of that time had ended before the caller found
// it useless again. ended is endedTasks from before the caller looked. sweep returns how many files are left waiting.
func (s *localFiles) sweep(useless []key, ended uint64) (waiting int) {
	var due []key
	s.mutex.Lock()
	earlier := s.condemned
	s.condemned = make(map[key]uint64, len(useless))
	for _, k := range useless {
		task, found := earlier[k]
		if !found {
			task = s.lastTask
		} else if task <= ended {
			due = append(due, k)
		}
		s.condemned[k] = task
	}
	s.mutex.Unlock()
	for _, k := range due {
		s.removeCondemned(k)
	}
	return len(useless) - len(due)
}

func (s *localFiles) removeCondemned(k key) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.mutex.Lock()
	_, isCondemned := s.condemned[k]
	if isCondemned {
		delete(s.copies, k)
	}
	s.mutex.Unlock()
	if !isCondemned {
		return
	}
	if err := s.disk.Remove(s.path(k)); err != nil && !errors.Is(err, os.ErrNotExist) {
		s.logger.Error("cannot delete a file of rows", "error", withoutPath(err))
	}
}
