package vault

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// A shelf stands for so many bytes of files, behind a link of 200 MB/s.
type shelf struct {
	sizeBytes, readBytes int64
	ends                 []time.Time
	fault                error
	hasDamage            bool
}

func (s *shelf) scrub() *Scrub {
	return &Scrub{Name: "rows", Read: func(_ context.Context, from string, mostBytes int64) (Stretch, error) {
		if s.fault != nil {
			return Stretch{Next: from}, s.fault
		}
		at, _ := strconv.ParseInt(from, 10, 64)
		read := min(mostBytes, s.sizeBytes-at)
		time.Sleep(timeToRead(float64(read), 200e6))
		if s.readBytes += read; at+read == s.sizeBytes {
			s.ends = append(s.ends, time.Now())
		}
		return Stretch{Next: fmt.Sprint(at + read), IsLast: at+read == s.sizeBytes, ReadBytes: read, HasDamage: s.hasDamage}, nil
	}}
}

// run advances a new process's scrub for some time.
func (s *shelf) run(t *testing.T, store Store, duration time.Duration) *Scrub {
	scrub := s.scrub()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(max(time.Second, min(time.Until(scrub.progress.Due), time.Until(end)))) {
		if err := scrub.Advance(t.Context(), store); err != nil {
			expect(t, "a step", err, s.fault)
		}
	}
	return scrub
}

func TestAScrubEndsEachWeekAtAnySizeThoughItsProcessKeepsChanging(t *testing.T) {
	for _, sizeBytes := range []int64{1e8, 1e10, 1e12, 2e13} {
		synctest.Test(t, func(t *testing.T) {
			s, store, began := &shelf{sizeBytes: sizeBytes}, NewMemory(), time.Now()
			for time.Since(began) < 15*day {
				if s.run(t, store, time.Hour).Overdue() {
					t.Fatalf("%d bytes are overdue after %v", sizeBytes, time.Since(began))
				}
			}
			last := began
			for _, end := range append(s.ends, time.Now()) {
				if end.Sub(last) > 6*day {
					t.Errorf("%d bytes have waited for %v", sizeBytes, end.Sub(last))
				}
				last = end
			}
			if most := max(4*sizeBytes, 16*24*3600*firstBytesPerSecond); s.readBytes > most {
				t.Errorf("%d bytes have cost reads of %d", sizeBytes, s.readBytes)
			}
			t.Logf("%g bytes: the first round took %v, and %d ended", float64(sizeBytes), s.ends[0].Sub(began).Round(time.Minute), len(s.ends))
		})
	}
}

func TestAScrubThatCannotEndIsOverdueUntilItDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store := &shelf{sizeBytes: 1e11, fault: errors.New("the store is silent")}, NewMemory()
		if s.run(t, store, 7*day-time.Hour).Overdue() || !s.run(t, store, 2*time.Hour).Overdue() || !s.run(t, store, time.Second).Overdue() {
			t.Error("it is not overdue from just a week on, in every process")
		}
		if s.fault = nil; s.run(t, store, time.Hour).Overdue() {
			t.Error("it has not caught up")
		}
	})
}

func TestANewProcessReadsUnmendedDamageAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store := &shelf{sizeBytes: 1e12, hasDamage: true}, NewMemory()
		if first := s.run(t, store, time.Hour); first.progress.ReadBytes <= leastStepBytes {
			t.Error("damage has held up the round")
		}
		next := s.scrub()
		if expect(t, "loading", next.load(t.Context(), store), nil); next.progress.Next != "" {
			t.Errorf("the next process goes on from %s", next.progress.Next)
		}
	})
}

func TestAScrubBeginsAgainIfItsProgressIsUnreadableOrFromTheFuture(t *testing.T) {
	for _, stored := range []string{"damaged", `{"Format": 1, "Due": "2100-01-01T00:00:00Z", "Ended": "2100-01-01T00:00:00Z"}`} {
		synctest.Test(t, func(t *testing.T) {
			s, store := &shelf{sizeBytes: 1e6}, NewMemory()
			expect(t, "writing", store.Put(t.Context(), scrubFolder+"rows", []byte(stored)), nil)
			if s.run(t, store, time.Minute); len(s.ends) == 0 {
				t.Errorf("after %s, no round has ended", stored)
			}
		})
	}
}

func TestAScrubSaysWhenAnotherProcessHasCarriedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, overtaken := &shelf{sizeBytes: 1e8}, NewMemory(), 0
		first := s.run(t, store, time.Minute)
		first.Overtaken = func() { overtaken++ }
		for want, meanwhile := range []time.Duration{0, time.Hour} {
			s.run(t, store, meanwhile)
			time.Sleep(ScrubInterval)
			if expect(t, "a step", first.Advance(t.Context(), store), nil); overtaken != want {
				t.Errorf("after %v of another's work, it was overtaken %d times", meanwhile, overtaken)
			}
		}
	})
}
