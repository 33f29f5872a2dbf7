package leader

import (
	"slices"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
	"ration/internal/ledger/state"
)

const (
	// A home with waiting jobs asks for a pass this often, or sooner for a job
	// that only lost a race.
	nudgeInterval = 2 * time.Second
	urgentGap     = 40 * time.Millisecond
	// nudgePatience is how long a home waits for the dataset's scheduler before
	// it makes a pass over its own jobs.
	nudgePatience = 4 * time.Second
	// Passes rest restFactor times as long as they ran, up to nudgeInterval.
	restFactor = 4
	benchLife  = 30 * time.Second

	maxPasses = 16 // at once on one leader, each for its own dataset
	// maxGrantedRunning keeps a long queue that is unlocked from delaying new jobs by more than a few entries.
	maxGrantedRunning = 128
	// maxRetriedBytes does the same for long requests, since a decision logs its job again.
	maxRetriedBytes = 2 * entryBytes
	waitersPerPage  = 1000
)

// planner decides when passes run, and acts on their advice. The leader of the
// shard with a dataset's newest day schedules it, since most jobs wait there. While
// that shard is down, the next older one that is up does.
type planner struct {
	*termState
	proposals *proposals
	mail      *mail
	gate      *gate

	plans   map[uint32]*plan
	passes  int
	granted grantedJobs
	// lastPassed is the dataset of the newest pass. The places for passes go round from there.
	lastPassed uint32
	// The size of the waiting jobs that retryInTurn has started in this turn, and of those whose decision is yet to be applied.
	startedBytes, decidingBytes int
}

// plan is a leader's timers for one dataset.
type plan struct {
	// As a scheduler.
	wanted, running    bool
	isDraining         bool // the last pass left jobs of a long queue that fit, so the next does not sweep
	restUntil          time.Time
	steppedAt, sweptAt time.Time
	// As a home.
	urgent     bool
	nudgedAt   time.Time
	servedAt   time.Time // when a grant last came
	owedSince  time.Time // when it last had no waiting job
	unanswered time.Time // when to stop waiting for one; zero if none is awaited
	alone      bool      // it needs a pass of its own
	doomed     []uint64  // the tickets, yet to be tried, that the last sweep found can never fit
	// benched tickets compete again at the next version of the catalog, or once none has been added for benchLife.
	benched      map[uint64]bool
	benchedAt    time.Time
	benchVersion uint64
}

func (pl *planner) planFor(dataset uint32) *plan {
	if pl.plans[dataset] == nil {
		pl.plans[dataset] = &plan{benched: map[uint64]bool{}}
	}
	return pl.plans[dataset]
}

func (l *leader) tickPlans() {
	ids := l.DatasetIDs()
	next, _ := slices.BinarySearch(ids, l.lastPassed+1)
	for _, id := range slices.Concat(ids[next:], ids[:next]) {
		d, p := l.Dataset(id), l.planFor(id)
		central := d.Book().Newest().Run().Shard(l.shards)
		for l.isDown(central) {
			central = (central + l.shards - 1) % l.shards
		}
		if p.benchVersion != l.CatalogVersion() || !l.recently(p.benchedAt, benchLife) {
			clear(p.benched)
			p.benchVersion = l.CatalogVersion()
		}
		l.nudge(id, p, central)
		l.refuseDoomed(p)
		if p.running || l.passes == maxPasses {
			continue
		}
		if steppedMillis, due := l.stepDue(d, p); due && central == l.index {
			p.steppedAt = l.now
			l.newPass(id, true).unlock(steppedMillis)
		} else if (p.wanted || p.alone) && !l.pending(p.restUntil, nudgeInterval) {
			l.newPass(id, p.wanted).schedule()
		}
	}
}

// nudge asks the dataset's scheduler for a pass, without depending on it.
func (pl *planner) nudge(id uint32, p *plan, central int) {
	if pl.WaitingOn(id) == 0 {
		p.unanswered = time.Time{}
		return
	}
	if !p.unanswered.IsZero() && !pl.pending(p.unanswered, nudgePatience) {
		p.alone, p.unanswered = true, time.Time{}
	}
	if pl.recently(p.nudgedAt, urgentGap) || !p.urgent && (pl.recently(p.nudgedAt, nudgeInterval) || pl.recently(p.servedAt, nudgeInterval)) {
		return
	}
	p.urgent, p.nudgedAt = false, pl.now
	if !pl.mail.reachable(central) {
		p.alone = true
		return
	}
	if p.unanswered.IsZero() {
		p.unanswered = pl.now.Add(nudgePatience)
	}
	pl.mail.tell(central, &pb.Request{Kind: &pb.Request_Nudge{Nudge: id}}, true)
}

// stepDue reports whether it is time to unlock, and what time to record for
// it. However far a clock jumps, that is worth one step.
func (pl *planner) stepDue(d *state.Dataset, p *plan) (steppedMillis int64, due bool) {
	settings, nowMillis := d.Book().Settings(), pl.now.UnixMilli()
	between := scheduler.StepMillis(settings)
	least := time.Duration(between) * time.Millisecond / 2
	elapsed := nowMillis - d.SteppedMillis()
	if !settings.Paced() || !d.Book().HasDays() || -between < elapsed && elapsed < between || pl.pending(p.steppedAt.Add(least), least) {
		return 0, false
	}
	if 0 < elapsed && elapsed < 2*between {
		return d.SteppedMillis() + between, true // so that lateness does not add up
	}
	return nowMillis, true
}

// acceptStep logs a step, unless it is a second one for the same time. Two shards
// that cannot reach each other may both schedule.
func (pl *planner) acceptStep(from caller, unlock *pb.Unlock) {
	if d := pl.Dataset(unlock.Dataset); d != nil && len(unlock.Step.GetUnlocked()) > 0 {
		if apart := unlock.SteppedMillis - d.SteppedMillis(); max(apart, -apart) < scheduler.StepMillis(d.Book().Settings()) {
			pl.gate.reply(from, &pb.Reply{})
			return
		}
	}
	pl.proposals.propose(&pb.Command{Kind: &pb.Command_Unlock{Unlock: unlock}}, func(state.Result) { pl.gate.reply(from, &pb.Reply{}) })
}

// forgetDemand drops what this replica saw as a follower, which the last leader has reported.
func (pl *planner) forgetDemand() {
	for _, id := range pl.DatasetIDs() {
		*pl.Dataset(id).Demand() = scheduler.Demand{}
	}
}

// survey shows a pass this shard's blocks, demand or waiting jobs.
func (l *leader) survey(from caller, survey *pb.Survey) {
	reply := &pb.Reply{}
	defer l.post(from, reply) // a pass is only advice, so it does not wait for the vault
	d := l.Dataset(survey.Dataset)
	if d == nil {
		reply.Status = pb.Status_STATUS_BEHIND
		return
	}
	if survey.Blocks {
		reply.Snapshot = d.Book().Survey(survey.Demand)
	}
	if survey.Demand {
		reply.Demand = d.Demand().Export()
	}
	if !survey.Waiters {
		return
	}
	seen := 0
	for waiter := range l.WaitersOn(survey.Dataset, survey.AfterTicket+1) {
		if l.competes(waiter) {
			reply.Waiters = append(reply.Waiters, &pb.Waiter{Ticket: waiter.Ticket, Claim: waiter.Claim, ArrivalMillis: waiter.ArrivalMillis})
		}
		if seen++; seen == waitersPerPage {
			reply.Next = waiter.Ticket
			return
		}
	}
}

// competes reports whether a pass should find room for a waiting job. One that may hold budget must not be
// counted twice. One that would not use the room, since it lacks its data or its connection or may be free, must not keep others out.
func (l *leader) competes(waiter *pb.Waiter) bool {
	if running := l.attempts[waiter.Key()]; running != nil && !running.probe {
		return false
	}
	if note := l.notes[waiter.Key()]; note != nil && (note.unawaited || note.obstacle.GetUnchecked()) {
		return false
	}
	return !l.stillLacksData(waiter) && !l.awaitsDeletion(waiter) && !l.planFor(waiter.Claim.Dataset).benched[waiter.Ticket]
}

// bench leaves a job out of the next passes.
func (p *plan) bench(waiter *pb.Waiter, now time.Time) {
	p.benched[waiter.Ticket], p.benchedAt = true, now
}

func (l *leader) acceptGrant(grant *pb.Grant) {
	p := l.planFor(grant.Dataset)
	p.servedAt, p.unanswered = l.now, time.Time{}
	if slices.ContainsFunc(grant.Blind, func(shard uint32) bool { return l.reachable(int(shard)) }) {
		p.alone = true
	}
	for _, ticket := range grant.Tickets {
		if waiter := l.WaiterWithTicket(ticket); waiter != nil && !l.noteOn(waiter.Key()).granted {
			l.noteOn(waiter.Key()).granted = true
			l.granted.add(waiter, l.shards)
		}
	}
	if len(grant.Doomed) > 0 {
		p.doomed = grant.Doomed
	}
}

// mayRetry reports whether there is room for another retryInTurn. Jobs that await
// other shards do not count, or a slow one would hold up those that have no need of it.
func (pl *planner) mayRetry() bool { return pl.startedBytes+pl.decidingBytes < maxRetriedBytes }

// retryInTurn is retry for one of any number of jobs that the home takes up by itself.
func (l *leader) retryInTurn(key pb.Key, probe bool) {
	if running := l.retry(key, probe); running != nil {
		l.startedBytes += len(running.encoded)
	}
}

// refuseDoomed tries the jobs that can never fit, as far as there is room.
func (l *leader) refuseDoomed(p *plan) {
	for ; len(p.doomed) > 0 && l.mayRetry(); p.doomed = p.doomed[1:] {
		if waiter := l.WaiterWithTicket(p.doomed[0]); waiter != nil && l.attempts[waiter.Key()] == nil {
			l.retryInTurn(waiter.Key(), true)
		}
	}
}

// startGranted starts granted jobs, a bounded number at a time. New arrivals
// count against the bound, but cannot shut granted jobs out.
func (l *leader) startGranted() {
	for started := 0; l.granted.count > 0 && l.mayRetry() && (started == 0 || len(l.attempts) < maxGrantedRunning); started++ {
		waiter := l.granted.next()
		if l.Waiter(waiter.Key()) == nil {
			continue
		}
		key := waiter.Key()
		if running := l.attempts[key]; running == nil {
			l.noteOn(key).granted = false
			l.retryInTurn(key, false)
		} else {
			running.then(func() { l.granted.add(waiter, l.shards) })
		}
	}
}
