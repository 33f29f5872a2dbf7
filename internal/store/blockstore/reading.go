package blockstore

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// A read from a disk that hangs cannot be interrupted. So a scan never reads a file itself: it waits
// for a goroutine that does, for as long as that read makes progress. If the read stalls, the scan
// leaves the block out, and another holder is asked for it. No row is scanned twice for that.
// A disk may only be slow, so a block that no node has read is asked for again, as a last resort, with more patience.
const (
	// A read makes progress with each readStepBytes that arrive.
	readStepBytes = 1 << 20
	// A read has stalled after stallChecks checks in a row without progress. Counting checks, and
	// not time, keeps a pause of the whole process from being blamed on the disk.
	stallChecks = 10
	// The last resort ends after lastResortChecks, which is sooner than a node with no progress loses its jobs.
	lastResortChecks = 5 * stallChecks
	// mostHungReads bounds the threads that are spent on trying a disk which seems to hang.
	mostHungReads = 64
)

var errDiskHangs = errors.New("the disk does not finish its reads")

// reader runs the reads that scans wait for. It is safe for concurrent use.
type reader struct {
	patience time.Duration // for a read that makes no progress
	// idleChecks is the most checks in a row that any read has failed, since a read last ended.
	idleChecks atomic.Int64

	mutex sync.Mutex
	reads map[*blockCopy]*blockRead // under way
}

// blockRead is one read of a copy, which all scans that need the copy meanwhile share.
type blockRead struct {
	steps      atomic.Int64
	idleChecks atomic.Int64  // the most in a row that this read has failed
	ended      chan struct{} // is closed once image or err is set
	image      *image
	err        error
}

// read returns the result of load, which calls step whenever it makes progress. It returns
// errDiskHangs if this read or the disk as a whole has failed mostChecks in a row, also for another scan.
func (r *reader) read(c *blockCopy, mostChecks int64, load func(step func()) (*image, error)) (*image, error) {
	read := r.begin(c, mostChecks, load)
	if read == nil {
		return nil, errDiskHangs
	}
	checks := time.NewTicker(r.patience / stallChecks)
	defer checks.Stop()
	for seen, idleChecks := int64(0), int64(0); max(r.idleChecks.Load(), read.idleChecks.Load()) < mostChecks; {
		select {
		case <-read.ended:
			return read.image, read.err
		case <-checks.C:
		}
		if steps := read.steps.Load(); steps != seen {
			seen, idleChecks = steps, 0
		} else {
			idleChecks++
			r.noteIdle(c, read, idleChecks)
		}
	}
	return nil, errDiskHangs
}

func (r *reader) noteIdle(c *blockCopy, read *blockRead, checks int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reads[c] == read { // it may have ended just now
		read.idleChecks.Store(max(read.idleChecks.Load(), checks))
		r.idleChecks.Store(max(r.idleChecks.Load(), checks))
	}
}

// begin returns the copy's read, or nil if too many hang. It tries a disk that seems to hang
// as well, since the fault may lie in one file.
func (r *reader) begin(c *blockCopy, mostChecks int64, load func(step func()) (*image, error)) *blockRead {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read := r.reads[c]; read != nil || r.idleChecks.Load() >= mostChecks && len(r.reads) >= mostHungReads {
		return read
	}
	read := &blockRead{ended: make(chan struct{})}
	r.reads[c] = read
	go func() {
		read.image, read.err = load(func() { read.steps.Add(1) })
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.reads, c)
		r.idleChecks.Store(0)
		close(read.ended)
	}()
	return read
}

// readInSteps fills data, and calls step before each part of it.
func readInSteps(file io.Reader, data []byte, step func()) error {
	for start := 0; start < len(data); start += readStepBytes {
		step()
		if _, err := io.ReadFull(file, data[start:min(start+readStepBytes, len(data))]); err != nil {
			return err
		}
	}
	return nil
}

// DiskHangs reports whether a scan's read has stalled, and none has ended since.
func (s *Store) DiskHangs() bool { return s.shelf.reader.idleChecks.Load() >= stallChecks }
