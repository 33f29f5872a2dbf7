package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// Until an answer is stored, a node can compute it again and get the same bytes, since the charge pins
// all that decides them. So it is released at once if a vault keeps its rows. Otherwise those could
// be lost, and it is released only once it is stored and its home has logged where.

// Answer is a draw's JSON.
type Answer struct {
	JSON   []byte
	SHA256 [sha256.Size]byte
}

// Work computes a charge's answer, gives it to publish, and then makes it durable. It calls
// end once, and may do so after it has returned, so that no goroutine need wait for the disks.
type Work func(publish func(Answer), end func(StoredAnswer, error))

// ErrHopeless ends a Work that would fail alike on every node. The job is then abandoned.
var ErrHopeless = errors.New("the job's answer cannot be computed")

// TooLargeError ends a Work whose result has so many cells that this node lacks the memory for it.
type TooLargeError int

func (TooLargeError) Error() string {
	return "the job was taken by a node with more memory, and needs such a one"
}

// Worker is the rest of a node, as the ledger needs it.
type Worker interface {
	// WorkOn returns the work for a draw that a home has passed to this node.
	WorkOn(draw *Draw) Work
	// CanRead reports whether a stored answer can be read from here. It may block, and fails if it cannot tell.
	CanRead(answer StoredAnswer) (bool, error)
	// CanScan reports, without blocking, whether each of some days has a copy that this node or another can reach.
	CanScan(dataset *catalog.Dataset, days day.Range) bool
	// Staleness says, without blocking, why a waiting job of a sampler and a revision, which was submitted on one version of its data,
	// must be planned again before it is tried on another.
	Staleness(sampler, dataset uint32, days day.Range, revision, submittedOn, dataVersion uint64) ledger.Staleness
	// Check answers a home's question about a waiting job. It may block.
	Check(question Question) ledger.Finding
	// Advanced reports, without blocking, whether any scan on this node has made progress since the last call.
	Advanced() bool
	// Hurry says that somebody waits for an answer that this one is to store. It must not block.
	Hurry()
	// Alarm says that two nodes have computed different answers for one job.
	Alarm(analyst uint32, id string)
}

// storedMemory is the least time that a node remembers an answer that it has stored. Its
// home may not have heard yet, and would have it scan again.
const storedMemory = 4 * time.Second

// loggingTime is how long a notice may take to reach a leader's log.
const loggingTime = busyNoticeDelay + 250*time.Millisecond

// longestStall is how long a node keeps a job while none of its scans makes progress. The job's own
// progress would be the wrong test, and so would its age: an analyst can make a job long, or keep it
// waiting behind others, and could then have it scanned twice for one charge.
const longestStall = 30 * time.Second

// storedNonceBytes tell a charge from another of the same job, which only a rollback can make.
const storedNonceBytes = 8

// A Finisher runs a node's work on charged jobs, and tells each job's home how that ended.
type Finisher struct {
	host   Host
	caller *caller
	served atomic.Pointer[Worker]

	mutex sync.Mutex // guards the rest
	// computations has the work that is under way. Work that succeeds moves to stored in the same step, so that no charge is scanned twice.
	computations map[nonce]*Computation
	// stored has the answers since storedSince, and then those of the period before.
	stored      [2]map[nonce]storedWork
	storedSince time.Duration
	advancedAt  time.Duration // when the Worker last reported progress
}

// storedWork is a computation that has succeeded.
type storedWork struct {
	answer StoredAnswer
	home   int
	notice *pb.Request
	at     time.Duration
}

// nonce names a charge.
type nonce [ledger.NonceBytes]byte

// Computation is this node's one piece of work on a charge.
type Computation struct {
	// Stored is set if the work was over already. Then Wait returns no bytes.
	Stored *StoredAnswer

	finisher    *Finisher
	draw        *Draw
	storesFirst bool
	waiters     atomic.Int32

	ended  Signal
	answer Answer       // set before ended is raised, unless the work failed
	kept   StoredAnswer // likewise, if it stores first

	// Guarded by the mutex of the Finisher.
	startedAt time.Duration
	givenUp   bool // its home was last told to find another node
}

// Serve names the node's Worker. Until then it finishes no job that it did not submit.
func (f *Finisher) Serve(worker Worker) { f.served.Store(&worker) }

func (f *Finisher) worker() Worker {
	if worker := f.served.Load(); worker != nil {
		return *worker
	}
	return nil
}

// Finish starts work on a draw that has its seed, unless this node has done so already.
func (f *Finisher) Finish(draw *Draw, work Work) (_ *Computation, started bool) {
	name, view := nonce(draw.Nonce), f.host.View()
	storesFirst := view.Vault == nil || view.Vault.Backfilling
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if running := f.computations[name]; running != nil {
		return running, false
	}
	computation := &Computation{finisher: f, draw: draw, storesFirst: storesFirst}
	for _, period := range f.stored {
		if stored, found := period[name]; found {
			computation.Stored, computation.kept = new(stored.answer), stored.answer
			return computation, false
		}
	}
	computation.ended, computation.startedAt = f.host.NewSignal(), f.host.Elapsed()
	f.computations[name] = computation
	f.host.Go(func() { f.run(computation, draw, work) })
	return computation, true
}

func (f *Finisher) run(computation *Computation, draw *Draw, work Work) {
	work(func(answer Answer) {
		if computation.answer = answer; computation.storesFirst {
			computation.hurryIfAwaited()
		} else {
			computation.ended.Raise()
		}
	}, func(stored StoredAnswer, err error) { f.endWork(computation, draw, stored, err) })
}

func (f *Finisher) endWork(computation *Computation, draw *Draw, stored StoredAnswer, err error) {
	waiterReports := computation.storesFirst && computation.waiters.Load() > 0
	if computation.storesFirst && err != nil {
		computation.answer = Answer{}
	}
	if computation.storesFirst || computation.answer.JSON == nil {
		computation.kept = stored
		computation.ended.Raise()
	}
	done := storedWork{stored, f.homeOf(draw), storedRequest(draw, stored), f.host.Elapsed()}
	f.mutex.Lock()
	delete(f.computations, nonce(draw.Nonce))
	if err == nil {
		f.remember(nonce(draw.Nonce), done)
	}
	f.mutex.Unlock()
	switch {
	case errors.Is(err, ErrHopeless):
		f.tellHome(draw, &pb.Request{Kind: &pb.Request_Abandon{Abandon: draw.Request.key()}})
	case err != nil:
		f.reportUnable(draw, err)
	case !waiterReports:
		f.caller.notify(done.home, done.notice)
	}
}

// remember needs the mutex.
func (f *Finisher) remember(name nonce, done storedWork) {
	if f.stored[0] == nil || done.at-f.storedSince > storedMemory {
		f.stored, f.storedSince = [2]map[nonce]storedWork{make(map[nonce]storedWork, len(f.stored[0])), f.stored[0]}, done.at
	}
	f.stored[0][name] = done
}

// reportToNewLeader tells a home which of its jobs this node has, and repeats the notices that the
// last leader may not have logged. Otherwise each would be computed again, with longer delays.
func (f *Finisher) reportToNewLeader(home int) {
	lostSince := time.Duration(f.caller.shards[home].heardAt.Load()) - loggingTime
	notices := map[nonce]*pb.Request{}
	f.mutex.Lock()
	for name, running := range f.computations {
		if f.homeOf(running.draw) == home && !running.givenUp {
			notices[name] = workingRequest(running.draw)
		}
	}
	for _, period := range f.stored {
		for name, done := range period {
			if done.home == home && done.at >= lostSince {
				notices[name] = done.notice
			}
		}
	}
	f.mutex.Unlock()
	var message pb.Message
	for _, name := range slices.SortedFunc(maps.Keys(notices), func(a, b nonce) int { return bytes.Compare(a[:], b[:]) }) {
		message.Requests = append(message.Requests, notices[name])
	}
	if len(message.Requests) > 0 {
		f.caller.relays.SendDirectly(home, pb.Encode(&message))
	}
}

// Wait returns once the answer may be released, or with ErrFinishing if it does not come within limit.
func (c *Computation) Wait(ctx context.Context, limit time.Duration) (Answer, error) {
	c.waiters.Add(1)
	defer c.waiters.Add(-1)
	if c.Stored == nil {
		c.hurryIfAwaited()
		if !c.ended.Wait(ctx, limit) || c.answer.JSON == nil {
			return Answer{}, ErrFinishing
		}
	}
	if c.storesFirst {
		reply, err := c.finisher.caller.ask(ctx, c.finisher.homeOf(c.draw), required, storedRequest(c.draw, c.kept))
		if err != nil || reply.Status != pb.Status_STATUS_OK {
			return Answer{}, ErrFinishing
		}
	}
	return c.answer, nil
}

func (c *Computation) hurryIfAwaited() {
	if worker := c.finisher.worker(); worker != nil && c.storesFirst && c.waiters.Load() > 0 {
		worker.Hurry()
	}
}

func (f *Finisher) homeOf(draw *Draw) int { return f.caller.home(draw.Request.Claim.Days) }

func (f *Finisher) tellHome(draw *Draw, notice *pb.Request) { f.caller.notify(f.homeOf(draw), notice) }

// reportUnable has a charge's home lease it to another node.
func (f *Finisher) reportUnable(draw *Draw, cause error) {
	cells, _ := errors.AsType[TooLargeError](cause)
	f.tellHome(draw, &pb.Request{Cells: uint32(cells), Kind: &pb.Request_Unable{Unable: draw.Request.key()}})
}

func workingRequest(draw *Draw) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Working{Working: draw.Request.key()}}
}

// storedRequest lets a charge's home drop its seed.
func storedRequest(draw *Draw, stored StoredAnswer) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Stored{Stored: pb.Encode(&pb.Stored{
		Job: draw.Request.key(), Nonce: draw.Nonce[:storedNonceBytes],
		AnswerSha256: stored.SHA256[:], AnswerStripe: uint32(stored.Stripe), AnswerBytes: uint32(stored.Bytes), InVault: stored.InVault,
	})}}
}

// finishOverdue takes a charged job that its home wants this node to finish, or to report on.
func (f *Finisher) finishOverdue(record *pb.Record) {
	worker := f.worker()
	if worker == nil {
		return // the home asks again
	}
	draw := drawOf(record)
	switch computation, started := f.Finish(draw, worker.WorkOn(draw)); {
	case computation.Stored != nil:
		f.tellHome(draw, storedRequest(draw, *computation.Stored))
	case started:
	case f.giveUpIfStalled(computation, worker.Advanced()):
		f.reportUnable(draw, nil)
	default:
		f.tellHome(draw, workingRequest(draw))
	}
}

// giveUpIfStalled reports whether no scan has advanced for longestStall of a computation's life.
func (f *Finisher) giveUpIfStalled(computation *Computation, advanced bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.host.Elapsed()
	if advanced {
		f.advancedAt = now
	}
	computation.givenUp = now-max(f.advancedAt, computation.startedAt) >= longestStall
	return computation.givenUp
}

// HasGivenUp reports whether this node has left a job that it is working on to another.
// The work must then not begin its scan.
func (f *Finisher) HasGivenUp(draw *Draw) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	computation := f.computations[nonce(draw.Nonce)]
	return computation != nil && computation.givenUp
}

// check tells a home whether this node can read a stored answer.
func (f *Finisher) check(home int, request *pb.Request) {
	f.host.Go(func() {
		worker, draw := f.worker(), request.GetCheck()
		if worker == nil || request.Dataset != 0 && !hasLoadsOf(f.host.View(), request.Dataset, Pin{draw.DataVersion, draw.DataHistory}) {
			return // this node or the shard will catch up. After a no, the home would ask a node that may be in the lost history
		}
		readable, err := worker.CanRead(*storedIn(draw))
		if err != nil {
			return // the home asks again
		}
		reply := &pb.Reply{Call: request.Call}
		if !readable {
			reply.Status = pb.Status_STATUS_UNREADABLE
		}
		f.caller.relays.Send(home, pb.Encode(&pb.Message{Replies: []*pb.Reply{reply}}), false)
	})
}
