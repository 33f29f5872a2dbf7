package blockstore

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/column"
	"ration/internal/schema"
)

const (
	// slice is how long a scan keeps a core before it offers it to others.
	slice = 250 * time.Microsecond
	// workPerCore is the least work for which waking another core pays.
	workPerCore = 500 * time.Microsecond
	// typicalBlock estimates a block's time until a scan has measured its own.
	typicalBlock = 20 * time.Microsecond
)

// localScan is one pass over copies on this node. The caller's goroutine does
// the work, and a long pass also borrows cores for as long as they are idle.
type localScan struct {
	store   *Store
	schema  *schema.Schema
	program *column.Program
	copies  []*blockCopy
	next    atomic.Int64 // the first copy that no goroutine has taken
	helping atomic.Int64
	helpers sync.WaitGroup

	mutex sync.Mutex
	spare []*column.Partial // of the helpers that have stopped
}

// scanLocal scans copies, and returns the keys of those that were unreadable.
// The partial result counts each of the others exactly once.
func (s *Store) scanLocal(ctx context.Context, schema *schema.Schema, program *column.Program, copies []*blockCopy) (*column.Partial, []key, error) {
	turn := claimant{arrived: time.Now(), left: time.Duration(len(copies)) * typicalBlock}
	if err := s.cores.acquire(ctx, &turn); err != nil {
		return nil, nil, err
	}
	l := &localScan{store: s, schema: schema, program: program, copies: copies}
	partial, unreadable := program.NewPartial(), make([]bool, len(copies))
	var blocks int
	var spent time.Duration
	for {
		sliceBlocks, sliceTime := l.runSlice(partial, unreadable)
		left := len(copies) - int(l.next.Load())
		if left <= 0 || ctx.Err() != nil {
			break
		}
		blocks, spent = blocks+sliceBlocks, spent+sliceTime
		turn.left = spent * time.Duration(left) / time.Duration(blocks)
		if wanted := min(int(turn.left/workPerCore), left) - 1 - int(l.helping.Load()); wanted > 0 {
			for range s.cores.borrow(wanted) {
				l.helping.Add(1)
				l.helpers.Go(func() { l.help(ctx, unreadable) })
			}
		}
		if err := s.cores.yield(ctx, &turn); err != nil {
			return nil, nil, err
		}
	}
	s.cores.release()
	l.helpers.Wait()
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	for _, other := range l.spare {
		partial.Merge(other)
	}
	var skipped []key
	for i, c := range copies {
		if unreadable[i] {
			skipped = append(skipped, c.key)
		}
	}
	return partial, skipped, nil
}

// runSlice takes copies until a slice has passed or none is left.
func (l *localScan) runSlice(partial *column.Partial, unreadable []bool) (blocks int, took time.Duration) {
	for start := time.Now(); took < slice; took = time.Since(start) {
		i := int(l.next.Add(1)) - 1
		if i >= len(l.copies) {
			break
		}
		blocks++
		opened, err := l.copies[i].open(l.schema, &l.store.memory)
		if err != nil {
			unreadable[i] = true
			continue
		}
		l.program.Add(partial, l.copies[i].key.day, opened.block)
		runtime.KeepAlive(opened)
	}
	return blocks, took
}

// help works on a borrowed core until another scan wants it.
func (l *localScan) help(ctx context.Context, unreadable []bool) {
	partial := l.takeSpare()
	for int(l.next.Load()) < len(l.copies) && !l.store.cores.contended.Load() && ctx.Err() == nil {
		l.runSlice(partial, unreadable)
	}
	l.mutex.Lock()
	l.spare = append(l.spare, partial)
	l.mutex.Unlock()
	l.helping.Add(-1)
	l.store.cores.release()
}

func (l *localScan) takeSpare() *column.Partial {
	l.mutex.Lock()
	last := len(l.spare) - 1
	if last < 0 {
		l.mutex.Unlock()
		return l.program.NewPartial()
	}
	defer l.mutex.Unlock()
	partial := l.spare[last]
	l.spare = l.spare[:last]
	return partial
}
