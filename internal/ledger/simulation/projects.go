package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// RunWithProjects plays a seed in which the steward creates, changes and ends projects, right through any disaster, and their
// members' jobs run beside wide and sliced ones. Most seeds have a vault, and some of those lose their whole site.
func RunWithProjects(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.release, w.sharePercent, w.sliced, w.projects = catalog.ThisRelease, pick[int64](w.random, 0, 50, 100), w.chance(0.3), &projects{world: w}
		pick(w.random, w.withoutVault, w.withoutVault, w.withVault, w.withVault, w.withVault, w.withVault, w.withLostSite)()
		if d := w.model.disaster; d != nil && !d.siteLost || w.model.fork == nil && !w.reckless {
			w.projects.demandWholeReserves()
		}
	})
}

// projects is the steward's part of such a run, and the model's account of it. Its methods for other runs take nil.
type projects struct {
	*world
	created []*project
	// beforeOutage is the catalog as it was a little before a long outage of the vault, while that lasts.
	beforeOutage *catalog.View
}

type project struct {
	*catalog.Project // as it was created
	// bound is the newest change of it that has been confirmed.
	bound uint64
	// answered is what its jobs' answers cost, and left is the ledger's word. A day that lacks the reserve is not in left.
	answered map[day.Day]meter
	left     map[day.Day]budget.Left
	// takenAt has the entry in which each shard took the reserve.
	takenAt map[int]uint64
}

func (p *projects) byID(id uint64) *project {
	return p.created[slices.IndexFunc(p.created, func(own *project) bool { return own.ID == id })]
}

// act may give an order. A rollback with no vault gets none, since it could lose a reserve.
func (p *projects) act() {
	if p == nil || p.model.fork != nil && p.model.disaster == nil || !p.chance(0.08) {
		return
	}
	live := p.latest().LiveProjects(datasetID)
	if len(live) == 0 || len(live) < 3 && p.chance(0.4) {
		p.create()
		return
	}
	chosen := pick(p.random, live...)
	change := &catalogpb.ChangeProject{Step: catalogpb.ChangeProject_SET_MEMBERS}
	switch user := []string{pick(p.random, p.users...).name}; p.random.IntN(3) {
	case 0:
		change.Add = user
	case 1:
		change.Remove = user
	default:
		change.Step = catalogpb.ChangeProject_END
	}
	p.change(chosen, change)
}

// create does not look for room first, so some shards take the reserve where others can't.
func (p *projects) create() {
	cost := pick[int64](p.random, blockCap/20, blockCap/5, blockCap/2)
	id := p.commitChange(&catalogpb.ChangeProject{
		Name: fmt.Sprint("project", len(p.created)), Dataset: datasetName, Add: []string{p.users[0].name, p.users[1].name, p.users[2].name},
		FirstDay: pick(p.random, 0, 0, p.random.Int32N(p.days)), LastDay: p.days - 1, Cost: cost, WideCost: min(cost, p.wideLimit()) / pick[int64](p.random, 1, 2),
		Approval: "approved", EndsUnixMillis: epoch.AddDate(100, 0, 0).UnixMilli(),
	})
	created := &project{Project: p.latest().ProjectByID(id), answered: map[day.Day]meter{}, left: map[day.Day]budget.Left{}, takenAt: map[int]uint64{}}
	p.created = append(p.created, created)
	for range 2 { // the node that took the order, and the catalog's leader
		p.ask(&clientCall{name: "decision on " + created.Name, shard: everyShard}, func(t *task) error { return p.decide(t, created) })
	}
}

func (p *projects) decide(t *task, created *project) error {
	if t.learn(p.views[created.ID-1]); t.view.Version < created.ID {
		return client.ErrBehind
	}
	view := t.view
	isTaken, err := client.Reserves{Ledger: t.client}.AreTaken(context.Background(), view, created.Project)
	if now := p.latest().ProjectByID(created.ID); err != nil || now == nil || now.State != apitypes.ProjectPending {
		return err
	}
	if isTaken {
		p.checkShipped(created, view)
		p.change(created.Project, &catalogpb.ChangeProject{Step: catalogpb.ChangeProject_OPEN})
		return nil
	}
	p.count("confirmed: a project is withdrawn")
	p.commitChange(&catalogpb.ChangeProject{Name: created.Name, Id: created.ID, Step: catalogpb.ChangeProject_WITHDRAW})
	return nil
}

// checkShipped requires that no restore could lose the reserve of a project that is about to open.
// A vault that is attached after the view gets no record from before the reserve.
func (p *projects) checkShipped(own *project, view *catalog.View) {
	if view.Vault == nil || p.model.fork != nil {
		return
	}
	for _, shard := range own.Shards(p.shards) {
		if head := p.readRecord(groupOf(shard)).Head.GetIndex(); head < own.takenAt[shard] {
			failf("%s opens, though shard %d took its reserve in entry %d and the vault has only %d", own.Name, shard, own.takenAt[shard], head)
		}
	}
}

func (p *projects) change(of *catalog.Project, change *catalogpb.ChangeProject) {
	change.Name, change.Id = of.Name, of.ID
	version, own := p.commitChange(change), p.byID(of.ID)
	changed := p.latest().ProjectByID(of.ID)
	p.confirm("a project's step "+change.Step.String(), version,
		func(t *task) error { return client.Reserves{Ledger: t.client}.Await(context.Background(), changed) },
		func() { own.bound = max(own.bound, version) })
}

func (p *projects) commitChange(change *catalogpb.ChangeProject) (version uint64) {
	version = p.commit(&catalogpb.Entry{Change: &catalogpb.Entry_ChangeProject{ChangeProject: change}})
	p.model.noteSettings(version, p.dataset().Settings)
	return version
}

// draw may give a job to a project that has its days and has been opened. Its analyst need not be a member, nor the project still open.
func (p *projects) draw(j *job) {
	if p == nil || j.isPurchase() || p.chance(0.5) {
		return
	}
	for _, own := range slices.Backward(p.latest().Projects()) {
		if own.State != apitypes.ProjectPending && own.Reserve.Days.Contains(j.claim.Days().First) && (!own.HasEnded() || p.chance(0.1)) && p.chance(0.7) {
			j.claim.Project, j.claim.Slice, j.claim.SlicedCost = own.ID, nil, 0
			return
		}
	}
}

// admitted reports whether a claim's project has been open to its analyst in any version from one on, and whether it has been closed in any.
func (p *projects) admitted(claim *pb.Claim, since uint64) (wasOpen, wasClosed bool) {
	for _, view := range p.views[max(since, claim.Project)-1:] {
		then := view.ProjectByID(claim.Project)
		isOpen := then.State == apitypes.ProjectOpen && slices.Contains(then.Members, claim.Analyst)
		wasOpen, wasClosed = wasOpen || isOpen, wasClosed || !isOpen
	}
	return wasOpen, wasClosed
}

// passesReserve reports whether a claim is more than its project's answers leave, on any day.
func (p *projects) passesReserve(claim *pb.Claim) bool {
	own := p.byID(claim.Project)
	for d := claim.Charged().First; d <= claim.Charged().Last; d++ {
		if with := own.answered[d].plus(partOn(claim, int(d)), 0, 1); with.base > int64(own.Reserve.CostOn(d)) || with.wide > int64(own.Reserve.Wide.Cost) {
			return true
		}
	}
	return false
}

// addAnswer holds a project's job to its reserve and, outside a disaster, to the confirmed changes.
func (p *projects) addAnswer(j *job) {
	own := p.byID(j.claim.Project)
	if wasOpen, _ := p.admitted(j.claim, own.bound); p.passesReserve(j.claim) || !wasOpen && p.model.disaster == nil {
		failf("%v is answered, though it passes its reserve, or a change that closed its project to it was confirmed", j)
	}
	p.count("job: paid by a project")
	for d := j.claim.Charged().First; d <= j.claim.Charged().Last; d++ {
		own.answered[d] = own.answered[d].plus(partOn(j.claim, int(d)), 0, 1)
	}
}

// mayRefuse reports whether a project's job has a reason to be refused. Its home had at least the version in which its node saw the project.
func (p *projects) mayRefuse(j *job) bool {
	_, wasClosed := p.admitted(j.claim, j.projectVersion)
	return wasClosed || p.passesReserve(j.claim)
}

// fits reports whether a project's claim must be granted.
func (p *projects) fits(claim *pb.Claim) bool {
	_, isClosed := p.admitted(claim, p.latest().Version)
	for d := claim.Charged().First; d <= claim.Charged().Last && !isClosed; d++ {
		if left, part := p.byID(claim.Project).left[d], partOn(claim, int(d)); part.Cost > int64(left.Cost) || part.WideCost > int64(left.WideCost) {
			return false
		}
	}
	return !isClosed && (p.vault == nil || p.vault.outages == 0)
}

func (p *projects) noteOutage(before *catalog.View) {
	if p != nil {
		p.beforeOutage = before
	}
}

// returnedOn returns the most that has left a day's reserves in a long outage. Nobody can spend that until the vault knows.
func (p *projects) returnedOn(d day.Day) (most int64) {
	if p == nil || p.beforeOutage == nil {
		return 0
	}
	for _, own := range p.created {
		isLive := func(view *catalog.View) bool {
			then := view.ProjectByID(own.ID)
			return then != nil && !then.HasEnded()
		}
		if !isLive(p.latest()) && (isLive(p.beforeOutage) || own.ID > p.beforeOutage.Version) {
			most += int64(own.Reserve.CostOn(d)) - own.answered[d].spend()
		}
	}
	return most
}

// needsReturns reports whether a claim, with so much more on each of its days, needs some of that.
func (p *projects) needsReturns(claim *pb.Claim, more int64) bool {
	for d := claim.Days().First; d <= claim.Days().Last && p != nil; d++ {
		if b, returned := p.model.blockOn(int(d)), p.returnedOn(d); returned > 0 && b.spent+b.held+b.reserved+returned+more > blockCap {
			return true
		}
	}
	return false
}

// noteBalance takes a shard's word on the reserves.
func (p *projects) noteBalance(shard int, snapshot *budget.Snapshot) {
	if p == nil {
		return
	}
	book := budget.Assemble(snapshot)
	for _, own := range p.created {
		for d := range own.left {
			if d.Run().Shard(p.shards) == shard {
				delete(own.left, d)
			}
		}
		for left := range book.Projects().Left(own.ForShards()) {
			if own.Reserve.Charged().Contains(left.Day) {
				own.left[left.Day], own.takenAt[shard] = left, cmp.Or(own.takenAt[shard], p.model.logs[shard].lastIndex)
			}
		}
	}
	for _, run := range snapshot.Runs {
		for i := range day.RunDays {
			b := p.model.blockOn(int(run.Run)*day.RunDays + i)
			b.reserved, b.wideReserved = 0, 0
			for _, reserve := range run.Reserves {
				b.reserved, b.wideReserved = b.reserved+sumUpTo(reserve.Left, i), b.wideReserved+sumUpTo(reserve.WideLeft, i)
			}
			if b.spent+b.held+b.reserved > blockCap || b.wide+b.wideReserved > p.wideLimit() {
				failf("others have taken some of the reserves on day %d, which is %+v", int(run.Run)*day.RunDays+i, *b)
			}
		}
	}
}

func sumUpTo(changes []int64, last int) (sum int64) {
	for _, change := range changes[:min(last+1, len(changes))] {
		sum += change
	}
	return sum
}

// check requires each day of an open project to have all of the reserve that the project's own jobs have not taken.
func (p *projects) check() {
	if p == nil {
		return
	}
	for _, open := range p.latest().LiveProjects(datasetID) {
		own, days := p.byID(open.ID), open.Reserve.Charged()
		for d := days.First; d <= days.Last && open.State == apitypes.ProjectOpen; d++ {
			used := own.answered[d]
			for _, h := range p.model.holds {
				if part := partOn(h.Claim, int(d)); part != nil && h.Claim.Project == own.ID && h.shard == d.Run().Shard(p.shards) && !p.model.committed[h.Attempt.ID()] {
					used = used.plus(part, 0, 1)
				}
			}
			if left, isThere := own.left[d]; !isThere || left != own.leftAfter(d, used) {
				failf("%s should have %+v left, and has %+v (%v)", own.Name, own.leftAfter(d, used), left, isThere)
			}
		}
	}
}

func (p *project) leftAfter(d day.Day, used meter) budget.Left {
	cost := int64(p.Reserve.CostOn(d)) - used.base
	return budget.Left{Day: d, Cost: privacy.Rho(cost), WideCost: privacy.Rho(min(cost, int64(p.Reserve.Wide.Cost)-used.wide))}
}

// demandWholeReserves ends a run. Each open project has what its answers leave, on every day, and no other has anything.
// Only a restore with an allowance may have taken more, and no more than the project's own jobs have asked for.
func (p *projects) demandWholeReserves() {
	p.busyUntil = p.now
	p.await("the steward's orders", time.Minute, func() bool { return len(p.clientCalls) == 0 })
	p.ask(&clientCall{name: "reading of the reserves", shard: everyShard}, func(t *task) error {
		if t.learn(p.latest()); t.view != p.latest() {
			return client.ErrBehind
		}
		book, err := t.client.Settled(context.Background(), t.view.User(1), p.dataset(), p.chargeableDays())
		for _, own := range p.created {
			if err == nil {
				err = p.checkWhole(book, own)
			}
		}
		return err
	})
	p.await("the wait for whole reserves", time.Minute, func() bool { return len(p.clientCalls) == 0 })
}

func (p *projects) checkWhole(book *budget.Book, own *project) error {
	lefts := slices.Collect(book.Projects().Left(own.ForShards()))
	if now := p.latest().ProjectByID(own.ID); now == nil || now.HasEnded() {
		if lefts != nil {
			return fmt.Errorf("%s is over, and has %+v left", own.Name, lefts[0])
		}
		return nil
	}
	if len(lefts) != own.Reserve.Charged().Len() {
		return fmt.Errorf("%s has its reserve on only %d days", own.Name, len(lefts))
	}
	var mayBeLost int64
	if d := p.model.disaster; d != nil && d.lossless == nil {
		for _, j := range p.jobs {
			if j.claim.Project == own.ID {
				mayBeLost += j.claim.Cost
			}
		}
	}
	for _, left := range lefts {
		if due := own.leftAfter(left.Day, own.answered[left.Day]); left.Cost > due.Cost || left.Cost < due.Cost-privacy.Rho(mayBeLost) || mayBeLost == 0 && left != due {
			return fmt.Errorf("%s should have %+v left, and has %+v", own.Name, due, left)
		}
	}
	for block := range book.All(p.chargeableDays()) {
		if reserved := book.Projects().ReservedOn(block.Day); block.Held+block.Spent+reserved > blockCap {
			return fmt.Errorf("a day with %d reserved is %+v", reserved, block)
		}
	}
	p.count("confirmed: a reserve is whole at the end")
	return nil
}
