package slabstore

import (
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"

	"ration/internal/durable"
)

const (
	// No allowance is raised by more than this factor.
	mostSlack = 16
	// The factor is halved after so long without an overrun. Each relapse doubles that, up to the longest.
	slackLife, longestSlackLife = 7 * 24 * time.Hour, 1024 * slackLife

	slackFormat = 1
)

// slack raises the allowances of builds that have overrun by as much as they did, which shows nothing new. So a machine that is
// too slow for the usual ones overruns about ten times in ten years. See journal/paying-for-overruns.md.
type slack struct {
	path string // of its file, or empty

	mutex     sync.Mutex
	raises    []raise
	isUnsaved bool
}

type slackFile struct {
	Format int
	Raises []raise
}

type buildKind struct {
	Bucket    Bucket
	IsDerived bool
}

func (b *site) kind() buildKind { return buildKind{b.set.state.Bucket, b.base != nil} }

type raise struct {
	Kind      buildKind
	Times     int
	Changed   time.Time
	Life      time.Duration
	WasHalved bool // since the last overrun
}

// openSlack starts afresh if it can't read the file, as a new node does.
func openSlack(path string) *slack {
	var stored slackFile
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &stored) != nil || stored.Format != slackFormat {
		return &slack{path: path}
	}
	return &slack{path: path, raises: stored.Raises}
}

func (s *slack) indexOf(kind buildKind) int {
	return slices.IndexFunc(s.raises, func(r raise) bool { return r.Kind == kind })
}

func (s *slack) factor(kind buildKind) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if i := s.indexOf(kind); i >= 0 {
		return min(mostSlack, max(1, s.raises[i].Times))
	}
	return 1
}

func (s *slack) raise(kind buildKind, times int, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.indexOf(kind) < 0 {
		s.raises = append(s.raises, raise{Kind: kind, Times: 1, Life: slackLife})
	}
	r := &s.raises[s.indexOf(kind)]
	if r.WasHalved {
		r.Life = min(2*r.Life, longestSlackLife)
	}
	r.Times, r.Changed, r.WasHalved, s.isUnsaved = min(mostSlack, r.Times*times), now, false, true
}

// age halves the raises that have lasted their life.
func (s *slack) age(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.raises {
		if r := &s.raises[i]; r.Times > 1 && now.Sub(r.Changed) >= r.Life {
			r.Times, r.Changed, r.WasHalved, s.isUnsaved = r.Times/2, now, true, true
		}
	}
}

// note takes how many allowances a build has used. Only one that needed no raise can end the count of relapses, since builds may be rare.
func (s *slack) note(kind buildKind, allowances int, now time.Time) {
	if allowances > 1 {
		s.raise(kind, allowances, now)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if i := s.indexOf(kind); i >= 0 && s.raises[i].Times <= 1 && now.Sub(s.raises[i].Changed) >= s.raises[i].Life {
		s.raises, s.isUnsaved = slices.Delete(s.raises, i, i+1), true
	}
}

// save writes the file once after each change.
func (s *slack) save() error {
	s.mutex.Lock()
	stored, isDue := slackFile{slackFormat, slices.Clone(s.raises)}, s.isUnsaved && s.path != ""
	s.isUnsaved = false
	s.mutex.Unlock()
	if !isDue {
		return nil
	}
	text, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return durable.WriteFile(s.path, text)
}
