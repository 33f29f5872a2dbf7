package load

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/ingest"
)

const (
	// flyingBytesEach, times the number of parallel requests, bounds the uploads in progress. Each
	// takes about eight times its size in memory. It has room for a day of 600 million visits
	// in three years; larger days go fewer at a time.
	flyingBytesEach     = 16 << 20
	quickBytesPerSecond = 128 << 10 // ten times the least that a node accepts
)

func parallelRequests() int { return min(max(runtime.GOMAXPROCS(0), 4), 16) }

// uploadParts sends every day, and returns what the commit needs.
func (l *loader) uploadParts(ctx context.Context, id string) (parts [][]byte, _ error) {
	replies := make([]apitypes.UploadReply, l.days.Len()) // by their first days
	err := l.inParts(ctx, func(ctx context.Context, days day.Range, size int) error {
		body := make([]byte, 0, size+days.Len()*64)
		for of := days.First; of <= days.Last; of++ {
			rows, err := l.dayRows(of)
			if err == nil {
				body, err = ingest.AppendDay(body, rows)
			}
			if err != nil {
				return err
			}
		}
		reply, err := l.cluster.UploadDays(ctx, l.dataset, id, days.First, body)
		replies[days.First-l.days.First] = reply
		return err
	})
	l.merged = map[uint64]uint64{}
	for _, reply := range replies {
		if reply.Part != nil {
			parts = append(parts, reply.Part)
		}
		for _, pair := range reply.Merged {
			l.merged[pair.From] = pair.Into
		}
	}
	return parts, err
}

// partBytes returns the size up to which days are sent together. Each part becomes a file in every bucket, so a large load has larger ones.
func (l *loader) partBytes() int {
	const smallest, largest, usualParts = 4 << 20, 16 << 20, 8
	total := 0
	for of := l.days.First; of <= l.days.Last; of++ {
		total += l.dayBytes(of)
	}
	return min(max(total/usualParts, smallest), largest)
}

// inParts cuts the load's days into parts, and calls send for several at once.
func (l *loader) inParts(ctx context.Context, send func(ctx context.Context, days day.Range, size int) error) error {
	uploadBytes := l.partBytes()
	var mutex sync.Mutex
	var doneDays int64
	flyingBytes := flyingBytesEach * parallelRequests()
	memory := semaphore.NewWeighted(int64(flyingBytes))
	uploads, running := errgroup.WithContext(ctx)
	// A node drops an upload that comes too slowly, so a slow line must not be shared by many.
	// They start one at a time, and each that is quick makes room for one more, and another for each doubling of that speed.
	room := make(chan struct{}, parallelRequests())
	room <- struct{}{}
	widened := 1
	for next := l.days.First; next <= l.days.Last; {
		days, size := day.Range{First: next, Last: next}, l.dayBytes(next)
		for next++; next <= l.days.Last; next++ {
			if days.Len() >= apitypes.MaxUploadDays || size+l.dayBytes(next) > uploadBytes {
				break
			}
			days.Last, size = next, size+l.dayBytes(next)
		}
		weight := int64(min(size, flyingBytes))
		select {
		case <-room:
		case <-running.Done():
		}
		if memory.Acquire(running, weight) != nil {
			break
		}
		uploads.Go(func() error {
			defer memory.Release(weight)
			began := time.Now()
			err := send(running, days, size)
			mutex.Lock()
			defer mutex.Unlock()
			room <- struct{}{}
			for quickness := max(1, float64(size)/quickBytesPerSecond) / time.Since(began).Seconds(); widened < cap(room) && quickness > 1; quickness /= 2 {
				widened++
				room <- struct{}{}
			}
			doneDays += int64(days.Len())
			l.options.Progress(Uploading, doneDays, int64(l.days.Len()))
			return err
		})
	}
	return cmp.Or(uploads.Wait(), ctx.Err())
}
