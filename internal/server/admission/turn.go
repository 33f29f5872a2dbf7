package admission

import (
	"context"
	"time"
)

const (
	// Until it has scanned, a job takes a slot more for each daysPerSlot, up to a part of
	// all, and for each scanTimePerSlot. Otherwise wide jobs, which are the last to
	// finish, would come to hold every slot.
	daysPerSlot, widestParts = 32, 8
	// While no work waits for a core, wide jobs do not pile up, and count for less.
	idleDaysPerSlot = 256
	scanTimePerSlot = 500 * time.Millisecond
	// A long request takes a slot more for each requestBytesPerSlot, as the ledger logs it.
	requestBytesPerSlot = 256

	// A job that no request was admitted for counts once more for each
	// backgroundWork of days times bytes of its request, which is all that is known before it is planned.
	backgroundWork = 20_000

	// writingBytes lets a user in company have two jobs with the largest answers at once.
	writingBytes = 16 << 20

	// readBytes is the memory that a read is expected to need.
	readBytes = 1 << 20
	// A read or a lookup that has lasted this long is waiting for a shard that is
	// down. It loads nothing, so it stops counting.
	longestRead, longestLookup = 500 * time.Millisecond, 150 * time.Millisecond

	// planningLeft stands for the rest of a plan that has needed a pause.
	planningLeft = 5 * time.Millisecond
)

// Size is what a job takes, as its plan estimates it.
type Size struct {
	Days         int
	ScanTime     time.Duration
	RequestBytes int
	AnswerBytes  int64
	MemoryBytes  int64
}

// Job is what one job holds while it is worked on. It is not safe for concurrent use.
type Job struct {
	controller                      *Controller
	writing, slots, memory, stalled *Hold
}

// AdmitJob waits for a job's slots and memory, narrow jobs first. End must follow.
func (c *Controller) AdmitJob(ctx context.Context, size Size) (*Job, error) {
	c.Cores.company.join(UserOf(ctx))
	job := &Job{controller: c}
	err := job.awaitWriting(ctx, int64(size.RequestBytes)+size.AnswerBytes)
	if err == nil {
		width := int64(size.Days / idleDaysPerSlot)
		if c.Cores.Contended() {
			width = int64(size.Days / daysPerSlot)
		}
		width = min(width, c.slots.capacityNow()/widestParts)
		length := int64(size.ScanTime/scanTimePerSlot) + int64(size.RequestBytes/requestBytesPerSlot)
		job.slots, err = c.slots.Take(ctx, 1+width+length)
	}
	if err == nil {
		job.memory, err = c.Memory.Take(ctx, size.MemoryBytes)
	}
	if err != nil {
		job.End()
		return nil, err
	}
	return job, nil
}

// awaitWriting holds back a job that may store much, until its user's earlier writes
// are paid off. Those are counted only once they are made, so few may be under way.
func (j *Job) awaitWriting(ctx context.Context, mostBytes int64) (err error) {
	user := UserOf(ctx)
	if mostBytes <= smallWriteBytes || !j.controller.Cores.company.surrounds(user) {
		return nil
	}
	a := j.controller.accountOf(user)
	j.writing, err = a.writing.Take(ctx, mostBytes)
	if err != nil {
		return err
	}
	return a.await(ctx, &a.writes, 0, ledgerBurst)
}

// Stall gives up the slots and memory of a job whose shard is between leaders, so
// that it holds up no job on another. Only so many may, which bounds what then
// meets the new leader.
func (j *Job) Stall(ctx context.Context) {
	if j.stalled != nil {
		return
	}
	j.stalled = j.controller.stalled.TryTake(ctx, 1)
	if j.stalled != nil {
		j.writing.Release()
		j.slots.Release()
		j.memory.Release()
	}
}

// Stalled reports whether the job must be admitted again before it scans.
func (j *Job) Stalled() bool { return j.stalled != nil }

// Scanned gives back the slots that the job's width took.
func (j *Job) Scanned() { j.slots.Shrink(1) }

// End may be called again, and on nil.
func (j *Job) End() {
	if j != nil {
		j.writing.Release()
		j.slots.Release()
		j.memory.Release()
		j.stalled.Release()
	}
}

// Background waits for the turn of a charged job whose own request is not at hand.
// It comes before AdmitJob, and lets a user have only two heavy ones at once.
func (c *Controller) Background(ctx context.Context, days, requestBytes int) (*Hold, error) {
	return c.background.Take(ctx, 1+int64(days)*int64(requestBytes)/backgroundWork)
}

// Lookup waits for the turn to find or cancel one job. Call end when that is done.
func (c *Controller) Lookup(ctx context.Context) (end func(), err error) {
	slot, err := c.slots.Take(ctx, 1)
	if err != nil {
		return nil, err
	}
	return lapsing(longestLookup, slot.Release), nil
}

// Read waits for the turn of any other short request. Call end when its work is done.
func (c *Controller) Read(ctx context.Context) (end func(), err error) {
	if user := UserOf(ctx); c.Cores.company.surrounds(user) {
		a := c.accountOf(user)
		if err := a.await(ctx, &a.reads, time.Second/readsPerSecond, ledgerBurst); err != nil {
			return nil, err
		}
	}
	turn, err := c.reads.Take(ctx, 1)
	if err != nil {
		return nil, err
	}
	memory, err := c.Memory.Take(ctx, readBytes)
	if err != nil {
		turn.Release()
		return nil, err
	}
	return lapsing(longestRead, func() {
		turn.Release()
		memory.Release()
	}), nil
}

// TryRead is Read for work that a reply can do without. It returns nil if it would have to wait.
func (c *Controller) TryRead(ctx context.Context) *Hold { return c.reads.TryTake(ctx, 1) }

// lapsing returns a function that calls release, which is also called after a while.
func lapsing(after time.Duration, release func()) func() {
	lapse := time.AfterFunc(after, release)
	return func() {
		lapse.Stop()
		release()
	}
}

// Planning is a query.Sharer: it takes a core only once planning proves long. End must follow.
type Planning struct{ Turn }

// Planning returns a turn for planning one query.
func (c *Cores) Planning(ctx context.Context) *Planning { return &Planning{Turn{cores: c, ctx: ctx}} }

// Pause returns once planning may go on for a slice.
func (p *Planning) Pause() error { return p.Yield(planningLeft) }

// Compute runs a step that cannot pause.
func (p *Planning) Compute(estimate time.Duration, work func()) error {
	p.End()
	return p.cores.Compute(p.ctx, estimate, work)
}
