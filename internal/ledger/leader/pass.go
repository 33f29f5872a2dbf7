package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
)

const (
	analystsPerRead = 64
	// sweepInterval spaces the search for waiting jobs that can no longer ever
	// fit, which costs more than finding those that fit now.
	sweepInterval  = 5 * time.Second
	doomedPerGrant = 4096
	// grantsPerPass is more than a home charges between two passes, and takes its loop a few milliseconds to accept.
	grantsPerPass = 16384
	// rangesPerPass bounds the slices of a pass's grants in the same way. Ranking takes a tenth of
	// a millisecond for each range, and no job hears of its turn until that has ended.
	rangesPerPass = 16384
	// A pass checks every waiting job. So it may also grant one of queueParts of them, or a long queue would take quadratic time.
	queueParts = 4
)

// pass is one round of scheduling: it reads the shards, runs the policy off the
// leader's loop, and advises the homes. Shards that do not answer are left out,
// so their jobs wait and all others go on.
type pass struct {
	*leader
	dataset   uint32
	central   bool // it orders every home's jobs, and not only this one's
	startedAt time.Time

	seen      []int // the shards that have answered every time
	blind     []uint32
	snapshots []*budget.Snapshot
	jobs      []scheduler.Job
	tickets   []homeTicket // of each of jobs
	pages     []page
}

type homeTicket struct {
	home   int
	ticket uint64
}

func (l *leader) newPass(dataset uint32, central bool) *pass {
	timers := l.planFor(dataset)
	timers.running, timers.wanted, timers.alone = true, false, false
	l.passes, l.lastPassed = l.passes+1, dataset
	p := &pass{leader: l, dataset: dataset, central: central, startedAt: l.now}
	for shard := range l.shards {
		if l.reachable(shard) {
			p.seen = append(p.seen, shard)
		} else {
			p.blind = append(p.blind, uint32(shard))
		}
	}
	return p
}

// collect asks each shard for pages until next returns no further request.
// next is first called with a nil reply.
func (p *pass) collect(next func(shard int, reply *pb.Reply) *pb.Request, done func()) {
	shards := slices.Clone(p.seen)
	finishOne := countdown(len(shards), done)
	var ask func(shard int, request *pb.Request)
	ask = func(shard int, request *pb.Request) {
		if request == nil {
			finishOne()
			return
		}
		p.call(shard, request, func(reply *pb.Reply) {
			if reply == nil {
				p.seen = slices.DeleteFunc(p.seen, func(other int) bool { return other == shard })
				p.blind = append(p.blind, uint32(shard))
				finishOne()
				return
			}
			if reply.Snapshot != nil {
				p.snapshots = append(p.snapshots, reply.Snapshot)
			}
			ask(shard, next(shard, reply))
		})
	}
	for _, shard := range shards {
		ask(shard, next(shard, nil))
	}
}

// compute runs work off the leader's loop, and then back on it. The pass does
// nothing else meanwhile, so work may use the pass's own fields.
func (p *pass) compute(work, then func()) {
	env, finished := p.env, p.finished
	env.Go(func() {
		work()
		finished <- then
		env.Wake(0)
	})
}

func surveyRequest(survey *pb.Survey) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Survey{Survey: survey}}
}

func unlockRequest(unlock *pb.Unlock) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Unlock{Unlock: unlock}}
}

// unlock makes one step of unlocking, and then schedules what it made room for.
func (p *pass) unlock(steppedMillis int64) {
	var demand scheduler.Demand
	unlock := &pb.Unlock{Dataset: p.dataset, SteppedMillis: steppedMillis}
	request := func(int) *pb.Request { return unlockRequest(unlock) }
	p.collect(func(_ int, reply *pb.Reply) *pb.Request {
		if reply == nil {
			return surveyRequest(&pb.Survey{Dataset: p.dataset, Blocks: true, Demand: true})
		}
		demand.Merge(reply.Demand)
		return nil
	}, func() {
		p.compute(func() { unlock.Step = scheduler.Step(budget.Assemble(p.snapshots...), &demand) }, func() {
			p.snapshots = nil
			p.callEach(p.seen, request, func(int, *pb.Reply) {}, p.schedule)
		})
	})
}

func (p *pass) schedule() {
	own := p.Dataset(p.dataset).Book().Survey(true)
	p.collect(func(shard int, reply *pb.Reply) *pb.Request {
		if reply == nil {
			return surveyRequest(&pb.Survey{Dataset: p.dataset, Blocks: true, Waiters: p.central || shard == p.index})
		}
		if p.central && reply.Snapshot != nil {
			p.catchUp(shard, own, reply.Snapshot)
		}
		for _, waiter := range reply.Waiters {
			p.jobs = append(p.jobs, scheduler.Job{Claim: waiter.Claim.Budget(), ArrivalMillis: waiter.ArrivalMillis})
			p.tickets = append(p.tickets, homeTicket{shard, waiter.Ticket})
		}
		if reply.Next == 0 {
			return nil
		}
		return surveyRequest(&pb.Survey{Dataset: p.dataset, Waiters: true, AfterTicket: reply.Next})
	}, p.readCounters)
}

// readEach sends every shard the reads, one after another.
func (p *pass) readEach(reads []*pb.Read, done func()) {
	asked := map[int]int{}
	p.collect(func(shard int, reply *pb.Reply) *pb.Request {
		next := asked[shard]
		if reply.GetSnapshot() != nil && reads[next-1].First != reads[0].First {
			reply.Snapshot.SlicedHolds = nil // the analysts' first page had them all
		}
		if next == len(reads) {
			return nil
		}
		asked[shard]++
		return &pb.Request{Kind: &pb.Request_Read{Read: reads[next]}}
	}, done)
}

// readCounters fetches the counters that the waiting jobs' slices are judged by.
func (p *pass) readCounters() {
	p.compute(func() { p.pages = pagesOf(budget.Assemble(p.snapshots...).Span(), p.jobs) }, func() {
		var reads []*pb.Read
		for _, page := range p.pages {
			if page.columns != nil {
				reads = append(reads, page.read(p.dataset))
			}
		}
		p.readEach(reads, p.readSpend)
	})
}

// catchUp gives this shard's rates to one that has others, and unlocks nothing. A pass judges by
// one shard's rates, and would go on granting jobs that another turns down.
func (p *pass) catchUp(shard int, own, theirs *budget.Snapshot) {
	if shard == p.index || proto.Equal(theirs.Outlook, own.Outlook) {
		return
	}
	step := &budget.Step{Number: own.Step, Forecast: own.Forecast, Outlook: own.Outlook}
	if theirs.Step >= own.Step {
		// It made steps of its own. This shard gets ahead first, and the next pass brings the others along.
		shard, step.Number = p.index, theirs.Step+1
	}
	p.call(shard, unlockRequest(&pb.Unlock{Dataset: p.dataset, Step: step, SteppedMillis: p.Dataset(p.dataset).SteppedMillis()}), func(*pb.Reply) {})
}

// readSpend fetches the spend of only those analysts who have a job that may
// fit. Everyone's spend on every block would be tens of megabytes.
func (p *pass) readSpend() {
	var reads []*pb.Read
	p.compute(func() {
		var analysts []uint32
		for _, analyst := range scheduler.Candidates(budget.Assemble(p.snapshots...), p.jobs) {
			analysts = append(analysts, uint32(analyst))
		}
		for some := range slices.Chunk(analysts, analystsPerRead) {
			for _, page := range p.pages {
				read := page.read(p.dataset)
				read.Analysts, read.OnlyOwn = some, true
				reads = append(reads, read)
			}
		}
	}, func() { p.readEach(reads, p.grant) })
}

func (p *pass) grant() {
	timers := p.planFor(p.dataset)
	sweep := !timers.isDraining && !p.pending(timers.sweptAt.Add(sweepInterval), sweepInterval)
	if sweep {
		timers.sweptAt = p.now
	}
	grants := make([]*pb.Grant, p.shards)
	var more bool
	ahead := p.granted.count // which it grants again
	p.compute(func() { more = p.rank(grants, sweep, ahead+len(p.jobs)/queueParts) }, func() {
		for home, grant := range grants {
			if grant != nil {
				p.tell(home, &pb.Request{Kind: &pb.Request_Grant{Grant: grant}}, true)
			}
		}
		timers.running, timers.isDraining = false, more && len(p.jobs) > grantsPerPass
		timers.wanted, timers.alone = timers.wanted || more && p.central, timers.alone || more && !p.central
		timers.restUntil = p.now.Add(min(restFactor*p.now.Sub(p.startedAt), nudgeInterval))
		p.passes--
	})
}

// rank fills in a grant for each home that has jobs waiting. It reports whether it has left jobs that fit to the next pass.
func (p *pass) rank(grants []*pb.Grant, sweep bool, part int) (more bool) {
	book := budget.Assemble(p.snapshots...)
	for i, queued := range p.tickets {
		if grants[queued.home] == nil {
			grants[queued.home] = &pb.Grant{Dataset: p.dataset}
			if p.central {
				grants[queued.home].Blind = p.blind
			}
		}
		if grant := grants[queued.home]; sweep && len(grant.Doomed) < doomedPerGrant {
			// Days are missing only because their shard did not answer.
			if verdict := book.Bar(p.jobs[i].Claim); verdict.Final() && verdict.Obstacle != budget.Obstacle_OBSTACLE_MISSING_DAY {
				grant.Doomed = append(grant.Doomed, queued.ticket)
			}
		}
	}
	var order []int
	ranges := 0
	for i := range scheduler.Pass(book, p.jobs) {
		order = append(order, i)
		if slice := p.jobs[i].Sliced.Slice; slice != "" {
			ranges += len(slice.Ranges())
		}
		if more = len(order) == max(grantsPerPass, part) || ranges >= max(rangesPerPass, part); more {
			break
		}
	}
	together := order
	if p.shards > 1 {
		together = scheduler.InAnyOrder(book, p.jobs, order) // no shard hears of them in their order
	}
	for _, i := range together {
		grant := grants[p.tickets[i].home]
		grant.Tickets = append(grant.Tickets, p.tickets[i].ticket)
	}
	return more || len(together) < len(order)
}
