package scanning

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/bug"
)

// A read from a disk that hangs cannot be interrupted. So a scan never reads a file itself: it waits
// for a goroutine that does, for as long as that read makes progress. If the read stalls, the scan
// gives up the data, and another holder is asked for it.
// A disk may only be slow, so data that no node has read is asked for again, as a last resort, with more patience.
const (
	// A read makes progress with each readStepBytes that arrive.
	readStepBytes = 1 << 20
	// A read has stalled after StallChecks checks in a row without progress. Counting checks, and
	// not time, keeps a pause of the whole process from being blamed on the disk.
	StallChecks = 10
	// The last resort ends after LastResortChecks, which is sooner than a node with no progress loses its jobs.
	LastResortChecks = 5 * StallChecks
	// mostHungReads bounds the threads that are spent on trying a disk which seems to hang.
	mostHungReads = 64
)

// ErrDiskHangs ends the wait for a read or a write that has stalled.
var ErrDiskHangs = errors.New("the disk does not finish its reads or writes")

// Reader runs the reads that scans wait for. It is safe for concurrent use.
type Reader[Key comparable, Value any] struct {
	Patience time.Duration // for a read that makes no progress
	// idleChecks is the most checks in a row that any read has failed, since a read last ended.
	idleChecks atomic.Int64

	mutex sync.Mutex
	reads map[Key]*sharedRead[Value] // under way
}

// sharedRead is one read, which all scans that need the same bytes meanwhile share.
type sharedRead[Value any] struct {
	steps      atomic.Int64
	idleChecks atomic.Int64  // the most in a row that this read has failed
	ended      chan struct{} // is closed once value or err is set
	value      *Value
	err        error
}

// Read returns the result of load, which calls step whenever it makes progress. It returns
// ErrDiskHangs if this read or the disk as a whole has failed mostChecks in a row, also for another scan.
func (r *Reader[Key, Value]) Read(key Key, mostChecks int64, load func(step func()) (*Value, error)) (*Value, error) {
	read := r.begin(key, mostChecks, load)
	if read == nil {
		return nil, ErrDiskHangs
	}
	checks := time.NewTicker(r.Patience / StallChecks)
	defer checks.Stop()
	for seen, idleChecks := int64(0), int64(0); max(r.idleChecks.Load(), read.idleChecks.Load()) < mostChecks; {
		select {
		case <-read.ended:
			return read.value, read.err
		case <-checks.C:
		}
		if steps := read.steps.Load(); steps != seen {
			seen, idleChecks = steps, 0
		} else {
			idleChecks++
			r.noteIdle(key, read, idleChecks)
		}
	}
	return nil, ErrDiskHangs
}

func (r *Reader[Key, Value]) noteIdle(key Key, read *sharedRead[Value], checks int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reads[key] == read { // it may have ended just now
		read.idleChecks.Store(max(read.idleChecks.Load(), checks))
		r.idleChecks.Store(max(r.idleChecks.Load(), checks))
	}
}

// begin returns the key's read, or nil if too many hang. It tries a disk that seems to hang
// as well, since the fault may lie in one file.
func (r *Reader[Key, Value]) begin(key Key, mostChecks int64, load func(step func()) (*Value, error)) *sharedRead[Value] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read := r.reads[key]; read != nil || r.idleChecks.Load() >= mostChecks && len(r.reads) >= mostHungReads {
		return read
	}
	read := &sharedRead[Value]{ended: make(chan struct{})}
	if r.reads == nil {
		r.reads = map[Key]*sharedRead[Value]{}
	}
	r.reads[key] = read
	go func() {
		read.err = bug.Contained(func() (err error) {
			read.value, err = load(func() { read.steps.Add(1) })
			return err
		})()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.reads, key)
		r.idleChecks.Store(0)
		close(read.ended)
	}()
	return read
}

// ReadInSteps fills data, and calls step before each part of it.
func ReadInSteps(file io.Reader, data []byte, step func()) error {
	for start := 0; start < len(data); start += readStepBytes {
		step()
		if _, err := io.ReadFull(file, data[start:min(start+readStepBytes, len(data))]); err != nil {
			return err
		}
	}
	return nil
}

// Hangs reports whether a read has stalled, and none has ended since.
func (r *Reader[Key, Value]) Hangs() bool { return r.idleChecks.Load() >= StallChecks }
