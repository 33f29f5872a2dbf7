package vault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"sync/atomic"
	"time"
)

// Only reading a file shows that it has decayed. A scrub reads one kind of file in rounds, and each round ends within a
// week without knowing the vault's size: it starts slowly, since a store may charge for reads, and doubles its rate until it
// ends. journal/checking-the-vault.md has the figures.

const (
	// ScrubInterval is the time between two steps of a scrub that is in no hurry, at least.
	ScrubInterval = 30 * time.Second
	// ScrubDeadline is the time in which some round must end.
	ScrubDeadline = 7 * 24 * time.Hour

	firstBytesPerSecond = 64 << 10
	doublingTime        = 6 * time.Hour
	// A round begins at most longestPeriod after the last one began, which leaves two days for outages and growth.
	longestPeriod = 5 * 24 * time.Hour
	// A step reads between these. The larger bounds what a restart reads twice.
	leastStepBytes, mostStepBytes = 16 << 20, 1 << 30

	scrubFolder = "scrub/"
	scrubFormat = 1
)

// A Stretch is what one step of a scrub has read.
type Stretch struct {
	// Next is where the round goes on. A round begins at "".
	Next      string
	IsLast    bool
	ReadBytes int64
	// HasDamage says that some file up to Next is yet to be mended, and only this process knows of it.
	HasDamage bool
}

// progress is the content of a scrub's file.
type progress struct {
	Format    int
	Next      string
	ReadBytes int64     // in this round
	Began     time.Time // this round, or when the next will begin
	Due       time.Time // the next step
	Ended     time.Time // the last round, or when the first began
}

// A Scrub paces the reading of one kind of file. Its progress is in the vault, so that any process can carry on.
// Two that do so at once only read some files twice. All but Overdue is for one goroutine.
type Scrub struct {
	Name string
	// Read reads about so many bytes from a position on. Even with an error, its Next must be a position.
	Read func(ctx context.Context, from string, mostBytes int64) (Stretch, error)
	// Overtaken, if set, is told that another process has carried on. What this one has found may have been mended since.
	Overtaken func()

	progress progress
	stored   []byte    // as last read or written; progress is ahead of it while there is damage
	loadedAt time.Time // by the monotonic clock
	known    atomic.Pointer[knownEnd]
}

type knownEnd struct{ ended, asOf time.Time }

// Overdue reports whether no round has ended for a week. It is false if this process has not run the scrub lately.
func (s *Scrub) Overdue() bool {
	known := s.known.Load()
	return known != nil && time.Since(known.asOf) < time.Hour && time.Since(known.ended) > ScrubDeadline
}

// Advance takes a step if one is due.
func (s *Scrub) Advance(ctx context.Context, store Store) error {
	if time.Since(s.loadedAt) < ScrubInterval && time.Now().Before(s.progress.Due) {
		return nil
	}
	s.loadedAt = time.Now()
	if err := s.load(ctx, store); err != nil {
		s.progress.Due = time.Now().Add(ScrubInterval)
		return err
	}
	p, began := &s.progress, time.Now()
	if began.Before(p.Due) {
		return nil
	}
	rate := p.bytesPerSecond(began)
	mostBytes := min(max(rate*ScrubInterval.Seconds(), leastStepBytes), mostStepBytes)
	read, err := s.Read(Scrubbing(ctx), p.Next, int64(mostBytes))
	p.Next, p.ReadBytes = read.Next, p.ReadBytes+read.ReadBytes
	switch {
	case err != nil:
		p.Due = time.Now().Add(ScrubInterval)
	case read.IsLast:
		period := min(max(timeToRead(float64(p.ReadBytes), firstBytesPerSecond), ScrubInterval), longestPeriod)
		due := time.Now().Add(max(time.Until(p.Began.Add(period)), ScrubInterval))
		*p = progress{Format: scrubFormat, Began: due, Due: due, Ended: time.Now()}
	default:
		p.Due = began.Add(min(timeToRead(float64(read.ReadBytes), rate), doublingTime))
	}
	s.known.Store(&knownEnd{p.Ended, time.Now()})
	if read.HasDamage {
		return err // so that the next process finds it again
	}
	return errors.Join(err, s.save(ctx, store))
}

// bytesPerSecond goes by the age of the round. One that began late, as after an outage, counts as having begun on time.
func (p *progress) bytesPerSecond(now time.Time) float64 {
	age := min(max(now.Sub(p.Began), now.Sub(p.Ended)-longestPeriod), ScrubDeadline)
	return firstBytesPerSecond * math.Exp2(float64(age)/float64(doublingTime))
}

func timeToRead(sizeBytes, bytesPerSecond float64) time.Duration {
	return time.Duration(min(sizeBytes/bytesPerSecond, ScrubDeadline.Seconds()) * float64(time.Second))
}

// load takes up what another process has done. It begins a new round if the file is lost, or is from a clock that was far ahead.
func (s *Scrub) load(ctx context.Context, store Store) error {
	data, _, err := store.Get(ctx, scrubFolder+s.Name)
	if err != nil && !IsLost(err) {
		return err
	}
	if s.stored == nil || !bytes.Equal(data, s.stored) {
		var found progress
		if json.Unmarshal(data, &found) == nil && found.Format == scrubFormat {
			if s.progress, s.stored = found, data; s.Overtaken != nil {
				s.Overtaken()
			}
		} else {
			s.stored = nil
		}
	}
	p, now := &s.progress, time.Now()
	if p.Format == 0 || p.Ended.Sub(now) > doublingTime || p.Due.Sub(now) > longestPeriod {
		*p, s.stored = progress{Format: scrubFormat, Began: now, Due: now.Add(ScrubInterval), Ended: now}, nil
	}
	s.known.Store(&knownEnd{p.Ended, now})
	if s.stored == nil {
		return s.save(ctx, store)
	}
	return nil
}

func (s *Scrub) save(ctx context.Context, store Store) error {
	data, err := json.Marshal(s.progress)
	if err == nil {
		err = store.Put(ctx, scrubFolder+s.Name, data)
	}
	if err == nil {
		s.stored = data
	}
	return err
}
