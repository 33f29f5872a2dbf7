package budget

import (
	"cmp"
	"iter"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A reserve is budget that a steward has set aside for a project. It is no spend: it only keeps other claims out.
// A project's claim moves its cost from the reserve to what is in use, and is held to the cap and the patient share like any other.
// journal/projects.md has the argument.

// Days returns those that the project's jobs may read.
func (p *Project) Days() day.Range { return day.Range{First: day.Day(p.First), Last: day.Day(p.Last)} }

// Reserve returns the project's whole reserve, as the claim that would use it up. Unlike a job's, all of it may be wide.
func (p *Project) Reserve() Claim {
	return Claim{Days: p.Days(), Cost: privacy.Rho(p.Cost), Wide: NewWide(p.WideFirst, p.WideLast, p.WideCost)}
}

// reserve is one project's part of a run.
type reserve struct {
	project uint64
	all     reserveAmounts
	wide    reserveAmounts // of the patient share
}

type reserveAmounts struct {
	left     amounts // neither held nor spent
	held     amounts // by the project's claims, which a refund puts back
	proposed amounts // see Propose
}

// reserves are those of one run. Unless ForceCharge or a forfeit has spent more, used + total ≤ cap on every day.
type reserves struct {
	cap         privacy.Rho
	list        []*reserve // never empty
	total, wide amounts    // the sums of what they have left
}

// unreserved lowers an amount of a block to what the reserves leave of its cap.
func (r *run) unreserved(i int, amount privacy.Rho) privacy.Rho {
	if r.reserves == nil {
		return amount
	}
	return min(amount, r.reserves.cap-r.reserves.total[i])
}

// reserved returns what the reserves have of a block's cap, and of its patient share.
func (r *run) reserved(i int) (total, wide privacy.Rho) {
	if r.reserves == nil {
		return 0, 0
	}
	return r.reserves.total[i], r.reserves.wide[i]
}

// reservedFrom is reserved for one claim. A project's own is judged by its reserve, and takes no room from the others.
func (r *run) reservedFrom(i int, claim Claim) (total, wide privacy.Rho) {
	if claim.Project != 0 {
		return 0, 0
	}
	return r.reserved(i)
}

func (r *run) reservedWide(i int) privacy.Rho {
	_, wide := r.reserved(i)
	return wide
}

func (r *run) hasProjects() bool { return r.reserves != nil || r.projectSpent != nil }

func (r *run) spentByProjects(i int) privacy.Rho {
	if r.projectSpent == nil {
		return 0
	}
	return r.projectSpent[i]
}

// common returns what projects leave of a share of a block, or of its whole cap.
func (r *run) common(i int, share, cap privacy.Rho) privacy.Rho {
	if !r.hasProjects() {
		return share
	}
	return scale(share, int64(max(0, r.unreserved(i, cap)-r.spentByProjects(i))), int64(cap))
}

// reserveOf returns nil if the project has none on the run.
func (r *run) reserveOf(project uint64) *reserve {
	if r.reserves == nil {
		return nil
	}
	if at := slices.IndexFunc(r.reserves.list, func(own *reserve) bool { return own.project == project }); at >= 0 {
		return r.reserves.list[at]
	}
	return nil
}

func (r *run) addReserve(own *reserve, cap privacy.Rho) {
	if r.reserves == nil {
		r.reserves = &reserves{cap: cap}
	}
	r.reserves.list = append(r.reserves.list, own)
	for i := range day.RunDays {
		r.reserves.total[i] += own.all.left[i]
		r.reserves.wide[i] += own.wide.left[i]
	}
}

// Projects is the part of a Book that keeps reserves.
type Projects struct{ book *Book }

// Projects returns it.
func (b *Book) Projects() Projects { return Projects{b} }

// IDs lists the projects whose reserves a shard's book has.
func (p Projects) IDs() (ids []uint64) {
	for _, project := range p.book.projects {
		ids = append(ids, project.Id)
	}
	return ids
}

// Follow makes the book's projects those of a list, and keeps that. It drops the reserve of any other. A project whose ID is
// above known gets its reserve if that fits on all of the book's days. No other ever does, so nothing is reserved twice.
func (p Projects) Follow(listed []*Project, known uint64) {
	b := p.book
	var kept []*Project
	for _, had := range b.projects {
		// A catalog that was rolled back can give an ID out again.
		if at := slices.IndexFunc(listed, func(now *Project) bool { return now.Id == had.Id && now.Reserve() == had.Reserve() }); at >= 0 {
			kept = append(kept, listed[at])
		} else {
			p.release(had)
		}
	}
	for _, project := range listed {
		if wanted := project.Reserve(); project.Id > known && p.RoomFor(wanted).Holds(wanted) {
			p.take(project)
			kept = append(kept, project)
		}
	}
	b.projects, b.changed = kept, true
}

// Room is the largest reserve that some days could give.
type Room struct {
	Cost, WideCost privacy.Rho
	// These are the days that have no more.
	Tightest, WideTightest day.Day
}

// Holds reports whether a reserve fits.
func (r Room) Holds(reserve Claim) bool {
	return reserve.Cost <= r.Cost && reserve.Wide.Cost <= r.WideCost
}

// RoomFor returns the room on the days of a reserve. Locked budget counts, and so do days that have no balance yet.
func (p Projects) RoomFor(reserve Claim) Room {
	b := p.book
	wideLimit := b.settings.WideLimit(b.cap)
	room := Room{b.cap, wideLimit, reserve.Days.First, reserve.Days.First}
	for r, i := range b.everyDay(reserve.Charged()) {
		unused := max(0, r.unreserved(i, b.cap)-r.used[i])
		if unused < room.Cost && reserve.Days.Contains(r.day(i)) {
			room.Cost, room.Tightest = unused, r.day(i)
		}
		if wide := max(0, min(unused, wideLimit-r.wide.used[i]-r.reservedWide(i))); wide < room.WideCost {
			room.WideCost, room.WideTightest = wide, r.day(i)
		}
	}
	return room
}

func (p Projects) take(project *Project) {
	b, whole := p.book, project.Reserve()
	b.Prepare(whole.Charged())
	for _, r := range b.overlapping(whole.Charged()) {
		own := &reserve{project: project.Id}
		for i, end := offsets(r.number, whole.Charged()); i < end; i++ {
			own.all.left[i], own.wide.left[i] = whole.CostOn(r.day(i)), whole.Wide.Cost
		}
		r.addReserve(own, b.cap)
		r.changed = true
	}
}

func (p Projects) release(project *Project) {
	for _, r := range p.book.overlapping(project.Reserve().Charged()) {
		list := r.reserves.list
		r.reserves, r.changed = nil, true
		for _, own := range list {
			if own.project != project.Id {
				r.addReserve(own, p.book.cap)
				continue
			}
			for i, left := range own.all.left {
				p.noteReturn(r, i, left)
			}
		}
	}
}

// noteReturn keeps budget that has left a reserve unspent out of reach in an outage, until the vault knows of that. A restore would bring the reserve back.
func (p Projects) noteReturn(r *run, i int, returned privacy.Rho) {
	if p.book.allowance != nil && r.isLoaded(i) {
		r.returned.present[i], r.cap = min(p.book.cap, r.returned.present[i]+returned), p.book.cap
	}
}

// keepOut reports whether one portion of a claim would take some of a run's reserves. saved is what its slice saves.
func (p Projects) keepOut(r *run, portion Claim, saved slicing.Profile) bool {
	cap := p.book.cap
	wideLimit := p.book.settings.WideLimit(cap)
	for i, end := offsets(r.number, portion.Days); i < end; i++ {
		reserved, wide := r.reservedFrom(i, portion)
		if portion.Cost > cap-reserved-r.less(saved, i, r.used[i]) || portion.IsWide() && portion.Wide.Cost > wideLimit-wide-r.wide.used[i] {
			return true
		}
	}
	return false
}

// admits reports whether a portion's project is open to it. A scratch book knows only the reserves, and leaves this to the shards.
func (p Projects) admits(portion Claim) bool {
	return p.book.scratch || slices.ContainsFunc(p.book.projects, func(project *Project) bool {
		return project.Id == portion.Project && project.Open && slices.Contains(project.Members, uint32(portion.Analyst)) &&
			(portion.onNeighbours || portion.Days.Intersect(project.Days()) == portion.Days)
	})
}

// judge returns nil if one portion of a project's claim fits in its reserve. Advice also counts proposals, and an outage of the vault.
func (p Projects) judge(portion Claim, isAdvice bool) (verdict *Verdict) {
	if !p.admits(portion) {
		return &Verdict{Obstacle: Obstacle_OBSTACLE_NOT_IN_PROJECT}
	}
	for _, r := range p.book.overlapping(portion.Days) {
		own := r.reserveOf(portion.Project)
		if own == nil && portion.onNeighbours { // the project has reserved nothing for wide charges
			first, _ := offsets(r.number, portion.Days)
			verdict = cmp.Or(verdict, &Verdict{})
			verdict.add(Obstacle_OBSTACLE_NEVER_FITS, r.day(first), 0, estimate{})
			continue
		} else if own == nil {
			return &Verdict{Obstacle: Obstacle_OBSTACLE_NOT_IN_PROJECT}
		}
		for i, end := offsets(r.number, portion.Days); i < end; i++ {
			obstacle, free := own.all.obstacle(i, portion.Cost, isAdvice)
			wideObstacle, wideFree := own.wide.obstacle(i, portion.Wide.Cost, isAdvice)
			inShare := wideObstacle > obstacle && !portion.onNeighbours
			if wideObstacle > obstacle {
				obstacle, free = wideObstacle, wideFree
			}
			if isAdvice && r.outage && obstacle == Obstacle_OBSTACLE_UNSPECIFIED { // no ceiling covers a project's claim
				obstacle, free = Obstacle_OBSTACLE_SHORT, 0
			}
			if obstacle == Obstacle_OBSTACLE_UNSPECIFIED {
				continue
			}
			if verdict == nil {
				verdict = &Verdict{}
			}
			verdict.add(obstacle, r.day(i), free, estimate{inShare: inShare})
		}
	}
	return verdict
}

// obstacle returns what keeps a cost out of one day of a reserve, and the room that goes with that.
func (a *reserveAmounts) obstacle(i int, cost privacy.Rho, countsProposals bool) (Obstacle, privacy.Rho) {
	free := a.left[i]
	if countsProposals {
		free = max(0, free-a.proposed[i])
	}
	switch unspent := a.left[i] + a.held[i]; {
	case cost > unspent:
		return Obstacle_OBSTACLE_NEVER_FITS, unspent
	case cost > free:
		return Obstacle_OBSTACLE_SHORT, free
	}
	return Obstacle_OBSTACLE_UNSPECIFIED, free
}

// check is Book.Check for a project's claim, which no policy binds.
func (p Projects) check(claim Claim) (verdict *Verdict) {
	for days, portion := range p.book.portions(claim) {
		verdict = Merge(verdict, p.bar(portion.on(days), true))
	}
	if verdict != nil {
		verdict.AwaitsVault = !verdict.Final() && p.book.awaitsVault(claim)
	}
	return verdict
}

// bar adds the reserve to what bars one portion of any claim.
func (p Projects) bar(portion Claim, isAdvice bool) *Verdict {
	own, common := p.judge(portion, isAdvice), p.book.barAsItIs(portion)
	if own != nil && own.Obstacle >= common.GetObstacle() {
		return own
	}
	return common
}

// move is Book.move for the reserve of one portion. The project may have ended while the claim was held.
func (p Projects) move(portion Claim, how movement) {
	for _, r := range p.book.overlapping(portion.Days) {
		own := r.reserveOf(portion.Project)
		if r.projectSpent == nil {
			r.projectSpent = new(amounts)
		}
		for i, end := offsets(r.number, portion.Days); i < end; i++ {
			if own != nil {
				r.reserves.total[i] -= own.all.move(i, portion.Cost, how)
				r.reserves.wide[i] -= own.wide.move(i, portion.Wide.Cost, how)
			} else if how.used < 0 {
				p.noteReturn(r, i, portion.Cost)
			}
			r.projectSpent[i] += how.spent * portion.Cost
			if r.isLoaded(i) { // it unlocks what it spends, so that others have as much as before
				r.unlocked[i] = min(p.book.cap, r.unlocked[i]+max(0, how.spent)*portion.Cost)
			}
		}
	}
}

// move returns how much less is left. Only a forced charge can ask for more than there is.
func (a *reserveAmounts) move(i int, cost privacy.Rho, how movement) (taken privacy.Rho) {
	if !how.isWrittenOff {
		taken = min(how.used*cost, a.left[i])
	}
	a.left[i] -= taken
	a.held[i] += (how.used - how.spent) * cost
	return taken
}

// moveProposal is Book.moveProposal for a project's claim, which takes no room from anybody else.
func (p Projects) moveProposal(claim Claim, times privacy.Rho) {
	for r, i := range p.book.everyDay(claim.Charged()) {
		if own := r.reserveOf(claim.Project); own != nil {
			own.all.proposed[i] += times * claim.CostOn(r.day(i))
			own.wide.proposed[i] += times * claim.Wide.Cost
		}
	}
}

// withdrawAll does nothing for nil.
func (s *reserves) withdrawAll() {
	if s == nil {
		return
	}
	for _, own := range s.list {
		own.all.proposed, own.wide.proposed = amounts{}, amounts{}
	}
}

// Left is what one day of a reserve has, beside what the project's jobs hold or have spent.
type Left struct {
	Day            day.Day
	Cost, WideCost privacy.Rho
}

// Left yields the book's days of a project's reserve, in order.
func (p Projects) Left(project *Project) iter.Seq[Left] {
	return func(yield func(Left) bool) {
		for r, i := range p.book.everyDay(project.Reserve().Charged()) {
			if own := r.reserveOf(project.Id); own != nil && !yield(Left{r.day(i), own.all.left[i], min(own.all.left[i], own.wide.left[i])}) {
				return
			}
		}
	}
}

// ReservedOn returns what all reserves have of a day, loaded or not.
func (p Projects) ReservedOn(of day.Day) (total privacy.Rho) {
	for r, i := range p.book.everyDay(day.Range{First: of, Last: of}) {
		total, _ = r.reserved(i)
	}
	return total
}

// states returns nil for nil.
func (s *reserves) states() (states []*ReserveState) {
	if s == nil {
		return nil
	}
	for _, own := range s.list {
		states = append(states, &ReserveState{
			Project: own.project, Left: own.all.left.changes(0), Held: own.all.held.changes(0),
			WideLeft: own.wide.left.changes(0), WideHeld: own.wide.held.changes(0),
		})
	}
	return states
}

func (r *run) absorbProjects(from *RunState, cap privacy.Rho) {
	r.reserves, r.projectSpent = nil, nil
	if from.ProjectSpent != nil {
		r.projectSpent = new(toAmounts(from.ProjectSpent))
	}
	for _, state := range from.Reserves {
		r.addReserve(&reserve{
			project: state.Project,
			all:     reserveAmounts{left: fromChanges(state.Left), held: fromChanges(state.Held)},
			wide:    reserveAmounts{left: fromChanges(state.WideLeft), held: fromChanges(state.WideHeld)},
		}, cap)
	}
}
