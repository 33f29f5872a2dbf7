package audit

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// No cap rests on these checks. They show that each project's budget went to its members, and that it got no more than a steward gave it.

// ProjectSpend is what the ledger shows of one project.
type ProjectSpend struct {
	Name     string      `json:"name"`
	Approval string      `json:"approval"`
	Reserve  privacy.Rho `json:"reserve"`
	// MostSpent is the most that it has spent on one day.
	MostSpent privacy.Rho `json:"most_spent"`
	// Jobs counts those that it paid for, by analyst.
	Jobs map[string]int `json:"jobs"`
}

// project is what the catalog's changes say of one that was created on the dataset.
type project struct {
	ProjectSpend
	reserve       budget.Claim
	opened, ended uint64 // versions of the catalog, or 0
	// members has the versions at which each analyst joined and left, in turn.
	members     map[string][]uint64
	spent, wide totals // each shard's own days, by its own charges and holds
}

func (p *project) isMemberAt(analyst string, version uint64) bool {
	changes, _ := slices.BinarySearch(p.members[analyst], version+1)
	return changes%2 == 1
}

// projects are those of the dataset.
type projects struct {
	byID map[uint64]*project
	// forkedAt is the version at which the catalog last reported a lost history. That may have had changes of any project before it.
	forkedAt uint64
	// unchecked counts the charges and holds of those projects.
	unchecked int
}

// lostProject stands for the name of a project that a lost history may have changed. No project has it.
const lostProject = "?"

// nameOf returns the name of a charge's project, or the empty text if it has none.
func (l *projects) nameOf(id uint64) string {
	switch {
	case id == 0:
		return ""
	case id < l.forkedAt:
		return lostProject
	}
	return l.byID[id].Name
}

// change follows one of the catalog's changes. isOurs says that it names the dataset.
func (l *projects) change(change apitypes.Change, isOurs bool) error {
	if change.FoldsAll && change.Kind != "report_loss" {
		return errors.New("it folds all days, and reports no loss")
	} else if change.FoldsAll {
		l.forkedAt = change.Version
	}
	named := change.Project
	if named == nil {
		return nil
	}
	if change.Kind == "create_project" && isOurs {
		cost, unread := privacy.ParseRho(named.Rho)
		wideCost, wideUnread := privacy.ParseRho(named.WideRho)
		if unread != nil || wideUnread != nil || change.From == nil || change.To == nil || named.ID != change.Version {
			return errors.New("its project lacks its number, its days or its reserve")
		}
		reserve := budget.Claim{Days: day.Range{First: *change.From, Last: *change.To}, Cost: cost}
		if wideCost != 0 {
			reserve.Wide = budget.Wide{Days: schema.WideDays(reserve.Days, true), Cost: wideCost}
		}
		l.byID[named.ID] = &project{
			ProjectSpend: ProjectSpend{Name: named.Name, Approval: named.Approval, Reserve: cost, Jobs: map[string]int{}},
			reserve:      reserve, members: map[string][]uint64{}, spent: totals{}, wide: totals{},
		}
	}
	p := l.byID[named.ID]
	if p == nil {
		return nil
	}
	switch change.Kind {
	case "open_project":
		p.opened = change.Version
	case "end_project", "withdraw_project":
		p.ended = cmp.Or(p.ended, change.Version)
	}
	for _, analyst := range slices.Concat(named.Added, named.Removed) {
		if p.isMemberAt(analyst, change.Version) != slices.Contains(named.Added, analyst) {
			p.members[analyst] = append(p.members[analyst], change.Version)
		}
	}
	return nil
}

// faultOf says why a charge or a hold of an analyst's cannot be its project's, if it cannot.
func (l *projects) faultOf(c ledger.Charge, analyst string) string {
	switch p := l.byID[c.Project]; {
	case c.Project == 0 || c.Project < l.forkedAt:
		return ""
	case p == nil || p.opened == 0:
		return "is for a project that was never opened"
	case p.members[analyst] == nil:
		return "is by an analyst who was never in its project"
	case c.Days.Intersect(p.reserve.Days) != c.Days || c.Sliced.Slice != "":
		return "reads days that its project may not, or has a slice"
	}
	return ""
}

// count adds one shard's charge or hold, which has no fault, on that shard's days.
func (l *projects) count(c ledger.Charge, analyst string, shard, shards int) {
	if c.Project != 0 && c.Project < l.forkedAt {
		l.unchecked++
	}
	p := l.byID[c.Project]
	if p == nil {
		return
	}
	if c.Seal != nil {
		p.Jobs[analyst]++
	}
	job := terms{days: c.Days, cost: c.Cost, wide: c.Wide}
	for run, days := range job.paying().Runs() {
		if run.Shard(shards) == shard {
			p.spent.addJob(job.within(days))
			p.wide.addWide(job.within(days))
		}
	}
}

// forbids reports whether a receipt's project was not open to its analyst at its charge.
func (l *projects) forbids(opened *receipt.Opened) bool {
	if opened.Project == "" || opened.Charge == nil {
		return false
	}
	at := opened.Release.CatalogVersion
	for id, p := range l.byID {
		isOpen := p.opened != 0 && p.opened <= at && (p.ended == 0 || at < p.ended)
		if p.Name == opened.Project && (id < l.forkedAt || isOpen && p.isMemberAt(opened.Analyst, at)) {
			return false
		}
	}
	return at >= l.forkedAt
}

// unspentByDay returns the most that reserves can have had of each day at some versions of the catalog, beside what they have spent there by now.
func (l *projects) unspentByDay(versions []uint64) map[day.Day]privacy.Rho {
	unspent := map[day.Day]privacy.Rho{}
	for id, p := range l.byID {
		if !slices.ContainsFunc(versions, func(at uint64) bool { return id < at && (p.ended == 0 || at < p.ended) }) {
			continue
		}
		reserved, spent := totals{}, p.spent.byDay()
		reserved.addJob(terms{days: p.reserve.Days, cost: p.reserve.Cost, wide: p.reserve.Wide})
		for d, reserve := range reserved.byDay() {
			unspent[d] = min(privacy.MaxRho, unspent[d]+max(0, reserve-spent[d]))
		}
	}
	return unspent
}

// checkProjects holds each project to its reserve, and reports those that were opened.
func (v *verifier) checkProjects() {
	for _, id := range slices.Sorted(maps.Keys(v.projects.byID)) {
		p, firstOver := v.projects.byID[id], day.Day(math.MaxInt32)
		wide := p.wide.byDay()
		for d, spent := range p.spent.byDay() {
			if p.MostSpent = max(p.MostSpent, spent); spent > p.reserve.CostOn(d) || wide[d] > p.reserve.Wide.Cost {
				firstOver = min(firstOver, d)
			}
		}
		if firstOver != math.MaxInt32 && id >= v.projects.forkedAt {
			v.fail(CodeOverReserve, "the project %s has spent more than its reserve, or than its wide part, on %s", p.Name, firstOver)
		}
		if p.opened != 0 {
			v.report.Projects = append(v.report.Projects, p.ProjectSpend)
		}
	}
}
